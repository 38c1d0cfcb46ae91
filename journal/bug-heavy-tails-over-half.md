# Heavy tails cost over half

Cases: `shuffle/rare_epoch_over_half`, which is now warned of, and still open as `shuffle/few_workers_over_half`.

**How it showed.** With sigma 2 and 16 samples a worker, epochs cost 0.6 to 0.96 of uncoded. Jobs of 3 or 4 workers had a rare one over half, and no warning.

**Cause.** The default spare was twice the mean slice. A sample of that order found no room as side information, and was sent again and again. Among a few workers room is not enough: 4 workers cost 0.52 on any disk short of the corpus, since a heavy sample pads its ring.

**Fix.** Where sizes have [a heavy tail](../docs/promises.md#the-promises), the default budget under `ring` is at least (1 + spare) times the mean slice and the largest sample together, and the job says so. Other jobs' budgets are as they were, and so is any that the user names.

A first rule took in every job whose slices deviate by a fifth, and gave up to 8 workers the whole corpus. It cured the rare epochs too, but broke the promise of the budget for ordinary jobs: 5 workers of 40 samples and sigma 1 each held everything, and coded nothing. In forecasts of 56 jobs over 60 epochs, those past the present thresholds all had an epoch at 0.43 or more on the old budget. Few workers with a lighter tail, and slices of a few samples, keep the old budget and are warned.

What is left: a sample that changes owner must cross the link unless its next owner holds it already. One that outweighs the rest of what moves, and that the disks have no room to keep, takes some epoch over half under any scheme.

**Cost.** Disk, for such jobs only: 11 slices for 16 workers of 16 samples and sigma 2, and 22 for 64 workers. That is about three times what the heaviest slice needed anyway, and a worker reserves it, as far as that leaves as much again free: a job that fitted before must not fill the disk on which trainers save. `--own-spare 2` gives the old budget. This breaks the promise of the default budget as it first stood, so it is a known issue, which `test_a_heavy_tail_keeps_the_default_budget_of_a_slice_and_the_spare` shows.

**Tests.** `test_very_uneven_samples_cost_at_most_half_on_default_disks`, `test_other_uneven_samples_keep_the_usual_budget`, `test_a_rare_epoch_over_half_among_few_workers_is_warned_of`, `test_the_larger_budget_of_a_heavy_tail_does_not_fill_the_file_system`.
