# Machines with only the worker's part made the head delete its job

Found by a tester of security. Two of three machines named a job of 60 samples, and the head trained on that and deleted its record.

**Cause.** The head's machine took arrivals for proof.

**Fix.** A machine with the master's part is outvoted only by a job of which it is shown a sealed record. A count of machines never deletes.

**Test.** `test_votes_that_no_master_has_sealed_do_not_replace_the_heads_job`.
