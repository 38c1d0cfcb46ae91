"""docs/promises.md: with peers, "no faults and a spare of 0.1 or more ... senders send no sample after the
first epoch". TAKES UP TO 13 MINUTES.

Trainers take 11 s a step, so room comes that seldom. An owner hangs up on a caller that has been idle for 10
s, the caller adds 250 ms to the owner's lag each time, and after some 10 minutes it gives a healthy owner up
and fetches from a sender.

Cause: crates/node/src/worker/serve.rs:27, and receive/peers/mod.rs:170 with owner.rs:91.

Control: `1` (second a step).
"""

import sys
import time

import reshuffle

from _rig import run


def case(job):
    workers, step_s, batch = [f"w{i}" for i in range(5)], int((sys.argv[1:] or [11])[0]), 32
    job.make_corpus([8000] * 25_600)
    job.start("head", "master", "m0", "--workers", 5, "--transport", "peers", "--spare", 0.1)
    job.start("head", "sender", "s0")
    for name in workers:
        job.start("far", "worker", name)
    assert job.epoch(0, workers, timeout=60)
    handles = [reshuffle.connect(job.root / name / "worker.sock") for name in workers]
    parts, began = [it.epoch(0) for it in handles], time.monotonic()
    for end in range(640, 640 + 70 * batch, batch):  # a worker keeps the first eighth of its discards
        for part in parts:
            part.discard(range(0 if end == 640 else end - batch, end))
        time.sleep(step_s)
        if any("out of reach" in job.log(name) for name in workers):
            break
    took = time.monotonic() - began
    assert job.epoch(1, workers, timeout=60)
    fetched = job.status()["epochs"][-1]["fetch_bytes"]
    return (
        not fetched,
        f"after {took:.0f} s of training with no fault, senders sent {fetched} bytes of samples for epoch 1",
    )


run(case)
