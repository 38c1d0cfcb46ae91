"""docs/security.md: under peers a worker can only "cost the others time and sends from the corpus". With the
worker's key, somebody calls under 8,300 made-up names, each with a long "address", and leaves. The master
keeps them all, and sends them in one message that is over the limit of 32 MiB. From then on every worker that
reconnects drops its link again and again, until the master is restarted.

Cause: crates/node/src/master/reports.rs:89 lists non-members, exchange.rs:24 never forgets one, and :51 sends
all at once.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _rig import CONTROL, Job, Link, hello, judge, report, stop


def case():
    with Job(transport="peers") as job:
        job.begin()

        def visit(number):
            with Link.to_master(job, "worker") as link:
                # The last message makes no sense, so the master hangs up at once.
                link.send(hello(f"{number:0128}"), report(address="\U0001f600" * 1000), "Goodbye").receive()

        visit(0)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(visit, range(10 if CONTROL else 8300)))
        time.sleep(2)
        stop(job.nodes["w2"])
        job.worker("w2")
        time.sleep(1)
        is_whole, line = job.verdict(job.epoch(1, timeout=20))
        return is_whole, f"with the visitors gone and w2 restarted, {line}"


judge(case)
