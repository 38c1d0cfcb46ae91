# Short batches spoiled a count of samples

**Found by** a tester of the clients.

**How it showed.** After reads had passed over six dropped files, a resume repeated six samples, or saving raised.

**Cause.** `consumed` was taken for a number of indices.

**Fix.** Whichever process reads notes its short batches in shared memory, and the count is converted.

**Test.** `test_a_count_holds_though_samples_were_dropped_while_their_reads_waited`.
