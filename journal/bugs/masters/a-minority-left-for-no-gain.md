# A minority was told to leave, though most workers reached no sender

**Found by** the simulation. A reviewer then found that its judge had been loosened.

**How it showed.** Three of five workers were cut off from the senders. One was told to leave, and the job stalled an epoch later all the same.

**Cause.** The other two had their slices, and so awaited nothing and pinged nobody. Even a worker that knew of its cut counted as one that the job could go on with, while it was ready.

**Fix.** The ballot that [tries all disks](../../a-broken-machine-leaves.md#two-seeds-that-a-later-sweep-found) also has each worker ping its quiet links. A machine is told only if the job could do without every worker that reports a breakdown. It costs one ping on each link at each change of leader.

**Tests.** `a_machine_stays_if_the_rest_would_need_workers_that_reach_no_sender`, and `only_a_broken_machine_that_the_job_can_do_without_is_told_to_leave` with its judge restored. Without the fix, that judge fails 4 of 300 seeds.
With it, two of 600 still failed, because a later, short partition had ended the cut of a worker that the judge took for cut off. A breakdown's cut now lasts.
