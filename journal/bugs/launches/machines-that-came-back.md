# Machines that came back were not members

Found in the review of 0.1.0.

**How it showed.** One that restarted within 3 s got a new name, and its old one stayed a member. One that woke after its eviction, or was started again, raised
`Removed`.

**Cause.** The head gave out a new name before it knew the old machine to be gone. Only late machines were added, one at a time, and after their commands had
started.

**Fix.** A newcomer waits until every other machine has been heard since, or is absent. Machines are added together, the evicted too, and commands wait for
that.

**Cost.** Joining takes up to 5 s more if some machine has just fallen silent. A machine that the operator removed while it was away was added again if it woke, until [a later fix](../masters/run-undid-a-removal.md).

**Tests.** `test_a_machine_that_*` and `test_the_command_of_a_machine_that_comes_back_starts_once_that_is_a_member` in tests/test_launch_faults.py.

**Cases.** `launch/quick_restart_leaves_a_ghost`, `launch/evicted_machine_returns`, `launch/rejoin_after_eviction_races`.
