# An install ended a launch that was gathering

**How it showed.** The package was installed again while `run` waited for the other machines. It then exited with 2, as it could not start its master. Found by a tester of the operator's tools.

**Cause.** Linux adds ` (deleted)` to the path of a program whose file has been replaced. And pip first moves the file elsewhere, which the path follows, so it was not enough to take that off.

**Fix.** `run` and `up` note the path as they begin, and so start what is installed there now, as they do for a node that dies later.

**Cost.** None.

**Test.** `test_the_program_may_be_installed_again_while_the_machines_gather` in `tests/test_run.py`.

**Cases.** `program_reinstalled`, `pip_reinstall_ends_the_launch`.
