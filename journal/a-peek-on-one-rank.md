# A peek on one rank

**The problem.** `if rank == 0: print(loader.peek())` hung the job in two ways. The other ranks were waiting for rank 0 in a collective call, and rank 0 was waiting for them to ask for an epoch.

## Before the epoch is released

An epoch is released once every rank has asked. The guide's way round it was to call `next_pass_length()` on all ranks first, which nobody would guess.

**The choice.** The rank that peeks leaves its request in the process group's store. On every other rank a thread looks there twice a second, but only between passes, and repeats the request to its own worker.
It does so only if that rank's next pass begins in the same epoch, or if it has no slice yet. So a slower rank keeps its slice until it is through. The thread touches no dataset, draws no random number and makes no collective call.
An elastic dataset compares the ranks' checkpoints in a collective call. A peek leaves that to the pass.

These were weighed by reading, and not built:

| other design | why not |
|---|---|
| `set_epoch` asks at once | The usual peek comes before the loop. And a program that names the next epoch only to save would fetch a slice for nobody. |
| The loader asks as it is made | A resume would first fetch epoch 0, which costs a pass over the corpus. |
| The rank that peeks asks for the others | It reaches only its own machine's worker, and cannot know whether they are through with their slices. |
| The thread opens the whole pass | It would fork loader processes and draw seeds while the trainer builds its model, so that weights would depend on timing. |
| Raise after a while | No wait is too long to be right: another rank may be saving a checkpoint. |

**Cost.** One idle thread for each loader in a process group, and one connection to the store. A lone peek waits up to half a second more, or a second for each 1,000 ranks.

**Left.** A split model's ranks read and broadcast their first batches together, so all of them must still come to the epoch first. With no process group there is no store, but no collective call of PyTorch's to wait in either.

## What a tester broke

| the find | the cause | the change |
|---|---|---|
| After a lone peek at a pass's end, a roll-back raised `SliceExpired` on the other ranks | The thread gave up the slice, and the loader thought it still had it | The thread says that it has moved, and the next pass asks again |
| The same for a rank that was still reading its dataset | A finished pass was taken to mean that the slice was free | With no epoch named, the thread asks only once its rank has begun a collective call that the peeking rank has not. Such a rank could not go on otherwise |
| A hang with two loaders on one dataset | The newer one stopped the older one's thread | The thread is the dataset's, and follows the loader that was used last |
| A hang after `dataset.set_epoch` | The thread gave no answer then | It looks at the course as that call will leave it, as a save does |
| Ranks that all peeked from different checkpoints waited | The comparison had been left to the pass | A waiting peek compares its request with the one in the store |
| A stack trace from a rank that outlived rank 0 | Its thread looked in a store that had gone | If the store ends with rank 0, that stops the other threads first, which delays its exit by 0.75 s |

A thread that cannot ask, on a rank that waits in such a call, now says so, and the peek raises. That replaces the hangs between passes with an error, except when a rank has exited. That rank leaves no note, and the peek waits until the dataset's `timeout`. A note at exit was not tried: it would have to tell a rank that has already asked from one that has not, in a store that may be gone.
We weighed deleting the thread, and raising for any peek at an epoch that is not yet open. That would break programs in which every rank peeks, as the Lightning guide advises: a peek cannot tell whether the others are about to make it too.

## Past the batches that a resume owes

A pass may begin with the last batches of the epoch before. A peek beyond those asked for the next epoch, and then came back, which could cost two transfers even on all ranks.
[An earlier try](a-replicas-ranks-fetch-together.md#a-peek-past-owed-batches) kept copies of the owed batches, and changed programs that never peek. Now a peek stays in the epoch that the pass is in, and returns fewer batches, as it does for any short rest.

**Tests.** `test_lone_peeks.py`, `test_one_rank_may_peek_before_the_others_have_come_to_the_epoch`, `test_a_peek_at_the_next_epoch_takes_no_slice_from_a_slower_rank`, `test_one_rank_may_peek_past_the_batches_that_a_resume_owes`.

**Later.** The thread became [the process's one listener](a-state-is-read-from-memory.md), and a rank that leaves [says so](bugs/trainers/a-peek-waited-for-a-rank-that-had-left.md).
