# Heavy tails cost over half

Cases: `shuffle/rare_epoch_over_half`.

**How it showed.** With sigma 2 and 16 samples a worker, epochs cost 0.6 to 0.96 of uncoded. Jobs of 3 or 4 workers had a rare one over half, and no warning.

**Cause.** The default spare was twice the mean slice. A sample of that order found no room as side information, and was sent again and again. Among a few workers room is not enough: 4 workers cost 0.52 on any disk short of the corpus, since a heavy sample pads its ring.

**Fix.** Where the weight of a random slice deviates by over a fifth of the mean, the default budget under `ring` is at least (1 + spare) times the mean slice and the largest sample together. Up to 8 workers each hold the corpus. Other jobs' budgets are as they were, and so is any that the user names.

What is left: a sample that changes owner must cross the link unless its next owner holds it already. One that outweighs the rest of what moves, and that the disks have no room to keep, takes some epoch over half under any scheme.

**Cost.** Disk, for such jobs only: 11 slices for 16 workers of 16 samples and sigma 2, and 22 for 64 workers. That is about three times what the heaviest slice needed anyway, and a worker reserves it. A disk that lacks the room gives side information up, as before. `--own-spare 2` gives the old budget.

**Tests.** `test_very_uneven_samples_cost_at_most_half_on_default_disks`.
