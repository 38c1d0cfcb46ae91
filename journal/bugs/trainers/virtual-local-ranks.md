# Virtual local ranks waited for ever

**Found by** a tester.

**How it showed.** Under `torchrun --virtual-local-rank`, ranks with no process group never got their epoch.

**Cause.** All have `LOCAL_RANK=0`.

**Fix.** Torchrun names each rank's folder by its real local rank, and gives it in `TORCHELASTIC_ERROR_FILE`. That number is taken if `LOCAL_RANK` is 0.

The first fix took `RANK` modulo the machine's ranks, and only on equal machines, since on others that would move samples between the ranks of existing jobs. So machines with one and two ranks still waited.
It also knew equal machines only by their mean, so with one, two and three ranks it swapped the two of the middle machine, with or without the flag. It now serves only where there is no folder.

**Tests.** `test_ranks_with_no_group_have_torchruns_numbers_on_any_machines`, `test_ranks_with_no_group_differ_under_torchruns_virtual_local_rank`.

## Still open

Under `--log-dir /dev/null` there is no folder. On unequal machines, nothing then tells a virtual `LOCAL_RANK=0` from a real one: one visible GPU may be all that the machine has.
