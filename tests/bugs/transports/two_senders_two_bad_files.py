"""docs/monitoring.md: when "a corpus file changed, went missing or became unreadable ... one sender with a
good copy is enough".

Two senders have a copy of the corpus each, and each lacks a different file, so every file has a good copy.
Each stops its whole stream at its own bad file, and the job waits for ever.

Cause: crates/node/src/sender/mod.rs:250 holds the stream while any sample is unreadable, and
master/delivery.rs:106 gives no work to a sender with a problem.

Control: `control`, in which only one file is missing.
"""

import shutil
import sys

from _rig import run


def case(job):
    workers = ["w0", "w1", "w2", "w3"]
    job.make_corpus([50_000] * 400)
    job.start(
        "head",
        "master",
        "m0",
        "--workers",
        4,
        "--transport",
        "relay",
        "--scheme",
        "uncoded",
        "--spare",
        0,
        "--rate",
        "200Mbit",
    )
    for name in "s0", "s1":
        shutil.copytree(job.root / "corpus", job.root / f"{name}-copy")
        job.start("head", "sender", name, corpus=f"{name}-copy")
    job.start("far", "relay", "r0")
    for name in workers:
        job.start("far", "worker", name)
    assert job.epoch(0, workers, timeout=30)
    (job.root / "s0-copy/data/s00100").unlink()
    if not sys.argv[1:]:
        (job.root / "s1-copy/data/s00300").unlink()
    for epoch in range(1, 16):
        if not job.epoch(epoch, workers, timeout=40):
            return (
                False,
                f"no epoch {epoch} in 40 s; senders with a problem: "
                f"{sorted(it['name'] for it in job.status()['nodes'] if it['problem'])}",
            )
    return True, "15 more epochs were released"


run(case)
