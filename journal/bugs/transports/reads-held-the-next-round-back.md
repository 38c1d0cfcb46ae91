# Reads that ran ahead held the next round back

**Found by** the simulation, in seed 302191000380, which has no faults but slow syncs.

**How it showed.** One round of eight took 4.4 s, and the others half a second. Trainers meanwhile fetched later rounds sample by sample, and those were then sent again.

**Cause.** The master turned to the next round only when all workers were ready at once. Each sample that a read fetches makes its worker unready until the next sync. So once reads had begun to fetch, they kept the round that they needed from coming.

**Fix.** Between the rounds of a released epoch, it is enough that a worker has been ready, and still holds the round. A release still needs all to be ready at once.

**Test.** `reads_that_run_ahead_do_not_hold_the_next_round_back`.

**Cost.** None.
