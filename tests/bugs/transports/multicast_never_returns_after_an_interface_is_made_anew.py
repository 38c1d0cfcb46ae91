"""Once a machine's interface has been made anew, multicast stays off for good, though the network is sound
again.

Promise: "A worker that multicast does not reach gets its blocks over TLS, and goes back to multicast by
itself" (docs/multicast.md), and promise 5 for the epochs after the fault (docs/promises-in-detail.md).

Seen: the sender's eth0 goes away for 2 s and comes back with the same name, MAC and address, as when a
driver is reloaded or the network service rebuilds a bond or a VLAN. All connections recover. But every
later epoch goes by unicast, and costs 0.84 of uncoded by the kernel's count, where it had cost 0.20.
`status` blames the workers' firewalls and the querier. With --worker the same befalls one worker, which
adds a slice to every later epoch.

Cause: the sockets are tied to the interface's index, and are never opened again. `move_listener_if_stale`
(crates/shell/src/network.rs) reopens a sender's only if its address has changed, and
`MulticastOutlet::send` only logs ENODEV. A worker's `GroupMember`
(crates/worker/src/receive/multicast/mod.rs) never leaves `Socket::Joined`, though the kernel has dropped
its memberships.

Control: the interface is only down for those 2 s.
"""

import sys
import time

from _fabric import CONTROL, main, sh

NAME = "w3" if "--worker" in sys.argv else "s0"


def case(job):
    job.all("synthetic:samples=1600,size=30000", 8, "--transport", "multicast", "--rate", "200Mbit")
    job.train(0)
    job.train(1)
    time.sleep(1)
    if CONTROL:
        job[NAME].sh("ip link set eth0 down; sleep 2; ip link set eth0 up")
    else:
        sh(f"ip link del {NAME}")
        time.sleep(2)
        job[NAME].plug_in()
    time.sleep(5)
    for epoch in range(2, 10):
        job.train(epoch, lasts=3)
    before = job.sent()
    for epoch in range(10, 13):
        job.train(epoch, lasts=3)
    share, status = job.sent() - before, job.status()
    share /= sum(it["uncoded_bytes"] for it in status["epochs"][-3:])
    unicast = [it["name"] for it in status["workers"] if it["unicast_cause"]]
    seen = f"30 s and eight epochs after {NAME}'s interface came back, epochs cost {share:.2f} of uncoded"
    return share <= 0.25 and not unicast, f"{seen}, and {len(unicast)} of 8 workers are served by unicast"


main(case)
