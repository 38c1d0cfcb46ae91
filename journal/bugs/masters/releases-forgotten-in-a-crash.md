# A release that trainers held was forgotten

Found in the review of 0.1.0.

**How it showed.** All workers crashed just after a release, and the master's record was lost. The job went back an epoch, or released it again to other members.

**Cause.** A worker handed the slice over while the save of its record was only submitted, and votes are in memory.

**Fix.** A request for an epoch waits until the record with that release is saved. If the save fails it is served anyway, and the worker reports a problem: a full disk may get room only
once trainers move on. It must be the save of that very release that fails, and not one of a moment before. Also, of two different releases with one serial, the one that a worker has from a later term now replaces the master's.

**Cost.** One synced write of the header between the release and the first batch, also after a worker's restart.

**Tests.** `trainers_get_a_release_only_once_it_is_saved_or_cannot_be` and `an_earlier_save_that_failed_lets_no_release_pass_untried` in `crates/node/src/worker/tests.rs`;
`a_release_gives_way_to_one_that_a_later_master_has_made_in_its_place` in `crates/node/tests/quorums.rs`.

**Cases.** `masters/release_forgotten_in_a_crash`, `masters/all_voters_forgot`.
