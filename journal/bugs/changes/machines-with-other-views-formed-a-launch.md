# Machines with other views or manifests formed one launch

**Found by** a tester of views, mixes and takedowns, in 0.5.0.

**How it showed.** The head lacked `--view`, and a machine that had it trained on blocked samples. The same went for `--manifest` and its takedowns.

**Cause.** A launch's settings had neither flag, and a machine with only a worker opens no manifest.

**Fix.** The settings have both, the manifest by its absolute path. So machines that mount one share at different paths need a link.

**Tests.** `test_a_machine_joins_no_head_with_another_manifest_or_view` in `tests/test_same_job.py`.
