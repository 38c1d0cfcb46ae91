# Machines forgot their shares

Found by a tester of stores, as a lead; a relaunch on 128 machines that had five senders too few may have been another case.

**How it showed.** After a launch with one sender, the next one with other ranks read the whole store again.

**Cause.** Each launch wrote over the share in a machine's folder, also if it dealt none, or if the machine rejoined it late.

**Fix.** Such a launch leaves the share as it was. Any machine that lacks one can take a vacant share, so the number of senders recovers in any case. See [shares last, and one machine asks](../../shares-last-and-one-machine-asks.md).

**Tests.** `test_a_launch_with_one_sender_does_not_make_the_machines_forget_their_shares` in `tests/test_lasting_shares.py`.
