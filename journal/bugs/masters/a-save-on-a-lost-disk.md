# A save counted though its disk was gone

Found by a sweep of the simulation (seed 271000406 at the time).

**How it showed.** `members remove` was confirmed while only three of six voters were there with it on their disks.

**Cause.** A fourth had saved it, gone down, and come back with no record of the job. The master had the new process's hello, and was waiting for the old one to answer a ping or fall silent.
Meanwhile it went on counting the old one's last report.

**Fix.** Once a second process has claimed a name, the save reported under that name confirms nothing (`confirm_changes` in `roster.rs`). It counts again only when the first process has answered.
A first form only forgot the last report, which a heartbeat that was still on its way would bring back. A second counted it again if the new process went down too.

**Cost.** If a quorum depends on a worker that has just restarted, `members` takes about 3 s longer.

**What no fix can change.** A disk that is lost before the master hears of it still counts. That looks just like a loss straight after the confirmation, and is made good in the same way: the worker has no vote until it has caught up.

**Tests.** `quorums.rs`: the two named `what_a_worker_had_saved_confirms_nothing_…`.

## Two seeds in which the judge was wrong

Seed 31000040 seemed to confirm a change that no quorum had saved, and 2281021019 to evict two workers though a third's disk could not hold the larger slice.
In both a worker had restarted during a partition, and its dead process's hello reached the master after the living one's. The master rightly went by the living one.
The judge kept one word for each name, and let the dead one overwrite it. In the first, w1, w2, w4 and w5 of seven had saved the change. In the second, w4 had been restarted with no fixed `--disk`.

The judge now goes by the later of a worker's open connections, whichever is heard last. So a dead process's late report no longer counts *for* a master either. Its tests are in `judge/quorum.rs`.
