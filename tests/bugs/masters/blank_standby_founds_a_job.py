"""docs/promises.md: "However many masters run, trainers see one membership for each release" (a known limit).

A job grows from two workers to five. The first two are wiped and can reach only a standby that has no record
and still says --workers 2. It takes them for a new job and releases epoch 2, as does the real master. After
the cut has healed the two stay apart.

Cause: any master without a record founds a job (node/src/master/mod.rs:150), and its first members are a
quorum (quorum.rs:69).
"""

from _rig import CONTROL, Job, case, one_history


def main():
    with Job("--evict-after", "3s") as job:
        first, later = job.start(2, epochs=1), ["w2", "w3", "w4"]
        for name in later:
            job.worker(name)
        job.command("members", "a", "add", *later).check_returncode()
        job.epoch(1, first + later)
        job.master("b", 5 if CONTROL else 2)
        job.sender_and_relay("b")

        job.kill(*first, wipe=True)
        job.cut(first, "a")
        job.cut(later, "b")
        for name in first:
            job.worker(name)
        real = job.epoch(2, later)
        return one_history(2, real, job.ask(2, first, 15))


case(main)
