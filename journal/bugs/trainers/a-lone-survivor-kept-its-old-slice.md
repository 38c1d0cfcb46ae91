# A lone survivor kept its old slice, and missed the rest

Found by a tester of the clients. 0.1.0 has it too.

**How it showed.** Two machines with one device each saved at an epoch's end, and began the next. One was lost and removed with `reshuffle members`. The other resumed, and never trained on 24 of
that epoch's 48 samples. Its validation had 6 of 12. Nothing raised. Under `reshuffle run` it did not show, since a new launch overrules the last release.

**Cause.** An epoch that has been released keeps its members, unless trainers name others. The datasets name the process group's workers, and for one device no framework makes a group.

**Fix.** If the job's only member is this worker, they take it that nobody else is reading, and name it. An elastic `Dataset` does so when it is new or has a state, and only for the epoch that is released.
Any other epoch gets the job's members unasked, and a request with names would wait for ever if they changed meanwhile. A `ValidationDataset` does so when it is first opened.

**Cost.** With no process group, up to two more calls to the worker at those times. A `timeout` can then run out a second or so late. It also caused [four regressions](#what-the-fix-broke).

**Tests.** `test_a_survivor_with_no_process_group_gets_all_of_an_epoch_that_had_begun`, `test_a_survivor_with_no_process_group_gets_all_of_a_rest_that_others_had_resumed`,
`test_a_survivor_with_no_process_group_validates_on_the_whole_split`. `test_a_trainer_with_no_process_group_restarts_in_its_own_slice` holds what must not change.

**Cases.** `lone_survivor_misses_the_rest`, under Lightning, the Trainer and Accelerate.

## What the fix broke

Found by a tester of the fix. A removed worker may read on until the others move on, and so may the last member's own trainers. Each case has two machines and no process group,
and removes one in mid-epoch. All were right before the fix, and stayed open for a while. None missed a sample.

| case | what happens |
|---|---|
| `drain_val` | The first validation after the removal counts 6 of 12 samples twice, and nothing raises. The dataset need not be elastic. |
| `drain_start` | The member's elastic trainer restarts with no state, and repeats 16 samples in silence. The removed one gets `SliceExpired`. |
| `one_local_restarts` | One of the member's two `local=` ranks restarts, and waits for ever for the other to ask too. |
| `second_dataset` | A second elastic `Dataset` in the process expires the first's slice. |

The dataset sees the same job and makes the same request as a survivor's, which needs the whole: it cannot see whether another trainer lives. To name the worker only with a state would
mend the last three as they stand, but a survivor with no checkpoint would again miss half of its epoch in silence. That was not tried, nor was asking the workers who still reads.
We keep the fix, since the old bug missed samples after an ordinary loss of a machine, and these need a removal beside running trainers.

## What stayed open then

**Both this and the four regressions are closed:** a trainer that could mean either [now raises, and is told to name its members](../../the-position-is-committed.md#a-lone-survivor). See `test_a_survivor_with_no_process_group_raises_until_the_membership_changes` and the tests after it in `test_elastic.py`.

The survivor may resume before the lost machine is removed. It then looks like one of several trainers that have no process group, which has restarted while the others read on:
the job, the request and a loader's state from an epoch's end are the same. That one needs its old slice. So does a dataset that is not elastic, which has not asked for any other.

Two wider rules were tried: to name this worker alone whatever the members, and to name the job's members however many. Under each, such a trainer timed out, waiting for others that had no reason to ask again.
A state from mid-epoch is safe, since it says how many ranks each machine had: its rest is asked for, and that waits for the change.
