"""docs/run.md: "Run the line there again and it takes its place back". Not if the machine has meanwhile run
anything on the same corpus and seed, such as a test on itself alone after its repair. Its folder then knows a
"later launch", so it waits "for the launch that is running at the head to end", which waits for it.

Cause: launch/rendezvous/running.rs:199 takes every launch with one job id for one history. `control` has no
test.
"""

import sys

from _rig import judge


def case(site):
    a, b, c = site.launch("abc")
    site.train([a, b, c], 0)
    c.process.terminate()
    c.process.wait(20)
    if "control" not in sys.argv:
        assert site.run("c", command=["true"]).process.wait(30) == 0
    c = site.run("c", "--machines", 3, "--machine-rank", 2, "--head", "a", "--launch-timeout", "25s")
    for run in (a, b, c):
        run.tell("epoch 1")
    trains = all([c.answer(35), a.answer(2), b.answer(2)])
    return trains, f"all three train: {trains}; c's last line: {c.log.read_text().splitlines()[-1][:110]!r}"


judge(case)
