"""docs/run.md: `run` "waits for the other machines". If the head comes back under a new address, as a
restarted pod does, a machine that looks its name up a moment too early dials the old address until
--launch-timeout, and the whole launch fails. (torchrun looks again at each try.)

Cause: launch/prepare.rs:60 resolves the name once, and attendee.rs:162 dials that address. `control` has the
right answer at once.
"""

import sys
import time

from _rig import judge


def case(site):
    site.machine("b")
    hosts = site.folder / "hosts-b"
    right = hosts.read_text()
    if "control" not in sys.argv:
        hosts.write_text(right.replace("10.9.0.1 a", "10.9.0.77 a"))

    def start(host, rank):
        return site.run(
            host, "--machines", 2, "--machine-rank", rank, "--head", "a", "--launch-timeout", "45s"
        )

    b = start("b", 1)
    time.sleep(2)
    hosts.write_text(right)
    a = start("a", 0)
    for run in (a, b):
        run.tell("epoch 0")
    has_started = all([a.answer(50), b.answer(2)])
    return (
        has_started,
        f"the name was right from 2 s on; the launch started: {has_started}; b's last line: "
        f"{b.log.read_text().splitlines()[-1][:90]!r}",
    )


judge(case)
