# New machines with a slower clock could not resume

**Found by** a tester of launches. With etcd, a launch on new machines ended with "a later launch has taken the job over", until its clock had passed the last launch's start.

**Cause.** A launch's id followed the head's clock and the folders, and not etcd.

**Fix.** It exceeds the ids in etcd too.

**Tests.** `a_launch_is_later_than_the_one_in_etcd_whatever_the_clock_says`.
