"""docs/promises.md: "cutting off ... any node may cost time"; docs/peers.md: a sender uses the interface
"over which it reaches the master".

The sender's machine gets a new address. It finds the master again and shows as live and healthy, but goes on
naming its old address to the workers. The job hangs, and `status` blames them. So too under multicast (the
first argument); under relay it carries on.

Cause: crates/shell/src/network.rs:333 keeps the first listener for life, and sender/mod.rs:125 never opens
another.

Control: `relay`.
"""

import sys

from _rig import run


def case(job):
    transport, workers = (sys.argv[1:] or ["peers"])[0], ["w0", "w1", "w2", "w3"]
    job.make_corpus([50_000] * 400)
    job.start(
        "head", "master", "m0", "--workers", 4, "--transport", transport, "--spare", 1, "--rate", "200Mbit"
    )
    job.start("store", "sender", "s0")
    if transport == "relay":
        job.start("far", "relay", "r0")
    for name in workers:
        job.start("far", "worker", name)
    assert job.epoch(0, workers, timeout=30)
    job.on("store", "sh", "-c", "ip addr flush dev eth0; ip addr add 10.7.0.99/24 dev eth0")
    for epoch in 1, 2, 3:
        if not job.epoch(epoch, workers, timeout=60):
            status = job.status()
            has_told = job.nodes["s0"].poll() is not None or any(it["problem"] for it in status["nodes"])
            return (
                has_told,
                f"no epoch {epoch} in 60 s; status waits for {status['next']['waiting_for']!r}, "
                f"with {status['nodes']}",
            )
    return True, "three more epochs were released"


run(case)
