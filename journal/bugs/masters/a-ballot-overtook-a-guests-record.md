# A ballot overtook the fetch of a guest's record

**Found by** the simulation, in seed 13197001588.

**How it showed.** The ledger was put back to serial 4, and all three members to serial 7. Two removed workers still had serial 15, and said so in their hellos.
The master asked one for its record. In the 70 ms until that came, it proposed serial 7 in a new term, which outranks serial 15.

That is past the fault model's first limit. But the record was within reach, and the master knew it.

**Cause.** Only members and ledgers held a ballot up while they were examined, so that no guest could keep a master from leading.

**Fix.** A master that does not lead, and has no warm quorum, also waits for a guest that has shown a later record. All guests together get 2 s for each record that it adopts.
The wait only takes ballots away from those that the model allows.

**Tests.** That seed, and `a_restored_job_waits_briefly_for_the_later_record_that_a_removed_worker_has_shown`, which also has a guest that never answers. It was not shown on real processes.

**Cost.** Up to 2 s of a restart, if such a guest stalls. A guest that comes after the proposal is still too late.
