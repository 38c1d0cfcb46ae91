"""docs/promises.md: "However many masters run, trainers see one membership for each release" (a known limit).

Master b releases epoch 2 to w0 and w1, while w2 is cut off. Then b dies, and both lose their disks. At master
a, whose record is older, two empty workers and w2 are a quorum, and epoch 2 is released again. Yet a can see
that a majority has lost its past, and knows of another master.

Cause: "every voter is connected" is a quorum however many of them are blank (node/src/master/quorum.rs:69).
"""

import time

from _rig import CONTROL, Job, case, one_history


def main():
    with Job("--evict-after", "3s") as job:
        names = job.start(3)
        pair = names[:2]
        job.cut(pair, "a")
        job.cut(["w2"], "b")
        job.master("b", 3)
        job.sender_and_relay("b")
        first = job.epoch(2, pair)
        time.sleep(1)
        job.kill("b")
        job.kill("w0", wipe=True)
        job.kill("w1", wipe=not CONTROL)
        job.heal()
        for name in pair:
            job.worker(name)
        return one_history(2, first, job.ask(2, pair + ["w2"] * (not CONTROL), 15))


case(main)
