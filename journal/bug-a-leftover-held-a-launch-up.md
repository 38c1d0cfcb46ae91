# A machine that could never go on held the next launch up

Found by the check of promises.

**How it showed.** A launch with three masters was stopped on two of its three machines, and launched again on those. The third still ran. The new launch waited for it until `--launch-timeout`, and exited with 2.
Had the third been dead, it would have begun at once.

**Cause.** [Half of the members](bug-an-earlier-launch-went-on.md) ruled an earlier launch out only if its masters were silent. Any that answered was waited for.

**Fix.** It is not waited for if it is ruled out, each master that answers says that it has no quorum, and the head's master is not among them (`launch/earlier.rs`).
The last is needed, since a head gives the places of machines that have left to others, and the launch then goes on. If the head has no master, nothing speaks for it, and the new launch waits as before.

**Cost.** One more question to the head's master, which takes up to 5 s if that is silent. `launch.json` gains a field.

**Test.** `test_a_minority_of_an_earlier_launch_is_waited_for_only_if_it_can_take_machines_in` in tests/test_launch.py.

**Case.** `leftover_blocks_launch`.
