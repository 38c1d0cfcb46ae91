"""docs/security.md: the `monitor` part lets its holder "read the status and the metrics", and "anything else
is refused".

One forbidden message of 9 MB, a checkpoint of 65,000 names and 1,000 stages, keeps the master's only loop
busy for many seconds before it is refused. All nodes lose their master and no epoch is released; sending it
again each time keeps the job stopped. It takes no flood.

Cause: crates/wire/src/access.rs:91 decodes the whole message to learn its kind, and
plan/src/rest/checkpoint.rs sorts all names at each stage.
"""

import random
import time

from _rig import CONTROL, Job, Link, judge


def case():
    with Job() as job:
        job.begin()
        names = ["n" * 120 + f"{random.getrandbits(32):08x}" for _ in range(65_000)]
        text = ",".join(set(names)) + ":1" + "/x:1" * (0 if CONTROL else 999)
        with Link.to_master(job, "monitor") as link:
            link.send({"Checkpoint": text})
            time.sleep(1)
            began = time.monotonic()
            is_whole, line = job.verdict(job.epoch(1, timeout=90))
            took = time.monotonic() - began
        return (
            is_whole and took < 5,
            f"after one message with the monitor's key, the next epoch took {took:.1f} s; {line}",
        )


judge(case)
