"""With `--rounds` and tail="drop", training stands still for 1.5 s again and again, at the holes of an
epoch.

Promise: with rounds "training code does not change", and a read waits for its sample only as the rounds
arrive (docs/grid.md). A DataLoader with a `batch_size` "works as before", and under "drop" the reader's
last sample fills a hole (docs/readers.md).

Seen: 5% of 4,000 samples of 4 kB are dropped, on an uncapped link with no fault. An epoch that takes about
3 s under "pad" takes over a minute under "drop", since dozens of its steps wait over a second each. The
waits grow with the number of holes, so a large drop all but stops the job, in every later epoch too.

Cause: `EqualShare` (python/reshuffle/torch/_by_steps.py) fills a hole from the end of the slice, which is
in the last round. `Rounds::admit` (crates/worker/src/trainers/rounds.rs) fetches such a sample only once
the stream has stood still for STANDS_STILL_AFTER. It then fetches forwards, while the next filler lies
further back.

Control: the same job and drop under tail="pad".
"""

import itertools
import time

import torch.distributed as dist
from _rig import Job, main
from torch.utils.data import DataLoader

import reshuffle.torch

GIVE_UP_AFTER_S = 45


def train(_rank, tail):
    dataset = reshuffle.torch.Dataset(tail=tail, transform=lambda key, _: key)
    dataset.set_epoch(0)
    loader, times = DataLoader(dataset, batch_size=8), [time.monotonic()]
    for _ in loader:
        time.sleep(0.005)
        is_late = [times[-1] - times[0] > GIVE_UP_AFTER_S]
        dist.barrier()
        dist.broadcast_object_list(is_late)
        times.append(time.monotonic())
        if is_late[0]:
            break
    return [later - earlier for earlier, later in itertools.pairwise(times)], len(loader)


def check(is_control):
    with Job() as job:
        job.start(
            2, "--corpus", job.source("data", 4000, 4000), "--readers", 8, "--rounds", 8, "--spare", 0.25
        )
        job.drop(sorted(job.numbers)[::20])
        (steps, planned), _ = job.ranks([1, 1], train, "pad" if is_control else "drop")
    stalls = sum(it > 1 for it in steps)
    return (
        stalls > 8,
        f"{len(steps)} of {planned} steps took {sum(steps):.1f} s, and {stalls} of them over 1 s each",
    )


main(check)
