"""docs/pytorch.md: a second pass with no new set_epoch raises EpochRepeated; each mistake that "would
otherwise train on the wrong samples" raises.

A loop that calls dataset.set_epoch(epoch), as the README's does, is overruled in silence by a loader with a
count of its own. An EpochLoader made anew in each epoch reads epoch 0 for ever; so, after a restart at epoch
3, do an EpochLoader and accelerator.prepare() on one process.

Cause: torch/_epoch_loader.py:52 and :135 start at 0 whatever the dataset was told; Accelerate calls
Dataset.set_epoch itself.
"""

import _rig


def main():
    from accelerate import Accelerator
    from torch.utils.data import DataLoader

    import reshuffle.torch
    from reshuffle.torch import EpochLoader

    with _rig.job(60) as (socket,):

        def wrong_epochs(epochs, wrap, *, is_made_anew=False):
            dataset, loader, read = (
                reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode),
                None,
                [],
            )
            try:
                for epoch in epochs:
                    if loader is None or is_made_anew:
                        loader = DataLoader(dataset, 6) if _rig.CONTROL else wrap(DataLoader(dataset, 6))
                    dataset.set_epoch(epoch)
                    read += {dataset.part.epoch for _ in loader}
            except reshuffle.Error:
                return None
            return read != epochs and f"asked for epochs {epochs} and read {read}"

        problems = {
            "a new EpochLoader each epoch": wrong_epochs([0, 1, 2], EpochLoader, is_made_anew=True),
            "one EpochLoader": wrong_epochs([3, 4], EpochLoader),
            "accelerator.prepare": wrong_epochs([3, 4], Accelerator(cpu=True).prepare),
        }
        return "; ".join(f"{way}: {problem}" for way, problem in problems.items() if problem)


_rig.run(main)
