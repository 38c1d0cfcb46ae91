# `run` outlived the thread that looks at the masters

**Found by** the checker of promises, in a run of churn, when another job used up the machine's 32,768 process ids for a minute.

**How it showed.** One machine said "waiting for a master to lead" for good, while a master led, and never started its torchrun again.

**Cause.** `thread::spawn` panics if the kernel refuses. That ended the thread that asks the masters, and `run` took its closed channel for "no look yet".
Some forty threads of `run` and the nodes could be lost in the same way, among them the fence's.

**Fix.** All of them now start through `reshuffle_threads::spawn`. It waits out a shortage for up to a minute, which to the job is a pause. A panic that leaves such a thread aborts the process, which to the job is a crash.

A panic hook for the whole process would have needed no change to the callers. But the Parquet and Arrow readers panic on damaged files, we catch that, and a hook cannot tell whether a panic will be caught.

**The fix bred a hang,** which the next checker found. Rayon starts its pool once, at its first use. If that falls in a shortage, every later use panics. In staging, that panic was caught as a reader's, and a sound file was called damaged.
Before the fix the sender's next `thread::spawn` had ended it, by luck, and a new one went on. Staging now ends the process itself if the pool is lost.

Scoped threads and rayon's did not wait at first, so a shortage while `run` indexed ended that launch. Now `run` starts rayon's pool through `reshuffle_threads` before it reads the corpus, and indexing goes on with fewer scoped threads, or waits for one (`a_shortage_of_threads_costs_only_time`).

**Checked** by the crate's two tests, and with `run` in a cgroup whose `pids.max` was 1 for five seconds: two of its threads panicked before, and none now.
