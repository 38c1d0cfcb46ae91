"""docs/resuming.md: "Training goes on from the sample after the checkpoint, with none repeated or missed."

Under DataLoader(in_order=False) a slow batch is overtaken, so a count does not say which samples remain.
state_dict(consumed=N) raises for shuffle=True, and EpochLoader refuses in_order=False, but here it returns a
state that misses one batch and repeats another.

Cause: torch/_checks.py:84 and :105-109 look only at the order of the indices, though Loader.takes_turns
knows.
"""

import time

import _rig

SAMPLES, BATCH = 120, 6


def main():
    from torch.utils.data import DataLoader

    import reshuffle.torch

    slow = []

    def decode(key, sample):
        time.sleep(2 if key in slow else 0)
        return _rig.decode(key, sample)

    with _rig.job(SAMPLES) as (socket,):
        dataset = reshuffle.torch.Dataset(socket, tail="pad", transform=decode)
        loader = DataLoader(dataset, BATCH, num_workers=2, in_order=_rig.CONTROL)
        dataset.set_epoch(0)
        slow.append(dataset.part.keys[BATCH])
        try:
            trained = [x for _, batch in zip(range(8), loader, strict=False) for x in batch["x"].tolist()]
            state = dataset.state_dict(consumed=len(trained))
        except reshuffle.Error:
            return None
        dataset = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode)
        dataset.load_state_dict(state)
        dataset.set_epoch(state["resume_at"])
        return _rig.judge(trained + [item["x"] for item in dataset], SAMPLES)


_rig.run(main)
