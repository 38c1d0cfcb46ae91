# A machine that came late deleted its named job

Found by a tester of upgrades. A new machine began an elastic launch on a corpus with one new file. The job's own machines came 30 s later, and deleted their records and a confirmed drop.

**Cause.** A late machine got `Start` with no `Prepare`, so nothing compared its folder with its line.

**Fix.** Every machine asks `clearing_for`, which refuses unless the job was given up. A launch lists the launches that were given up for it, so a machine that missed a `--new-job` still rejoins.

**Test.** `test_a_machine_that_comes_late_keeps_a_job_that_nobody_has_given_up`.
