"""docs/run.md: "If you give torchrun a port of its own, these two follow from that, so jobs can share a
head." Jobs on ports 29500 and 29400 (or any two that differ by 9000) meet on the same port, and nothing else
tells them apart if they have one corpus and seed, as in a sweep. A machine of job B is launched into job A:
each gets half of the corpus, and A's own machine is kept out.

Cause: launch/place/mod.rs:175, and `Settings` (rendezvous/protocol.rs:62) holds neither torchrun's port nor
its --rdzv-id. `control` gives B port 29501.
"""

import sys
import time

from _rig import judge


def case(site):
    ports = {"A": 29500, "B": 29501 if "control" in sys.argv else 29400}

    def start(job, host, rank):
        return site.run(host, NNODES=2, NODE_RANK=rank, MASTER_ADDR="a", MASTER_PORT=ports[job])

    a0, b1 = start("A", "a", 0), start("B", "c", 1)
    time.sleep(3)
    a1, b0 = start("A", "b", 1), start("B", "a", 0)
    for run in (a0, a1, b0, b1):
        run.tell("epoch 0")
    got = [
        len((run.answer(seconds) or {"keys": []})["keys"])
        for run, seconds in [(a0, 20), (a1, 10), (b0, 5), (b1, 5)]
    ]
    # B may be refused with a clear error. But it must not take a place in A.
    return got[:2] == [60, 60] and got[2] == got[
        3
    ], f"of 120 samples, job A's machines got {got[:2]} and job B's {got[2:]}"


judge(case)
