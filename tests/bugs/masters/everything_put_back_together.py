"""docs/promises.md: "However many masters run, trainers see one membership for each release". No fix is
possible. `--etcd` adds an etcd.

Every disk that the master can reach is put back to before a release, and whoever else knew of it is silent.
The master then sees just what it would see after a power cut before that release, from which it must go on by
itself. So it releases the epoch again.
"""

import shutil
import sys
import time

from _rig import Etcd, Job, case, one_history


def main():
    with Job("--evict-after", "3s") as job:
        etcd = "--etcd" in sys.argv and Etcd(job)
        names = job.start(3, "a")
        pair = names[:2]
        time.sleep(1)
        put_back = ["a", *pair] + ["etcd"] * bool(etcd)
        for node in put_back:
            shutil.copytree(
                job.root / node, job.root / f"{node}.old", ignore=shutil.ignore_patterns("*.sock")
            )
        if not etcd:
            job.cut(["w2"], "a")
        first = job.epoch(2, names if etcd else pair)

        job.kill("w2", "relay-a", "sender-a")
        job.kill(*put_back, wipe=True)
        for node in put_back:
            (job.root / f"{node}.old").rename(job.root / node)
        if etcd:
            etcd.start()
        job.heal()
        job.master("a", 3)
        job.sender_and_relay("a")
        for name in (second := pair if etcd else names):
            job.worker(name, "a")
        return one_history(2, first, job.ask(2, second, 25))


case(main)
