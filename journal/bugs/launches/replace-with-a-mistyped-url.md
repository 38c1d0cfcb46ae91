# `--replace` stopped a launch over a mistyped `--manifest` URL

Found by a tester of launches.

**How it showed.** The URL named another file, or a bucket that does not exist. The running launch was stopped, and the new one refused.

**Cause.** A URL may be empty until a launch writes it, so every error of one was ignored.

**Fix.** A new URL must hold the job's manifest before anything is stopped. A machine that has the manifest writes it there first, as the launch would have. If the line gives the job up, the URL is only read.

**Cost.** If no machine of the new launch has the manifest, nothing is stopped.

**Test.** `test_replace_stops_nothing_over_a_mistyped_url` in tests/test_relaunches.py.
