# `--replace` on a machine with no manifest stopped a launch for a line that was then refused

Found by a tester of launches.

**How it showed.** A file had changed, the new head had run no master, and no cache had the manifest. The running launch was stopped, and the new one refused.

**Cause.** A machine that could not check the corpus took the line for sound. To leave the stop to a machine with the manifest had been tried, and failed where none of those was in the new launch.

**Fix.** It asks the running launch to end after a check. The `run` beside a master holds the corpus to its manifest, and tells the masters if no file has changed. The next request then ends the launch. Otherwise it prints the file's name.

**A fix that failed.** At first each master counted the requests, and the `run` that had checked ended its own launch. A tester of launches found that a standby's old count passed for a new request after a failover, and ended a launch that had no successor. So did a check that outlasted its asker. Now only the asker's own request ends a launch.

**Cost.** A listing of the corpus before the stop. If the master misses any machine's `run`, nobody may be there to check, and the launch is stopped as before.

**Tests.** The two `test_replace_*` and `test_a_replace_that_has_given_up_stops_no_launch_later` in tests/test_launch_waits.py.
