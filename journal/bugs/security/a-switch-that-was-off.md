# `insecure = false` turned the credentials off

**How it showed.** With `RESHUFFLE_INSECURE=false`, a node ignored the `credentials` of its settings file, and ran on loopback without TLS. Found by a tester of the operator's tools.

**Cause.** A setting silences its rivals in weaker sources, and so did a switch that was off. `deploy/train.sbatch` likewise took any value for on, and made no credentials.

**Fix.** A switch that is off overrides only itself.

**Cost.** None.

**Tests.** `a_switch_that_is_off_silences_no_rival` in `settings/tests.rs`, and `test_the_batch_script_makes_credentials_unless_insecure_is_on` in `tests/test_deploy.py`.

**Case.** `false_switch_silences_credentials`.
