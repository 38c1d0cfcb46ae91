# The samples of an overruled addition stayed

**How it showed.** In seed 401890080699 of the simulation, a worker fetched the same four samples for ever, and the rest of an epoch never became whole.

**Cause.** A launch had overruled an addition. The worker distrusted its samples, but would drop them only at the next addition, and the rest of an epoch keeps all that is held.
So the disk held more than the whole corpus. A file never grows beyond the corpus, and had no room for the slice.

**Fix.** Such a worker drops all samples beyond the corpus before each plan.

**A sibling, found by reading,** could have given a wrong sample. A worker learnt that an addition was lost only by comparing records. If it stored added samples, failed to save the record that added them and then crashed,
it had no such record. With that addition overruled, its samples would pass for the next one's, which has the same ids. A worker whose store opens with samples that its record lacks now distrusts added samples too.
The simulation cannot find this, since its jobs have only one source to add.

**Tests.** That seed, and `a_sample_of_an_addition_that_no_record_tells_of_does_not_pass_for_one_of_the_next` in `crates/worker/src/tests.rs`.
