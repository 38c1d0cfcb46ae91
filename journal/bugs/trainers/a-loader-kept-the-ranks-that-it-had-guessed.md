# A loader from before the process group kept the ranks that it had guessed

**Found by** a tester of the Python client. 0.5.0 has it.

**How it showed.** Under `mp.spawn` or Lightning's own launcher, no variable names the local ranks. After `gather()` a state had one rank's position for all, and a resume lost 8 samples. `len(loader)` was twice an epoch's, so Lightning took 12 steps of 14, and never validated.

**Cause.** The dataset learns its ranks at its first epoch. The loader had worked out its name, its length and whether it was alone as it was made.

**Fix.** It works them out again once there is a group. A state with ranks' own positions is kept as it is until the first pass or `gather()`, where all ranks learn theirs, and is then loaded again.

**Tried first.** Loading such a state learnt the ranks, which is a collective call. A second tester hung it with ranks that load in turn, or of whose states only some have positions. And a state that was loaded before the group, and saved before the first pass, still had one rank's position.

A third tester found two holes in keeping the state. A rank that had finished its epoch named the next one, while the others stayed, and they hung: it now learns their epoch through the store, under the name that its own state gives it. And a pickled copy began at rank 0's position, which skipped the rest of a last epoch: it now begins at the earliest.

**Test.** `test_a_loader_from_before_the_process_group_takes_its_rank_from_that`.
