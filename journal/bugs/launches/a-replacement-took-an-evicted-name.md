# A replacement took an evicted machine's name

Found by a tester of the operator's tools.

**How it showed.** A launch of three evicted w1 and trained on. Then w2's machine was lost, and the next launch was on w0's and a new one. That was named w1, so the same epoch had other slices, even on the survivor.
A job that had shrunk to w0 and w2 likewise became w0 and w1 on two new machines, though etcd had its names.

**Cause.** Names came from the members that the last launch began with. Evictions, machines that joined later and an operator's changes were all forgotten, and etcd was not asked.

**Fix.** They come from the last release, which is what a checkpoint is of (`rendezvous/assignment.rs`). Each machine brings that from its worker's record, and the latest counts for all that were in one launch.
If the number of machines fits only the launch's first members, those count. A launch that has read no epoch gives way to the release before it likewise.
If etcd has a later launch than any of the machines was in, with as many members, its names count.

Reading the code showed the same in a running launch. With no ranks, a newcomer took any absent machine's name, perhaps one that had long been evicted. It now takes that of the last one lost.

**What is left.** With no etcd, a launch on new machines alone is named from w0 on, so a job that had gaps in its names gets other slices. It sees just what a job's first launch does, so no rule can tell.
Names with no gaps would avoid that, but would change the survivors' names at each loss, and the slices of jobs that are under way. A dataset refuses the checkpoint, unless it is elastic; then it resumes.

**Cost.** An evicted machine that comes back in a lost one's place takes that name, and fetches its slice. With etcd, the first master's machine reads the record once more, and the launch waits for etcd before it starts its nodes.

**Tests.** In tests/test_launch.py: `test_a_replacement_takes_a_name_of_those_that_trained_after_an_eviction`, `test_a_launch_that_read_no_epoch_does_not_change_whom_a_replacement_stands_for` and
`test_with_etcd_new_machines_take_the_names_of_a_job_that_has_shrunk`. In `launch/rendezvous/tests.rs`: `a_newcomer_takes_the_name_of_the_machine_that_was_lost_last`.
What is left: `test_with_no_etcd_new_machines_take_the_names_of_a_job_that_has_shrunk`, which is expected to fail. `--members` is the way on.

**Cases.** `replacement_after_an_eviction`, `all_new_machines_after_a_shrink`.
