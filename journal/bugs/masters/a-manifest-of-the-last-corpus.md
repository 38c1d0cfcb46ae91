# `--manifest` passed the last corpus off as the next

**How it showed.** `run --manifest F` was typed again with another `--corpus`. Trainers got the old corpus in every epoch, and `status` named the new. Found by a tester of the operator's tools.

**Cause.** The manifest alone gives the job's id, so the old job resumed. Its workers had all the samples, so no sender read a byte that could have shown the mistake.

**Fix.** If a launch resumes a job on a corpus at another place than before, each machine with a sender indexes that place, and refuses it unless it gives the manifest's digest.
A look at a few samples would have passed a corpus that has grown. At the same place the manifest is taken as before, since that is how a job goes on beside a stray file.

**Cost.** A corpus that has moved is hashed once. With `--senders 0` no machine of the launch can look, and the manifest is the user's word.

**Test.** `test_a_manifest_left_in_the_line_does_not_pass_the_last_corpus_off_as_the_next` in `tests/test_run.py`.

**Case.** `manifest_of_the_last_corpus`.
