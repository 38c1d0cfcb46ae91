"""Senders that cannot hear the master keep their share of --rate, while the master gives it to the others.

Promise: `--rate` is the cap for "all senders together" (docs/multicast.md, docs/peers.md).

Seen: two of three senders are cut off from the master, and from nobody else. The senders' kernels then
count 40 Mbit/s under a cap of 24, for 10 s, which is how long workers go on listening to an unlisted
sender (`OVERHEAR_FOR`, crates/node/src/relay_links.rs). With --peers it is the same under that transport.
Relays keep to the cap in this fault.

Cause: `RelayRates::leave` (crates/master/src/director/relay_rates.rs) hands the share on as soon as the
link ends, but a sender that has lost its master (`Sender::closed`, crates/sender/src/lib.rs) keeps its
assignment and its chunks.

Control: the two senders are killed instead.
"""

import sys
import time

from _fabric import CONTROL, main, until

TRANSPORT = "peers" if "--peers" in sys.argv else "multicast"
CAP = 24e6


def case(job):
    job.all("synthetic:samples=2000,size=100000", 4, "--transport", TRANSPORT, "--rate", "24Mbit", senders=3)
    until(lambda: (status := job.status()) and len(status["nodes"]) == 3, 40, "the senders")
    job.ask(0, 100)
    until(lambda: all(job[name].sent() > 2e6 for name in job.senders), 40, "the stream")
    for name in "s1", "s2":
        job.kill(name) if CONTROL else job[name].drop("ip saddr 10.77.0.1")
    counts = []
    for _ in range(20):
        counts.append((time.monotonic(), job.sent()))
        time.sleep(1)
    rate = max(8 * (b[1] - a[1]) / (b[0] - a[0]) for a, b in zip(counts, counts[5:], strict=False))
    assert rate > CAP / 2, "the stream has stopped"
    return rate <= 1.1 * CAP, f"the senders sent up to {rate / 1e6:.1f} Mbit/s over 5 s, under --rate 24Mbit"


main(case)
