"""docs/multicast.md: "A worker that multicast does not reach gets its blocks over TLS", and "adds about one
slice an epoch to the link".

If it reaches nobody (a firewall, a cloud, a switch with a small MTU or no querier), the sender cuts any
--rate to 1 Mbit/s and stays there.

Cause: crates/node/src/sender/multicast/rate.rs:77,188 allow no noise in a loss near 1, so each cut begins a
new trial, and "not cured" goes back only to the last cut rate. Each trial, 20 s apart, may escape by chance.
Needs nft.

Control: `1`, the number of deaf workers.
"""

import sys
import threading
import time

from _rig import run


def case(job):
    workers, deaf = ["w0", "w1", "w2", "w3"], int((sys.argv[1:] or [4])[0])
    job.make_corpus([20_000] * 10_000)
    job.on(
        "deaf",
        "nft",
        "add table inet t; add chain inet t i { type filter hook input priority 0; }; "
        "add rule inet t i ip protocol udp drop",
    )
    job.start("head", "master", "m0", "--workers", 4, "--transport", "multicast", "--rate", "50Mbit")
    job.start("head", "sender", "s0")
    for i, name in enumerate(workers):
        job.start("deaf" if i < deaf else "far", "worker", name)
    (trainers := threading.Thread(target=job.epoch, args=(0, workers, 200), daemon=True)).start()
    rates = []
    while len(rates) < 21 and trainers.is_alive():
        before = job.carried("head")[0]
        time.sleep(5)
        rates.append(round((job.carried("head")[0] - before) * 8 / 5e6))
        if len(rates) > 3 and max(rates[-3:]) <= 5:
            return (
                False,
                "trainers wait, and the link has carried a tenth of its 50 Mbit/s or less for 15 s; "
                f"by 5 s: {rates}",
            )
    return True, f"the link stayed busy; Mbit/s by 5 s: {rates}"


run(case)
