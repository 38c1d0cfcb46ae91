"""On interfaces with an MTU of 1500, a multicast job's first epoch costs over 1.05 passes, and nothing
says so.

Promise: "Where a jump or the first epoch will cost more than 1.05, `plan`, `up`, `run` and the master say
how much" (docs/promises-in-detail.md). "At MTU 1500 ... the first epoch or a jump costs about 1.08 passes.
The job warns of that" (docs/multicast.md).

Seen: ordinary Ethernet, and no --mtu, which the documents do not ask for: "A sender uses less if its
interface takes less". The first epoch costs 1.07 passes by the kernel's count, with no loss, and no log
and no `status` has a warning.

Cause: the master works out its warnings from its own --mtu, 9000 by default (`warnings`,
crates/forecast/src/warning.rs). The MTU that a sender really uses (`receive_socket_report`,
crates/sender/src/multicast/mod.rs) is in no report.

Control: the master is given --mtu 1500. The bytes are the same, and it warns.
"""

import time

from _fabric import CONTROL, Trainer, main, until


def case(job):
    job.mtu = 1500
    job["s0"].sh("ip link set eth0 gso_max_segs 1")
    flags = ["--transport", "multicast", "--rate", "60Mbit", *(["--mtu", 1500] if CONTROL else [])]
    job.all("synthetic:samples=1600,size=30000", 8, *flags)
    trainers = [Trainer(job.root / name / "worker.sock", 0, 100) for name in job.workers[1:]]
    until(lambda: ((job.status() or {}).get("next") or {}).get("sent") == 1, 80, "the first epoch")
    time.sleep(1)
    passes = job.sent() / 48e6
    assert job.finish([*trainers, Trainer(job.root / "w0" / "worker.sock", 0, 30)])
    time.sleep(5)
    assert job.status()["epochs"][0]["repair_bytes"] < 200_000, "datagrams were lost"
    warns = any("passes" in text for text in (job.log("m0"), job.log("s0"), job.status_text()))
    return (
        passes <= 1.05 or warns,
        f"the first epoch cost {passes:.3f} passes, with {'a' if warns else 'no'} warning",
    )


main(case)
