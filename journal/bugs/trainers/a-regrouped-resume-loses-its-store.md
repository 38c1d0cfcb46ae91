# A regrouped resume loses its store

**Found by** a tester of the last fixes.

**How it showed.** Three replicas that never meet, as in a pass that computes embeddings, resumed on their machines in another order.
One rank was slow, rank 0 ended first, and the resume raised `StoreLost`. In the same order, it held.

**Cause.** `finish_round` lost its barrier when it began to pass batches through the process group's store.
So the store's host can exit before the other replicas have their batches. That change, in this release, bred the bug.

**Fix.** Each replica counts itself in the store once it has its batches, and rank 0 [waits](../../one-wait-for-all.md) for that count.

**Test.** `test_a_slow_replica_resumes_in_another_order_though_rank_0_ends_first`.
