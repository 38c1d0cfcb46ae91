"""Times `pack` and `bucket` on one core, with no worker. Each line has the best and worst of five runs."""

import time
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

import reshuffle

RUNS = 5


def documents(count: int, median: int, longest: int) -> list[np.ndarray]:
    lengths = np.random.default_rng(0).lognormal(np.log(median), 1, count).clip(1, longest).astype(int)
    return np.split(np.ones(lengths.sum(), np.uint16), np.cumsum(lengths)[:-1])


def report(name: str, stage: Callable[[list[np.ndarray]], Iterable[Any]], items: list[np.ndarray]) -> None:
    seconds = []
    for _ in range(RUNS):
        began = time.thread_time()
        for _batch in stage(items):
            pass
        seconds.append(time.thread_time() - began)
    best_us, worst_us = (1e6 * it / len(items) for it in (min(seconds), max(seconds)))
    rate = sum(map(len, items)) / min(seconds) / 1e6
    print(f"{name}: {best_us:.2f} to {worst_us:.2f} us an item, up to {rate:,.0f}M tokens/s")


def main() -> None:
    for count, median in [(200_000, 10), (100_000, 500), (500, 100_000)]:
        items = documents(count, median, 10**7)
        report(f"pack, median length {median}", reshuffle.pack(2048, 8), items)
        report("  a bare copy of each", lambda it: map(np.ndarray.copy, it), items)
    items = documents(200_000, 400, 16_000)
    for buffer in (100, 1000, 10_000, 100_000):
        stage = reshuffle.bucket(budget=16_000, buffer=buffer)
        report(f"bucket, buffer {buffer}", stage, items)
        padded = [len(batch) * len(batch[-1]) for batch in stage(items)]
        tokens = sum(map(len, items))
        print(f"  padding {1 - tokens / sum(padded):.1%}, budget used {tokens / 16_000 / len(padded):.1%}")


if __name__ == "__main__":
    main()
