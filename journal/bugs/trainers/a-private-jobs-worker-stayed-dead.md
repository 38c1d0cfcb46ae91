# A private job's dead worker stayed dead

**Found by** a tester of the Python client.

**How it showed.** The worker of `Dataset(corpus=)` was killed, and the next `set_epoch` waited for it until its `timeout`.

**Cause.** A private job runs under `up`, which leaves a dead node to its operator. This job has none.

**Fix.** It gives `up` a hidden flag, under which nodes are started again as under `run`.

**Test.** `test_a_worker_that_is_killed_is_started_again`.
