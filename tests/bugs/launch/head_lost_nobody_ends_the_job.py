"""docs/run.md, "When it ends": if trainers wait for an epoch and another machine's command has ended for
good, or the last master's `run` is stopped, "all stop their commands, and exit with 2". After the head is
lost, which `--masters 2 --senders 2` is meant to survive, neither holds: the command fails on the machine of
the last master, its `run` exits, and the other machines wait for ever, beyond --launch-timeout.

Cause: only the head aborts (launch/rendezvous/running.rs:164), only the first master's machine watches for
deadlock (session.rs:56), and session.rs:115 skips its checks if there was a standby. `control` keeps the
head.
"""

import sys

from _rig import judge, within


def case(site):
    flags = ["--masters", 2, "--senders", 2, "--evict-after", "5s", "--launch-timeout", "15s"]
    a, b, c, d = runs = site.launch("abcd", *flags)
    site.train(runs, 0)
    if "control" not in sys.argv:
        site.lose("a")
        runs.remove(a)
    site.train(runs, 1)
    for run in runs:
        run.tell("exit 1" if run is b else "epoch 2")
    has_ended = within(60, lambda: c.code is not None and d.code is not None)
    return (
        has_ended,
        f"60 s after b's command failed, with --launch-timeout 15s, the exit codes of b, c, d: {b.code}, "
        f"{c.code}, {d.code}",
    )


judge(case)
