# A suspension timed out a waiting trainer

**Found by** a tester of launches.

**How it showed.** A job that was suspended for 35 s died as it woke, in a call with a timeout of 30 s.

**Cause.** The client went by the time since the call began.

**Fix.** It adds up its ticks, and counts none as over 2 s.

**Test.** `test_suspended_trainer.py`.
