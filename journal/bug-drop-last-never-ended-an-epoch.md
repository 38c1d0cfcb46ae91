# An epoch never ended under `drop_last`

Found by a tester of the clients. Case: `drop_last_never_ends_its_epoch`. 0.1.0 had it too.

**How it showed.** A loop saved `dataset.state_dict(consumed=steps * batch_size)` at an epoch's end, and its DataLoader had `drop_last=True`. The resume ran that epoch's number again, with no batch. So a scheduler stepped twice, and a mean over the pass divided by zero.

**Cause.** An epoch was over only once the count had reached the dataset's length.

**Fix.** The dataset already watches its loaders' iterators. It notes when one that drops a short batch comes to its last, and a count that covers that batch then ends the epoch. The loop has asked for a batch before it counts it, so all ranks answer alike.

**Cost.** None.

**Limit.** With `check_reads=False` the dataset sees no loader, and a wrapper's batches need not be of its samples. docs/resuming.md says to save `epoch + 1` there.

**Test.** `test_an_epoch_is_over_after_its_last_full_batch_under_drop_last` in `test_dataset.py`.
