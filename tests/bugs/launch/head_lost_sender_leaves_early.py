"""docs/run.md: `--masters 3 --senders 3` goes "on without the master's machine", and a `run` whose command
succeeds "stays until the others' commands have ended, since they may need its nodes". Once the head is lost,
every `run` leaves as soon as its own command ends, with its master and sender. A slower machine that still
needs a sample then waits for ever, beyond --launch-timeout, and its `run` never ends.

Cause: launch/session.rs:169 waits only while the HEAD's silence is short, and session.rs:115 watches for a
lost job only if the head had the only master. `control` keeps the head.
"""

import sys

from _rig import judge, within


def case(site):
    flags = ["--masters", 3, "--senders", 3, "--evict-after", "5s", "--launch-timeout", "15s"]
    a, b, c, d = runs = site.launch("abcd", *flags)
    site.train(runs, 0)
    site.train(runs, 1)
    if "control" not in sys.argv:
        site.lose("a")
        runs.remove(a)
    site.train(runs, 2)
    site.train(runs, 3)

    # The others finish first. Meanwhile d's disk loses its samples, which a sender or a peer must give again.
    for run in runs[:-1]:
        run.tell("exit 0")
    left_early = within(10, lambda: b.code is not None and c.code is not None)
    (site.folder / "disk-d/run-0/worker/reshuffle.data").unlink()
    within(2, lambda: False)
    d.tell("epoch 3")
    answer = d.answer(45)
    return bool(answer), (
        f"b and c left while d's command ran: {left_early}; d has its slice again: {bool(answer)}; "
        f"the exit code of its run 45 s later: {d.code}"
    )


judge(case)
