# A worker that never waits

## The problem

One thread decrypted, decoded, hashed, wrote, synced, planned and sent heartbeats. With 30 MB slices nobody noticed. With
[8 GB](one-real-worker.md) a heartbeat came up to 740 ms late, where a second of silence can cost a worker its place in the stream, and a restart
hashed for 45 s before it said a word. Planning at epoch 1,000 takes seconds, and a join moves gigabytes, on the same thread.

## Options

| option | verdict |
|---|---|
| keep one thread, and cut the work into steps | A sync cannot be cut, and it is the longest. |
| move the store and its policy to a second thread | The least change. But a sync still stops writes there, a trainer's question queues behind both, and the simulation has one order to try. |
| io_uring | Leaves hashing and planning on the loop, and many containers forbid it. |
| a shared store behind a lock, with threads that each do a whole block | Its interleavings cannot be replayed from a seed. |
| **the loop keeps all accounts, and hands out tasks that share nothing** | Chosen. No lock, and the simulation ends tasks in any order. |

None of the others was built.

## What keeps tasks apart

We first listed what could go wrong: an old write landing on room that was reused, a read of room that was reused, and a sync taken to cover a
write that it did not. Counting references to each extent would solve all three, at the price of a state for every sample. Three rules do instead.

- **One write at a time**, of up to 8 MiB, placed only while no other is under way. ext4 lets only one thread write to a file anyway.
- **Reads lock nothing.** A decode with side information that has gone fails its hash. A check counts only if the same copy is still held.
- **Copies are numbered**, so two marks in that series say what is written and what is durable. A failed sync drops all beyond the second,
  even what was written after it began, since Linux reports the error once.

A block takes two tasks: one decodes and hashes, and one writes. Between them the loop finds room, with the sample in hand. One task would
save a thread switch, but room would have to be taken before decoding, and on a tight disk that is the room of the side information itself.

## A slow disk

Blocks wait in memory, up to 32 MiB, and then the worker stops reading from its relays. We began with 64 MiB, which took a worker with a sample of
300 MB to 154 MB, over its test's 150. Acknowledging late and reading on would not do: each of 18 relays may have 64 MiB on its way.

To a relay, a worker that does not read looked like one that is paused, and after a second it dropped what then had to be fetched plain. So the worker says that its disk
is busy, and is waited for, for up to 10 s without progress. As at the master, one worker in 32 may still be left behind.

With the disk off the loop, a hung disk no longer shows as silence. So `status` names a worker whose task has not ended in 30 s.

## A restart

Opening reads only the index. Two records for one sample, which a crash during a move leaves, are the one case that is hashed at once. If the later is torn, it is erased and synced before the earlier: erasing both at once could leave only the torn one, to be listed as sound until it was hashed (seed 21772). The released slice is served
unverified, since trainers hash all that they read. Side information is verified first, in stream order.

| what the master is told meanwhile | verdict |
|---|---|
| nothing, until all is verified | The worker is left behind after 1 to 10 s, and its whole slice comes plain. |
| the unverified is lacking | True, but senders make up for it with plain packets that a few seconds would have spared. |
| **that, with a segment limit at the first unverified sample, and both sent again as it goes** | Chosen. The stream follows the verification. If the master will not wait, the cost is only what verification has yet to reach. |

Orders that came before the store was open used to be queued and merged. Now they change the worker's state at once, and the plan follows later, so that queue is gone.

## Reading back

Each copy carries the release in whose time it was last hashed. After a release, the samples of the coming slice with an older mark are read back in the
file's order, 16 MiB to a task, and the worker is not ready before that has ended. Verification after a restart is the same queue, and so is the hash of a sample that came in stripes.

It reads from the device, past the page cache, and in step with the stream. [That took three attempts](reading-back.md).

## What it costs

[One real worker](one-real-worker.md) has the figures at full size. The price is CPU: half as much again for the scaled job, and 1.5 to 2 times with samples of 2 KB. Part is
reading back, and part is four thread switches a batch. Tiny blocks now wait 4 ms for others, which took 32 workers with 5,000 samples of 2 KB each,
in memory, from 48 and 50 s of CPU to 43 and 45; with one thread it was 28. With no cap, such a job's period is about 1.5 times what it was in memory, and 2 to 3 times on a shared disk.

## What was removed

`ff3b26c` is the last commit that has each.

| mechanism | why it could go |
|---|---|
| [postponed copies](a-disk-that-stalls.md) | They served one benchmark's worst epoch. |
| [the forced and the voluntary limit](sharing-a-full-disk.md), and growing by shares | The data file is reserved up front, so its length is the one limit, and a write never needs room. Workers still share a full disk, by shrinking that length: it keeps a promise, and `test_full_disk.py` passes unchanged. |
| [gathered writes](tiny-samples.md) | They applied only to samples of up to 1 KiB, so they buy nothing from 2 KB up. |
| rewriting scattered pages before a sync | It would race with the write that now runs beside the sync. Rebuilt with a lock, it cut the write requests of 8 workers with 10,000 samples of 2 KB from 104,000 and 116,000 to 74,000 and 81,000, and no period got shorter, though on a disk too noisy to show 3%. |
| headroom on a cramped disk | A block that waits for a sync no longer stops others from piling up behind it, so each sync frees room for many. |
| the store's `throughput` example | `make bench-worker` measures the real thing. |

