# A peek on one rank of a split model hung the job

Found by a tester of the clients. Case: `lightning_peek_on_one_rank_of_a_split_model`.

**How it showed.** Under `ModelParallelStrategy`, a hook peeked at `trainer.train_dataloader` on rank 0, as docs/lightning.md allows. The job hung or died.

**Cause.** Every iterator broadcast its batches to the replica, so the peek's collective calls paired up with the other rank's training.

**Fix.** A peeking rank cannot know whether the others peek too, and if they do, all need the same batches. So it can neither ask them nor read by itself.
Where Lightning or the Trainer begins a pass on all ranks, the first three batches are now broadcast and kept, and peeks get copies of those. Training reads its own, after the epoch's hooks have run.

**Cost.** For a split model under those two: one more start of the DataLoader in each epoch, and three batches in each rank's memory.

**Test.** `test_a_trainers_hook_may_peek_on_one_rank_of_a_split_model` in `test_epoch_loader.py`.
