"""docs/run.md: with `--nnodes MIN:MAX` "a machine that comes later is added". If the launch begins with the
head alone, and that knows its own name as 127.0.1.1 (as Debian and Ubuntu do), the master listens on loopback
and later machines are told to dial 127.0.0.1. They are made members and can never reach it, so the job stops
on all machines.

Cause: launch/rendezvous/head.rs:219 mends the address only from machines that are there at the start, and
running.rs:225 copies it. `control` has no such name.
"""

import sys

from _rig import judge, within


def case(site):
    site.machine("a", own_address=None if "control" in sys.argv else "127.0.1.1")

    def start(host):
        return site.run(host, "--machines", "1:2", "--head", "a", PET_RDZV_CONF="last_call_timeout=1")

    a = start("a")
    site.train([a], 0)
    b = start("b")
    assert within(20, lambda: b.said("this machine is")), "b was not taken in"
    within(3, lambda: False)
    for run in (a, b):
        run.tell("epoch 1 w0,w1")
    answers = [a.answer(30), b.answer(2)]
    told = b.log.read_text().split("status ")[1].split()[0]
    return all(
        answers
    ), f"a and b have their slices within 30 s: {all(answers)}; b was told that the master is at {told}"


judge(case)
