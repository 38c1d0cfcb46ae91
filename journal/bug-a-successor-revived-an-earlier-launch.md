# A successor revived an earlier launch

Found by a tester of the operator's tools.

**How it showed.** A machine left a launch of a fixed size, and was launched by itself at once. A new machine then took its place in the first. Both went on, and one epoch had two memberships. Nothing was cut off.

**Cause.** Such a launch [is not waited for while it lacks this very machine](bug-an-earlier-launch-went-on.md). But it lacked that only until its head gave the place away.

**Fix.** The call that finds the worker missing also tells the master that the machine has moved, and the later `run` repeats that every second. Until 10 s after the last such word, the master turns away any worker of that name,
whose `run` says what it waits for. A machine that has seen a successor at work waits, even while that one's worker restarts.

**Cost.** A replacement waits while the machine that it replaces runs the same job under the same `--dir`, and 10 s more. So does a machine that comes back from such a test. Give a trial its own `--dir`.
A master that is cut off from the later launch, or has just restarted, does not know, which is [what is left](bug-an-earlier-launch-went-on.md) of the other bug.

**Test.** `test_no_machine_takes_the_place_of_one_that_is_in_a_later_launch` in `tests/test_launch.py`.

**Cases.** `replaced_after_leaving`.
