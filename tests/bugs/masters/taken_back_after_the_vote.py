"""docs/promises.md: "Released slices stay readable" when the master dies (a known limit, but the window has
no bound).

The master dies as it saves the release of epoch 2, so all trainers time out. They are restarted at epoch 1,
get it, and read on. Whenever the master is back, it completes the old vote, and every trainer's reads raise
SliceExpired, though nobody wants epoch 2 and nobody ever got it.

Cause: a worker that has accepted a release still hands the last one back
(node/src/worker/trainers/mod.rs:294; master/election.rs:240).
"""

import time

import reshuffle

from _rig import CONTROL, Job, SlowSyncs, case, wait_until


def main():
    with Job() as job:
        names, disk = ["w0", "w1", "w2"], SlowSyncs()
        job.master("a", 3, founds=True, environment=disk.environment)
        job.sender_and_relay("a")
        for name in names:
            job.worker(name, "a")
        job.epoch(0, names)
        job.epoch(1, names)
        time.sleep(1)
        disk.is_fast.clear()
        if CONTROL:
            job.kill("a")
        assert not job.ask(2, names, 3)
        job.kill("a")

        parts = job.ask(1, names, 5)
        if not parts:
            return True, "no trainer was given epoch 1 while the vote was open"
        time.sleep(5)
        job.master("a", 3)
        wait_until(lambda: job.status("a").get("leads"), "the master is back")
        time.sleep(1)
        try:
            return True, f"trainers read their {sum(len(list(part)) for part in parts.values())} samples"
        except reshuffle.SliceExpired:
            return (
                False,
                "all trainers went back to epoch 1 while the master was dead; "
                "once it was back their reads raised SliceExpired",
            )


case(main)
