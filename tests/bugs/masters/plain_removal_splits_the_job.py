"""docs/promises.md: "However many masters run, trainers see one membership for each release".

Three of five workers are cut off from both masters. The standby answers the other two, so a `members remove`
of the three needs no --force. The three then reach the standby, which the two no longer do, and both masters
release epoch 2. Correct: one membership, or a removal that fails.

Cause: a standby's answer to a roll call says how it stood, and does not keep it from leading later
(node/src/master/roster.rs, `change_members`).
"""

import time

from _rig import CONTROL, Job, case, one_history


def main():
    with Job("--evict-after", "3s") as job:
        names = job.start(5)
        few, many = names[:2], names[2:]
        job.cut(many, "ab")
        job.master("b", 5)
        job.sender_and_relay("b")
        time.sleep(6)
        if job.command("members", "a", "remove", *many).returncode:
            return True, "the removal was refused"
        job.cut(few, "b")
        first = job.epoch(2, few)
        if not CONTROL:
            job.heal(many, "b")
        return one_history(2, first, job.ask(2, many, 30))


case(main)
