# Survivors waited for a machine whose command had ended

**Found by** a tester of launches. One trainer was killed and its `run` exited. The others asked to go on without it, and stood still for `--launch-timeout`.

**Cause.** A worker whose command had ended was exempt from eviction, so that the launch would end instead. But a request for other members does not count as the deadlock that ends it.

**Fix.** The trainers' word overrules the exemption. A worker that is still heard stays, as promised.

**Tests.** `test_survivors_go_on_without_a_machine_whose_command_was_killed`.
