# Trainers' open bugs that have no page of their own

[Resumes that cannot be told apart](resumes-that-cannot-be-told-apart.md) has most others.

## Three mistakes that show only at the exit

Each program's calls are the first calls of a right one. Only its exit sets it apart, and we fail it there.

| the wrong program | the right one, which goes on |
|---|---|
| With no loader and no rank to compare with, it reads a shuffled half of its only epoch. | It reads the other half. |
| It loads a state of 0.2.0 that owes batches, and reads `next_epoch`, which is its number of epochs. | It has one more epoch, whose pass has those batches first. The number of epochs is the program's. |
| It reads a resumed pass through a progress bar, and does not commit the last batches. | It steps on them after the loop, or calls `end_epoch()`. |

## A prefetcher that swallows errors

A tester of upgrades suspected it. A state that owes an epoch's last batches raises at the first batch, unless `set_epoch` came first. If the prefetcher takes that for the end, the pass is empty, and an `end_epoch()` after it gives those batches up.
The load cannot raise, since `set_epoch` comes later. `end_epoch` could, but a program that catches the error and drops the batches on purpose makes the same calls. We tried it on nine programs, with two epochs of 101 samples and a state after 88.

| program | today | `end_epoch` raises the error again | only if its traceback ends in a generator or another thread |
|---|---|---|---|
| A generator or a thread swallows it (two) | loses 13 | refused | refused |
| The same with no `end_epoch()` (two) | loses 114 | loses 114 | loses 114 |
| Right: calls `set_epoch` | passes | passes | passes |
| Right: catches it and drops the batches, directly or handed on by a thread (two) | passes | refused | passes |
| Right: the same, if the thread hands on a copy, or a generator of its own catches it (two) | passes | refused | refused |

Each design misses half of the wrong programs, and they refuse four and two of five right ones. Neither is in.

## A loader from between two process groups

A tester of the fixes for split models found it. The dataset has seen a group, so `_early_rank` checks nothing, and ranks with one `dp_rank` get different batches. A dataset now raises `MembershipMismatch` once its group has gone, which ends that.

## A restarted trainer whose old process still waits

One connection waits for the next epoch, a second asks for the present one as the same rank, and the next is released. If the second is a notebook, granting its wish takes the new slice from the trainer.
If it is the restarted trainer, refusing is needless. The worker has had the same messages, and both processes live. To wait for the first to end would hang the notebook for the whole job. So it is refused, and may ask again.
With the old process killed while the worker was paused through the release, three runs of three gave no `SliceExpired`.

## A slow rank's rest outgrows its memory

The fast rank needs the next epoch before the slow one can take another batch, and the release gives up the old slice. So the rest must be kept in memory, kept on disk beyond `--disk`, or left out.
[Each breaks a promise](ranks-in-neighbouring-epochs.md), so all ranks raise, and name `spill_dir=`.

We built the mildest of them: a rest that would not fit goes to a nameless file in the worker's folder. The open test then passed, with a ninth of a slice there that the worker's budget knew nothing of, and `test_a_rank_keeps_its_rest_on_no_disk_and_in_bounded_memory` failed.
In a real job that is at least a quarter of the memory's size, on a disk that the user has capped. So it was left out.
