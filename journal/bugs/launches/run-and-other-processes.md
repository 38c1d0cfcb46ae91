# `run` killed the wrong processes, and missed signals

Found in the review of 0.1.0.

**How it showed.** It killed a script's own `> >(gzip > log)`. After `pkill -9 reshuffle`, old ranks trained on in the next launch. It never ended if its parent
ignored SIGCHLD, ignored SIGTERM as a container's first process, and could lose a signal that the keeper was sent too. SIGUSR1 killed the batch script's task.

**Cause.** Every child counted as the command's. The keeper had the program's name, and the socket one path for all launches. Signals were passed on as signals,
which merge.

**Fix.** `run` ends children only after the keeper was killed, and spares those of its script. The keeper has a name of its own, and is told of signals through
a pipe. Each launch has its own link to the socket. The dispositions are set.

**Cost.** None known.

**Tests.** The tests from `test_what_a_script_started_before_it_became_run_is_left_alone` on in tests/test_run.py, and the last in tests/test_deploy.py.

**Cases.** `launch/kills_processes_it_did_not_start`, `launch/orphans_join_the_next_launch`, `launch/sigchld_ignored`.