The header's twin file stays. It costs the worker two lines, and without it a full disk would keep a worker from saving a new term.

## Size and state

Without tests and examples, at `6aa61e7` and after. Code is lines less comments and blanks; flags and options are fields of a struct.

| | lines of code | enums | flags | options | assertions | traces of decisions |
|---|---|---|---|---|---|---|
| `node/src/worker` | 1,899, 2,994 | 1, 21 | 8, 4 | 34, 21 | 0, 7 | 0, 9 |
| `store` | 1,911, 2,208 | 5, 8 | 6, 8 | 8, 10 | 3, 18 | |
| the disk plan | 754, 784 | 3, 4 | 9, 7 | 4, 2 | | |

**It is nearly a third longer, and we had hoped for no longer.** Every wait that was a blocking call is now a phase with a name. A sample was held or not; now it is
placed, written or durable, and verified in some round or never. Gone are the queued orders, the postponed copies, one of two limits, and the flags that eight files set: only the cache
changes its counters, and others remember the count that they last saw.

Counted in the same way at `6aa61e7` and at `91ab05d`, with multicast, peers, the early start, the elastic resume, validation and `reshuffle run` between them:

| | lines of code | enums | flags | options | assertions | traces of decisions | longest file |
|---|---|---|---|---|---|---|---|
| `node/src/worker` | 1,899, 5,511 | 1, 32 | 8, 14 | 34, 46 | 0, 3 | 0, 13 | 318, 389 |
| `node/src/master` | 1,494, 2,710 | 2, 4 | 7, 12 | 19, 24 | 0, 1 | 0, 6 | 260, 308 |
| `node/src/sender` | 917, 2,826 | 1, 11 | 1, 7 | 9, 27 | 0, 6 | 0, 9 | 240, 406 |
| all of `node` | 5,425, 12,734 | 8, 56 | 22, 38 | 73, 113 | 1, 13 | 1, 40 | 362, 406 |
| `store` | 1,911, 2,411 | 5, 10 | 6, 8 | 8, 12 | 3, 18 | | 345, 395 |
| the disk plan | 754, 1,049 | 3, 6 | 9, 8 | 4, 2 | | | |
| `cli`, whose options are mostly its flags | 3,559, 7,803 | 4, 14 | 13, 22 | 35, 101 | | | 251, 370 |
| `python/reshuffle` | 570, 2,018 | | | | | | 261, 309 |

Assertions here are only `assert!` and its kin. `node` is 2.3 times as long, and has 1.6 times the flags and options. The hardest state to follow is whether the job is filling: the record,
the goal, a worker's target and its trainers each hold a form of that, and [one fault](checks-that-had-been-loosened.md#an-early-start-on-a-bad-fabric) came of asking the wrong one.

## What the simulation found

It ends each task after 10 microseconds to 50 ms, and a slow sync after 250 ms, spent before or after it acts. The first 28,000 seeds found no wrong byte and no
early acknowledgement, which we had not expected. They found one costly fault, which the old worker had too: told of a release by a master that had yet to
name a goal, a restarted worker freed all its side information. Its judge changed in four ways:

- A budget that falls was due at once. Now it is due before the worker invites the stream, or after 2 s of running.
- A restarted worker may list a sample that was bad when it started. It may not offer it as side information, acknowledge it, or give it to a trainer that asks again.
- A flipped byte excuses an acknowledgement only until the next release.
- A flipped byte that was moved is no excuse any more, since a move now hashes.

## What a newcomer made of it

Somebody who had not seen the code explained it from the source alone. They were right about the states, a block's path, the restart, reading back and disk trouble. They were
unsure whether `Consumed` means durable (no) and whether the master waits for every worker (yes). Five comments were untrue, and eleven words had two meanings. They also suspected twelve bugs:

| | |
|---|---|
| fixed | A moved copy counted as verified unseen, and could skip its read from the device. A passing read error counted as damage. A hung disk was not reported. A quota that showed at a sync gave no room back. A second read of names was dropped. A budget below what trainers read freed nothing. |
| left | A failed write of the lease is not reported: trainers then read on, and still hash. `damaged_samples` also counts stale records, and a striped sample that was decoded with damaged side information. A single sample is located even during a move, so that no trainer waits for gigabytes. |
| could not happen | A directive that makes the worker forget the stream's end, and a relay's message before the store is open. |

A check from outside then found that our first fix for read errors, one clock for the whole disk, was wrong both ways; each sample now has its own. It also found that
we had dropped two tests as those of a removed mechanism, though they held a promise: on a full disk a shrink dropped a whole slice where it should have moved it.

Of the words, *held* still includes drafts in the disk plan and not in the store, and *slice* and *plan* still need their context.
