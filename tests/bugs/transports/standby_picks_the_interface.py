"""docs/peers.md, multicast.md: the default --interface is "the one over which it reaches the master".

A sender runs on the standby's machine, whose own name resolves to 127.0.1.1, as on Debian. It reaches the
leader over eth0, but listens on loopback, so no worker can dial it and the job hangs. If there is no route to
the standby (`10.8.0.1`), it exits instead.

Cause: crates/shell/src/network.rs:436 takes the master dialled last, and master_link/search.rs:70 probes
standbys.

Control: `10.7.0.77`.
"""

import sys
import time

from _rig import run


def case(job):
    workers, leader = ["w0", "w1", "w2", "w3"], job.master
    job.make_corpus([50_000] * 400)
    job.start("head", "master", "m0", "--workers", 4, "--transport", "peers")
    job.master = f"{leader},{(sys.argv[1:] or ['127.0.1.1'])[0]}:7400"
    job.start("standby", "sender", "s0")
    job.master = leader
    time.sleep(3)  # the sender is up before the workers
    for name in workers:
        job.start("far", "worker", name)
    is_released = job.epoch(0, workers, timeout=40)
    said = job.log("s0").strip().splitlines()[-1].split(" INFO ")[-1]
    return (
        is_released,
        f"released: {is_released}; the sender's exit code: {job.nodes['s0'].poll()}; its last line: {said}",
    )


run(case)
