# Machines counted as having left a launch, which went on with them

**How it showed.** A launch began with no `--replace` beside an earlier one that went on behind a cut, and one epoch had two memberships. Found by a tester of recent fixes.

**Cause.** A launch is ruled out once half of its members are in the new one. Two kinds of machine were counted wrongly:

- A replacement that had taken a silent machine's name, but never its vote. The silent one went on voting on the other side.
- One that had called on the new head and gone again. It could go back to the earlier launch. An earlier fix had begun to count those.

The head also said that its launch ended everywhere, though it had replaced a silent machine that had a master.

**Fix.** A replacement's folder notes that it is a stand-in, until a master says that its worker has caught up. Only machines that are there count. A head that has lost sight of a master
does not speak for it.

**Cost.** A launch that falls under half because a machine is lost as it gathers needs `--replace`, if the earlier masters are silent. So does one that reaches half only with stand-ins.

**Tests.** `test_a_replacement_counts_towards_half_only_once_it_has_caught_up` in `tests/test_launch.py`. `a_machine_that_came_and_was_lost_again_may_be_back_in_its_last_launch` and
`a_launch_is_not_over_everywhere_if_a_masters_machine_was_replaced_in_silence` in `launch/rendezvous/tests.rs`.

**Cases.** `replacement_counts_as_voter`, `visitor_counts_as_gone`.
