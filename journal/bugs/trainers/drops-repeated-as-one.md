# Drops that were repeated as one refused a state

**Found by** a tester of resumes.

**How it showed.** New machines had lost a drop from before the saved epoch, and one from within it. Once both were repeated in one command, the resume raised.

**Cause.** Only the first had moved samples, and the state had only its digest.

**Fix.** A state lists the coded samples of each drop. If the job has them in other groups, they count as drops that came before its own. The worker says which sample each hole had.

**Also.** If a drop was repeated after the rest of its epoch had been released, the slice lacked its holes before the first step. Under `"drop"` the samples that had filled those came again, and others never. The worker now lists those holes too.

**Cost.** Up to 12 kB in each state. A longer list, of up to 4 MB, is saved only in the epoch of a drop and the next, where a count can depend on a part of the drops. A drop in a resumed epoch takes the worker a pass over the steps before the resume.

**Tests.** `test_drops_before_and_within_the_saved_epoch_may_be_repeated_as_one` and the next two.
