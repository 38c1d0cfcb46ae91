# A count from an epoch's last batch skipped the next epoch

Found by a tester of the clients. Case: `stateful_state_of_the_last_batch_skips_the_next_epoch`.

**How it showed.** A loop saved a `StatefulDataLoader`'s state at an epoch's last batch, with `epoch + 1` as docs/resuming.md says. If the loader shuffled or read a wrapper, the resume skipped all of the next epoch, with no sign.

**Cause.** `load_loader_state` leaves such a state to the loader, which applies its count to whichever epoch comes.

**Fix.** As the loader makes its first iterator, the count is dropped if the dataset is in another epoch than the state's. A wrapper still gets its own state.
Until then `state_dict` gives the loaded state back: a tester of this fix found that it made the iterator too early (`stateful_state_asked_again_after_loading`).

**Cost.** The module knows two more private names of torchdata. A sampler's saved generator is dropped with the count.

**Test.** `test_a_stateful_loaders_count_holds_only_for_its_own_epoch` in `test_dataset.py`.
