# A signal to stop was lost as a launch started over

Found by CI, once, on an overloaded machine. It is what [an earlier fix](../launches/launches-waited-for-ever.md) had left.

**How it showed.** `run` was sent SIGTERM just as it launched again without a lost machine, and went on.

**Cause.** Only the main thread holds signals across the `exec`. Another thread took this one, it seems, and the `exec` ended that thread before its handler had run.

**A fix that was not enough.** The signals to stop got their default action back first. A tester who stalled the other threads with ptrace lost SIGTERM in 17 of 20 runs before that, and in none after.
But with such stalls it was still lost between the hold and the default action, and SIGQUIT up to the `exec`. The first process of a container, which has no default action, kept the whole race.

**Fix.** No other thread of `run` ever takes one of these signals: each is started with them held. So the main thread has either handled a signal, or holds it for the next program.

**Cost.** In that moment `run` dies of the signal, where it exited with 128 and its number.

**Tests.** `test_no_thread_that_a_start_over_ends_can_take_a_signal_with_it` in `tests/test_launch.py`, and `test_a_signal_that_comes_as_a_launch_starts_over_means_what_it_always_does` in `tests/test_launch_faults.py`, which without the fix fails only by chance.
