# `status` left out some bytes between peers

Found by a reader of the tests: the simulation skipped its check of the accounts between peers with rounds or named sources.

**How it showed.** In seed 202,000,000,002 workers got 295,212 bytes from each other for the first epoch, and the record had 255,590.

**Cause.** In such jobs a worker can go on copying after it has said that it is ready. The master closed the epoch with that report's count, and the worker began again from 0 when it heard so.

**Fix.** A worker also reports what its last count came to, and the master adds the rest, as it does for relays.

**The other differences were the judge's.** It ended a period when the master did, but a sender or a worker learns of that a moment later, and these jobs are not idle then. It also counted a block for two workers once.
It now counts each node's bytes by what that node had heard, exactly, and leaves out only the last epoch, whose figures may be on their way. Jobs of one pass are judged as before.
A wrong guess was that senders count copies for workers that are not connected: to leave those out changed no seed.

**Tests.** `what_peers_copy_after_their_last_reports_counts_towards_the_epoch`, in `crates/sim/tests/seeds.rs`. The check now runs in every job with no faults. Of 600 seeds each from 202 and 302 billion, 133 had failed it, and none does.

**Cost.** A few bytes in each report, which does not go towards the workers.
