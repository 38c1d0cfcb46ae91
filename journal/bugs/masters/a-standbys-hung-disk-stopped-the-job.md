# A standby's hung disk stopped the job

Found by a tester of the masters. Case: `a_standbys_hung_disk_stops_the_job`.

**How it showed.** No epoch was released for a minute. `status` gave no cause, and `members` a false one.

**Cause.** The standby had promised in advance, so the proposal needed its save, and a holder that still talked was given 60 s.

**Fix.** After 4 s, if those that have saved are a quorum, the ballot begins again and leaves out whoever saves no promise. `status` and `members` name the holders whose saves they wait for.

**Test.** `a_release_waits_only_seconds_for_a_standby_whose_disk_hangs` in `crates/master/tests/quorums.rs`.
