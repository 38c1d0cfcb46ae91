"""Trainers and a judge for a corpus too large to list: each slice is recorded as a checksum of its keys.

The client checks each sample's hash. A trainer then compares it with what the synthetic corpus must hold:
every byte of short samples of one size, and otherwise the size and three words, or it would set the pace.
The checksum is a sum of hashes, so an epoch's slices add up to the corpus's if they hold each sample once.
"""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy

import reshuffle

from .histogram import bin_of
from .listing import contents, log_normal_size, mix, synthetic_settings, words

BATCH = 1 << 14
BATCH_BYTES = 1 << 20
LONGEST_COMPARED_WHOLE = 1024
SALTS = (0x243F6A8885A308D3, 0x13198A2E03707344)


def checksum(numbers: numpy.ndarray) -> int:
    """Each hash has 64 bits, but sums are exact, so those of disjoint sets can be added."""
    total = 0
    for salt in SALTS:
        halves = mix(numbers ^ numpy.uint64(salt)).view("<u4").reshape(-1, 2)
        for half in halves.sum(axis=0, dtype="<u8"):
            total = (total << 72) + int(half)
    return total


def count_wrong(corpus: str, numbers: numpy.ndarray, read: list[bytes]) -> int:
    samples, size, sigma, seed = synthetic_settings(corpus)
    if not sigma and size <= LONGEST_COMPARED_WHOLE:
        expected = contents(seed, numbers, size)
        return sum(sample != row.tobytes() for sample, row in zip(read, expected, strict=True))
    sizes = [log_normal_size(size, sigma, (number + 0.5) / samples) for number in numbers.tolist()]
    places = numpy.array(sizes, "<u8")[:, None] * numpy.arange(3, dtype="<u8") // numpy.uint64(16)
    rows = zip(read, sizes, (places * 8).tolist(), words(seed, numbers, places), strict=True)
    return sum(
        len(sample) != size
        or not all(row[i].tobytes().startswith(sample[at : at + 8]) for i, at in enumerate(offsets))
        for sample, size, offsets, row in rows
    )


def read_slice(
    socket: Path, corpus: str, epoch: int, stripe: tuple[int, int], discard: bool, train_s: float
) -> dict[str, Any]:
    """Asks for the epoch and reads all of it, over at least `train_s`.

    `stripe` is this trainer's part in summing up the corpus.
    """
    samples, size, _, _ = synthetic_settings(corpus)
    batch, reads = min(max(BATCH_BYTES // size, 1), BATCH), Counter[str]()
    with reshuffle.connect(socket, timeout=None) as worker:
        part = worker.epoch(epoch, progress=False)
        got_at, total, wrong, read_bytes = time.time(), 0, 0, 0
        for start in range(0, len(part), BATCH // batch * batch):
            numbers = numpy.array([*map(int, part.keys[start : start + BATCH // batch * batch])], "<u8")
            total += checksum(numbers)
            for first in range(0, len(numbers), batch):
                asked_at = time.perf_counter()
                read = part[start + first : start + first + batch]
                reads[bin_of(time.perf_counter() - asked_at)] += 1
                wrong += count_wrong(corpus, numbers[first : first + batch], read)
                read_bytes += sum(map(len, read))
                if discard:
                    part.discard(range(start + first, start + first + len(read)))
                if (early_s := got_at + train_s * (start + first) / len(part) - time.time()) > 0:
                    time.sleep(early_s)
        return {
            "epoch": part.epoch,
            "members": len(part.members),
            "samples": len(part),
            "wrong": wrong,
            "checksum": total,
            "stripe": checksum(numpy.arange(stripe[0], samples, stripe[1], dtype="<u8")),
            "got_at": got_at,
            "read_s": time.time() - got_at,
            "bytes": read_bytes,
            "reads": reads,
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
