"""docs/peers.md: "Owners that are all slow alike, or capped by `--peer-rate`, cost only time."

A job grows from 2 workers to 48 under --peer-rate. An owner admits 32 callers and tells the rest that it is
busy. They count that as its lag, give it up after 8 s, and fetch a third of the corpus over the narrow link.

Cause: crates/node/src/worker/receive/peers/mod.rs:159 treats `Busy` as a broken link, and owner.rs:91 adds
each pause to the lag.

Control: `24` (workers).
"""

import sys
import time

from _rig import run


def case(job):
    workers = [f"w{i}" for i in range(int((sys.argv[1:] or [48])[0]))]
    job.make_corpus([20_000] * 2400)
    job.start(
        "head", "master", "m0", "--workers", 2, "--transport", "peers", "--spare", 0.2, "--peer-rate", "8Mbit"
    )
    job.start("head", "sender", "s0")
    for name in workers:
        job.start("far", "worker", name)
    assert job.epoch(0, workers[:2], timeout=30)
    before = job.carried("head")[0]
    job.on("head", "reshuffle", "members", job.master, "add", *workers[2:], "--insecure")
    time.sleep(1)
    assert job.epoch(1, workers, timeout=80)
    share = (job.carried("head")[0] - before) / 48e6
    return share < 0.08, f"{share:.0%} of the corpus crossed the link again for epoch 1"


run(case)
