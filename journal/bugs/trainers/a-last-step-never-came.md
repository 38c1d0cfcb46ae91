# A resumed loop's last step never came

Found by testers of the clients. Cases: `step_at_len_loader_never_comes`, `counted_loop_after_waiting_gradients`.

**How it showed.** The usual way to accumulate steps on every Nth batch, and where `i + 1 == len(loader)`. After a resume in mid-epoch that never held, and the next `zero_grad` dropped up to N - 1 batches.
And a loop over `range(len(loader))` that carried gradients into the next epoch asked for fewer batches than a resume had left.

**Cause.** `len(loader)` is a whole epoch's, as a schedule needs, and as a loop needs that counts on from where it resumed. These loops meant the length of their pass.

## What stayed open then

**Such a loop [now raises](../../the-position-is-committed.md#i--1--lenloader-after-a-resume),** and the tests below went with the guesses. One that takes the length from a progress bar fails only at its exit, which is a known issue.

`test_a_resumed_loop_may_find_its_last_batch_by_the_loaders_length` and `test_a_loop_of_a_fixed_count_gets_the_batches_that_waited_for_a_step` showed it.

The calls are the same, so it was tried to let the source decide, [as for `next_epoch`](a-resume-cost-an-epoch.md). `len` gave the pass's length where it was compared with `enumerate`'s index, or bounded a `range` that called `next`.
That was undone, since testers made DDP's replicas part with it in three ways, which is worse than to miss a step:

- `ray_replicas_part_by_len`: [some ranks had no source](ranks-without-the-source.md).
- `ray_stale_copy_of_the_script`: one had an earlier version.
- `two_lengths_in_one_loop`: a function chose `no_sync` by the whole length, so the last step had no all-reduce.

It also marked an epoch's end a second time (`last_batch_action_runs_twice`), and did nothing where no rank had the source (`step_at_len_with_no_source`).
`test_a_resumed_length_brings_no_step_on_gradients_that_are_not_synchronized` and `test_an_epochs_last_batch_is_not_marked_again_when_it_had_waited_for_a_step` guarded against another such attempt.

### No plain rule serves both

0.1.0 gave a whole epoch's length too. It was also tried to give the pass's length while a pass is under way, which is the same on all ranks and leaves a schedule that is built beforehand alone.
The loop that steps at `i + 1 == len(loader)` then passed, and six tests of right programs failed. Take 13 batches, a step on every fourth, and a resume after 4:

```python
for i, batch in enumerate(loader):  # needs 9
    train(batch, is_last=i + 1 == len(loader))

for i, batch in enumerate(loader, checkpoint["batches"]):  # needs 13
    train(batch, is_last=i + 1 == len(loader))
```

They make the same calls on the loader in the same order. Told 9, the second steps in mid-pass and misses its last step, just as the first does if told 13. `len` can only give a plain number. So no fix is possible without the source.
`test_a_resumed_loop_may_count_on_from_its_own_checkpoint_to_the_loaders_length` has the second, which is how `examples/train.py` counts.

The first loses nothing if it clears its gradients only after a step: they wait, and the next epoch's first step has them (`test_gradients_that_a_resumed_pass_has_left_get_the_next_epochs_step`). They are lost if it clears them as an epoch begins, or if the resumed epoch is the last.

To serve the dropped batches again would make the next pass too long, so that it dropped as many, and the last epoch has no next.
Nor can the loader raise: a loop that drops each epoch's last batches on purpose, and logs the length, makes the same calls.
