# One `--dir` stood for two jobs, and a moved folder for none

**How it showed.** With a trial beside a job under one `--dir`, `status` and `members` went to either by chance, and `slice` printed the ended trial's keys. And `slice` of a folder
that had been moved did not find the manifest in it. Found by a tester of the operator's tools.

**Cause.** The masters of all `run-N` were taken for those of one job. The manifest was looked for only where the record said.

**Fix.** Of several launches, `--dir` stands for the only one that runs. If none does and all are of one job, it stands for that. Otherwise the command names the folders to choose from.
`slice` first tries the folder's own manifest, and takes it if it has the job's digest.

**Cost.** Such a command now exits with 2 until it is given a `run-N`.

**Tests.** `test_a_dir_with_two_jobs_stands_for_the_only_one_that_runs_or_for_neither` in `tests/test_run.py`, and `test_a_folder_that_was_moved_still_gives_its_slices` in
`tests/test_status_and_report.py`.

**Cases.** `dir_of_two_jobs`, `slice_of_a_moved_folder`.
