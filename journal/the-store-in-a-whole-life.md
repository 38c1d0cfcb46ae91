# The store in a job's whole life

## The problem

The aim is at most 1.05 passes over the store in a job's life, in 0.3 requests a MB, wherever the senders' disks can hold the corpus. It had been checked only for plain epochs.
`tests/test_store_lives.py` now counts whole lives: four machines with six slices of disk each, and 64 MB of samples of 8 KB in 12 uneven shards. One request a shard is 0.18 a MB there.
It counts requests for bytes, and leaves out listings and what `index` and `corpus add` read.

## What was wrong, and what each change gained

These are single runs on tars with a manifest, as passes and requests a MB.

| life | before | after | the change |
|---|---|---|---|
| the rest of an epoch on empty disks, `peers` | 1.03, 118 | 1.00, 0.18 | Senders mirror for it. The next epoch fetches all that the rest left out, so the whole corpus is needed anyway |
| half of the corpus is added, `peers` | 1.00, 72 | 1.00, 0.18 | Senders share an added source as they do the first, and mirror it in the epoch that first has it |
| an early start, `relay` | 2.01, 116 | 1.08, 9.3 | The store serves a sixteenth singly, and then a sixty-fourth of what arrives. Other reads wait for their mirrors |
| rounds, `peers` | 1.00, 0.18 | the same | None. We had listed rounds as a miss, but they always mirrored |
| mixes, with eight epochs a pass | new | 1.00, 0.18 | They mirror, and the ranges of the first epoch wait for those mirrors |

Whether to mirror was one setting of the process. It is now told to each corpus, so that an addition can be mirrored while a lost machine's few fetches leave the first corpus alone.

Mirrors have a price in time. The first short epoch of a mix waits for every shard that it touches, which is all of them, and so does a short rest of an epoch. An early start avoids that wait.

## Copying while trainers start

With a manifest, ports stood idle while trainers imported PyTorch, and epoch 0 ended later than with no manifest. [We had ruled out](the-cold-start.md) sending epoch 0 unasked, since a wrong guess reads the store again.
But a mirror serves any epoch. So while a launched job has empty disks and no goal, the master has senders download their shares. When a goal comes they finish the files that they have begun, and read the rest in ranges.
So the disks take only what comes during the import, and not the whole corpus. With an early start on four machines, epoch 0 ended after 8.5 s in the first run with this change alone, against 11.7 s.

- A file of over one and a half shares is left out, since its mirror would come through one port. The first limit was half a share. With 16 machines that left out the largest shards, and epoch 0 took 6.8 s.
- At first an early start's first batch came after 6.5 s instead of 4.7. Two changes together brought that to 5.3 s, and were not timed apart: two files are downloaded at a time and not eight, and the stream's ranges leave the ports to the first reads for half a second.
  The rest is a real price. Full ports queue for 20 ms in the benchmark, so the trainers' own rendezvous takes 0.4 to 1.4 s, against 0.0 to 0.5 s on idle ports.
- A sender used to learn its worker's budget from the worker's record. Mirrors may now begin before that is saved, so `run` tells it. This was found by reading.
- The epoch 0 that then begins unasked costs a resume at another epoch nothing at the store, as the row for a later epoch shows. It uses the link only while nobody else wants it.

## The table

One run each at `c9444fa8`, with 56 cases. *Once* is 1.00 passes and 0.09 to 0.19 requests a MB. The other formats are token files, MDS and Parquet. Empty cells were not run.

