# Virtual local ranks waited for ever

**Found by** a tester.

**How it showed.** Under `torchrun --virtual-local-rank`, ranks with no process group never got their epoch.

**Cause.** All have `LOCAL_RANK=0`.

**Fix.** On machines with equally many ranks, the local rank is `RANK` modulo that number. On unequal ones that would move samples between the ranks of existing jobs, so those need a process group or `local=`.

**Tests.** `test_ranks_with_no_group_differ_under_torchruns_virtual_local_rank`.
