# An upgraded job left its manifest

A tester launched a job of 0.3.0, and one of 0.4.0 without readers, with no `--manifest` or with a copy. Both trained on taken-down samples, since their records name no place. The master now [takes that from its logbook](../../the-place-is-in-the-record.md).

Test: `test_a_stored_job_that_is_unpacked_elsewhere_opens_by_the_step_that_the_error_names`.
