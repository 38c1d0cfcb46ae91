"""docs/operating.md: `members remove` "changes the membership of epochs not yet released".

The operator removes three of five workers that are cut off, and the other two train on. The three have
followed a standby, and released one epoch more. When the cut heals, their record replaces the operator's: the
confirmed removal is undone, and it is the other two that are `Removed`.

Cause: the higher serial wins whole, and nothing shows that the two histories have forked
(node/src/master/restore.rs:70).
"""

import time

from _rig import CONTROL, FORCING_FLAGS, Job, case


def main():
    with Job("--evict-after", "3s") as job:
        names = job.start(5)
        near, far = names[:2], names[2:]
        job.cut(near, "b")
        job.cut(far, "a")
        job.master("b", 5)
        job.sender_and_relay("b")
        job.command("members", "a", "remove", *far, *FORCING_FLAGS).check_returncode()
        job.epoch(2, near)
        if not CONTROL:
            job.epoch(2, far)
            job.epoch(3, far)
        else:
            job.kill(*far)
        job.heal()
        time.sleep(15)
        members = job.connect("w0").job().members
        return (
            members == near,
            f"after `members remove {' '.join(far)}` and a heal, the members are {members}",
        )


case(main)
