"""Under multicast, a healthy worker behind a slow port is evicted, and its trainer gets `Removed`.

Promise: "a narrow link, or a slow port: It costs only time, down to about 100 kbit/s for each connection"
(docs/promises-in-detail.md).

Seen: --rate is 50 Mbit/s, and w3's port takes 2, with a plain queue of 20 packets. The stream keeps that
queue full, so the master's heartbeats and every new handshake are lost in it. w3 counts as silent for as
long as the stream lasts, and is removed after --evict-after. That is 20 s here, for a stream of 30 s. The
default is 10 minutes, and the first epoch in docs/sizing.md takes 24. The bridge floods, and the MTU is
9000. It shows in about two runs of three, since one lucky handshake starts the count again, so a single
pass proves no fix.

Cause: a worker stays in its groups whatever it loses (`GroupMember`,
crates/worker/src/receive/multicast/mod.rs), and senders leave one port's loss out of their rate
(`common_frames`, crates/sender/src/multicast/rate.rs), so nothing ever relieves the port. The worker's own
messages would get through, but it hangs up on a master that it has not heard for 4 s
(crates/node/src/master_link).

Control: the same port and rate under --transport relay. w3 stays a member.
"""

import time

from _fabric import CONTROL, main, sh, until


def case(job):
    flags = ["--transport", "relay" if CONTROL else "multicast", "--rate", "50Mbit", "--evict-after", "20s"]
    job.all("synthetic:samples=1800,size=100000", 8, *flags, relays=int(CONTROL))
    for machine in job.machines.values():
        machine.sh("ip link set eth0 gso_max_segs 1")
    trainers = job.ask(0, 100)
    until(lambda: job["w3"].received() > 1e6, 60, "the stream")
    sh("tc qdisc add dev w3 root handle 1: tbf rate 2mbit burst 20k limit 100k")
    sh("tc qdisc add dev w3 parent 1:1 pfifo limit 20")
    began = time.monotonic()
    if not until(lambda: "removed w3" in job.log("m0"), 45):
        assert job.sent() > 100e6, "the stream has stopped"
        return True, "w3 is still a member, after 45 s behind its slow port"
    seen = f"w3 was evicted after {time.monotonic() - began:.0f} s behind a port of 2 Mbit/s"
    assert job.running["w3"].poll() is None, "w3 has exited"
    trainers[3].join(45)
    return (
        False,
        f"{seen}; its trainer has {type(trainers[3].error).__name__ if trainers[3].error else 'no answer yet'}",
    )


main(case)
