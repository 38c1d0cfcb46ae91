"""docs/monitoring.md: when the corpus "became unreadable ... one sender with a good copy is enough".

One of two senders' storage gives errors. The stream goes to the other, but a wiped worker's fetches still go
to both in turn. The failing one retries them for ever and never ends them, so the job hangs. So too under
relay and multicast (the first argument).

Cause: crates/node/src/sender/read_errors.rs:63 drops a fetch's item only for lasting errors; fetches.rs:135
resumes it.

Control: `peers control`.
"""

import os
import shutil
import sys

from _rig import mount_stuck, run


def case(job):
    transport, workers = (sys.argv[1:] or ["peers"])[0], ["w0", "w1", "w2", "w3"]
    job.make_corpus([50_000] * 800)
    shutil.copytree(job.root / "corpus", job.root / "copy")
    job.start("head", "master", "m0", "--workers", 4, "--transport", transport)
    job.start("head", "sender", "s0")
    job.start("head", "sender", "s1", corpus="copy")
    if transport == "relay":
        job.start("far", "relay", "r0")
    for name in workers:
        job.start("far", "worker", name)
    assert job.epoch(0, workers, timeout=30)
    assert job.epoch(1, workers, timeout=30)
    if not sys.argv[2:]:
        os.close(mount_stuck(job.root / "copy/data"))
    job.kill("w2")
    shutil.rmtree(job.root / "w2")
    job.start("far", "worker", "w2")
    for epoch in 1, 2, 3:
        if not job.epoch(epoch, workers, timeout=60):
            status = job.status()
            failing = [it["name"] for it in status["nodes"] if it["problem"]]
            return (
                False,
                f"w2 has no slice of epoch {epoch} after 60 s, "
                f"though only {failing} of s0 and s1 cannot read",
            )
    return True, "the wiped worker caught up, and two more epochs were released"


run(case)
