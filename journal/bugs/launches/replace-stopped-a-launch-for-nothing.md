# `--replace` stopped a launch, and was then refused

A known issue: it took a changed file, or a mistyped `--manifest`.

**Cause.** Only a line that named another corpus was checked before the stop.

**Fix.** The job's own line is held to `--manifest` and to the files too, allowing for the changes that the leader reports. A machine with no manifest leaves the stop to the new head, if a master of the launch answers there.
At first an empty mount point counted as a changed corpus, also on a machine that has only a worker.

**Cost.** One more listing of the corpus. If the new head ran no master, machines with no manifest still stop the launch unchecked, since each would have to hash the corpus.

**Test.** `test_replace_stops_no_launch_for_a_line_that_the_jobs_files_contradict`.
