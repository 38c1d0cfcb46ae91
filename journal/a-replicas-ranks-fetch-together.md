# A replica's ranks must fetch together

Three hangs, of which the last has [since been fixed](a-peek-on-one-rank.md). Found by a tester of split models. 0.3.0 has them too.

## A rank that is a batch ahead

**How it showed.** As in Megatron's schedules, a stage received its input before it called `next`. Stage 0 then waited in `next`, and stage 1 in `recv`. Only that order of calls was run, and not Megatron itself.
Likewise after a `break` behind prefetching threads: they stop at different batches, and one waits for ever.

**Cause.** `next` holds a broadcast, for which all of the replica's ranks must come.

**What was tried,** each once, with two ranks and 30 s of patience:

| attempt | pipeline on one machine | on two | prefetcher and `break` |
|---|---|---|---|
| The reader does not wait for its broadcast. | passes | hangs: the later stage reads every other batch | hangs |
| A thread on each rank broadcasts 8 batches ahead. | passes | passes | hangs |

Those passes needed `next_pass_length()` on all ranks first. Without it the thread hangs too, since the first `next` asks for the epoch, which comes only once all ranks have asked. A schedule that fetches across an epoch's end has no place for that call.
The thread would also run transforms beside the training loop, on one random generator. So neither was kept.

It passes on two machines if every stage takes a step's batches before the schedule begins. The guide now shows that.

## A peek past owed batches

**How it showed.** A resume owed one batch of the epoch before. All ranks called `next_pass_length()`, and one `peek(2)`, which hung. It needs no `dp_rank`.

**Cause.** That call opens only the owed epoch. The peek then asks for the next, on one rank alone.

**What was tried.** With under three owed batches, `next_pass_length()` kept copies of them, and opened the next epoch too. That ended the hang, and passed the 159 tests of loops that were run.
It was left out for what it changes in programs that never peek, Lightning and the Trainer among them. By reading, and not by a run:

- Ranks that stand apart owe different numbers of batches, so only some would wait for the next epoch, and hang.
- The dataset, its `dropped_keys` and the loader's length would be the next epoch's while the owed batches train.
- Batches would have to be copyable, and be read before an epoch's hooks.

A fix that sees to those three may well be possible.
