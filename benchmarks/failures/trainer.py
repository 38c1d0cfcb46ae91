"""One rank of an elastic job. Rank 0 notes when each process group is up, and when each batch has come."""

import json
import sys
import time
from datetime import timedelta
from itertools import count
from pathlib import Path

import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

import reshuffle.torch

BATCH = 8


def note(**event: object) -> None:
    if dist.get_rank() == 0:
        with Path("events.jsonl").open("a") as events:
            print(json.dumps({"t": time.monotonic(), **event}), file=events)


def main() -> None:
    step_s, saved = float(sys.argv[1]), Path("state.pt")
    dist.init_process_group("gloo", timeout=timedelta(seconds=float(sys.argv[2])))
    note(kind="group", ranks=dist.get_world_size())
    dataset = reshuffle.torch.Dataset(tail="pad", transform=lambda _, data: len(data), elastic=True)
    loader = reshuffle.torch.EpochLoader(DataLoader(dataset, BATCH))
    if saved.exists():
        loader.load_state_dict(torch.load(saved))
    for epoch in count(loader.next_epoch):
        loader.set_epoch(epoch)
        for step, _ in enumerate(loader, 1):
            dist.all_reduce(torch.ones(1))
            note(kind="batch", epoch=epoch, step=step, ranks=dist.get_world_size())
            time.sleep(step_s)
            loader.commit(step)
            if dist.get_rank() == 0:
                torch.save(loader.state_dict(), saved.with_suffix(".new"))
                saved.with_suffix(".new").replace(saved)


if __name__ == "__main__":
    main()
