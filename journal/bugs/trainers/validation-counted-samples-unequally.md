# Validation counted samples twice, or weighed them wrongly

Found in the review of 0.1.0.

**How it showed.** A dataset made before the process group gave each rank its machine's whole part, if the launcher set no `LOCAL_WORLD_SIZE`. Under
tensor parallelism `gather_uneven` had each sample once for each rank of its replica. Lightning's `self.log(sync_dist=True)` gave a model that is
always right an accuracy of 1.06.

**Cause.** The dataset looked for a group only once. The gather kept every rank's tensors. And Lightning averages the ranks' counts as integers, which
rounds unequal ones down.

**Fix.** A dataset takes its rank from any other that has asked the group, and otherwise raises: it cannot ask by itself, since one rank may call
alone. The training dataset's length follows from the group's size. The gather keeps the first rank of each replica. A callback turns Lightning's
counts into floats.

**Cost.** The data module adds that callback to the Trainer.

**Tests.** `test_datasets_may_be_made_before_a_group_that_no_launcher_describes`, `test_frameworks_count_each_sample_once`.

**Cases.** `trainers/validation_made_before_the_group_counts_twice`, `trainers/split_model_gathers_each_sample_twice`,
`trainers/lightning_logged_mean_is_too_high`.
