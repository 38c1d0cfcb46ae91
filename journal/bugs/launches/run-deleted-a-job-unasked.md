# `run` deleted a job unasked

Found in the review of 0.1.0.

**How it showed.** After a file vanished, `run` deleted the job and trained on 483 of 883 rows, with a warning. A damaged `launch.json` cost a machine its
samples and its name.

**Cause.** Any other job id than the folder's meant "the next experiment", and so did a note that could not be read.

**Fix.** The folder remembers the corpus, seed and spare that were typed. The same line with other samples is refused until `--new-job`, whether or not a
manifest is cached. A missing note is made again from the worker's header and the master's record, and a folder that says nothing is not emptied.

**Cost.** A corpus that is meant to change takes a flag. A worker's folder of 0.1.0 does not know its corpus, so any job with its seed and spare counts as the
same line.

**Tests.** `test_a_job_whose_corpus_has_changed_is_kept_until_the_user_says_otherwise` and
`test_a_damaged_note_of_the_last_launch_costs_no_samples_and_no_names` in tests/test_run.py.

**Later.** Three more ways to lose something:

- The folder remembered the corpus with its links followed, so a link that was pointed elsewhere made "the next experiment". It now remembers the path as typed too.
- The nodes' folders and `logs` were removed whole, with any file of the user's. A node's folder that holds one is now refused, and of `logs` only the nodes' own go.
- `--manifest DIR/run-0/manifest` was deleted to make room for its own copy.

What `run` still deletes is samples, which the corpus has, and the record and logs of a job that the line gives up. Tests, in tests/test_run.py:
`test_a_job_is_kept_when_a_link_on_its_line_leads_to_another_corpus`, `test_the_next_experiment_deletes_no_file_of_the_users` and `test_the_folders_own_manifest_can_be_given`.
