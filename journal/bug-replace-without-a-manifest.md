# `--replace` on a machine with no manifest stopped a launch for a line that was then refused

Found by a tester of launches.

**How it showed.** A file had changed, the new head had run no master, and no cache had the manifest. The running launch was stopped, and the new one refused.

**Cause.** A machine that could not check the corpus took the line for sound. To leave the stop to a machine with the manifest had been tried, and failed where none of those was in the new launch.

**Fix.** It asks the running launch to end after a check. The `run` beside a master holds the corpus to its manifest, and ends its own launch only if no file has changed. Otherwise it prints the file's name.

**Cost.** A listing of the corpus before the stop. If the master misses any machine's `run`, nobody may be there to check, and the launch is stopped as before.

**Tests.** The two `test_replace_*` in tests/test_launch_waits.py.
