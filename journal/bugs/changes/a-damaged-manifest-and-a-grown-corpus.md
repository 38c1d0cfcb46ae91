# A damaged manifest stopped a job whose corpus had grown

Found by a tester of corpora. 4 KiB of the manifest went bad, and the job waited for ever for its corpus to be put back.

**Cause.** The manifest was made again from all files, the new one too.

**Fix.** The damaged one still counts the job's samples, so it is made again from the oldest files. Senders and `run` both do so.

**Test.** `test_a_damaged_manifest_is_made_again_though_the_corpus_has_grown`.
