"""docs/peers.md: "Senders send the corpus once", on a way that is "narrow or metered"; docs/promises.md: "at
most 1.05 passes".

With the default of no --rate and no fault, 24 workers share 100 Mbit/s. The sender writes to all at once, so
each one's block takes over 4.5 s. They hang up on it as dead, lose what was queued, and the master sends the
stream again.

Cause: crates/node/src/relay_links.rs:15,160 count only whole messages as heard.

Control: `--rate 95Mbit`.
"""

import sys

from _rig import run


def case(job):
    workers = [f"w{i}" for i in range(24)]
    job.make_corpus([4_000_000] * 48)
    job.narrow("head", 100)
    job.start("head", "master", "m0", "--workers", 24, "--transport", "peers", *sys.argv[1:])
    job.start("head", "sender", "s0")
    for name in workers:
        job.start("far", "worker", name)
    is_released = job.epoch(0, workers, timeout=90)  # a pass takes 16 s
    passes = job.carried("head")[0] / 192e6
    hang_ups = sum(job.log(name).count("no answer from") for name in workers)
    return (
        is_released and passes < 1.2,
        f"released: {is_released}; the link carried {passes:.2f} passes; workers hung up {hang_ups} times",
    )


run(case)
