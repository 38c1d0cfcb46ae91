"""docs/operating.md: `members remove` "changes the membership of epochs not yet released".

Of two workers, w1 freezes just before w0 asks for epoch 2. Nothing is released. The operator runs the
`members remove w1` that `status` gives, which succeeds. Only then is epoch 2 released, to w0 and w1, so the
one trainer that is left gets half of the corpus.

Cause: the removal gives a quorum to the proposal from before it (node/src/master/roster.rs:56,
election.rs:246), and the answer does not say so.
"""

import signal
import time

from _rig import CONTROL, FORCING_FLAGS, SAMPLES, Job, case


def main():
    with Job("--evict-after", "3s") as job:
        job.start(2, "a")
        assert not job.ask(2, ["w1"], 2)
        job.signal(signal.SIGSTOP, "w1")
        time.sleep(2 * CONTROL)
        assert not job.ask(2, ["w0"], 5)
        job.kill("w1")
        assert job.status("a")["epoch"] == 1
        done = job.command("members", "a", "remove", "w1", *FORCING_FLAGS)
        if "epoch 2" in done.stderr:
            return True, f"the command said: {done.stderr.strip()}"
        done.check_returncode()
        part = job.epoch(2, ["w0"])["w0"]
        return (
            part.members == ["w0"],
            f"after `members remove w1`, epoch 2 was released to {part.members}; "
            f"w0 has {len(part)} of {SAMPLES} samples",
        )


case(main)
