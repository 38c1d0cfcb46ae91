#!/usr/bin/env python3
"""Does a model learn as well from the shuffles of `ring` and `grid` as from independent ones?

Trains a small network on scikit-learn's handwritten digits, sorted by class, with synchronous SGD
over 48 simulated workers. Batch norm is per worker, as in PyTorch's DDP, and a worker's slice is two
batches, so the company that a sample keeps matters. Slices come from the real planner.

    python benchmarks/digits.py [--seeds 40]     # needs cargo, scikit-learn and torch
"""

import argparse
import json
import subprocess
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import torch
from sklearn.datasets import load_digits
from sklearn.model_selection import train_test_split
from torch.nn import functional

WORKERS, BATCH, STEPS, EPOCHS = 48, 8, 2, 100
SAMPLES = WORKERS * BATCH * STEPS
SHUFFLES = [
    "independent",
    "ring",
    "grid",
    "grid, 2 rounds",
    "grid, 8 rounds",
    "never, dealt at random",
    "never, dealt by class",
]
ROOT = Path(__file__).resolve().parent.parent


def planned(scheme: str, seed: int, readers: int = 0, rounds: int = 1) -> np.ndarray:
    """Sample ids by epoch, worker and place in the slice."""
    command = ["cargo", "run", "-q", "--release", "-p", "reshuffle-plan", "--example", "slices", "--"]
    command += map(str, [scheme, WORKERS, SAMPLES, EPOCHS, seed, readers, rounds])
    lines = subprocess.check_output(command, cwd=ROOT).splitlines()
    return np.array([json.loads(line) for line in lines]).reshape(EPOCHS, WORKERS, -1)


def schedules(seed: int) -> list[np.ndarray]:
    """One for each of SHUFFLES. Workers that never get new samples still reorder their own."""
    independent, rng = planned("uncoded", seed), np.random.default_rng(seed)
    kept = [independent[0], np.arange(SAMPLES).reshape(WORKERS, -1)]
    reordered = [rng.permuted(np.tile(slices, (EPOCHS, 1, 1)), axis=2) for slices in kept]
    grids = [planned("grid", seed, WORKERS, rounds) for rounds in (1, 2, 8)]
    return [independent, planned("ring", seed), *grids, *reordered]


class WorkerBatchNorm(torch.nn.BatchNorm1d):
    """Normalises (worker, sample, feature) with each worker's own statistics."""

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        if not self.training:
            return super().forward(x)
        mean, variance = x.mean(1, keepdim=True), x.var(1, keepdim=True, correction=0)
        # Averaged over workers: kinder to poor shuffles than DDP, which keeps the first worker's.
        with torch.no_grad():
            self.running_mean.lerp_(mean.mean((0, 1)), self.momentum)
            self.running_var.lerp_(x.var(1).mean(0), self.momentum)
        return (x - mean) * (variance + self.eps).rsqrt() * self.weight + self.bias


def accuracy(seed: int, schedule: np.ndarray) -> float:
    """Percent right on the held-out digits. The seed fixes the split and the first weights."""
    torch.set_num_threads(1)
    torch.manual_seed(seed)
    images, labels = load_digits(return_X_y=True)
    train, test = train_test_split(range(len(labels)), train_size=SAMPLES, stratify=labels, random_state=seed)
    train.sort(key=labels.__getitem__)
    images, labels = torch.tensor(images / 16, dtype=torch.float32), torch.tensor(labels)

    layers = []
    for _ in range(2):
        layers += [torch.nn.Linear(64, 64), WorkerBatchNorm(64), torch.nn.ReLU()]
    model = torch.nn.Sequential(*layers, torch.nn.Linear(64, 10))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.2, momentum=0.9)
    decay = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, EPOCHS)
    for slices in torch.tensor(train)[schedule]:
        for batches in slices.split(BATCH, dim=1):
            optimizer.zero_grad()
            scores = model(images[batches])
            functional.cross_entropy(scores.flatten(0, 1), labels[batches].flatten()).backward()
            optimizer.step()
        decay.step()
    return 100 * (model.eval()(images[test]).argmax(1) == labels[test]).float().mean().item()


def trial(seed: int) -> list[float]:
    return [accuracy(seed, schedule) for schedule in schedules(seed)]


def mean_and_error(values: np.ndarray) -> str:
    return f"{values.mean():.2f} ± {values.std(ddof=1) / np.sqrt(len(values)):.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seeds", type=int, default=40)
    parser.add_argument("--processes", type=int, default=4)
    args = parser.parse_args()
    with ProcessPoolExecutor(args.processes) as pool:
        results = np.array(list(pool.map(trial, range(args.seeds)))).T

    print("| shuffle | test accuracy, % | against independent, same seed |\n|---|---|---|")
    for name, accuracies in zip(SHUFFLES, results, strict=True):
        print(f"| {name} | {mean_and_error(accuracies)} | {mean_and_error(accuracies - results[0])} |")


if __name__ == "__main__":
    main()
