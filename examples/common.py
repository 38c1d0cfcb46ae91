"""The model and the data that the examples share."""

import argparse
from pathlib import Path

import torch
from torch import nn

import reshuffle

BATCH = 16
SAVE_EVERY_STEPS = 5


def make_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(64, 64), nn.Tanh(), nn.Linear(64, 10))


def make_optimizer(model):
    return torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)


def to_tensor(pixels):
    return torch.tensor(list(pixels)) / 16


def decode(_key, sample):
    fields = reshuffle.fields(sample)  # reshuffle
    return to_tensor(fields["pixels"]), int(fields["cls"])


def accuracy(model, digits):
    """On the digits that examples/digits.py held out."""
    rows = [line.split() for line in (digits / "held-out.txt").read_text().splitlines()]
    images = torch.stack([to_tensor(bytes.fromhex(pixels)) for _, pixels in rows])
    guesses = model.cpu().eval()(images).argmax(1)
    return (guesses == torch.tensor([int(label) for label, _ in rows])).float().mean().item()


def make_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("digits", type=Path, help="the folder that examples/digits.py wrote")
    parser.add_argument("output", type=Path, help="a folder for checkpoints, which all machines can read")
    parser.add_argument("--epochs", type=int, default=3)
    return parser
