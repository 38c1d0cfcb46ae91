# Changes of membership were confirmed, and then lost

Found in the review of 0.1.0.

**How it showed.** `members remove w3` exited with 0, and the next master had w3 as a member: after a cut, a stall, a crash of the workers, or the loss of etcd.

**Cause.** The master answered after 2 s whatever the workers knew, and workers reported the roster in memory. Two masters could also give different rosters one term and version.

**Fix.** `master/roster.rs`. Workers report a digest of the roster that they have saved. A master that leads *signs off* the roster with its term and a count, and confirms once a quorum has
saved just that. Rosters are ordered by sign-off before version. A master that does not lead still makes a change, since removing the lost is how it gets a quorum, but it cannot outbid a leader.
Even a change that is so already is signed off, as another master may have been asked for the opposite. `up` and `run` repeat a change until it is confirmed.
A leader keeps its own roster, so it now looks at a worker's promise before the worker's copy: it may have been outvoted in its own term.
And a worker's report no longer counts once another process has come under its name, perhaps on an older disk. [The simulation found that.](a-save-on-a-lost-disk.md)

**Cost.** The command fails, with exit code 1 after 10 s, where it used to warn. It waits for a sync on the workers.

**Tests.** `test_a_change_that_no_quorum_has_saved_fails_and_can_be_repeated` in `tests/test_two_masters.py`; `a_change_is_confirmed_only_once_a_quorum_has_saved_it` and
`no_changes_at_a_master_that_does_not_lead_outbid_a_confirmed_one` in `crates/node/tests/quorums.rs`.

**Cases.** `masters/unsafe_change_exits_zero`, `masters/change_at_a_cut_off_master`, `masters/change_confirmed_after_a_stall`, `masters/confirmed_change_not_saved`, `masters/change_lost_with_etcd`.
