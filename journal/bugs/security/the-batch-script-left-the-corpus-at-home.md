# The batch script left the corpus in the home folder

**Found by** a tester of the operator's tools, in 0.5.0.

**How it showed.** After the job, `~/.cache` had a plain copy of the whole corpus.

**Cause.** `deploy/train.sbatch` gave no `--staging`.

**Fix.** It stages in the folder that it deletes.

**Tests.** `test_the_batch_script_deletes_what_it_has_staged` in `tests/test_deploy.py`.
