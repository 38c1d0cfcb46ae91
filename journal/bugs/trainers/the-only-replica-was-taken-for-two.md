# The only replica was taken for two

Found by a tester of split models. 0.3.0 has it too.

**How it showed.** One replica on two machines skipped a batch that raised. The other machine then refused rank 0's state.

**Cause.** The loader counted a rank for each machine, and took it that those may be apart.

**Fix.** It counts replicas.

**Test.** `test_any_ranks_state_serves_the_only_replica_after_a_batch_has_raised`.
