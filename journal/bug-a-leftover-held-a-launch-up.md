# A machine that could never go on held the next launch up

Found by the check of promises.

**How it showed.** A launch with three masters was stopped on two of its three machines, and launched again on those. The third still ran. The new launch waited for it until `--launch-timeout`, and exited with 2.
Had the third been dead, it would have begun at once.

**Cause.** [Half of the members](bug-an-earlier-launch-went-on.md) ruled an earlier launch out only if its masters were silent. Any that answered was waited for.

**A fix that was undone.** It was not waited for if it was ruled out, each master that answered had no quorum, and the head's master was silent. A tester of the operator's tools paused just that master.
The new launch began, the head gave the places of the machines that had left to others, and one epoch had two memberships. A silent head may be a live one, and a wait with a clear line is the milder bug.

**Still open.** Stop the machine that is left, or give `--replace`.

**Tests.** In tests/test_launch.py, `test_a_paused_master_does_not_pass_for_a_lost_head`, and `test_a_minority_of_an_earlier_launch_is_not_waited_for_if_it_has_lost_its_head`, which fails.

**Cases.** `leftover_blocks_launch`, `paused_master_passes_for_a_lost_head`.
