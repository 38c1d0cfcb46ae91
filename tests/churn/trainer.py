"""One rank of an elastic job that saves after each step. Rank 0 adds what happens to `events.jsonl`."""

import json
import os
import sys
import threading
import time
import uuid
import zlib
from datetime import timedelta
from itertools import count
from pathlib import Path

import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

import reshuffle.torch

BATCH = 8
CHECKPOINT = Path("checkpoint.pt")
GROUP = uuid.uuid4().hex


def note(kind: str, **event: object) -> None:
    if dist.get_rank() == 0:
        with Path("events.jsonl").open("a") as events:
            events.write(json.dumps({"t": time.monotonic(), "kind": kind, "group": GROUP, **event}) + "\n")


def note_waiting(has_a_batch: threading.Event) -> None:
    """Shows how long a group has stood, even if it is killed before its first batch."""
    while not has_a_batch.wait(0.5):
        note("waiting")


def beat() -> None:
    """Shows when this rank could have written a checkpoint."""
    while True:
        with Path("beats.jsonl").open("a") as beats:
            beats.write(
                json.dumps({"t": time.monotonic(), "launch": os.environ["RESHUFFLE_LAUNCH_ID"]}) + "\n"
            )
        time.sleep(0.5)


def from_all_ranks(own: list) -> list:
    parts = [[]] * dist.get_world_size()
    dist.all_gather_object(parts, own)
    return [item for part in parts for item in part]


def main() -> None:
    step_s, timeout_s, *global_batch = map(float, sys.argv[1:])
    threading.Thread(target=beat, daemon=True).start()
    dist.init_process_group("gloo", timeout=timedelta(seconds=timeout_s))
    note("group", ranks=dist.get_world_size())
    has_a_batch = threading.Event()
    threading.Thread(target=note_waiting, args=[has_a_batch], daemon=True).start()
    dataset = reshuffle.torch.Dataset(
        tail="pad", transform=lambda key, data: (key, zlib.crc32(data)), elastic=True
    )
    # Under a mix the global batch must divide an epoch, on any number of machines.
    if global_batch:
        batches = {"batch_sampler": dataset.batch_sampler(global_batch=int(global_batch[0]))}
    else:
        batches = {"batch_size": BATCH}
    loader = reshuffle.torch.EpochLoader(DataLoader(dataset, collate_fn=list, **batches))
    last_commit = None
    if CHECKPOINT.exists():
        last_commit, state = torch.load(CHECKPOINT)
        loader.load_state_dict(state)
    for epoch in count(loader.next_epoch):
        loader.set_epoch(epoch)
        for step, batch in enumerate(loader, 1):
            if step == 1:
                note("padding", epoch=epoch, keys=from_all_ranks(dataset.repeated_keys))
            samples = from_all_ranks(batch)
            has_a_batch.set()
            parent, last_commit = last_commit, uuid.uuid4().hex
            note("step", id=last_commit, parent=parent, epoch=epoch, samples=samples)
            time.sleep(step_s)
            loader.commit(step)
            if dist.get_rank() == 0:
                torch.save((last_commit, loader.state_dict()), new := CHECKPOINT.with_suffix(f".{GROUP}"))
                new.replace(CHECKPOINT)


if __name__ == "__main__":
    main()
