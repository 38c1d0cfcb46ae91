# `plan` overstated rounds and repeats

**Found by** a tester of the disks, and [the developer of the forecast for small disks](plan-overstated-small-disks.md).

**Cause.** Sums over bands do not know what a disk holds. They guess what a small one has given up, and how much of a repeated source any disk has already.

**Fix.** The disks are followed through each leg of each epoch, by the worker's own policy. We had thought that this needs a model of the trainers, and it nearly does not. Below is `plan` over what 8 real workers were sent.

| job | before | after |
|---|---|---|
| three sources, repeated 1.2, 3 and 1 times, spare 0.1 | 1.10 | 1.00 |
| `--repeat` 1.2, spare 0.1 | 1.13 | 1.01 |
| `--repeat` 1.5, a disk of 1.7 slices | 1.88 | 0.99 |
| 2 rounds, 1.25 slices | 1.15 | 1.01 |
| 8 rounds, 1.5 slices | 0.90 | 1.01 |

Of 60 drawn jobs, the forecast changed in 31. Over `bench`, those were at 0.85 to 6.4. Now 27 are within 2%, and the others at 0.93 to 1.04.

**Cost.** Time. At the limit below, a debug build on a busy machine took 13 s in place of 2, and with `--target-period` 36 in place of 5. Warnings, and so a job's start, still use the sums.

**What is left.**

- Samples times legs, over all planned epochs, may not pass a million. With three million, `plan` took 100 CPU seconds for 1,000 workers, and real corpora are far beyond either. At 104,000 samples, a small disk is overstated by 44%.
  A `--repeat` of 1.2 or 1.5 is by 7 to 10% with no spare, and was right in two jobs with a spare of 0.1 and 0.3.
- In rounds on a small disk, the bytes depend on the trainers. One job sent 7.6 MB an epoch if each sample was discarded as it was read, whether quickly or slowly. With `bench`, which reads several batches at once, it sent 8.1 to 8.4.
  No one figure is within 2% of both. `plan` gives the first.
  A later check gave 8.1 MB for `bench`, 8.3 under a cap, and 8.4 with `--train-s 2`.
- Three small jobs in rounds under multicast sent 7% more than `plan` said. [That was the orders](#the-orders-of-each-leg).

**Tests.** `test_plan_holds_for_a_fractional_repeat`, `test_plan_holds_on_small_disks_if_each_sample_is_discarded_at_once`.

## Jobs with too many samples

**Fix.** The first item above is mostly closed. `plan` follows a miniature: an even choice of each source's samples, 1,000 for each worker and at least 32,000, on disks that are smaller in proportion.
It is used only if its layout sends the same share of the corpus as the job's, within 1%. Below is `plan` over what `bench` sent, in one run each.

| job | before | after |
|---|---|---|
| 104,000 samples, 1.25 slices | 1.44 | 1.00 |
| 300,000 of uneven sizes, a disk of 20 MB | 1.35 | 1.00 |
| 200,000, 48 readers on 4 workers, 1.8 slices | 1.98 | 0.99 |
| 300,000, `--repeat` 1.2, no spare | 1.09 | 1.00 |
| 250,000 of uneven sizes, `--repeat` 1.5, a disk of 24 MB | 1.86 | 1.00 |

**Cost.** A few seconds of a debug build's `plan`, for those jobs only.

**Left.** The miniature is bound by the same million, so jobs of many workers kept the sums until the next fix. There is none of a job with drops or additions.

**Tests.** `test_plan_holds_under_the_grid_on_small_disks_for_many_samples`, `test_plan_holds_for_a_fractional_repeat_of_many_samples`.

## Jobs of many workers

**Fix.** If there is no time for all disks, two to eight stand for the rest: those of a miniature, or else of the job. A step's packets are fixed, and a worker's needs name only segments, so other workers can be given the same needs.
A disk stands only for workers with as many readers. The stream is counted from evenly spaced segments. Below is `plan` over a count with every disk of the whole job, or with 16 in the last two rows.

| workers, readers, samples | before | after |
|---|---|---|
| 200, 200, 104,000 | 1.20 | 1.00 |
| 500, 500, 110,000 | 1.11 | 1.00 |
| 64, 128, 2.5 million | 1.20 | 1.00 |
| 1,000, 1,000, 10 million | 1.11 | 1.00 |

None of these was run on real workers. With one disk the count was 3 to 8% low, probably since all receivers of a block then skip the same segments. With two it was within 1.5%.

**Cost.** On one thread of a debug build: 5.3 s for 4.0 in the first job, 40 for 37 with 240 workers and 18 million samples, and 11.3 for 10.4 with 4,000 workers and a billion.

**Left.** The sums stay where the planned epochs have over 250 legs, or two disks would pass the million: with 12 epochs, from about 5 to 20 legs in each. They were 59% high in one such job, and 10% low in another.
They also stay where there is no miniature, as with over 4,200 workers, and the job has over about 16 million samples.

**Tests.** `test_a_few_disks_stand_for_those_of_many_workers`, `test_plan_holds_under_the_grid_on_small_disks_for_many_workers`. `test_plan_holds_under_the_grid_on_small_disks_for_many_rounds` is expected to fail.

## The orders of each leg

**Cause.** The short rounds' payload was right to the byte, and multicast was a wrong guess: under `relay` that job was 3% off too. The master sets a goal for each leg, and `plan` counted one for each epoch.
Under multicast each leg also begins a packet of announcements to each worker.

**Fix.** Both are counted. Below is `plan` over `bench`, for 30 samples that are read twice by 8 workers.

| | before | orders | orders and packets |
|---|---|---|---|
| `relay`, 4 rounds | 0.97 | 1.00 | 1.00 |
| multicast, 4 rounds | 0.94 | 0.97 | 0.99 |
| multicast, 16 rounds | 0.85 | | 1.11 |

**Left.** In the last row most workers get nothing in a leg. And only a worker that is not ready yet is told that a stream is over, which depends on timing. With 2 rounds the job is at 0.97, as is a like one with none.

**Tests.** `test_plan_counts_the_masters_orders_for_each_round`, `test_plan_holds_for_short_rounds_under_multicast`. `test_plan_holds_for_rounds_of_less_than_a_sample_for_each_worker` is expected to fail.
