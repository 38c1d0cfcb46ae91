"""docs/promises.md: "a worker silent for `--evict-after`" is removed, and the epoch is released without it.

With no etcd, one worker of three is lost for good, and the other two restart. It is never evicted, and the
job waits until an operator gives the command that `status` names.

Cause: a worker that has just started cannot vouch for the past, since its disk may be an old one.
"""

from _rig import CONTROL, Job, case


def main():
    with Job("--evict-after", "3s") as job:
        *others, lost = job.start(3, masters="a")
        job.kill(lost, *[] if CONTROL else others)
        for name in [] if CONTROL else others:
            job.worker(name, "a")
        got = job.ask(2, others, 20)
        return len(got) == 2, f"{len(got)} of 2 trainers had the next epoch 20 s after a worker was lost"


case(main)
