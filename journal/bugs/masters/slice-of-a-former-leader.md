# `slice` went by a former leader's members

Found by a tester of the operator's tools. Case: `slice_of_a_former_leader`.

**How it showed.** A standby had taken over, and a worker was removed there. `slice` of the first master's folder printed the slice of the members before, with exit code 0.

**Cause.** Nobody tells a master that it was replaced, and its record did not say that there were others.

**Fix.** A worker that lists several masters names them in its hello, and the record keeps the addresses. Unless it has `--members` or is talking to the leader, `slice` asks those,
and goes by one of the same run that leads or has a later term.

**If no leader answers,** the folder is byte for byte that of the last leader of a job which has stopped. At first `slice` went by it, so as to work with nothing running, and could print a wrong slice.
It now refuses, and names the members that it last knew, for `--members`. The folder of `up` has every master's record, and a job with one master has only one, so those still need nothing.

**Cost.** Up to 5 s if a master's machine is silent. The addresses in each hello and in the record. `status --json` has `run` and `masters`.

**Test.** `test_a_former_leader_gives_no_slice_of_members_that_the_job_has_left` in `tests/test_two_masters.py`.
