# What the rules for trainers bred

**Found by** a tester of those rules.

**How it showed.** Seven right programs broke, and five bugs had been missed:

| program | what happened | now |
|---|---|---|
| It carries gradients, and asks for the length just before `set_epoch` | It got the short resumed pass's, and cut the next epoch | That pass raises, unless the loop also asks within its passes |
| A filter drops one rank's last batch, and all then ask for the length | Only some ranks waited for the next epoch, and the job hung | The others' listeners ask for it. A first fix guessed that the loop had left its pass, and [lost a step](a-question-moved-the-loader.md#a-loop-that-reads-a-steps-batches-first) |
| A new loader takes over while the old one's prefetcher reads | Exit status 1 | The old loader owes nothing, unless it commits again |
| Rank 0 destroys its group seconds before the others | Their listeners printed stack traces | A listener rests once no loader may take a step |
| A model that is compiled with `fullgraph` is evaluated | A crash | Nothing is noted while it compiles |
| A rank exits under Python 3.12.2 | It could start no thread for its note, so others printed stack traces | The note takes no thread |
| Missed: a prefetcher hands out the last batch during the question | The loader still moved, at the 302nd resume | Within a pass the answer comes from what has been read, and opens nothing |
| A collator flattens a batch into one row | Evaluation raised, though the loss's own count was known | It raises only if that is not |
| Missed: a rank skips a batch as the store's machine freezes | It waited for the store's own timeout | It fails at the group's, with an error that survivors catch |
| Missed: a prefetcher's thread ends by `SystemExit` | That did not stand | It does |
| Missed: a loader from before the process group skips a batch | No rank heard | It begins to listen with its first epoch |
| Missed: a forked rank's prefetcher swallows an error | Exit status 0, since `os._exit` runs no handler | That call is wrapped, in such a process, once it owes something |

**Cause.** The first rules knew a pass only by its last batch and its commits, and a process only by one loader and `atexit`.

**Fix.** As in the table. Nothing shows that a loop has left its pass, so it must name its epochs. A rank that keeps its loader, or under a framework its iterator, can still print that trace.

**Tests.** The last ones of `tests/test_questions_and_looks.py`, `test_errors_on_threads.py` and `test_skipped_batches.py`.
