# Disks that just hold the corpus

**Found by** the developer of the forecasts, in one of 68 drawn jobs.

**How it showed.** Three workers with readers, default disks and 18 MB of uneven samples were sent 16 kB an epoch. `plan` says 1 kB, which is the master's orders.

**Cause,** by the code. A default budget shrinks beside a light slice, so a disk gives up a little and wants it again later. With readers, `plan` takes such disks to hold everything, and does not follow them. No fix was tried.

**Expected failure.** `test_plan_holds_for_readers_whose_disks_just_hold_an_uneven_corpus`.
