# A replacement whose worker never called stopped the survivors

**Found by** a tester of launches. A firewall let a replacement reach the head and not the master. The job stood still for `--evict-after`.

**Cause.** `run` made an evicted name a member as soon as its machine had started its nodes.

**Fix.** It waits until the worker is live.

**Tests.** `test_a_replacement_whose_worker_cannot_call_is_not_made_a_member`.
