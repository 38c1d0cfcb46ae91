# `--replace` stopped a launch for a move that was then refused

**Found by** a tester of [the claim in etcd](../../one-claim-in-etcd.md). The same happened without etcd, on the launch's own machines.

**How it showed.** A line with `--replace`, a copy of the manifest and `--moved-from` ended the running launch. Its master then refused it, since a takedown had not been copied, and nothing ran.

**Cause.** `run` checked that the line names the former place. Only the master checked that nothing stays there.

**Fix.** That check is now in the program's crate, and `run` makes it before it swaps the claim or asks a launch to end. It waits for a former place only if the manifest answers and the files beside it do not, since the master would refuse that in the end.
The master still checks, so a takedown that is made between the two checks is not lost. It costs the launch, as before.

**Tests.** `test_a_launch_whose_move_would_leave_takedowns_behind_takes_no_claim`, `test_replace_stops_nothing_for_a_move_that_would_leave_takedowns_behind`.
