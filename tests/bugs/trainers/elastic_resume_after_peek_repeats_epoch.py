"""docs/resuming.md: "Over the epoch each sample is trained on once"; "Load the state before set_epoch. The
other order is right too".

If an elastic dataset is already in the saved epoch, as after a peek at one batch, a resume on other ranks
trains on the whole epoch again. So does set_epoch, load_state_dict, set_epoch on a plain dataset, which is
right if the ranks are the same.

Cause: torch/_dataset.py:235 calls set_epoch, which forgets the state (:137); the next set_epoch
(_epoch_loader.py:135) starts anew.
"""

import _rig

SAMPLES, BATCH = 120, 5


def open_dataset(sockets):
    import torch.distributed as dist

    import reshuffle.torch

    if not dist.is_initialized():
        dist.init_process_group("gloo")
    return reshuffle.torch.Dataset(_rig.own_socket(sockets), tail="pad", transform=_rig.decode, elastic=True)


def first_run(sockets):
    from torch.utils.data import DataLoader

    from reshuffle.torch import EpochLoader

    loader = EpochLoader(DataLoader(open_dataset(sockets), BATCH))
    trained = [x for _, batch in zip(range(8), loader, strict=False) for x in batch["x"].tolist()]
    return trained, loader.state_dict(), loader.dataset.state_dict(consumed=8 * BATCH)


def resumed_runs(sockets, loader_state, dataset_state):
    import torch.distributed as dist
    from torch.utils.data import DataLoader

    from reshuffle.torch import EpochLoader

    loader = EpochLoader(DataLoader(open_dataset(sockets), BATCH))
    if not _rig.CONTROL:
        next(iter(loader))  # to learn the shapes, before the model is built and its checkpoint loaded
    dist.barrier()
    loader.load_state_dict(loader_state)
    after_peek = [x for batch in loader for x in batch["x"].tolist()]
    dist.barrier()

    dataset = open_dataset(sockets)
    if not _rig.CONTROL:
        dataset.set_epoch(0)
    dist.barrier()
    dataset.load_state_dict(dataset_state)
    dataset.set_epoch(dataset_state["resume_at"])
    return after_peek, [item["x"] for item in dataset]


def main():
    with _rig.job(SAMPLES) as sockets:
        before = _rig.on_ranks(2, first_run, sockets)
        after = _rig.on_ranks(4, resumed_runs, sockets, *before[0][1:])
    problems = []
    for number, way in enumerate(["peek, then load", "set_epoch, load, set_epoch"]):
        trained = [x for rank in before for x in rank[0]] + [x for rank in after for x in rank[number]]
        if problem := _rig.judge(trained, SAMPLES):
            problems.append(f"{way}: {problem}")
    return "; ".join(problems)


_rig.run(main)
