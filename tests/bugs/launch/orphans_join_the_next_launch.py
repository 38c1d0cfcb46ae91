"""docs/run.md: "Nothing is left running, even after `kill -9`", but for its last limit. That is just what
`pkill -9 reshuffle` does, as the keeper has that name too. torchrun's ranks then live on and wait, and when
the line is run again they find the new worker at the same socket, and train on beside the new ranks, until
one side gets SliceExpired.

Cause: launch/keeper.rs relies on one of two processes surviving, and a worker does not check
RESHUFFLE_RUN_ID. `control` kills only `run`.
"""

import signal
import sys
import time
from pathlib import Path

from _rig import TORCHRUN, judge, send, within

SCRIPT = """
import sys, time, reshuffle
time.sleep(3)  # Builds its model.
for epoch in range(int(sys.argv[2])):
    for _ in reshuffle.connect(timeout=None).epoch(epoch, progress=False):
        time.sleep(0.01)
    print(epoch, file=open(sys.argv[1], "a"))
"""


def case(site):
    Path("train.py").write_text(SCRIPT)

    def start(name, epochs):
        return site.run("a", command=[*TORCHRUN, "--standalone", "train.py", name, epochs])

    def done(name):
        return len(Path(name).read_text().split()) if Path(name).exists() else 0

    old = start("old", 100)
    assert within(40, lambda: done("old") >= 2), "the first launch did not train"
    named = [pid for pid in site.on("a") if Path(f"/proc/{pid}/comm").read_text() == "reshuffle\n"]
    victims = [old.process.pid] if "control" in sys.argv else named
    send(victims, signal.SIGSTOP)
    send(victims, signal.SIGKILL)
    time.sleep(5)
    left, before = len(site.on("a")), done("old")

    new = start("new", 4)
    within(45, lambda: new.code is not None)
    return new.code == 0 and done("old") == before, (
        f"{left} processes were left; under the next launch they trained {done('old') - before} more epochs; "
        f"that launch trained {done('new')} of 4, and its exit code is {new.code}"
    )


judge(case)
