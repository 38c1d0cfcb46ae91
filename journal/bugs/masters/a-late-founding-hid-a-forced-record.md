# A late founding hid a forced record

**Found by** the simulation, in seed 13445008141.

**How it showed.** A partition holds up m1's founding proposal, and the operator forces the job down to w2 there. When the partition ends, m0 has no record. Within 3 ms:

1. m1 reports the forced record, and m0 sends a `Fetch`.
2. The old founding proposal arrives on another link. m0 adopts it as its first record, so `start_from_latest` forgets every other ledger, and the fetch with it.
3. The forced record arrives, and `take_record` has no fetch that it could answer.
4. m0 hears three of the founding's four voters, and asks for term 2, in the generation that m1 had reported. That ballot would outrank the forced side's.

**Cause.** A master that turned to a run forgot what every other ledger had reported, since that might be of the run which it had left. It so forgot that a ledger was ahead, and yet kept that ledger's generation.

**Fix.** It keeps each ledger that has shown a record of the adopted run, with its fetch. Such a ledger counts as unexamined, so no ballot begins before its record is in, or it is gone.
A fresh report would have put the master in the same state, up to 250 ms later. No quorum changes.

**Tests.** That seed, and `a_founding_that_comes_late_does_not_hide_a_forced_record_that_is_being_fetched`. Both fail without the fix.
It was not shown on real processes, where the proposal must fall within one round trip.
