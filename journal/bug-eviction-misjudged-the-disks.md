# Eviction misjudged the disks

Found by a tester of the masters. Cases: `an_eviction_makes_slices_outgrow_the_disks`, `a_job_with_rounds_never_evicts`.

**How it showed.** With readers, an eviction left a worker with two readers that did not fit. With rounds, no dead worker was ever evicted.

**Cause.** The master divided the corpus by the workers, and knew nothing of readers, rounds or weights.

**Fix.** `JobSpec::ample_disk` measures what a worker does: one round of its readers' samples, by their weights, with a margin for uneven sizes.

**Test.** `an_eviction_is_made_if_and_only_if_the_rest_have_the_disk_for_their_readers_and_rounds` in `crates/master/tests/evictions.rs`.
