"""docs/promises.md: "a slow, paused, deaf or dead worker: The others get their slices, and wait"; a fault
"may cost time".

One worker's port carries 5 Mbit/s, so a 4 MB sample takes it 6 s. It hangs up on its sender after 4.5 s with
no whole message, though bytes arrive all the while, and asks again, for ever. The job never starts. So too
under relay and multicast (the first argument).

Cause: crates/node/src/relay_links.rs:15,160 count only whole messages as heard, and a block is one message.

Control: `peers 100000`.
"""

import sys

from _rig import run


def case(job):
    transport, size = (sys.argv[1:] or ["peers"])[0], int((sys.argv[2:] or [4_000_000])[0])
    workers = ["w0", "w1", "w2"]
    job.make_corpus([size] * (24_000_000 // size))
    job.start(
        "head",
        "master",
        "m0",
        "--workers",
        3,
        "--transport",
        transport,
        "--scheme",
        "uncoded",
        "--spare",
        0.5,
        "--rate",
        "100Mbit",
    )
    job.start("head", "sender", "s0")
    if transport == "relay":
        job.start("head", "relay", "r0")
    job.address("slow")
    job.narrow("slow", 5, inwards=True)
    for name in workers:
        job.start("slow" if name == "w0" else "fast", "worker", name)
    is_released = job.epoch(0, workers, timeout=75)  # w0's slice takes 13 s
    slow = job.status()["workers"][0]
    outcome = (
        "epoch 0 was released"
        if is_released
        else f"no release in 75 s: w0 holds {slow['held_samples']} of {slow['slice_samples']} samples"
    )
    return is_released, f"{outcome}; its port carried {job.carried('slow')[1] / 8e6:.1f} slices"


run(case)
