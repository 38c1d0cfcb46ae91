# A crash as Python exits

Found in the review of 0.1.0. Case: `disk/exit_while_a_thread_waits`.

**How it showed.** A script that ended while a daemon thread waited for its worker could die of SIGSEGV, so a finished run counted as failed.

**Cause.** A waiting call took the interpreter every 50 ms to check for signals, also once that was gone.

**Fix.** It only tries to, and otherwise waits on until the process ends.

**Cost.** None.

**Tests.** `test_a_script_may_end_while_a_daemon_thread_waits`.
