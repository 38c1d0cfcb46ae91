# Dropped samples stayed in staging folders

Found by a tester of changes, a reviewer, and a tester who followed leads. After the promised release, most of 40,000 dropped rows could still be read. So could those in a second staged copy, on a former head,
behind one copy that could not be written, and after another job had run. An addition after a large drop stalled the job.

**Cause.** Erasure was a side effect of reading: one pass for each goal, through the one folder that the sender read, on the thread that opens additions, with a sync for each sample and an end at the first error.
Nothing waited for it, and to other jobs its zeros were damage.

**Fix.** A thread of its own (`program/src/eraser.rs`) goes by the manifests alone. A copy has the same name in every folder, so it sweeps all folders under `--staging` and the cache, syncs once a file, and looks
again whenever a folder changes. Its node reports for which release it is done, and the master waits for that. A failure is named and holds nothing up. `run` has the worker of a former sender's machine do the same.

Erasing again is not enough where another job needs those samples: the two would undo each other's work for ever. So the eraser holds a lock in the folder. While that is held, nobody replaces a whole copy there, and
a reader that meets an erased sample unpacks just the erased ones into a file with no name. A folder for each job would have been simpler, but doubles the room and ends the sharing with `reshuffle index`.

**Test.** `tests/test_erasure.py`.

**Cost.** One release waits for the erasure. The other job reads each affected file once more at every start.
