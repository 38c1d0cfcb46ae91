# The batch script deleted its credentials under a preempted job

**Found by** a tester of launches, with a stand-in for `srun` and on a real Slurm.

**How it showed.** Slurm sends SIGTERM to every process of a job that it preempts. `run` started its nodes again, so that trainers could
take one more step and save, but each node failed for lack of credentials. No rank saved, and there was no report.

**Cause.** The batch shell had no trap for the signal. It died at once, and its EXIT trap deleted the credentials during the step's grace time.

**Fix.** The shell traps TERM, USR1 and USR2 just before `srun`, so it waits for the step and exits with its status. The trap is not set earlier,
since a job that is cancelled before its step starts should not start one.

**Test.** `test_the_batch_script_keeps_its_credentials_until_a_signalled_step_has_ended` fails for all three signals without the trap.
