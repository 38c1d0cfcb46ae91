# Uncoded repeats in rounds were not foretold

**Found by** a tester of the record, as two mixtures that cost 1.08 passes with no repair. It repeated only with rounds.

**How it showed.** Under `uncoded`, a mixture with a `--repeat` of 7 cost 1.1, 1.3 and 1.6 passes an epoch with 2, 4 and 16 rounds, and nothing warned.

**Cause.** A sample [is sent again for a later round](../transports/repeats-crossed-the-link-many-times.md). The warning that is promised for such a job was worked out only under `grid`.

**Fix.** It is under `uncoded` too, and gives all that an epoch reads: 1.64 passes for those jobs.

**What is left.** That is only an upper bound, as are `plan`'s bytes for such a job. To [follow its disks](plan-overstated-rounds-and-repeats.md) as under `grid` was tried. Three jobs with no rounds then came within 2.5%, but two in rounds stayed 5 and 9% high. It is not in.

**Tests.** `test_an_uncoded_repeat_in_rounds_costs_no_more_than_the_job_says`. `test_plan_holds_for_an_uncoded_repeat_in_rounds` is expected to fail.
