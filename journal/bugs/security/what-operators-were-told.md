# Three things that operators were told wrongly, or not at all

Found by a tester of the operator's tools.

| how it showed | cause | fix | test |
|---|---|---|---|
| `slice`, given a standby with no etcd, printed the slice of members that the job had left. | A master that has never led has only its `--workers`. | It asks for the leader, or for `--members`. | `test_a_standby_that_has_never_led_gives_no_slice_of_members_that_it_guesses` in `tests/test_two_masters.py` |
| `up` printed nothing, for ever, when its job needed an operator in order to start. | It began to ask only once the job was up. | It asks as soon as the masters run. | `test_up_says_why_a_job_cannot_start` in `tests/test_security.py` |
| The alert `ReshuffleLacksARole` fired in every healthy job under `peers` or `multicast`. | The master reported 0 live relays. | It leaves the role out where none is needed. | `test_a_healthy_job_lacks_no_role` in `tests/test_metrics.py` |

**Cost.** `slice` needs `--members` for a new job whose master has yet to be elected, since that looks like a standby.

**Later.** `slice` also went by the record that an earlier launch's master had left in a `--dir`. It now asks for `--members` or the later launch's master, and `status` says whose record it shows
(`test_a_machine_that_had_the_master_of_an_earlier_launch_gives_no_slice_of_that` in `tests/test_launch.py`).

A former leader's folder has [an entry of its own](../masters/slice-of-a-former-leader.md).

**Cases.** `slice_of_a_standby`, `up_waits_in_silence`, `alert_fires_under_peers`, `slice_of_a_former_master`.
