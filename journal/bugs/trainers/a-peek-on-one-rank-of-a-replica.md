# A peek on one rank of a split model hung the job

Found by a tester of the clients. Case: `lightning_peek_on_one_rank_of_a_split_model`.

**How it showed.** Under `ModelParallelStrategy`, a hook peeked at `trainer.train_dataloader` on rank 0, as docs/lightning.md allows. The job hung or died.

**Cause.** Every iterator broadcast its batches to the replica, so the peek's collective calls paired up with the other rank's training.

**Fix.** A peeking rank cannot know whether the others peek too, and if they do, all need the same batches. So it can neither ask them nor read by itself.
Where Lightning or the Trainer begins a pass on all ranks, the first three batches are now broadcast and kept, and peeks get copies of those. Training reads its own, after the epoch's hooks have run.

A tester of this fix found that a `collate_fn` which packs carried samples from that read into training (`split_model_collates_its_first_batches_twice`). With no loader processes, the samples are now kept as they are, and a rank collates them when it peeks. A copy of the function might have held the whole model.

**Cost.** For a split model under those two: one more start of the DataLoader in each epoch, and three batches in each rank's memory. With no loader processes, a random `collate_fn` may give the ranks different peeks.

That fix [took some of training's reads for peeks](training-was-served-as-a-peek.md).

**Tests.** `test_a_trainers_hook_may_peek_on_one_rank_of_a_split_model` and `test_a_split_models_collate_fn_gets_each_sample_once` in `test_epoch_loader.py`.
