"""A tiny language model under DDP, on packed documents. Kill it and run it again: it resumes exactly.

The job mixes three sources, in shares that a relaunch may change, which this program need not know.
docs/language-model-job.md has the commands. The lines that reshuffle needs are marked.
"""

import argparse
import time
from pathlib import Path

import numpy as np
import torch
import torch.distributed as dist
from torch import nn

import reshuffle.torch

LENGTH = 64
BATCH = 16
WIDTH = 48
# The tokens are bytes, and this one ends each document.
END = 256
SAVE_EVERY_STEPS = 20


def tokenize(_key: str, sample: bytes) -> np.ndarray:
    text = reshuffle.row(sample)["text"]  # reshuffle
    return np.append(np.frombuffer(text.encode(), np.uint8).astype(np.int64), END)


class Model(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.tokens, self.places = nn.Embedding(END + 1, WIDTH), nn.Parameter(torch.zeros(LENGTH, WIDTH))
        self.layer = nn.TransformerEncoderLayer(WIDTH, 2, 2 * WIDTH, dropout=0, batch_first=True)
        self.head = nn.Linear(WIDTH, END + 1)

    def forward(self, tokens: torch.Tensor) -> torch.Tensor:
        mask = nn.Transformer.generate_square_subsequent_mask(LENGTH)
        return self.head(self.layer(self.tokens(tokens) + self.places, mask, is_causal=True))


def train(options: argparse.Namespace) -> None:
    torch.manual_seed(0)
    model = Model()
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    dataset = reshuffle.torch.Dataset(  # reshuffle
        tail="uneven", transform=tokenize, elastic=True, early_start=True
    )
    packing = reshuffle.pack(LENGTH + 1, BATCH)  # reshuffle
    stream = reshuffle.torch.Stream(dataset, packing, num_workers=1, laggards="skip")  # reshuffle
    parts, step = {"model": model, "optimizer": optimizer, "data": stream}, 0
    if options.checkpoint.exists():
        saved = torch.load(options.checkpoint)
        step = saved["step"]
        for name, part in parts.items():
            part.load_state_dict(saved[name])

    ddp_model = nn.parallel.DistributedDataParallel(model)
    batches = stream.marked()  # reshuffle
    while step < options.steps:
        batch, mark = next(batches)
        tokens = torch.from_numpy(batch)
        loss = nn.functional.cross_entropy(ddp_model(tokens[:, :-1]).flatten(0, 1), tokens[:, 1:].flatten())
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        stream.commit(mark)  # reshuffle
        step += 1
        if step == options.look_at:
            Path(f"step-{step}-rank-{dist.get_rank()}.keys").write_text("\n".join(mark.keys))  # reshuffle
        time.sleep(options.step_s)
        if step % SAVE_EVERY_STEPS == 0 or step == options.steps:
            stream.gather()  # reshuffle
            if dist.get_rank() == 0:
                # Renamed into place, so that a kill never leaves half a checkpoint.
                temporary = options.checkpoint.with_suffix(".new")
                torch.save({"step": step} | {name: it.state_dict() for name, it in parts.items()}, temporary)
                temporary.replace(options.checkpoint)
                print(f"saved step {step}, in epoch {stream.epoch}: loss {loss.item():.3f}", flush=True)
    stream.close()  # reshuffle
    dist.barrier()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkpoint", type=Path, required=True, help="a file that all machines can read")
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--look-at", type=int, help="writes the keys of this step's documents to files")
    parser.add_argument("--step-s", type=float, default=0, help="slows each step, to leave time for a kill")
    options = parser.parse_args()
    dist.init_process_group("gloo")
    train(options)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
