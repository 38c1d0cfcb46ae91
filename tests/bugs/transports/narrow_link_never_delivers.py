"""docs/relays.md: relays go on the far side of "the narrow link"; docs/promises.md: any epoch "costs at most
1.05 passes".

The link carries 8 Mbit/s, --rate is below that, and there is no fault. A 4 MB block takes 4 s; the relay
takes its sender for silent after 3 s and hangs up, and the block starts over, for ever. Senders that share a
link divide it: twelve on 50 Mbit/s cost 1.5 passes.

Cause: crates/node/src/relay/senders.rs:14,95 (and relay_links.rs:15,160) count only whole messages as heard.

Control: `100000` (bytes).
"""

import sys

from _rig import run


def case(job):
    workers, size = ["w0", "w1"], int((sys.argv[1:] or [4_000_000])[0])
    job.make_corpus([size] * (16_000_000 // size))
    job.narrow("head", 8)
    job.start("head", "master", "m0", "--workers", 2, "--transport", "relay", "--rate", "7Mbit")
    job.start("head", "sender", "s0")
    job.start("far", "relay", "r0")
    for name in workers:
        job.start("far", "worker", name)
    is_released = job.epoch(0, workers, timeout=75)  # a pass takes 18 s
    passes = job.carried("head")[0] / 16e6
    held = sum(it["held_samples"] for it in job.status()["workers"])
    outcome = (
        "epoch 0 was released"
        if is_released
        else f"no release in 75 s: workers hold {held} of {len(job.samples)} samples"
    )
    return is_released and passes < 1.3, f"{outcome}; the link carried {passes:.2f} passes"


run(case)
