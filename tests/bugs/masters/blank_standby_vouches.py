"""docs/promises.md: "a worker that has restarted is part of no majority until a master with a quorum has
brought it up to date".

A wiped worker is "caught up" by a blank standby, whose quorum is just its stale --workers 1. The standby then
restores the real job from another worker, so it knows of w1, which has forgotten nothing. Yet it still counts
the wiped one, evicts w1, and releases epoch 2 again.

Cause: `is_caught_up` is not tied to a run or an electorate (node/src/master_link/mod.rs:220), and outlives
`restore` (master/restore.rs:79).
"""

import time

from _rig import CONTROL, Job, case, one_history, wait_until


def main():
    with Job("--evict-after", "3s") as job:
        job.start(1, epochs=1)
        job.worker("w1")
        job.worker("w2")
        job.command("members", "a", "add", "w1", "w2").check_returncode()
        job.epoch(1, ["w0", "w1", "w2"])
        job.cut(["w0", "w1", "w2"], "b")
        job.master("b", 3 if CONTROL else 1)
        job.sender_and_relay("b")

        job.cut(["w2"], "a")
        real = job.epoch(2, ["w0", "w1"])
        job.kill("w0", wipe=True)
        job.cut(["w0"], "a")
        job.heal(["w0"], "b")
        job.worker("w0")
        time.sleep(8)
        job.heal(["w2"], "b")
        wait_until(lambda: job.status("b").get("epoch") == 1, "the standby has the record of w2")
        return one_history(2, real, job.ask(2, ["w0", "w2"], 20))


case(main)
