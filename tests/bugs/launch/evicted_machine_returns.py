"""docs/promises.md: "Killing, pausing, cutting off or restarting any node may cost time"; docs/run.md: under
MIN:MAX "a machine that comes later is added".

With the elastic torchrun line of docs/resuming.md, one machine is paused for longer than --evict-after, and
the other two train on. When it wakes, torchrun takes it back but nobody makes it a member again: its rank
raises `Removed`, and each retry restarts the healthy machines' ranks, so nobody trains until --max-restarts
is spent.

Cause: only `has_joined_late` machines are added, each once (launch/rendezvous/running.rs:151,
launch/operator.rs:70). `control` has no eviction.
"""

import signal
import sys
import time
from pathlib import Path

from _rig import TORCHRUN, judge, send, within

SCRIPT = Path(__file__).resolve().with_name("_elastic_train.py")


def case(site):
    is_control = "control" in sys.argv
    torchrun = (
        "--nnodes 2:3 --max-restarts 100 --rdzv-backend c10d --rdzv-endpoint a:29400 --rdzv-conf "
        "last_call_timeout=3"
    )
    flags = ["--evict-after", "10m" if is_control else "6s"]
    a, b, c = [site.run(host, *flags, command=[*TORCHRUN, *torchrun.split(), SCRIPT, 6]) for host in "abc"]
    progress = site.folder / "progress"

    def steps():
        return progress.read_text().splitlines() if progress.exists() else []

    assert within(60, lambda: sum(line.startswith("3") for line in steps()) > 15), (
        "three machines never trained"
    )
    send(paused := site.on("c"), signal.SIGSTOP)
    before = len(steps())
    if is_control:
        time.sleep(25)
    else:
        assert within(60, lambda: sum(line.startswith("2") for line in steps()[before:]) > 15), (
            "two machines never trained"
        )
    send(paused, signal.SIGCONT)

    # Correct: all three train, or c leaves and the two go on.
    time.sleep(10)
    before = len(steps())
    goes_on = within(50, lambda: len(steps()) > before + 15)
    removed = c.log.read_text().count("Removed: worker")
    return (
        goes_on,
        f"{len(steps()) - before} steps were trained between 10 and 60 s after c woke; "
        f"its rank raised Removed {removed} times; exit codes {a.code}, {b.code}, {c.code}",
    )


judge(case)
