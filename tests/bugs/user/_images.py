"""Reads two epochs through ImageFolder, and waits for the file `go` after the first."""

import json
import os
import time
from pathlib import Path

from torch.utils.data import DataLoader

import reshuffle.torch

out = open(f"{os.environ['RECORDS']}/{os.environ['RANK']}.jsonl", "a", 1)  # noqa: SIM115
dataset = reshuffle.torch.ImageFolder(tail="uneven", loader=bytes.decode)
for epoch in range(2):
    dataset.set_epoch(epoch)
    for names, labels in DataLoader(dataset, 12):
        right = [
            name for name, label in zip(names, labels, strict=False) if f"/{dataset.classes[label]}/" in name
        ]
        print(json.dumps({"epoch": epoch, "keys": right}), file=out)
    print(json.dumps({"at": "go"}), file=out)
    end = time.time() + 100
    while not Path("go").exists() and time.time() < end:
        time.sleep(0.05)
