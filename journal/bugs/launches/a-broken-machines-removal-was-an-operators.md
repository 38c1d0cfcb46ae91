# The removal of a broken machine was recorded as an operator's

**Found by** reading.

**How it showed.** After a machine with a dead disk had left, `status` said "an operator removed w2". The record also named that as the last operator's request, so a real one under way had to be made again.

**Cause.** `run` sent the message of `reshuffle members`. Its additions, of new and of returning machines, already had a message of their own, and were recorded rightly.

**Fix.** `run` sends `LetGo`. A later operator's request still overtakes that, but it leaves no name in the record. A machine that is turned away afterwards is told of both possible causes, since the record does not say which.

**Tests.** `the_removal_of_a_broken_machine_is_not_recorded_as_an_operators`, and `test_a_machine_whose_disk_is_dead_leaves_where_the_launch_can_do_without_it`.
