"""docs/validation.md: "Over all ranks each sample comes exactly once"; docs/pytorch.md: ranks come "from the
process group, not from a launcher's variables".

Datasets made before init_process_group, under a launcher that sets no LOCAL_WORLD_SIZE (srun, mp.spawn,
Fabric's own): training is right, but each rank validates on the whole of its machine's part, and len(dataset)
for the schedule is that of all local ranks.

Cause: torch/_validation.py:63 looks for a group only once, unless a ValidationLoader asks;
torch/_dataset.py:182-185 likewise.
"""

import os

import _rig

SAMPLES, HELD_OUT = 40, 24


def train_and_validate(sockets):
    import torch.distributed as dist
    from torch.utils.data import DataLoader

    import reshuffle.torch

    if not _rig.CONTROL:
        del os.environ["LOCAL_WORLD_SIZE"]
    training = reshuffle.torch.Dataset(sockets[0], tail="pad", transform=_rig.decode)
    validation = reshuffle.torch.ValidationDataset(sockets[0], transform=_rig.decode)
    dist.init_process_group("gloo")
    try:
        planned = len(training)
        training.set_epoch(0)
        return planned, len(training), [x for batch in DataLoader(validation, 4) for x in batch["x"].tolist()]
    except reshuffle.Error:
        return None


def main():
    with _rig.job(SAMPLES, held_out=HELD_OUT) as sockets:
        ranks = _rig.on_ranks(2, train_and_validate, sockets)
    if None in ranks:
        return None
    planned, real, _ = ranks[0]
    problem = _rig.judge([x for rank in ranks for x in rank[2]], HELD_OUT)
    if problem or planned != real:
        return f"validation: {problem}; len(dataset) was {planned} before the first epoch, and {real} in it"


_rig.run(main)
