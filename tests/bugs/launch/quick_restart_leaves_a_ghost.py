"""docs/run.md: "Run the line there again and it takes its place back". Under `--nnodes 2:4`, if a machine's
command fails and its supervisor runs the line again within 3 s, the machine is added under a NEW name, and
its old name stays a member with no worker. Every trainer then waits: for --evict-after (10 minutes), or, with
two machines, for ever.

Cause: launch/rendezvous/running.rs:203 offers only the places of `is_absent` machines, which `Failed` is not
(line 59), and line 220 then makes up a name. `control` waits 5 s first.
"""

import json
import sys
import time

from _rig import judge, within


def case(site):
    def start(host):
        return site.run(
            host,
            "--machines",
            "2:4",
            "--head",
            "a",
            "--evict-after",
            "5s",
            PET_RDZV_CONF="last_call_timeout=1",
        )

    a, b = start("a"), start("b")
    before = site.train([a, b], 0)[1]["worker"]
    b.tell("exit 1")
    assert within(10, lambda: b.code == 1), "b's run did not end"
    time.sleep(5 if "control" in sys.argv else 0)
    b = start("b")
    assert within(30, lambda: b.said("this machine is")), "b was not taken in"
    time.sleep(2)
    for run in (a, b):
        run.tell("epoch 1")
    answers = [a.answer(40), b.answer(2)]
    status = json.loads(site.reshuffle("a", "status", "a:7400", "--json").stdout)
    after = b.log.read_text().split("this machine is ")[1][:2]
    return (
        all(answers),
        f"b was {before} and is {after}; members {status['members']}; both have epoch 1 within 40 s, "
        f"with --evict-after 5s: {all(answers)}",
    )


judge(case)
