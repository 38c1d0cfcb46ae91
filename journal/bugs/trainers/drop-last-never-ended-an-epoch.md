# An epoch never ended under `drop_last`

Found by a tester of the clients. Case: `drop_last_never_ends_its_epoch`. 0.1.0 had it too.

**How it showed.** A loop saved `dataset.state_dict(consumed=steps * batch_size)` at an epoch's end, and its DataLoader had `drop_last=True`. The resume ran that epoch's number again, with no batch. So a scheduler stepped twice, and a mean over the pass divided by zero.

**Cause.** An epoch was over only once the count had reached the dataset's length.

**Fix.** The dataset already watches its loaders' iterators. It notes when one that drops a short batch comes to its last, and a count that covers that batch then ends the epoch. The loop has asked for a batch before it counts it, so all ranks answer alike.

At first any iterator's last batch counted, also that of a peek with a larger batch, so that a resume missed samples. Now the latest iterator decides, unless it is a peek beside one that has gone further. Found by a tester of the trainers' fixes. Case: `peek_with_a_larger_batch`.

**Cost.** Such an epoch's rest is now empty, so a loop that would read the dropped samples by hand does not get them after a resume from there. And a loop from `state["epoch"]` that makes a `DataLoader(shuffle=True)` in each epoch gets PyTorch's `num_samples=0` error, as the same tester found. That is no new kind of fault: with no `drop_last` it happened at every epoch's end before. Start at `state["resume_at"]`.

**Limit.** With `check_reads=False` the dataset sees no loader, and a wrapper's batches need not be of its samples. docs/resuming.md says to save `epoch + 1` there.

**Test.** `test_an_epoch_is_over_after_its_last_full_batch_under_drop_last` and the next in `test_dataset.py`.

## What stayed open then

Both costs above were known issues. Up to its checkpoint, a loop that goes on to read the dropped samples makes the same calls as one that does not, and needs the other `resume_at`. For the loader that shuffles no fix had been tried.

**Both are closed.** Such a read now raises once a state has ended the epoch, and the loader that shuffles can be made. See `test_a_loop_may_read_by_hand_what_drop_last_has_left_unless_a_state_has_given_that_up` and the next in `test_dataset.py`.
