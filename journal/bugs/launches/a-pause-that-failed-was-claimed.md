# `run` claimed a pause that had failed

**Found by** a tester's reading.

**How it showed.** With etcd away, `run` printed "the command is paused" while a command under another user ran on, and saved after a later launch.

**Cause.** The result of `SIGSTOP` was thrown away.

**Fix.** `run` names the process that it may not signal, and claims no pause. `test_run_claims_no_pause_of_a_process_that_it_may_not_signal` shows that.

**Still open.** That process runs on, since the kernel refuses the signal. So does one that a daemon has started, as under `docker run`. There `run` pauses the client, and still says so, since nothing shows that another process does the work.
To refuse such commands by their names would be a guess, and to freeze a cgroup takes rights that `run` lacks, so neither was built.
`test_a_command_under_another_user_or_a_daemon_never_saves_after_its_successor` is expected to fail. It has a stand-in for Docker's daemon.
