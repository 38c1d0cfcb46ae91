# Machines that had left long ago outvoted a survivor on the names

Found by a tester of launches. As many machines as before got other slices.

**Cause.** Folders were counted, whatever their launches.

**Fix.** A launch has no vote if a later one has trained with as many machines as there are now. A smaller one may be a trial, and outranks nothing.

**Test.** `test_machines_of_an_outdated_launch_do_not_outvote_a_survivor_on_the_names`.
