"""One rank under `reshuffle run` and torchrun. Its argument is the job's folder.

A ledger stands for the weights: it lists what every rank has trained on, and only a checkpoint keeps it.
"""

import datetime
import hashlib
import json
import os
import random
import sys
import time
from pathlib import Path

import torch.distributed as dist
from torch.utils.data import DataLoader

import reshuffle.torch

ROOT = Path(sys.argv[1])
CHECKPOINT = ROOT / "checkpoint"


def decode(key, sample):
    return key, hashlib.sha256(sample).hexdigest()[:12]


def from_rank_0(make):
    box = [make() if dist.get_rank() == 0 else None]
    dist.broadcast_object_list(box)
    return box[0]


def save(ledger, state):
    temporary = CHECKPOINT.with_suffix(f".{os.getpid()}")
    temporary.write_text(json.dumps({"ledger": ledger, "state": state}))
    temporary.rename(CHECKPOINT)


def main():
    dist.init_process_group("gloo", timeout=datetime.timedelta(seconds=30))
    saved = from_rank_0(lambda: CHECKPOINT.exists() and json.loads(CHECKPOINT.read_text()))
    batch, loaders = from_rank_0(lambda: (random.choice([3, 8, 16]), random.choice([0, 0, 2])))
    dataset = reshuffle.torch.Dataset(tail="pad", transform=decode, elastic=True)
    loader = DataLoader(dataset, batch, num_workers=loaders, collate_fn=list)
    ledger, epoch = {}, 0
    if saved:
        dataset.load_state_dict(saved["state"])
        ledger, epoch = saved["ledger"], saved["state"]["resume_at"]
    while not from_rank_0((ROOT / "finish").exists) or str(epoch) in ledger:
        dataset.set_epoch(epoch)
        consumed = 0
        for step, items in enumerate(loader, 1):
            batches = [None] * dist.get_world_size()
            dist.all_gather_object(batches, items)
            ledger.setdefault(str(epoch), []).extend(item for it in batches for item in it)
            consumed += len(items)
            time.sleep(0.5 / len(loader))
            if dist.get_rank() == 0 and (step % 2 == 0 or step == len(loader)):
                save(ledger, dataset.state_dict(consumed))
        if dist.get_rank() == 0:
            event = {"kind": "trained", "t": time.monotonic(), "epoch": epoch, "ranks": dist.get_world_size()}
            with (ROOT / "record.jsonl").open("a") as record:
                record.write(json.dumps(event) + "\n")
        epoch += 1
    dist.barrier()
    os._exit(0)  # Gloo's threads may abort a normal exit.


main()
