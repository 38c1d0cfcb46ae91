"""Promise 4: "A new master rebuilds its map from the workers, and resumes the same epoch."

One hello with the worker's key claims the term 2^63 - 2. The job seems unharmed, but master and workers save
a term that no master will believe. From then on a master without the record (a standby, a lost disk) is
refused by all, also after every node is restarted.

Cause: crates/node/src/master/election.rs:158 believes any term below MAX_COUNT, and :217 then counts on to
MAX_COUNT itself.
"""

import time

from _rig import CONTROL, Job, Link, hello, judge, stop


def case():
    with Job() as job:
        job.begin()
        with Link.to_master(job, "worker") as link:
            link.send(hello("visitor", term=1 if CONTROL else 2**63 - 2)).receive()
        time.sleep(3)
        is_whole, line = job.verdict(job.epoch(1))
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
