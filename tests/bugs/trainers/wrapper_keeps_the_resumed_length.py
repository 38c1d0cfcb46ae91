"""docs/resuming.md: "Training goes on from the sample after the checkpoint, with none repeated or missed."

ConcatDataset, and any wrapper that notes len(dataset) once, is made after the resumed set_epoch (made before,
it fails with IndexError). It keeps the length of that epoch's rest, so every later epoch reads only so many
samples, with no error.

Cause: torch/_dataset.py:187 shrinks len() on a resume, and torch/_loader.py:220-222 compares a loader with
its wrapper's length only.
"""

import _rig

SAMPLES, EPOCHS = 120, 3


def main():
    from torch.utils.data import ConcatDataset, DataLoader

    import reshuffle.torch

    with _rig.job(SAMPLES) as (socket,):
        dataset = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode)
        dataset.set_epoch(0)
        trained = [dataset[index]["x"] for index in range(90)]
        state = dataset.state_dict(consumed=90)

        dataset, loader = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode), None
        dataset.load_state_dict(state)
        try:
            for epoch in range(state["resume_at"], EPOCHS):
                dataset.set_epoch(epoch)
                if loader is None or _rig.CONTROL:
                    loader = DataLoader(ConcatDataset([dataset, [{"x": -1}] * 10]), 6)
                trained += [x for batch in loader for x in batch["x"].tolist() if x >= 0]
        except reshuffle.Error:
            return None
        return _rig.judge(trained, SAMPLES, EPOCHS)


_rig.run(main)
