"""One hello with the relay's key leaves a job that no replacement master can ever resume.

Promise: docs/security.md: the relay's part lets its holder "join as a relay, and pass a sender's samples
on", and "anything else is refused"; relays and senders are trusted only "with the samples".
docs/promises.md: a new master rebuilds from the workers, and resumes.

Seen: a caller with the relay's key says that it has seen the term 2^63 - 2, and leaves. The job goes on,
so nobody notices, but the master and all workers save a record of term 2^63 - 1. When the master's disk is
later lost, its replacement hangs up on every worker, and no epoch is released, though every node is
restarted. The sender's key does the same.

Cause: crates/master/src/council/intake.rs: hear_term believes any term below MAX_COUNT from a sender or a
relay, the next ballot takes MAX_COUNT itself, and is_plausible then refuses the job's own sealed record.
Only workers are held to MAX_STEP (hear_claimed_term).

Control: the caller names the term 5.
"""

import sys
import time

from _rig import CONTROL, Job, Link, judge, stop


def case():
    with Job() as job:
        job.begin()
        name = "sender" if "--sender" in sys.argv else "relay"
        role = (
            {"Relay": {"address": "127.0.0.1:1"}}
            if name == "relay"
            else {"Sender": {"corpus": job.status()["spec"]["corpus"]}}
        )
        with Link.to_master(job, name) as link:
            link.send(
                {
                    "Hello": {
                        "job": None,
                        "term_seen": 5 if CONTROL else 2**63 - 2,
                        "name": "visitor",
                        "incarnation": 9,
                        "role": role,
                    }
                }
            )
            link.receive()
            time.sleep(1)
        time.sleep(3)
        is_whole, line = job.verdict(job.epoch(1, timeout=40))
        if not is_whole:
            return False, f"in epoch 1 {line}"
        term = job.status()["term"]
        time.sleep(1)
        for name in ["m0", *job.names]:
            stop(job.nodes[name])
        job.master("m1")
        for name in job.names:
            job.worker(name)
        is_whole, line = job.verdict(job.epoch(2, timeout=30))
        return is_whole, f"the term was {term}; under a new master, in epoch 2 {line}"


judge(case)
