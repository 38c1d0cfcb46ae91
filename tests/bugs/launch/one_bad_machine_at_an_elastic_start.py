"""docs/run.md: under MIN:MAX, a machine "that is lost is evicted after --evict-after, as long as most
remain", and if "a node refuses its input" all "exit with 2". If one of three machines drops out before its
worker has reached the master (here a stray file in its folder), neither happens: the other two wait for ever,
`status` is not blocked, and `members remove` is refused.

Cause: launch/rendezvous/running.rs:176 lets the launch go on without it, while node/src/master/launch.rs:67
waits for all. `control` has a fixed count.
"""

import json
import sys

from _rig import judge, within


def case(site):
    site.train(first := site.launch("abc"), 0)
    for run in first:
        run.tell("exit 0")
    assert within(20, lambda: all(run.code == 0 for run in first))
    (site.folder / "disk-c/run-0/worker/core.1234").write_text("a crash left this")

    count = "3" if "control" in sys.argv else "2:3"
    a, b, c = [
        site.run(host, "--machines", count, "--head", "a", "--evict-after", "5s", "--launch-timeout", "15s")
        for host in "abc"
    ]
    assert within(20, lambda: c.code == 2), "c's worker did not refuse its folder"
    for run in (a, b):
        run.tell("epoch 1")
    answers = [a.answer(45), b.answer(2)]
    if all(answers) or within(5, lambda: a.code and b.code):
        return True, f"a and b train: {all(answers)}; their exit codes: {a.code}, {b.code}"
    waits = json.loads(site.reshuffle("a", "status", "a:7400", "--json").stdout)["next"]
    removal = site.reshuffle("a", "members", "a:7400", "remove", "w2")
    return (
        False,
        f"after 45 s a and b still wait for {waits['waiting_for']!r}; blocked: {waits['blocked']}; "
        f"`members remove` exits with {removal.returncode}",
    )


judge(case)
