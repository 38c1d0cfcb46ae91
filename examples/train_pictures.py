"""DDP on images, in batches of one shape each. Kill it and run it again: it resumes exactly.

The job is on a view of the images with a good score, which this program need not know.
docs/views.md has the commands. The lines that reshuffle needs are marked.
"""

import argparse
import io
from pathlib import Path

import numpy as np
import torch
import torch.distributed as dist
from PIL import Image
from torch import nn

import reshuffle.torch

BATCH = 16
SAVE_EVERY_STEPS = 50

Item = tuple[np.ndarray, int]


def decode(_key: str, sample: bytes) -> Item:
    fields = reshuffle.fields(sample)  # reshuffle
    return np.asarray(Image.open(io.BytesIO(fields["png"])), np.float32)[None] / 255, int(fields["cls"])


def shape_of(item: Item) -> tuple[int, ...]:
    return item[0].shape


def train(options: argparse.Namespace) -> None:
    torch.manual_seed(0)
    layers = [
        nn.Conv2d(1, 8, 3, padding=1),
        nn.ReLU(),
        nn.AdaptiveAvgPool2d(6),
        nn.Flatten(),
        nn.Linear(288, 10),
    ]
    model = nn.Sequential(*layers)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    dataset = reshuffle.torch.Dataset(tail="uneven", transform=decode)  # reshuffle
    stream = reshuffle.torch.Stream(dataset, reshuffle.group(shape_of, BATCH, buffer=100))  # reshuffle
    parts, step = {"model": model, "optimizer": optimizer, "data": stream}, 0
    if options.checkpoint.exists():
        saved = torch.load(options.checkpoint)
        step = saved["step"]
        for name, part in parts.items():
            part.load_state_dict(saved[name])

    ddp_model, hits = nn.parallel.DistributedDataParallel(model), []
    batches = stream.marked()  # reshuffle
    while step < options.steps:
        batch, mark = next(batches)
        images, labels = torch.utils.data.default_collate(batch)
        guesses = ddp_model(images)
        optimizer.zero_grad()
        nn.functional.cross_entropy(guesses, labels).backward()
        optimizer.step()
        stream.commit(mark)  # reshuffle
        step += 1
        hits += (guesses.argmax(1) == labels).tolist()
        if step % SAVE_EVERY_STEPS == 0 or step == options.steps:
            stream.gather()  # reshuffle
            if dist.get_rank() == 0:
                # Renamed into place, so that a kill never leaves half a checkpoint.
                temporary = options.checkpoint.with_suffix(".new")
                torch.save({"step": step} | {name: it.state_dict() for name, it in parts.items()}, temporary)
                temporary.replace(options.checkpoint)
                print(f"saved step {step}, in epoch {stream.epoch}: accuracy {np.mean(hits):.2f}", flush=True)
            hits.clear()
    stream.close()  # reshuffle
    dist.barrier()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkpoint", type=Path, required=True, help="a file that all machines can read")
    parser.add_argument("--steps", type=int, default=200)
    options = parser.parse_args()
    dist.init_process_group("gloo")
    train(options)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
