# Torchrun ignored SIGTERM while its store was frozen

Found by the check of promises, seed 960019.

**How it showed.** The machine with torchrun's store froze, and `run` did not end on the others after SIGTERM.

**Cause.** Their agents were blocked in calls to that store, and so never acted on the signal. `run` waits for a command that it has told to stop, unless the launch fails too.

**A fix that was undone.** Torchrun gives its own ranks 30 s, so `run` killed one that was still there `--launch-timeout` after SIGTERM.
A tester of launches lost checkpoints to that in three ways: `--shutdown-timeout`, its variable, and a script that copies the checkpoint away once torchrun has ended.
From outside, a command that saves looks like one that is stuck. A lost checkpoint is worse than a wait that bare torchrun has too, so the bug stays open.

**Tests.** `test_a_torchrun_whose_store_is_frozen_does_not_hold_up_the_end` in tests/test_open_launches.py is expected to fail. `test_a_torchrun_may_take_longer_to_save_than_the_launchs_timeout` in tests/test_launch_waits.py fails with the kill.
