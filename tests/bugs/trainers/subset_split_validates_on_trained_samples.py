"""docs/pytorch.md: a mistake that "would otherwise train on the wrong samples, with no sign" raises; a Subset
does, "other than the first ones".

Holding out the first tenth with Subset is the oldest way to split. Positions hold other samples in each
epoch, so from the second epoch on the model is validated on samples that it has trained on. It does not raise
if the held-out part has only a few batches.

Cause: torch/_checks.py:71 allows the first samples, and torch/_loader.py:222 any Subset of over half.
"""

import _rig

SAMPLES, HELD_OUT, EPOCHS = 600, 60, 3


def main():
    from torch.utils.data import DataLoader, Subset

    import reshuffle.torch

    with _rig.job(SAMPLES) as (socket,):
        dataset = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode)
        split = list(range(HELD_OUT)), list(range(HELD_OUT, SAMPLES))
        validation, training = (DataLoader(Subset(dataset, part), 32) for part in split)
        trained = set()
        try:
            for epoch in range(1 if _rig.CONTROL else EPOCHS):
                dataset.set_epoch(epoch)
                trained.update(x for batch in training for x in batch["x"].tolist())
                validated = {x for batch in validation for x in batch["x"].tolist()}
        except reshuffle.Error:
            return None
        if leaked := len(validated & trained):
            return f"{leaked} of the last epoch's {HELD_OUT} validation samples had been trained on"


_rig.run(main)
