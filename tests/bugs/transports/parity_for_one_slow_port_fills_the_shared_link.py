"""Under multicast, one slow port costs the shared link several times its slice in parity, and slows the
other workers.

Promise: "One slow port slows nobody else", and a worker that multicast does not reach "adds about one
slice an epoch to the link" (docs/multicast.md). A slow port "costs only time"
(docs/promises-in-detail.md).

Seen: 8 workers at --rate 60Mbit, and w3's port takes 6. Repair for w3 alone comes to about three of its
slices or more, so the epoch costs over half of uncoded where it cost a fifth. Repairs go first, within
--rate, so the seven healthy workers also get their slices later, by a third or more.

Cause: `Partial::ask` (crates/wire/src/repair/assembler.rs) asks for parity again as long as any one
datagram of it came. Parity is multicast at the full rate into the same full port, so most of each round is
lost again, until the block's parity runs out (`repair_kind`, crates/wire/src/repair/sent.rs). How much a
worker loses has no say in the choice of TLS.

Control: the same port, and w3's firewall drops all multicast, which is worse. That costs one slice.
"""

import time

from _fabric import CONTROL, main, sh, until

SLICE = 12e6


def case(job):
    job.all("synthetic:samples=960,size=100000", 8, "--transport", "multicast", "--rate", "60Mbit")
    job.train(0)
    job.train(1)
    if CONTROL:
        job["w3"].drop("meta l4proto udp")
    sh("tc qdisc add dev w3 root tbf rate 6mbit burst 32k limit 200k")
    job.train(2)
    before, began = job.sent(), time.monotonic()
    trainers = job.ask(3)
    until(
        lambda: (
            job.status()["epoch"] == 3
            or all(it["ready"] for it in job.status()["workers"] if it["name"] != "w3")
        ),
        60,
        "epoch 3",
    )
    others = time.monotonic() - began
    assert job.finish(trainers)
    sent, epochs = job.sent() - before, job.status()["epochs"]
    slices = (sent - epochs[1]["link_bytes"]) / SLICE
    return slices < 2, (
        f"w3 added {slices:.1f} slices to the link, so the epoch cost {sent / epochs[3]['uncoded_bytes']:.2f} of uncoded; "
        f"the others were ready after {others:.1f} s, against {epochs[1]['period_s']:.1f} before"
    )


main(case)
