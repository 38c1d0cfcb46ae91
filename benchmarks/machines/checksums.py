"""Trainers and a judge for a corpus too large to list: each slice is recorded as a checksum of its keys.

A trainer compares every byte with what the synthetic corpus must hold. The checksum is a sum of hashes,
so the slices of an epoch add up to the corpus's if they hold each sample exactly once.
"""

import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy

import reshuffle

from .listing import contents, mix, synthetic_settings

BATCH = 1 << 14
SALTS = (0x243F6A8885A308D3, 0x13198A2E03707344)


def checksum(numbers: numpy.ndarray) -> int:
    """Each hash has 64 bits, but sums are exact, so those of disjoint sets can be added."""
    total = 0
    for salt in SALTS:
        halves = mix(numbers ^ numpy.uint64(salt)).view("<u4").reshape(-1, 2)
        for half in halves.sum(axis=0, dtype="<u8"):
            total = (total << 72) + int(half)
    return total


def read_slice(socket: Path, corpus: str, epoch: int, stripe: tuple[int, int]) -> dict[str, Any]:
    """Asks for the epoch and reads all of it. `stripe` is this trainer's part in summing up the corpus."""
    samples, size, _, seed = synthetic_settings(corpus)
    with reshuffle.connect(socket, timeout=None) as worker:
        part = worker.epoch(epoch, progress=False)
        began, total, wrong = time.monotonic(), 0, 0
        for first in range(0, len(part), BATCH):
            numbers = numpy.array([*map(int, part.keys[first : first + BATCH])], "<u8")
            read, expected = part[first : first + BATCH], contents(seed, numbers, size)
            wrong += sum(sample != row.tobytes() for sample, row in zip(read, expected, strict=True))
            total += checksum(numbers)
        return {
            "epoch": part.epoch,
            "members": len(part.members),
            "samples": len(part),
            "wrong": wrong,
            "checksum": total,
            "stripe": checksum(numpy.arange(stripe[0], samples, stripe[1], dtype="<u8")),
            "read_s": time.monotonic() - began,
        }


def breaches(lines: list[dict[str, Any]], corpus: str, workers: int, epochs: int) -> Iterator[str]:
    yield from (line["message"] for line in lines if line["kind"] == "failure")
    slices = defaultdict(list)
    for line in lines:
        if line["kind"] == "summed":
            slices[line["epoch"]].append(line)
    for epoch in range(epochs):
        read = slices[epoch]
        if len({it["worker"] for it in read}) != workers or {it["members"] for it in read} != {workers}:
            yield f"epoch {epoch}: not every worker read a slice of the full membership"
        if wrong := sum(it["wrong"] for it in read):
            yield f"epoch {epoch}: {wrong} samples had wrong bytes"
        count, total, expected = (sum(it[name] for it in read) for name in ("samples", "checksum", "stripe"))
        if (count, total) != (synthetic_settings(corpus)[0], expected):
            yield f"epoch {epoch}: the slices are not the corpus"
        if {it["checksum"] for it in read} & {it["checksum"] for it in slices[epoch - 1]}:
            yield f"epoch {epoch}: a slice is one of the epoch before"


def report(lines: list[dict[str, Any]], corpus: str, workers: int, epochs: int) -> int:
    """Prints the verdict, and returns an exit code."""
    found = list(breaches(lines, corpus, workers, epochs))
    read = [line["samples"] for line in lines if line["kind"] == "summed"]
    replaced = sum(line["kind"] == "replaced" for line in lines)
    summary = f"{sum(read):,} samples read in {len(read):,} slices, with {replaced} workers replaced"
    print(*found[:40], f"{summary}: {len(found)} breaches", sep="\n")
    return 1 if found else 0
