"""docs/pytorch.md (known limits): "An iterable wrapper that reads each sample several times looks like one
that wraps round"; "An early stop at just that point raises too."

Two right programs die: an iterable wrapper that makes two views of each sample, three quarters into its first
epoch; and one that shuffles and is stopped after half of the epoch, on two ranks.

Cause: torch/_passes.py:112 counts reads, and not distinct samples; torch/_checks.py:101 goes by the fraction
alone, and asks no other rank.
"""

import random
from itertools import islice

import _rig

SAMPLES, BATCH = 800, 10


def train(sockets):
    import torch.distributed as dist
    from torch.utils.data import DataLoader, IterableDataset

    import reshuffle.torch

    class TwoViews(IterableDataset):
        def __iter__(self):
            return ((dataset[index], dataset[index]) for index in range(len(dataset)))

    class Shuffled(IterableDataset):
        def __iter__(self):
            return (
                dataset[index]
                for index in random.Random(dist.get_rank()).sample(range(len(dataset)), len(dataset))
            )

    dist.init_process_group("gloo")
    errors = []
    for wrapper, steps in ((TwoViews(), None), (Shuffled(), SAMPLES // 4 // BATCH)):
        dataset = reshuffle.torch.Dataset(
            sockets[0], tail="pad", transform=_rig.decode, check_reads=not _rig.CONTROL
        )
        try:
            for epoch in range(2):
                dataset.set_epoch(epoch)
                list(islice(DataLoader(wrapper, BATCH), steps))
        except (reshuffle.EpochRepeated, reshuffle.DividedTwice) as error:
            errors.append(f"{type(wrapper).__name__} raised {type(error).__name__}")
        dist.barrier()
    return errors


def main():
    with _rig.job(SAMPLES) as sockets:
        return "; ".join(_rig.on_ranks(2, train, sockets)[0])


_rig.run(main)
