# `run` deleted a job unasked

**How it showed.** After a file vanished, `run` deleted the job and trained on 483 of 883 rows, with a warning. A damaged `launch.json` cost a machine its
samples and its name.

**Cause.** Any other job id than the folder's meant "the next experiment", and so did a note that could not be read.

**Fix.** The folder remembers the corpus, seed and spare that were typed. The same line with other samples is refused until `--new-job`, whether or not a
manifest is cached. A missing note is made again from the worker's header and the master's record, and a folder that says nothing is not emptied.

**Cost.** A corpus that is meant to change takes a flag. A worker's folder of 0.1.0 does not know its corpus, so any job with its seed and spare counts as the
same line.

**Tests.** `test_a_job_whose_corpus_has_changed_is_kept_until_the_user_says_otherwise` and
`test_a_damaged_note_of_the_last_launch_costs_no_samples_and_no_names` in tests/test_run.py.
