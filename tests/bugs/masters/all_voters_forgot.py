"""docs/promises.md: "However many masters run, trainers see one membership for each release" (a known limit).

Master b releases epoch 2 to w0 and w1, while w2 is cut off. Both then crash before their copies of the record
are synced, and come back at master a, whose record is older. Nothing was wiped. w2 is added back, and epoch 2
is released again, to all three.

Cause: a vote is in memory only (node/src/master_link/voter.rs:21), and trainers are told before the record is
saved (worker/event_loop.rs:232).
"""

import time

from _rig import CONTROL, Job, SlowSyncs, case, one_history, wait_until


def main():
    with Job("--evict-after", "3s") as job:
        names, pair, disks = ["w0", "w1", "w2"], ["w0", "w1"], SlowSyncs()
        job.master("a", 3, founds=True)
        job.sender_and_relay("a")
        for name in names:
            job.worker(name, environment=disks.environment)
        job.epoch(0, names)
        job.epoch(1, names)

        job.cut(pair, "a")
        job.cut(["w2"], "b")
        job.master("b", 3)
        job.sender_and_relay("b")

        def is_ready():
            status = job.status("b")
            return status.get("members") == pair and all(it["ready"] for it in status["workers"])

        wait_until(is_ready, "b has evicted w2, and the others hold their slices")
        time.sleep(1)
        if not CONTROL:
            disks.is_fast.clear()
        first = job.ask(2, pair, 8)
        if not first:
            return True, "no trainer got epoch 2 while no worker could save it"
        time.sleep(1)
        job.kill("b", *pair)
        disks.is_fast.set()

        job.heal()
        for name in pair:
            job.worker(name)
        wait_until(lambda: job.status("a").get("leads"), "a leads again")
        job.command("members", "a", "add", "w2").check_returncode()
        return one_history(2, first, job.ask(2, names, 8))


case(main)
