"""docs/promises.md (a known limit): "A PyTorch dataset cannot see every misuse, such as a wrapper that itself
takes one unbroken run of the samples."

Code that divides a dataset among the ranks by hand trains on 1/ranks of the corpus, with no error: in every
epoch if each rank takes a run (by a wrapper or a batch sampler), and in a job's only epoch if it takes a
shuffled share from a sampler with no length.

Cause: torch/_passes.py:130 and :138 want scattered reads; torch/_checks.py:90 runs only at the next
set_epoch; no rank asks another.
"""

import random

import _rig

SAMPLES, BATCH = 400, 5


def train(sockets):
    import torch
    import torch.distributed as dist
    from torch.utils.data import DataLoader

    import reshuffle.torch

    dist.init_process_group("gloo")
    rank, ranks = (0, 1) if _rig.CONTROL else (dist.get_rank(), dist.get_world_size())

    class Shard(torch.utils.data.Dataset):
        def __len__(self):
            return len(dataset) // ranks

        def __getitem__(self, index):
            return dataset[rank * len(self) + index]

    class RunOfBatches:
        def __len__(self):
            return len(dataset) // ranks // BATCH

        def __iter__(self):
            return (
                range(step * BATCH, (step + 1) * BATCH)
                for step in range(rank * len(self), (rank + 1) * len(self))
            )

    class ShuffledShare:
        def __iter__(self):
            return iter(random.Random(3).sample(range(len(dataset)), len(dataset))[rank::ranks])

    ways = {
        "a wrapper": (2, lambda: DataLoader(Shard(), BATCH)),
        "a batch sampler": (2, lambda: DataLoader(dataset, batch_sampler=RunOfBatches())),
        "a shuffled share": (1, lambda: DataLoader(dataset, BATCH, sampler=ShuffledShare())),
    }
    seen = {}
    for way, (epochs, make_loader) in ways.items():
        dataset, trained, has_raised = (
            reshuffle.torch.Dataset(sockets[0], tail="pad", transform=_rig.decode),
            [],
            False,
        )
        for epoch in range(epochs):
            try:
                dataset.set_epoch(epoch)
                trained += [x for batch in make_loader() for x in batch["x"].tolist()]
            except reshuffle.Error:
                has_raised = True
            any_has_raised = torch.tensor(int(has_raised))
            dist.all_reduce(any_has_raised)
            if any_has_raised:
                break
        else:
            seen[way] = epochs, trained
    return seen


def main():
    with _rig.job(SAMPLES) as sockets:
        ranks = _rig.on_ranks(2, train, sockets)
    problems = {
        way: _rig.judge([x for rank in ranks for x in rank[way][1]], SAMPLES, epochs)
        for way, (epochs, _) in ranks[0].items()
    }
    return "; ".join(f"{way}: {problem}" for way, problem in problems.items() if problem)


_rig.run(main)
