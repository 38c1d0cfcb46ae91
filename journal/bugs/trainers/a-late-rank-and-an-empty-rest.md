# A late rank took its replica back to an empty rest

Found by a tester of split models. 0.3.0 has it too.

**How it showed.** A resume with a larger batch under `drop_last` had no batch left. With one rank 3 s late, it raised `SliceExpired`.

**Cause.** The worker takes a replica's ranks for one. They met only before a first batch, so the reader went on to the next epoch, and the late rank asked for the one before.

**Fix.** They meet whenever they open an epoch.

**Test.** `test_a_late_rank_does_not_take_its_replica_back_to_an_empty_rest`.
