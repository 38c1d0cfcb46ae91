# A former sender kept taken-down samples

**Found by** a tester.

**How it showed.** Samples were taken down, and a job was launched on a view without them, with the machines' ranks swapped. The machine that had been the sender kept them in its staged copies.

**Cause.** Only senders erased the takedowns that a job lacks. Other machines knew only the job's own drops.

**Fix.** `run` starts that eraser too, on a machine that has no sender and has files in the job's staging folders.

**Cost.** Such a machine looks for takedowns every 30 s. In a shared home that is every machine.

**Test.** `test_a_former_sender_erases_a_takedown_that_lies_outside_the_view`, in `tests/test_outdated_copies.py`.

## Still open

A launch erases nothing in the folder of a worker that it does not run: one that `up` had under a larger `--workers`, or a trial that `run` moved to `aside-ID`. By the code, a spare in a job with no readers keeps its copies too.
No fix was tried. Those folders are kept so that they can be used again, and only a running worker can erase single samples in one.

**Test,** expected to fail: `test_a_relaunch_erases_a_takedown_in_the_folders_of_workers_that_it_does_without`.
