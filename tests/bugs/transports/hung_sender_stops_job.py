"""docs/promises.md: "failed reads, or a disk that hangs: `status` says so"; docs/monitoring.md: "one sender
with a good copy is enough".

One of two senders' storage hangs. Its event loop lives, so it keeps its segments for ever. The healthy sender
idles, no epoch comes, and `status` calls both healthy and blames the workers.

Cause: a sender has no watchdog for its reads (crates/node/src/sender/mod.rs:267, read_errors.rs:94), and the
master takes work back only for a reported problem (master/delivery.rs:106).

Control: `control`.
"""

import shutil
import sys

from _rig import mount_stuck, run


def case(job):
    workers = ["w0", "w1", "w2", "w3"]
    job.make_corpus([50_000] * 400)
    shutil.copytree(job.root / "corpus", job.root / "copy")
    job.start("head", "master", "m0", "--workers", 4, "--transport", "relay")
    job.start("head", "sender", "s0")
    job.start("head", "sender", "s1", corpus="copy")
    job.start("far", "relay", "r0")
    for name in workers:
        job.start("far", "worker", name)
    assert job.epoch(0, workers, timeout=30)
    if not sys.argv[1:]:
        mount_stuck(job.root / "copy/data")
    for epoch in 1, 2, 3:
        if not job.epoch(epoch, workers, timeout=90):
            status = job.status()
            problems = {it["name"]: it["problem"] for it in status["nodes"]}
            return (
                False,
                f"no epoch {epoch} in 90 s; status waits for {status['next']['waiting_for']!r}; problems: "
                f"{problems}",
            )
    return True, "three more epochs were released"


run(case)
