# A replacement whose worker never called stopped the survivors

**Found by** a tester of launches. A firewall let a replacement reach the head and not the master. The job stood still for `--evict-after`.

**Cause.** `run` made an evicted name a member as soon as its machine had started its nodes.

**Fix.** It waits until the worker is live.

**The other side of it,** from a later tester: in a launch of a fixed size, a replacement that came just before `--evict-after` was evicted for its predecessor's silence, and stayed out.
Its command had begun by what the old worker knew. It now begins only once its own worker is heard, and until then is taken back after an eviction.

**Tests.** `test_a_replacement_whose_worker_cannot_call_is_not_made_a_member`, `test_a_replacement_that_is_evicted_before_its_worker_has_called_is_taken_back`.
