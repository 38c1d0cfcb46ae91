# A takedown on a job's copy of an added manifest bound nothing

**Found by** a reader of the code.

**How it showed.** `takedown --manifest DIR/manifest.added-ID`, in the folder of `up`, exited with 0, and wrote its file where no job looks.

**Cause.** Working copies were known by the name that was given, and not by the place of the takedown.

**Fix.** The command checks the place beside which it would write.

**Test.** `test_no_takedown_is_confirmed_on_an_added_sources_manifest_in_a_jobs_folder` in `tests/test_same_sample.py`.
