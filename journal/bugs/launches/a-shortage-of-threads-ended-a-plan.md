# A shortage of threads ended a plan

**Found by** reading, after the same mistake elsewhere.

**How it showed.** In a unit test, planning panicked if it could start no thread. That ends a node.

**Cause.** `plan/src/threads.rs` used the standard library's `spawn`.

**Fix.** It waits a shortage out, as other threads do.

**Test.** `a_shortage_of_threads_is_waited_out`, in that file.
