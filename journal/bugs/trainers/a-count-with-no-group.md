# A count with no group served every rank

**Found by** two testers' readings of the code.

**How it showed.** After `destroy_process_group()`, `state_dict(consumed=N)` took any count for every rank's. And once torchdata was imported, a state with no count no longer warned.

**Cause.** With no group to ask, the dataset took itself for the only rank. And the import stood for a call by a `StatefulDataLoader`.

**Fix.** It saves as with `alone=True`. The warning is left out only if torchdata is the caller.

**Tests.** `test_a_count_from_after_the_groups_end_serves_all_only_if_it_is_of_whole_batches`, `test_a_state_with_no_count_warns_though_torchdata_is_imported`.
