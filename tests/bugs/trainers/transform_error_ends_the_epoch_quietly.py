"""docs/pytorch.md: each whole pass is the next epoch, and every rank takes "the same number" of samples.

A transform that raises StopIteration, as next(v for k, v in fields.items() if ...) does on one odd sample,
ends the pass in silence, and Lightning goes on to the next epoch. IndexError does the same to `for item in
dataset`. PyTorch's own datasets share this trap.

Cause: torch/_base.py:65 lets both through, and torch/_epoch_loader.py:85-90 does not check that it got the
batches that it counted.
"""

import _rig

SAMPLES = 120


def main():
    from torch.utils.data import DataLoader

    import reshuffle.torch

    with _rig.job(SAMPLES) as (socket,):

        def samples_read(error, read):
            def decode(key, sample):
                if key == odd_key and not _rig.CONTROL:
                    raise error
                return _rig.decode(key, sample)

            dataset = reshuffle.torch.Dataset(socket, tail="pad", transform=decode)
            dataset.set_epoch(0)
            odd_key = dataset.part.keys[40]
            try:
                return read(dataset)
            except Exception:
                return SAMPLES

        counts = (
            samples_read(
                StopIteration,
                lambda it: sum(len(b["x"]) for b in reshuffle.torch.EpochLoader(DataLoader(it, 6))),
            ),
            samples_read(IndexError, lambda it: sum(1 for _ in it)),
        )
        if min(counts) < SAMPLES:
            return (
                f"with no error, an EpochLoader gave {counts[0]} of {SAMPLES} samples, "
                f"and a plain loop {counts[1]}"
            )


_rig.run(main)
