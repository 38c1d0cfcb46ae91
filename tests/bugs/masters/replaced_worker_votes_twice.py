"""docs/promises.md: "Killing, pausing, cutting off or restarting any node ... never costs a right answer",
and "One history".

The machine of w0 freezes, and another takes its name and is caught up. Later the first wakes, across a cut,
and is still "caught up" too. Each master then has two votes of three, and both release epoch 2. No disk was
wiped or put back, and nobody ran `members`.

Cause: votes are counted by name, and nothing records which process holds it (node/src/master/quorum.rs:59,
election.rs:265).
"""

import signal

from _rig import CONTROL, Job, case, one_history


def main():
    with Job("--evict-after", "6s") as job:
        job.start(3, epochs=1)
        job.signal(signal.SIGSTOP, "w0")
        job.worker("new-w0", name="w0")
        job.epoch(1, ["new-w0", "w1", "w2"])

        job.cut(["new-w0", "w1"], "b")
        job.cut(["w0", "w2"], "a")
        job.master("b", 3)
        job.sender_and_relay("b")
        if CONTROL:
            job.kill("w0")
            job.worker("w0")
        job.signal(signal.SIGCONT, "w0")
        first = job.epoch(2, ["new-w0", "w1"])
        return one_history(2, first, job.ask(2, ["w0", "w2"], 25))


case(main)
