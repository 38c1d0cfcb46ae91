# A peek waited for a rank that had left

**Found by** a tester of lone peeks.

**How it showed.** A peek after the last pass waited for ever once another rank had exited. A reading of the code also showed that an unused second loader made a slow peek raise.

**Cause.** Nobody was left to ask for the epoch. And each dataset objected for itself, though another of its process had asked.

**Fix.** A rank that exits leaves a note of its last request, and a peek that needs another raises. An objection goes by the process's last request.

**Still open** if the rank destroys its group, unless the store is torchrun's. Rank 0's may have gone by then, and a note made PyTorch print stack traces at ordinary endings.

**Tests.** `test_a_lone_peek_raises_once_another_rank_has_left`, `test_an_unused_loader_does_not_object_to_a_slow_peek`.
