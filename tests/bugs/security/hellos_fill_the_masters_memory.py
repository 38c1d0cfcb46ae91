"""Idle callers with the worker's key hold 30 MB of the master's memory each, with no bound.

Promise: docs/security.md, "Floods": "a message is not decoded if it is longer than its caller's role can
need", and what callers can make a node hold is bounded, at about 300 MB for messages. What a lying worker
can do is listed there, and running the master's machine out of memory is not.

Seen: 40 callers that are no members each say one hello, whose list of masters has 15 "addresses" of 2 MB,
and then say nothing. The master keeps all of it, 1.2 GB, for as long as the links are open, and nothing
bounds the links.

Cause: crates/wire/src/control.rs: WorkerInfo.masters has no bound on an address's length, nor has its
`course` on a checkpoint's. crates/master/src/council/remote.rs (Remote::worker) keeps 16 addresses as they
came. director/namesakes.rs (admit) keeps the course, which so gets round MAX_GUESTS_CHECKPOINT_BYTES:
`--course` shows that.

Control: each hello is as long, but the bytes are in a field that the master skips.
"""

import sys
import time

from _rig import CONTROL, Job, Link, hello, judge, of_process


def filling():
    if CONTROL:
        return {"unknown": "x" * 30_000_000}
    if "--course" not in sys.argv:
        return {"masters": ["x" * 2_000_000] * 16}
    names = ",".join(f"{i:0120}" for i in range(60_000))
    jump = {"epoch": 1, "checkpoint": "/".join(["w0:1"] + [f"{names}:1"] * 4)}
    return {"course": {"serial": 0, "term": 0, "goal": 0, "jump": jump, "is_filling": False}}


def case():
    with Job() as job:
        job.begin()
        before, fields = of_process(job.nodes["m0"], "VmRSS") // 1000, filling()
        for number in range(40):
            job.enter_context(Link.to_master(job, "worker")).send(
                hello(f"visitor{number}", **fields)
            ).receive()
        time.sleep(25)
        after = of_process(job.nodes["m0"], "VmRSS") // 1000
        return (
            after < 600,
            f"with 40 callers that have been idle for 25 s, the master has gone from {before} to {after} MB",
        )


judge(case)
