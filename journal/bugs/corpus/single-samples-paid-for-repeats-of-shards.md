# Single samples paid for repeats of whole shards

**Found by:** the slow tests before 0.5.0, where [an early start read 1.26 passes](../../the-store-in-a-whole-life.md#an-early-start-asks-twice).

**Cause.** One request in 32 may be repeated if it is late. Hundreds of samples of 8 KB set what is usual, and earned the repeats. Ranges of up to 4 MiB, which that store holds back for a second, then seemed late and spent them.

**Fix.** A repeat is paid for in bytes as well, so repeats add at most a thirty-second to a pass, whatever is taken for late. That test now reads 1.07 passes. More classes of size were not tried, since they would bound nothing.

**Test.** `single_samples_do_not_pay_for_the_repeat_of_a_shard`, `test_a_life_reads_the_store_once`.
