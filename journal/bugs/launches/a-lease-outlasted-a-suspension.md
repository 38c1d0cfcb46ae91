# A master's lease outlasted its machine's suspension

**Found by** a tester of launches, as a lead from the code. With the monotonic clock held back as a suspension does, a woken master said that it led. That renewed a permit, and the old command saved after its successor. No machine was really suspended.

**Cause.** The lease ran on a clock that stands still in sleep, and the permit on one that does not.

**Fix.** Both use the one that counts sleep.

**Tests.** `test_a_master_that_wakes_from_a_suspension_renews_no_permit`.
