# A trial stopped a job through etcd

**How it showed.** The job's line was run with another `--dir`, as `run` itself advised for a trial. With `--etcd` on it, the running job ended with "a later launch has taken the job over".
Found by a tester of the operator's tools.

**Cause.** A launch's master takes the lead from any earlier launch's. Only machines that remembered that launch waited for it.

**Fix.** The first master's machine looks into etcd before the launch starts. If a launch leads there that none of the machines remembers, it waits, unless it has `--replace`.
A launch that a machine remembers is [that machine's to wait for](an-earlier-launch-went-on.md), as before.

**Cost.** To move a job that still runs, or is frozen, to machines that are all new takes `--replace`. Such a launch waits 7 s after the lease of one that has ended.

**Test.** `test_with_etcd_a_trial_waits_for_the_job_and_does_not_stop_it` in `tests/test_launch.py`.

**Later.** A tester of this fix found that a waiting trial took the lead as etcd came back from an outage. It now waits 7 s after one, if the record is a stranger's
(`test_a_trial_does_not_slip_in_as_etcd_comes_back`).

**With no leader.** A trial that came while the job's master was paused still took the job over, since etcd showed just what it would if all machines were lost. Now a launch that leads notes its masters' addresses there,
and the trial calls them. It waits while one answers or takes the call, and until there has been no such sign and no leader for 7 s (`test_a_trial_does_not_stop_a_job_that_has_no_leader_just_then`).
Masters that reach neither etcd nor the trial for so long count as lost, as they must: that is all that anybody sees of machines that are.

**Another path.** A tester of the operator's tools named a copy of the corpus, on a new head and a machine that had left the job. That machine did not take its last launch for one of this line's job,
and the head's took it to answer for that launch, so nobody waited. A machine now says whether it does (`test_a_trial_on_a_copy_of_the_corpus_does_not_stop_the_job_that_its_machine_has_left`).

**Other credentials.** The same tester gave the later launch new ones. No master answered it, and since both used etcd it went on: it ended the job, or with another `--etcd-job` ran beside it.
Now etcd counts only under the same name, and a master that turns the credentials down is waited for while its launch leads there (`test_with_etcd_a_launch_waits_for_an_earlier_one_that_has_other_credentials`).

**What stayed open then.** That also waited for a leftover that could never go on, as a tester of `run` found (`leftover_with_old_credentials`).
We tried not to wait for one [whose head has come, with half of its members](a-leftover-held-a-launch-up.md), and undid that, since it ended a healthy job (`kept_job_ended_by_its_lost_head`, `test_a_job_that_was_kept_without_its_head_outlives_a_trial_there_with_other_credentials`).
A launch of two had lost its head, the operator had removed that worker by force, and the other trained on. The head came back, and was tried alone with new credentials. Its folder knew nothing of the removal,
and only the master that turns it down could have told it. `test_with_etcd_a_leftover_that_has_lost_its_head_and_has_other_credentials_is_not_waited_for` showed it. It passes now, since [a master with no quorum gives its lease up](../../a-launch-has-a-name.md#the-known-issues).

**Cases.** `trial_stops_the_job_through_etcd`, `trial_slips_into_a_gap`, `other_path_ends_the_job`.
