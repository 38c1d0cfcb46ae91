# Damage in a record of 0.1.0 was believed

Found by a reader of [the journal](../masters/the-record-had-no-checksum.md).

**How it showed.** A flipped bit in a member's name gave a released epoch other slices after the upgrade.

**Cause.** That release's `job.json` has no checksum.

**Fix.** Its workers' copies have one. So a master compares a converted record with the first worker's copy that has the same number, and takes that if the settings, members or release differ.
With credentials it waits for `keep --force` instead, as for any unsealed record.
A record whose release names a worker that its roster has never had counts as lost, even if no worker has a copy.

**Test.** `damage_in_a_ledger_of_0_1_0_gives_way_to_a_workers_copy` in `crates/master/tests/upgrades.rs`. `tests/test_old_ledgers.py` does the same to a stored job.

## What no fix can reach

Other damage leaves a record that 0.1.0 could have written. Flip the last bit of the seed, and the file is byte for byte that of a sound job with the other seed. With no worker's copy and no `--seed`, the master has no other input.
Whatever it does with one it does with the other, and the sound one must open whole.

We also built a check of the release's epoch against the figures of that serial, and took it out. A master of 0.1.0 that restores its record from a worker keeps its own figures up to that serial, so in a sound record they may be of another epoch.
