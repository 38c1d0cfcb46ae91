# A reboot undid a confirmed removal

Found by a tester of launches. A machine was removed from an elastic launch, rebooted, ran its line again, and was a member.

**Cause.** Only joinings from before a removal were kept out, and each `run` is a new joining.

**Fix.** The head tells a machine that brings back the folder of a member from one that is new. That one is taken in only if it was evicted, which the master checks. A replacement with another folder still takes the name, and so does any machine of a launch of a fixed size, as the guide says.
At first a machine got in under a new name once it had been replaced. The head now remembers it (`test_a_removed_machine_stays_out_once_it_has_been_replaced`).

**Cost.** To bring it back, `reshuffle members add` comes first.

**Test.** `test_a_newcomer_that_was_removed_leaves_and_comes_again_only_once_it_is_added`. It replaces a test that asserted the bug, against the guide.
