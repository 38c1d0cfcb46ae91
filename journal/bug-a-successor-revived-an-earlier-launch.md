# A successor revived an earlier launch

Found by a tester of the operator's tools.

**How it showed.** A machine left a launch of a fixed size, and was launched by itself at once. A new machine then took its place in the first. Both went on, and one epoch had two memberships. Nothing was cut off.

**Cause.** Such a launch [is not waited for while it lacks this very machine](bug-an-earlier-launch-went-on.md). But it lacked that only until its head gave the place away.

**Fix.** The call that finds the worker missing also tells the master that the machine has moved. The master saves that before it answers, and turns away any worker of that name, whose `run` says what it waits for.
Only the machine itself lifts that, by coming back. One that has seen a successor at work waits, even while that one's worker restarts.

At first the word was kept in memory, and lapsed unless it was repeated. The same tester let the successor in by a restart of the master, a pause of the later launch, or a third launch.
To end the earlier launch instead would let a test of one machine stop a job that it could have come back to.

That in turn let a trial on a pulled machine keep its replacement out, until the job ended. So a launch of one machine only borrows the place (`launch/loan.rs`). It frees that as it ends,
and ends with 2 once another machine comes for it. Its folder remembers the launch that it left, so that its next one asks again. To have it wait instead would keep a repaired machine from being tested.

**Cost.** A machine that has gone on to a launch of several, or was killed in a trial, cannot be replaced in the launch that it left. Launch again, or give a trial its own `--dir`.
A master that is out of reach is told only while the later launch runs, which is [what is left](bug-an-earlier-launch-went-on.md) of the other bug.

**Tests.** `test_no_machine_takes_the_place_of_one_that_has_left_for_a_later_launch` and `test_a_machine_that_is_tried_alone_gives_way_to_its_replacement` in `tests/test_launch.py`.

**Still open.** A master that loses its folder forgets who has moved, and a later launch of several machines does not give way
(`test_no_machine_takes_the_place_of_one_that_has_moved_though_the_master_has_lost_its_record`). To have the head keep the word too is left to try.

**Cases.** `replaced_after_leaving`, `moved_is_forgotten`, `test_on_a_pulled_machine`.
