# `run` aborted as it exited

**How it showed.** With credentials, about one `run` in 300 on a busy machine died of SIGABRT after its command had succeeded. Found by a tester of the operator's tools.

**Cause.** `exit` runs aws-lc's destructor, which frees its source of random numbers, while other threads go on. One that then begins TLS aborts the process. Any command or node could meet that.

**Fix.** The program flushes its output and ends with `_exit`. It has nothing else to do at exit.

**Cost.** None.

**Test.** `test_the_exit_code_is_the_commands_however_long_the_exit_takes` in `tests/test_run.py`.

**Case.** `run_aborts_at_exit`.
