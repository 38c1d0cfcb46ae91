#!/usr/bin/env python3
"""Does every epoch after the first send at most half the bytes of uncoded delivery?

Asks `reshuffle plan` for the worst of 12 epochs, over a grid of workers, samples and spreads of size, with
samples of 16 KB on average and a spare of 2. Cells in brackets carry a warning that they may not.
Exits non-zero if any other cell gains less than 2.

    cargo build --release && python benchmarks/sweep.py [--seeds 3] [--bench]
"""

import argparse
import json
import math
import subprocess
import sys
from pathlib import Path

WORKERS = [2, 3, 4, 5, 8, 16, 64, 240, 1000]
SAMPLES_EACH = [10, 30, 100, 1000, 10_000]
SIGMAS = [0, 0.5, 1, 1.5, 2]
EPOCHS = 12
# Workers, samples each and sigma: small jobs, where single samples matter most.
SPOT_CHECKS = [(4, 10, 0), (5, 30, 0.5), (8, 100, 1), (4, 1000, 2), (16, 100, 2), (64, 30, 0.5), (240, 10, 0)]
PROGRAM = Path(__file__).resolve().parent.parent / "target/release/reshuffle"


def ask(command: str, workers: int, samples_each: int, sigma: float, seed: int, epochs: int) -> dict:
    flags = f"--workers {workers} --samples {workers * samples_each} --sample-size 16KB --sigma {sigma}"
    flags += f" --spare 2 --seed {seed} --epochs {epochs} --json"
    done = subprocess.run([PROGRAM, command, *flags.split()], capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"reshuffle {command} {flags}: {done.stderr}")
    return json.loads(done.stdout)


def gain(epoch: dict) -> float:
    return epoch["uncoded_bytes"] / epoch["link_bytes"] if epoch["link_bytes"] else math.inf


def sweep(seeds: int) -> list[float]:
    """Prints a table for each sigma, and returns the worst gain of every cell without a warning."""
    promised = []
    for sigma in SIGMAS:
        print(f"\n| sigma {sigma}; samples each |", " | ".join(map(str, SAMPLES_EACH)), "|")
        print("|---" * (1 + len(SAMPLES_EACH)) + "|")
        for workers in WORKERS:
            cells = []
            for each in SAMPLES_EACH:
                # Seeds hardly differ in a large job.
                tried = range(seeds if workers * each <= 100_000 else 1)
                plans = [ask("plan", workers, each, sigma, seed, EPOCHS) for seed in tried]
                worst = min(gain(plan["worst_epoch"]) for plan in plans)
                cells.append(f"({worst:.2f})" if plans[0]["caveat"] else f"{worst:.2f}")
                promised += [] if plans[0]["caveat"] else [worst]
            print(f"| {workers} workers |", " | ".join(cells), "|", flush=True)
    return promised


def spot_check() -> list[float]:
    """The same on real processes."""
    print("\n| workers | samples each | sigma | worst gain, planned | measured |\n|---|---|---|---|---|")
    promised = []
    for workers, each, sigma in SPOT_CHECKS:
        plan = ask("plan", workers, each, sigma, 0, EPOCHS)
        measured = min(map(gain, ask("bench", workers, each, sigma, 0, 1 + EPOCHS)["epochs"][1:]))
        shown = f"({measured:.2f})" if plan["caveat"] else f"{measured:.2f}"
        print(f"| {workers} | {each} | {sigma} | {gain(plan['worst_epoch']):.2f} | {shown} |", flush=True)
        promised += [] if plan["caveat"] else [measured]
    return promised


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, default=3, help="a cell shows the worst of so many seeds")
    parser.add_argument("--bench", action="store_true", help="check a few cells on real processes instead")
    args = parser.parse_args()
    promised = spot_check() if args.bench else sweep(args.seeds)
    failed = sum(worst < 2 for worst in promised)
    print(
        f"\n{failed} of {len(promised)} cells without a warning fail; the lowest gain is {min(promised):.2f}"
    )
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
