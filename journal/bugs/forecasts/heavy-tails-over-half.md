# Heavy tails cost over half

Found in the review of 0.1.0. Cases: `shuffle/rare_epoch_over_half`, `shuffle/few_workers_over_half`, `shuffle/samples_of_several_slices`.

**How it showed.** Jobs of 3 or 4 workers with uneven samples had a rare epoch over half of uncoded. With sigma 2 and 16 samples a worker, one in seven was.

**Cause.** Lanes take turns, and a few heavy samples make one lane outweigh the others. Three workers hold the whole corpus, but a budget falls beside a light slice, and all that it had lost came back in one epoch.

**Fix.** What is kept changed, and not how much. Among up to 8 workers, heavy samples that the layout is done with [stay while there is room](../../../crates/plan/src/disk_plan/keepsakes.rs). Soon all workers have the heaviest, which then
never cross the link again. A budget that grows again takes back a 32nd of the corpus in each epoch.

| workers, samples, sigma | worst of 300 epochs and 4 seeds, by the forecast: before | after |
|---|---|---|
| 3, 144, 1.9 | 0.71 | 0.45 |
| 4, 152, 1.3 | 0.52 | 0.42 |
| 4, 64, 1 | 0.60 | 0.45 |
| 4, 400, 2 | 0.75 | 0.49 |
| 6, 120, 1.5 | 0.63 | 0.63 |
| 16, 256, 2 | 0.62 | 0.62 |

**Cost.** Such disks are fuller, within the same budget.

## Half the bytes, or the default budget

An earlier fix gave heavy tails a default budget of (1 + spare) times the mean slice and the largest sample together: 11 slices for the last row. That broke the promise of the budget, and is undone.

No delivery keeps both for every corpus. When an epoch is released, a worker with slices of the usual weight holds at most about 2 slices beside its own. If it is next dealt a sample of H slices, at least H - 2 must cross the link, however
they are coded. Uncoded delivery sends at most K slices to K workers. So from H = K / 2 + 2 on, that epoch is over half.

The budget wins. It was promised with no exception, where [promise 5](../../../docs/promises-in-detail.md#the-promises) always excepted such samples. And a full disk can end a job, where more bytes only slow it. The warning names the `--disk` that
keeps the half, so a job takes more only when it is given more.

## What is left

The last two rows lie below that bound, so it does not show that they must cost over half. Their mean epochs cost 0.29 and 0.42. In the last, the largest sample weighs 3 slices and alone costs 0.19 in every epoch. These were tried in the forecast:

- Heavy side information goes first, or is done without: the worst epochs moved by 0.05 at most, in either direction.
- A worker takes nothing that its layout has no room for: the same.
- The heaviest stay even before copies that are due: 5 workers gained, but 8 went from 0.76 to as much as 1.01.
- Heavy samples leave their rings. Each goes plain, once in four epochs, to its next four owners, and is never side information. The turns went by id, and then so as to level the bytes. Heavy meant over a slice, or down to a 16th of one.
  The mean epoch stayed as it was, and a worst one fell only where another rose:

| workers, samples, sigma | worst of 120 epochs and 2 seeds: as it is | over a quarter of a slice, turns by id | turns by bytes |
|---|---|---|---|
| 6, 120, 1.5 | 0.59 | 0.50 | 0.62 |
| 5, 100, 1.5 | 0.57 | 0.62 | 0.64 |
| 8, 128, 2 | 0.72 | 0.69 | 0.67 |
| 16, 256, 2 | 0.59 | 0.58 | 0.62 |

## The disk that the warning names

It came from a formula, and 9 of 136 jobs still went over half on it (12 workers, 192 samples, sigma 2: 0.68). It also left out the validation split. It is now forecast like the job itself, and is doubled, and then
the whole corpus, until it passes. The validation part comes on top.

**Tests.** `test_very_uneven_samples_cost_at_most_half_on_default_disks`, `test_a_heavy_tail_keeps_the_default_budget_of_a_slice_and_the_spare`, `test_samples_beyond_the_spare_cost_at_most_half_on_the_disk_that_the_warning_names`,
`test_the_disk_that_the_warning_names_has_room_for_validation_too`.
