# The batch script overrode a settings file

**Found by** a tester of the operator's tools, by reading it, in 0.5.0.

**How it showed.** A job whose name was in its settings file would run under Slurm's name, and so without its changes.

**Cause.** `deploy/train.sbatch` gave `--job`, a folder and credentials by flags and variables, which win over a file.

**Fix.** It leaves alone what the file gives to `run`.

**Tests.** `test_the_batch_script_overrides_no_settings_file` in `tests/test_deploy.py`.
