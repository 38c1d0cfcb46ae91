# A trial stopped a job through etcd

**How it showed.** The job's line was run with another `--dir`, as `run` itself advised for a trial. With `--etcd` on it, the running job ended with "a later launch has taken the job over".
Found by a tester of the operator's tools.

**Cause.** A launch's master takes the lead from any earlier launch's. Only machines that remembered that launch waited for it.

**Fix.** The first master's machine looks into etcd before the launch starts. If a launch leads there that none of the machines remembers, it waits, unless it has `--replace`.
Once it has seen that one keep its lease for 7 s, it also waits out a gap of that long, as between two leaders. A lease that has run out is not waited for.
A launch that a machine remembers is [that machine's to wait for](bug-an-earlier-launch-went-on.md), as before.

**Cost.** To move a job that still runs to machines that are all new takes `--replace`. Such a launch waits up to 3 s for the lease of one that has just ended.
A trial that comes just while the job has no leader still takes it over: that is what a job looks like whose machines are all lost.

**Test.** `test_with_etcd_a_trial_waits_for_the_job_and_does_not_stop_it` in `tests/test_launch.py`.

**Later.** A tester of this fix found that a waiting trial took the lead as etcd came back from an outage. It now waits 7 s after one, if the record is a stranger's
(`test_a_trial_does_not_slip_in_as_etcd_comes_back`). What is left is `test_a_trial_does_not_stop_a_job_that_has_no_leader_just_then`. A fixed wait would only move the gap, as a master may be paused for any time.

**Cases.** `trial_stops_the_job_through_etcd`, `trial_slips_into_a_gap`.
