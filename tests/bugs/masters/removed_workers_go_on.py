"""docs/promises.md: "However many masters run, trainers see one membership for each release" (a known limit).

Three of five workers are cut off from master a, and follow b. The operator removes them at a, by the very
command that `status` gives, and is asked for no --force. Both masters release epoch 2. Correct: one
membership, or a plain `members remove` that fails.

Cause: an operator's removal shrinks the quorum to any minority, though the workers list another master
(node/src/master/quorum.rs:42, :69).
"""

from _rig import CONTROL, Job, case, one_history


def main():
    with Job("--evict-after", "3s") as job:
        names = job.start(5)
        near, far = names[:2], names[2:]
        job.cut(near, "b")
        job.cut(far, "a")
        job.master("b", 5)
        job.sender_and_relay("b")
        first = job.epoch(2, far)
        if not CONTROL and (done := job.command("members", "a", "remove", *far)).returncode != 0:
            return True, f"the command failed: {done.stderr.strip()}"
        return one_history(2, first, job.ask(2, near, 12))


case(main)
