"""docs/run.md: under MIN:MAX "a machine that comes later is added". If it comes with the name of an evicted
one, its command starts before it has been added, and a trainer that asks in that time gets `Removed`.
Machines are added one every 0.5 s, so the window grows with their number.

Cause: launch/session.rs:74 waits only for the socket; launch/operator.rs:67-75. `control` asks 3 s later.
"""

import json
import sys
import time

from _rig import judge, within


def case(site):
    def start(host):
        return site.run(host, "--machines", "3:5", "--head", "a", "--evict-after", "3s")

    runs = [start(host) for host in "abcde"]
    everybody = ",".join(site.train(runs, 0)[0]["members"])
    for run in runs[3:]:
        run.process.terminate()

    def members():
        return json.loads(site.reshuffle("a", "status", "a:7400", "--json").stdout)["members"]

    assert within(40, lambda: len(members()) == 3), "d and e were not evicted"
    site.train(runs[:3], 1)
    runs[3:] = start("d"), start("e")
    time.sleep(3 if "control" in sys.argv else 0)
    for run in runs:
        run.tell(f"epoch 2 {everybody}")
    answers = [run.answer(10) for run in runs[::-1]]
    return (
        all(answers),
        f"all five train: {all(answers)}; trainers that raised Removed: "
        f"{sum(run.said('errors.Removed') for run in runs)}",
    )


judge(case)
