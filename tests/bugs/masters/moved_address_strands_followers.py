"""docs/promises.md: when "an old master wakes ... its followers move".

Nodes know the master by one name. While it is cut off with two of four workers, that name is pointed at a
replacement, as DNS or a cluster's service would. The cut heals, and every new connection reaches the
replacement. But the two never dial again, so neither master ever has a quorum.

Cause: a node whose master lacks a quorum probes every address but its present one
(node/src/master_link/search.rs:69).
"""

import time

from _rig import CONTROL, Job, case


def main():
    with Job() as job:
        names = job.start(4, "a")
        job.cut(names[2:], "a")
        job.master("b", 4)
        job.sender_and_relay("b")
        for name in names:
            job.wire(name, "a").port = job.ports["b"]
        time.sleep(6)
        job.heal()
        if CONTROL:
            job.kill("a")
        got = job.ask(2, names, 45)
        return len(got) == 4, f"{len(got)} of 4 trainers got the next epoch within 45 s of the heal"


case(main)
