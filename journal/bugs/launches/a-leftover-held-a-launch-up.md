# A machine that could never go on held the next launch up

Found by the check of promises.

**How it showed.** A launch with three masters was stopped on two of its three machines, and launched again on those. The third still ran. The new launch waited for it until `--launch-timeout`, and exited with 2.
Had the third been dead, it would have begun at once.

**Cause.** [Half of the members](an-earlier-launch-went-on.md) ruled an earlier launch out only if its masters were silent. Any that answered was waited for.

**A fix that was undone.** It was not waited for if it was ruled out, each master that answered had no quorum, and the head's master was silent. A tester of the operator's tools paused just that master.
The new launch began, the head gave the places of the machines that had left to others, and one epoch had two memberships. A silent head may be a live one, and a wait with a clear line is the milder bug.

**Fix.** A folder notes whether its `run` was the head. If that folder has come to the new launch, the head is gone, and nobody can give places away. With half of the members here too,
a machine does not wait for masters that all miss its worker.

**A wait that was skipped.** Found by CI: the test of this bug passed once under load, while it was open. One call that no master answered within 5 s had put the earlier launch out of the way,
though its head might live and take machines in. Now, unless the head has come, a master that takes a call and says nothing is waited for like one that answers. So is one that has answered before, until it refuses calls.
One that refuses them is given the 7 s that a restart may take. A master that is out of reach from the start is [what is left](an-earlier-launch-went-on.md) of another bug.

**Cost.** Those 7 s, after a launch that evicts and was not seen to end, if its head's folder does not come. With no etcd, a launch beside such a one's frozen master needs `--replace`.
So does one whose earlier master's machine is switched off during the wait, or else it gives up and must be started again, as a tester of `run` found (`switched_off_while_awaited`).
To go on after 7 s out of reach cured that, but let both launches go on if a cut began just then, so the wait stays.

**Closed** by [one rule for the launch before](../../a-launch-has-a-name.md#the-known-issues). `test_a_launch_goes_on_once_the_earlier_one_that_it_waits_for_is_switched_off` showed that wait, and passes.

**Tests.** In tests/test_launch.py: `test_a_minority_of_an_earlier_launch_*`, `test_an_earlier_launch_that_can_take_machines_in_is_waited_for_though_no_master_answers` and `test_*_does_not_pass_for_a_lost_head`.

**Cases.** `leftover_blocks_launch`, `paused_master_passes_for_a_lost_head`.
