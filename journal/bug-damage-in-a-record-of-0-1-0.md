# Damage in a record of 0.1.0 was believed

Found by a reader of [the journal](bug-the-record-had-no-checksum.md).

**How it showed.** A flipped bit in a member's name gave a released epoch other slices after the upgrade.

**Cause.** That release's `job.json` has no checksum.

**Fix.** Its workers' copies have one. So a master compares a converted record with the first worker's copy that has the same number, and takes that if the settings, members or release differ.
With credentials it waits for `keep --force` instead, as for any unsealed record. A record that no worker has a copy of cannot be checked.

**Test.** `damage_in_a_ledger_of_0_1_0_gives_way_to_a_workers_copy` in `crates/master/tests/upgrades.rs`. `tests/test_old_ledgers.py` does the same to a stored job.
