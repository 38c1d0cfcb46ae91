# A save counted though its disk was gone

Found by a sweep of the simulation (seed 271000406 at the time).

**How it showed.** `members remove` was confirmed while only three of six voters were there with it on their disks.

**Cause.** A fourth had saved it, gone down, and come back with no record of the job. The master had the new process's hello, and was waiting for the old one to answer a ping or fall silent.
Meanwhile it went on counting the old one's last report.

**Fix.** While a second process claims a name, the save reported under that name confirms nothing (`confirm_changes` in `roster.rs`). It counts again once the first process has answered.
A first form only forgot the last report, which a heartbeat that was still on its way would bring back.

**Cost.** If a quorum depends on a worker that has just restarted, `members` takes about 3 s longer.

**What no fix can change.** A disk that is lost before the master hears of it still counts. That looks just like a loss straight after the confirmation, and is made good in the same way: the worker has no vote until it has caught up.

**Test.** `quorums.rs`: `what_a_worker_had_saved_confirms_nothing_once_another_process_has_come_under_its_name`.
