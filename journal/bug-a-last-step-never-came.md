# A resumed loop's last step never came

Found by testers of the clients. Cases: `step_at_len_loader_never_comes`, `counted_loop_after_waiting_gradients`.

**How it showed.** The usual way to accumulate steps on every Nth batch, and where `i + 1 == len(loader)`. After a resume in mid-epoch that never held, and the next `zero_grad` dropped up to N - 1 batches.
And a loop over `range(len(loader))` that carried gradients into the next epoch asked for fewer batches than a resume had left.

**Cause.** `len(loader)` is a whole epoch's, as a schedule needs, and as a loop needs that counts on from where it resumed. These loops meant the length of their pass.

**Fix.** The calls are the same, so the source decides, [as for `next_epoch`](bug-a-resume-cost-an-epoch.md) (`torch/_length.py`). `len` gives the pass's length only where a whole epoch's could be of no use:

- It is compared with the index of an `enumerate` over that loader, which starts at a constant and is not changed. Only constants may be added to either side.
- It bounds a `range` whose every turn begins with `next`, on an iterator that was made for that loop, or an `islice` of the loader.
- It is given a name just before such a loop, and that name is used for nothing else.

The loader may be behind a progress bar, another name, or a wrapper whose `__len__` only returns its length. A tester of this fix found one that kept the number, and [ranks that had no source](bug-ranks-without-the-source.md).

Once such a `range` has ended, the loop has left its epoch, though its iterator is still open.

The tester found two more, and in both the comparison now gets a whole epoch's length, as before the fix:

- `two_lengths_in_one_loop`: a helper chose `no_sync` by the whole length, so the last step had no all-reduce and the replicas parted. DDP shows that its last pass was not synchronized. Such a loop misses that step.
- `last_batch_action_runs_twice`: the pass of batches that had waited for a step marked its epoch's end a second time. It still does if the length is given a name before the loop.

**Cost.** At a resumed pass's last batch, the garbage collector is asked for DDP's modules. The file that calls `len` is parsed once for each such line. After a resume, a `len` before such a loop waits for the epoch, as the loop is about to.

**Tests.** `test_a_resumed_loop_may_find_its_last_batch_by_the_loaders_length` and `test_a_length_that_serves_all_epochs_is_a_whole_ones` in `test_loops.py`; `test_an_epochs_last_batch_is_not_marked_again_when_it_had_waited_for_a_step`, `test_a_resumed_length_brings_no_step_on_gradients_that_are_not_synchronized`, `test_a_loop_of_a_fixed_count_gets_the_batches_that_waited_for_a_step`.

## Still open

A loop that keeps a count of its own, or has no source. Its count may have been restored from the checkpoint, and then needs the whole length.
To serve the dropped batches again would make the next pass too long, so that it dropped as many, and the last epoch has no next.
Nor can the loader raise: a loop that drops each epoch's last batches on purpose, and logs the length, makes the same calls.
