# A signal to stop was lost as a launch started over

Found by CI, once, on an overloaded machine. It is what [an earlier fix](bug-launches-waited-for-ever.md) had left.

**How it showed.** `run` was sent SIGTERM just as it launched again without a lost machine, and went on.

**Cause.** Only the main thread holds signals across the `exec`. Another thread took this one, it seems, and the `exec` ended that thread before its handler had run.

**Fix.** The signals to stop get their default action back first, so the kernel ends the process as one is sent. The first process of a container has no default action, and keeps the handler and its race.

**Cost.** In that moment `run` dies of the signal, where it exited with 128 and its number.

**Test.** `test_a_signal_that_comes_as_a_launch_starts_over_means_what_it_always_does` in `tests/test_launch_faults.py`, which without the fix fails only by chance.
