# One epoch was handed out under two memberships

Found by a sweep of the simulation (seed 1271000251 at the time).

**How it showed.** The job stuck for good. Asked for epoch 2, one worker's trainer got its slice of the release before the last, under other members than the rest, however often it asked.
The simulated trainer noticed and asked again. One that does not compare `part.members` would have trained on a slice that overlaps the others.

**Cause.** A member was evicted, the epoch was proposed again without it, and it was added back before the vote ended. One worker was cut off, so its trainer got the old slice again, which the worker then
[held over](a-request-taken-back.md). Such a slice is handed out no more if the members have changed, but they had changed back. So the worker waited for the others to ask for the epoch again, while they met that very request with the last release.

**Fix.** A slice that is held over meets no request that the last release meets (`Ask::is_met` in `trainers/barrier.rs`). So a worker that knows of that release answers as the others do.

**Cost.** In that state a new request for the epoch, also a look at it, is one for another slice. Once all ranks have made one, reads of the old slice raise `SliceExpired`, as they do if the members have not changed back.

**Tests.** `worker/tests.rs`: `a_request_gets_an_epoch_as_it_was_last_released_though_the_worker_heard_of_that_late`. The simulation's judge now fails such a hand-over at once, whether or not the job sticks.
