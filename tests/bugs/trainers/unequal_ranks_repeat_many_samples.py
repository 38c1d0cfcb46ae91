"""docs/pytorch.md: under `pad` and `drop`, each rank repeats or leaves out at most one sample an epoch.

With one rank on one machine and two on another, the latter's ranks repeat half of their samples. They warn.

Cause: machines get equal slices whatever their ranks, and all ranks must take the same number of steps.
"""

import os

import _rig

SAMPLES = 60


def train(sockets):
    import torch.distributed as dist

    import reshuffle.torch

    dist.init_process_group("gloo")
    socket = _rig.own_socket(sockets) if _rig.CONTROL else sockets[min(int(os.environ["RANK"]), 1)]
    dataset = reshuffle.torch.Dataset(socket, tail="pad", transform=_rig.decode)
    dataset.set_epoch(0)
    return [dataset[index]["x"] for index in range(len(dataset))]


def main():
    with _rig.job(SAMPLES, workers=2) as sockets:
        ranks = _rig.on_ranks(2 if _rig.CONTROL else 3, train, sockets)
        return _rig.judge([x for rank in ranks for x in rank], SAMPLES)


_rig.run(main)
