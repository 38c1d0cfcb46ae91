# A save overtook another rank's word that it had lost count

**Found by** CI, where `test_ranks_may_each_drop_other_batches_though_only_one_saves` hung once under load.

**Cause.** Under Accelerate, a rank that has passed over a batch flags that in the group's store. It did so after its backward pass, by when rank 0 could have saved one position for all. The resumed ranks then had unequal batches. This was read from the log and the code, and the hang was not repeated.

**Fix.** It flags before the pass, which no other rank can finish without it.

**Test.** `test_a_rank_says_that_it_has_lost_count_before_it_joins_the_backward_pass`.
