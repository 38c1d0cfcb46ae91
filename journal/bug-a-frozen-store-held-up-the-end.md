# Torchrun ignored SIGTERM while its store was frozen

Found by the check of promises, seed 960019.

**How it showed.** The machine with torchrun's store froze, and `run` did not end on the others after SIGTERM.

**Cause.** Their agents were blocked in calls to that store, and so never acted on the signal. `run` waits for a command that it has told to stop, unless the launch fails too.

**Fix.** Torchrun gives its own ranks 30 s, so one that is still there `--launch-timeout` after SIGTERM is not saving anything. `run` kills it, though never within 40 s. Other commands may take as long as they like.

**Cost.** Its ranks never hear of the signal, and save nothing. A torchrun inside a script is not recognised.

**Test.** `test_a_torchrun_whose_store_is_frozen_does_not_hold_up_the_end` in tests/test_launch_waits.py.
