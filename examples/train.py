"""DDP on the digits, through reshuffle. Resumes mid-epoch, and with --elastic survives a lost machine.

Run it under `reshuffle run` and torchrun; the README's quickstart has the commands.
The lines that reshuffle needs are marked.
"""

import argparse
import os
import time
from pathlib import Path

import torch
import torch.distributed as dist
from common import BATCH, SAVE_EVERY_STEPS, accuracy, decode
from torch import nn
from torch.utils.data import DataLoader

import reshuffle.torch


def log(line):
    if dist.get_rank() == 0:
        print(line, flush=True)


def save(path, model, optimizer, data_state):
    """Writes a temporary file and renames it, so that a kill never leaves half a checkpoint."""
    if dist.get_rank() == 0:
        temporary = path.with_suffix(".new")
        torch.save(
            {"model": model.state_dict(), "optimizer": optimizer.state_dict(), "data": data_state}, temporary
        )
        temporary.replace(path)


def train(options):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(64, 64), nn.Tanh(), nn.Linear(64, 10))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    dataset = reshuffle.torch.Dataset(tail="pad", transform=decode, elastic=options.elastic)  # reshuffle
    loader = DataLoader(dataset, BATCH, num_workers=1, persistent_workers=True)

    first_epoch = 0
    if options.checkpoint.exists():
        saved = torch.load(options.checkpoint)
        model.load_state_dict(saved["model"])
        optimizer.load_state_dict(saved["optimizer"])
        dataset.load_state_dict(saved["data"])  # reshuffle
        first_epoch = saved["data"]["resume_at"]

    ddp_model = nn.parallel.DistributedDataParallel(model)
    for epoch in range(first_epoch, options.epochs):
        dataset.set_epoch(epoch)  # reshuffle
        log(f"epoch {epoch}: {len(dataset)} samples a rank, on {' '.join(dataset.part.members)}")
        for step, (images, labels) in enumerate(loader, 1):
            optimizer.zero_grad()
            nn.functional.cross_entropy(ddp_model(images), labels).backward()
            optimizer.step()
            time.sleep(options.step_s)
            if step % SAVE_EVERY_STEPS == 0 or step == len(loader):
                save(options.checkpoint, model, optimizer, dataset.state_dict(step * BATCH))  # reshuffle
                log(f"epoch {epoch}: saved after step {step}")
    log(f"accuracy {accuracy(model, options.digits):.3f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("digits", type=Path, help="the folder that examples/digits.py wrote")
    parser.add_argument("--checkpoint", type=Path, required=True, help="a file that all machines can read")
    parser.add_argument("--epochs", type=int, default=6)
    # After losing one of 32 machines half-way, the rest of an epoch took 0.99 slices of the link, and a redo
    # 9.8. Off, since it makes `set_epoch` collective. Turn it on if the machines may change. See
    # journal/elastic-resume.md.
    parser.add_argument("--elastic", action="store_true", help="train on whichever machines torchrun has")
    parser.add_argument("--step-s", type=float, default=0, help="slows each step, to leave time for a kill")
    options = parser.parse_args()
    may_restart = os.environ.get("TORCHELASTIC_MAX_RESTARTS", "0") != "0"
    if options.elastic and may_restart and os.environ.get("TORCHELASTIC_USE_AGENT_STORE") == "True":
        parser.error("a restart may hang; use TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1 and --rdzv-backend c10d")
    dist.init_process_group("gloo")
    train(options)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