| life | tars, `peers` and `relay`, a manifest | the same, none | tars, `multicast`, a manifest | other formats | `peers`, no room for mirrors |
|---|---|---|---|---|---|
| plain epochs | once | once | once | once, under `relay`, and `jsonl.zst` too | once |
| an early start | `peers` 1.01, 1.3; `relay` 1.08, 9.3 | once | 1.08, 9.2 | | |
| `--readers` | once | once | | | |
| `--rounds 4` | once | once | | | |
| new disks, from epoch 7 | once | once | | | once |
| new disks, from the middle of an epoch | once | once | once | once, under `peers` | **missed** |
| a mix of eight epochs a pass | once | once | | once, under `peers` | **missed** |
| a relaunch with the ranks reversed | once | once | | | |
| a view of every other sample | once | needs one | | | once |
| half of the corpus is added | once | needs one | once | tokens and Parquet once, under `peers` | **missed** |

The aim lets an early start add what trainers read during the pass. `tests/test_store_passes.py` has plain epochs of every format under `peers`.

## What is left

- **No room for mirrors.** Under `peers` with a manifest, the aim should hold without any. It does for whole epochs and views. The rest of an epoch, an addition and a mix read each sample once, but with a request each.
  Ranges would bring samples that no worker wants yet. For a rest and an addition, workers would have to take a whole epoch in file order beside what they read, which changes their plans. That was not built. For a mix we know no way: an epoch's samples are scattered, and nothing has room for the others.
- **A machine that is replaced, under `peers`.** Its samples are fetched singly where no mirror has them: 1.05 passes and 5.5 requests a MB with a manifest, and 1.01 and 1.9 without. These are single runs of a case that the test no longer has. To mirror its share again takes 1.25 passes and 0.24 requests, as `relay` does.
  We kept the fetches, since trainers wait for them, and at 240 machines a share is 15 slices.
- **An added source is read by `corpus add` too,** as a corpus is by `index`.
- **A job that began with one sender keeps one.** That costs time, and no reads.

## With no room for mirrors, which requests are unavoidable

This is an argument. [Later trials](scattered-reads-of-a-store.md) measured joined ranges, and mirrors for a replaced machine.

Let an epoch want a random fraction *f* of the samples, of about equal sizes, and let no disk have room for the others. A request reads one range, and whatever it brings unwanted is thrown away and read again later.
Two wanted samples share a request for free only if they are neighbours, which holds for a fraction *f* of them. Every other request that is saved wastes at least one sample, and 1.05 passes allow 0.05 of those for each wanted one.
So the epoch takes **at least 0.95 − *f* requests a sample**. With eight epochs a pass and samples of 8 KB, that is about 100 requests a MB, against the aim of 0.3. Reading whole shards meets that aim, but takes eight passes.

- **A mix's short epochs: unavoidable,** as long as each is a true shuffle of a small part and nothing can keep the rest. Only room, samples of some MB, or drawing whole runs of neighbours would help, and the last is no true shuffle.
- **The rest of an epoch: unavoidable by itself when it is short, but not over the job's life.** The next epoch needs all the other samples, and workers have room for it. One pass in file order could bring both. Trainers would then wait for a whole pass, and not for their rest alone.
- **An addition that is read whole in each epoch: avoidable.** There *f* is 1, and the bound says nothing. The requests come only from each worker fetching its own samples by id. An addition of a small weight is like a mix.

Neither avoidable part is a small change. Senders could join neighbours within one fetch, but a fetch holds one worker's samples, so few are neighbours.
Both need a stream in file order beside an exchange, which changes the master's goals and the workers' plans for their disks.

## An early start asks twice

The slow tests before 0.5.0 showed that the figure above for an early start under `peers` no longer holds. It is 1.26 passes and 8.5 requests a MB, in all of nine runs, and was so at `4f7cd4ef` too. `make test` leaves that case out, so nobody had seen it.

That test's store holds each large answer back for a second. Its log shows whole ranges being asked for again after 0.2 to 0.85 s, which fits the repeat of a request that seems late. The test counts the bytes that are asked for, and not those that are sent.
The commit that brought it was not found. [Repeats are now paid for in bytes](bugs/corpus/single-samples-paid-for-repeats-of-shards.md). Behind a store that answers after 30 ms, [the cold start](../docs/benchmarks.md#from-a-bucket) read 1.03 passes.
