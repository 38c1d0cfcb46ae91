"""Promised: "If the master crashes, its replacement ... resumes the same epoch" (docs/promises.md admits a
stale copy).

Trainers are given epoch 2 before any worker has saved that release. All workers and the master then crash,
and the master's disk is lost. The replacement resumes epoch 1, and the slices that trainers hold raise
SliceExpired. Here syncs are held up; a prompt kill -9 hits it too.

Cause: the record is only submitted for saving (node/src/worker/event_loop.rs:232), and `answer` does not wait
for it (trainers/answers.rs:31).
"""

import time

import reshuffle

from _rig import CONTROL, Job, SlowSyncs, case, wait_until


def main():
    with Job() as job:
        names, disks = ["w0", "w1", "w2"], SlowSyncs()
        job.master("a", 3, founds=True)
        job.sender_and_relay("a")
        for name in names:
            job.worker(name, "a", environment=disks.environment)
        job.epoch(0, names)
        job.epoch(1, names)
        wait_until(
            lambda: all(it["ready"] for it in job.status("a")["workers"]), "all hold their next slices"
        )
        time.sleep(1)
        if not CONTROL:
            disks.is_fast.clear()
        parts = job.ask(2, names, 8)
        if not parts:
            return True, "no trainer got epoch 2 while no worker could save it"
        time.sleep(1)
        job.kill(*names)
        job.kill("a", wipe=True)
        disks.is_fast.set()

        job.master("a", 3)
        for name in names:
            job.worker(name, "a")
        wait_until(lambda: job.status("a").get("leads"), "the replacement leads")
        epoch = job.status("a")["epoch"]
        try:
            for part in parts.values():
                list(part)
        except reshuffle.SliceExpired:
            return (
                False,
                f"trainers held epoch 2; the replacement resumed epoch {epoch}, "
                "and their reads raise SliceExpired",
            )
        return epoch == 2, f"the replacement resumed epoch {epoch}"


case(main)
