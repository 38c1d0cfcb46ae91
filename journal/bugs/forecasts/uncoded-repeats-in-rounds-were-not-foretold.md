# Uncoded repeats in rounds were not foretold

**Found by** a tester of the record, as two mixtures that cost 1.08 passes with no repair. It repeated only with rounds.

**How it showed.** Under `uncoded`, a mixture with a `--repeat` of 7 cost 1.1, 1.3 and 1.6 passes an epoch with 2, 4 and 16 rounds, and nothing warned.

**Cause.** A sample [is sent again for a later round](../transports/repeats-crossed-the-link-many-times.md). The warning that is promised for such a job was worked out only under `grid`.

**Fix.** It is under `uncoded` too, and gives all that an epoch reads: 1.64 passes for those jobs.

## `plan`'s bytes

They were the same upper bound. An uncoded job's [disks are now followed](plan-overstated-rounds-and-repeats.md) whenever it has rounds, weights or mixes. Jobs with no repeat turned out to be overstated too, by up to 31%.

Of 68 drawn jobs, those with rounds, weights or mixes that sent any samples were at 1.00 to 1.48 of `bench`. In each job's last run, all that are followed were within 2%, but for three with a repeat in rounds, at 1.03 to 1.10.

A step leaves out only whole segments that a worker holds. So with many samples in a segment the sums are right: 1.004 with 40,000 samples. A miniature would be wrong there, and is used only if every epoch is a fill.

**What is left.** In rounds, the bytes depend on the trainers. The test's job sends 4.02 MB an epoch if they only read, and 3.06 with `--train-s 2`, probably since more of the last round is then still on the disk.
No one figure is within 2% of both, and with readers `plan` is not told the trainers' pace. It gives 4.36, where it gave 6.08.

**Tests.** `test_an_uncoded_repeat_in_rounds_costs_no_more_than_the_job_says`, `test_plan_holds_for_an_uncoded_mixture`. `test_plan_holds_for_an_uncoded_repeat_in_rounds` is expected to fail.
