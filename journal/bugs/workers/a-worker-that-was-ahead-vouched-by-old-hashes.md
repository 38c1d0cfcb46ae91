# A worker that was ahead vouched for its slice by old hashes

**Found by** a tester of [running on](../../running-on.md), on real processes, before any release had it.

**How it showed.** Samples arrived before trainers asked, the link ran on, and those samples were damaged. The master restarted 8 s later. All nine workers that were ahead told it that they were ready, and it released the epoch.
Trainers' own hashes caught the damage.

**Cause.** Hashes from before the request expire whenever a worker has yet to say that it is ready, and a new master has yet to hear that. But a worker that is ahead follows the next plan, so the goal's hashes never aged.
The simulation's judge excuses all damage since the last release.

**Fix.** As it turns ahead, a worker notes when the slice's oldest hash expires. To say anew that it is ready after that, it turns back and reads the slice back. A welcome now takes back the last report's readiness too, since a directive may come in the same read.

**Cost.** After such a change of master, workers lose what is still on its way of the next stream, and the release waits for one read of the slice. A worker keeps what has already come, unless the job has dropped samples.

**Test.** `a_worker_that_is_ahead_is_not_ready_for_a_new_master_on_old_hashes`.
