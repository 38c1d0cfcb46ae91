# `dp_rank` was ignored before the process group

Found by a tester of split models. 0.3.0 has it too.

**How it showed.** Two ranks made their loaders with `dp_rank=0`, and then the process group. They got different batches, with no error.

**Cause.** A loader finds its replica only as it is made.

**Fix.** Once there is a group, such a loader claims its `dp_rank` in the group's store, and the second rank to do so raises. No rank waits, and ranks that each have their own work as before.
Joining late would change the loader's length and its rank's name, after the program may have made a schedule and loaded a state by them.

**Test.** `test_loaders_from_before_the_process_group_raise_only_if_ranks_share_a_dp_rank`.
