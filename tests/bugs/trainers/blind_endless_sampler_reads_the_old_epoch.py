"""docs/pytorch.md (a known limit): "A sampler that never ends has read ahead when you call set_epoch, so the
next few batches are still the old epoch's."

Under a loader like timm's MultiEpochsDataLoader or YOLO's InfiniteDataLoader, each epoch after the first
begins with batches of the one before, and its own first batches are never trained on. There is no error.

Cause: torch/_passes.py:109-115 lets a pass wrap round by half an epoch, and torch/_checks.py:145 starts a new
count at set_epoch.
"""

import time
from itertools import islice

import _rig

SAMPLES, BATCH, EPOCHS = 400, 10, 3


def main():
    from torch.utils.data import DataLoader

    import reshuffle.torch

    def endless_batches():
        for _ in range(EPOCHS + 1):
            yield from (range(start, start + BATCH) for start in range(0, SAMPLES, BATCH))

    with _rig.job(SAMPLES) as (socket,):
        dataset = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode)
        dataset.set_epoch(0)
        batches = iter(
            DataLoader(dataset, batch_sampler=endless_batches(), num_workers=0 if _rig.CONTROL else 2)
        )
        problems = []
        try:
            for epoch in range(EPOCHS):
                if epoch:
                    time.sleep(1)  # for validation, say
                    dataset.set_epoch(epoch)
                trained = [x for batch in islice(batches, SAMPLES // BATCH) for x in batch["x"].tolist()]
                if problem := _rig.judge(trained, SAMPLES):
                    problems.append(f"epoch {epoch}: {problem}")
        except reshuffle.Error:
            return None
        return "; ".join(problems)


_rig.run(main)
