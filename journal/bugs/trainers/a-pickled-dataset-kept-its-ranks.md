# A dataset from a checkpoint kept one rank's share

**Found by** a tester of the Python client. 0.5.0 has it.

**How it showed.** `save_hyperparameters()` pickled a data module's datasets on two ranks. One process with no group loaded them, and validated on 20 of 40 samples, with no error.

**Cause.** Any other process with no group was taken for a spawned loader's.

**Fix.** Only a loader's process is, and one that the rank itself has spawned. Any other raises `MembershipMismatch`.

**Still open.** A copy keeps its socket, and waits there as for a worker that restarts. It cannot take `$RESHUFFLE_SOCKET` instead, since its position and leases are the old worker's.

**Tests.** `test_a_dataset_from_a_checkpoint_does_not_keep_one_ranks_share`, and the expected failure `test_a_dataset_from_a_checkpoint_reads_from_a_later_launchs_worker`.
