"""Elastic DDP as docs/resuming.md has it. Rank 0 appends a line to `progress` and saves after each step."""

import os
import sys
import time
from datetime import timedelta

import torch
import torch.distributed as dist

import reshuffle.torch

dist.init_process_group("gloo", timeout=timedelta(seconds=int(sys.argv[1])))
dataset = reshuffle.torch.Dataset(tail="pad", elastic=True)
first = 0
if os.path.exists("state"):
    dataset.load_state_dict(state := torch.load("state"))
    first = state["resume_at"]
for epoch in range(first, 10_000):
    dataset.set_epoch(epoch)
    for step, _ in enumerate(torch.utils.data.DataLoader(dataset, 4), 1):
        dist.all_reduce(torch.ones(1))
        time.sleep(0.1)
        if dist.get_rank() == 0:
            torch.save(dataset.state_dict(consumed=4 * step), "state.new")
            os.replace("state.new", "state")
            with open("progress", "a") as progress:
                print(dist.get_world_size(), epoch, step, file=progress)
