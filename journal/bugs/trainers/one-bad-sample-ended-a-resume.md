# One bad sample ended a resume

**Found by** a tester.

**How it showed.** Two machines resumed an epoch of which two samples were left, one of them bad. One raised `TooManyErrors` at every restart, under `on_error="skip"`.

**Cause.** A batch with no good sample borrows from its machine's slice, which was only that sample.

**Fix.** If an elastic rest has at most eight samples a machine, four machines each lend one to all ranks, as the epoch begins. Loader processes inherit them. Asking only when needed would not work in those, and a worker serves nothing outside its slice.
If all of the rest is bad, the error now names a way on.

**Tests.** `test_a_machine_that_a_resume_leaves_only_a_bad_sample_borrows_anothers`.
