# A new job with `--manifest` trained on the old bytes of a changed file

Found by a tester of corpora. Files were rewritten at the same size. A new seed, or a new mixture, got the former content.

**Cause.** Files with new stamps were hashed only if a guess said that copies existed.

**Fix.** They are always hashed. So the first launch on a fresh copy of a corpus reads it once more.

**Test.** `test_a_new_job_with_a_manifest_refuses_a_file_that_has_changed_and_kept_its_size`.
