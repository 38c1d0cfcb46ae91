# A release that trainers held was forgotten

**How it showed.** All workers crashed just after a release, and the master's record was lost. The job went back an epoch, or released it again to other members.

**Cause.** A worker handed the slice over while the save of its record was only submitted, and votes are in memory.

**Fix.** A request for an epoch waits until the record with that release is saved. If the save fails it is served anyway, and the worker reports a problem: a full disk may get room only
once trainers move on. Also, of two different releases with one serial, the one that a worker has from a later term now replaces the master's.

**Cost.** One synced write of the header between the release and the first batch, also after a worker's restart.

**Test.** `trainers_get_a_release_only_once_it_is_saved_or_cannot_be` in `crates/node/src/worker/tests.rs`.

**Cases.** `masters/release_forgotten_in_a_crash`, `masters/all_voters_forgot`.
