# Spawned ranks shared one dataset's memory

Found in the review of 0.1.0.

**How it showed.** Under `ddp_spawn`, `ddp_notebook` or `mp.spawn`, an ordinary fit died of `EpochRepeated`.

**Cause.** The cursor and the counts of reads are shared with every child process, for the sake of loaders. Ranks got them too, and added up each
other's reads.

**Fix.** A process that is no loader's takes a copy of its own when it first sets an epoch or loads a state.

**Cost.** None.

**Tests.** `test_ranks_that_are_spawned_with_one_dataset_do_not_count_each_others_reads`.

**Cases.** `trainers/spawned_ranks_share_one_cursor`.
