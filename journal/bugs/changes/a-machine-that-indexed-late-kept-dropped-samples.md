# A machine that indexed during a launch kept dropped samples

Found by a tester of launches.

**How it showed.** A machine with only a worker kept dropped samples in its cache, if it staged them after the launch began, or if `index` had set the job's manifest aside since.

**Cause.** `run` decided at its start whether the machine had anything to erase, and named only the cache's usual path for the manifest.

**Fix.** Every such worker looks at each release whether anything is staged, and finds the manifest among those that were set aside too.

**Test.** `test_a_machine_that_indexes_during_a_launch_erases_its_copies` in tests/test_relaunches.py.
