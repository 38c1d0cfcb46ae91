"""docs/validation.md: "Over all ranks each sample comes exactly once"; for a model that is split over ranks
"the frameworks' modules do that for you".

Under tensor parallelism gather_uneven, and so the Trainer's compute_metrics and predict(), get every sample
once for each rank of its replica. Means come out right; counts, and predictions that are written out, do not.
A CPU mesh stands in for ParallelismConfig.

Cause: accelerate.py:39-50 keeps the tensors of all ranks, and not of one rank for each data-parallel rank.
"""

import _rig

HELD_OUT = 14


def validate(sockets):
    from accelerate import Accelerator
    from torch.distributed.device_mesh import init_device_mesh
    from torch.utils.data import DataLoader

    import reshuffle.torch
    from reshuffle.accelerate import gather_uneven, prepare_validation

    accelerator = Accelerator(cpu=True)
    if not _rig.CONTROL:
        accelerator.state.device_mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("dp_replicate", "tp"))
    split = reshuffle.torch.ValidationDataset(sockets[0], transform=_rig.decode)
    loader = prepare_validation(accelerator, DataLoader(split, 4))
    return [x for batch in loader for x in gather_uneven(accelerator, batch)["x"].tolist()]


def main():
    with _rig.job(20, held_out=HELD_OUT) as sockets:
        return _rig.judge(_rig.on_ranks(4, validate, sockets)[0], HELD_OUT)


_rig.run(main)
