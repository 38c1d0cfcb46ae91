"""docs/pytorch.md (a known limit): "short passes raise only when they add up to [half of the epoch], and
passes of three batches never do".

A loop with a fixed number of steps an epoch, which under stock Accelerate gets a fresh shuffle each time,
trains on the very same batches in every epoch. On a large corpus that never adds up to half, so it never
raises.

Cause: torch/_checks.py:166 wants half an epoch; torch/_epoch_loader.py:81 knows exactly that a pass is read
again, and says nothing.
"""

from itertools import islice

import _rig

EPOCHS, STEPS, BATCH = 10, 20, 4


def main():
    from accelerate import Accelerator
    from torch.utils.data import DataLoader

    import reshuffle.accelerate
    import reshuffle.torch

    with _rig.job(4000) as (socket,):

        def problem(wrap):
            dataset = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode)
            dataset.set_epoch(0)
            loader, trained = wrap(DataLoader(dataset, BATCH)), []
            try:
                for epoch in range(EPOCHS):
                    if _rig.CONTROL:
                        (loader if hasattr(loader, "set_epoch") else dataset).set_epoch(epoch)
                    trained += [x for batch in islice(loader, STEPS) for x in batch["x"].tolist()]
            except reshuffle.Error:
                return None
            return (
                len(set(trained)) < len(trained) / 2
                and f"{len(trained)} samples, {len(set(trained))} distinct"
            )

        problems = {
            "reshuffle.accelerate.prepare": problem(
                lambda it: reshuffle.accelerate.prepare(Accelerator(cpu=True), it)
            ),
            "DataLoader": problem(lambda it: it),
        }
        return "; ".join(f"{way}: {problem}" for way, problem in problems.items() if problem)


_rig.run(main)
