"""docs/run.md: if "trainers wait for an epoch, and another machine's command has ended for good, all stop
their commands, and exit with 2". Not if that command fails at once (a wrong path on one machine), before its
worker has met the master. The launch then never takes effect, nobody is seen to ask, and the other machines
wait for ever. It is a race, so this tries up to four launches.

Cause: launch/session.rs:164 stops the worker; node/src/master/launch.rs:67 waits for it;
launch/operator.rs:94 needs an `asking`. `control` fails after 2 s.
"""

import json
import sys

from _rig import judge, within


def case(site):
    failing = ["sh", "-c", "sleep 2; exit 1"] if "control" in sys.argv else ["./no-such-script"]
    flags = ["--machines", 3, "--head", "a", "--evict-after", "5s", "--launch-timeout", "15s"]
    for attempt in range(1, 5):
        a, b = [site.run(host, *flags, "--machine-rank", rank) for rank, host in enumerate("ab")]
        c = site.run("c", *flags, "--machine-rank", 2, command=failing)
        assert within(30, lambda c=c: c.code), "c's command did not fail"
        for run in (a, b):
            run.tell(f"epoch {attempt}")
        if a.answer(0.1) is None and not within(40, lambda a=a, b=b: (a.code and b.code) or a.answer(0)):
            waits = json.loads(site.reshuffle("a", "status", "a:7400", "--json").stdout)["next"]
            return (
                False,
                f"launch {attempt}: 40 s after c's run exited with {c.code}, "
                f"a and b still wait for {waits['waiting_for']!r}; blocked: {waits['blocked']}",
            )
        for run in (a, b):
            run.tell("exit 0")
        assert within(20, lambda a=a, b=b: a.code is not None and b.code is not None)
    return True, "in four launches nobody was left waiting"


judge(case)
