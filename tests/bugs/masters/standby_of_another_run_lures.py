"""docs/monitoring.md: "A node that finds a master of another job, run or version at its address ... waits for
its own."

No etcd. The standby's --dir is left from an earlier, longer run. All is well until the workers reboot. Then
each leaves the real master at once for the standby's higher serial, is turned away there, and comes back, for
ever. The real master never hears a quorum, though all is up and connected.

Cause: `Standing` has no run id (wire/src/election.rs:76), and `prefers` forgets a refusal
(node/src/master_link/search.rs:85).
"""

import time

from _rig import CONTROL, Job, case


def main():
    with Job() as job:
        names = job.start(8, epochs=6)
        job.kill("a", "relay-a", "sender-a")
        job.kill(*names, wipe=True)
        (job.root / "a").rename(job.root / ("elsewhere" if CONTROL else "b"))

        job.start(8)
        job.sender_and_relay("b")
        job.master("b", 8)
        time.sleep(2)
        job.epoch(2, names)
        job.kill(*names)
        for name in names:
            job.worker(name)
            time.sleep(0.3)
        got = job.ask(3, names, 60)
        moves = sum(job.log(name).count("moving to another master") for name in names)
        return (
            len(got) == 8,
            f"{len(got)} of 8 trainers got the next epoch within 60 s of the reboot; "
            f"workers changed masters {moves} times",
        )


case(main)
