"""docs/pytorch.md: "Loader processes may be forked, spawned or persistent, and their number has no effect on
the batches."

A loop that counts steps makes its next iterator and then calls set_epoch. With no loader processes that is
right. With some, they have read ahead in the old epoch, so its first batches are trained on again in place of
the new epoch's, with no error.

Cause: torch/_checks.py:145 takes the reads before set_epoch for a peek, and lets the same pass go on after
it.
"""

import time

import _rig

SAMPLES = 400


def main():
    from torch.utils.data import DataLoader

    import reshuffle.torch

    with _rig.job(SAMPLES) as (socket,):
        dataset = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode)
        loader = DataLoader(
            dataset, 10, num_workers=0 if _rig.CONTROL else 2, persistent_workers=not _rig.CONTROL
        )
        dataset.set_epoch(0)
        list(loader)
        try:
            batches = iter(loader)
            time.sleep(1)  # for validation, say
            dataset.set_epoch(1)
            return _rig.judge([x for batch in batches for x in batch["x"].tolist()], SAMPLES)
        except reshuffle.Error:
            return None


_rig.run(main)
