# An absent source, or a README in a mount point, stopped a pinned job

Found by a tester of the guides. `--manifest` should let a job resume from its disks, but `run` exited with 2.

**Cause.** Only a single folder that was missing or empty counted as absent.

**Fix.** Each source is checked by itself, and a few notes may lie in a mount point. To excuse any folder that has none of the job's files would pass a new corpus off as an unmounted one.

**Test.** `test_a_mixture_with_a_manifest_is_told_its_flags_and_outlasts_an_absent_source`.
