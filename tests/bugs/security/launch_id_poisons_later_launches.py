"""docs/promises.md: when you launch again, "those that the launcher names are the membership as soon as all
have come".

A machine that is not the head, and has only the worker's key, once says that its last launch had the id 2^64
- 1. The job takes that id, and every folder saves it. With the liar gone, no later launch is ever "later":
the next keeps the old membership, and its trainers wait.

Cause: crates/cli/src/launch/rendezvous/head.rs:213-215 believes any `last.id`, and saturates;
node/src/master/launch.rs:28 needs a higher one.
"""

import json

from _rig import CONTROL, Launches, judge


def case():
    with Launches() as site:
        both = ("trusted", "other")
        assert site.train(0, both) == [0, 0], site.log("trusted")
        memory = site.root / "other/run-0/launch.json"
        if not CONTROL:
            memory.write_text(json.dumps(json.loads(memory.read_text()) | {"id": 2**64 - 1}))
        site.train(1, both)
        codes = site.train(2, ["trusted"])
        lines = [
            line
            for line in site.log("trusted").splitlines()
            if line.startswith(("trained on", "reshuffle.", "error"))
        ]
        return codes == [0] and lines[
            -1
        ] == f"trained on {site.samples}", f"the launch without the liar exited with {codes[0]}: {lines[-1]}"


judge(case)
