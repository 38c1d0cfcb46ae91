"""docs/randomness.md: "Two samples share a worker, or a batch, again as often as chance says", or the job is
warned of short slices.

With 4 samples a worker, two samples of one slice meet again a third more often than chance, and a quarter of
all pairs never meet, unwarned.

Cause: the warning counts only returns to a worker (crates/plan/src/ring/returns.rs:31), which are exact when
each worker has one seat of each lane. But then two samples of one lane can never share a worker. The control
has `--scheme lookahead`.
"""

import itertools
import math
import os
import time
from concurrent.futures import ThreadPoolExecutor

import reshuffle

from _rig import CONTROL, main, started

WORKERS, SAMPLES, EPOCHS = 16, 64, 500


def pairs_by_epoch(socket):
    worker = reshuffle.connect(socket)
    return [
        set(itertools.combinations(sorted(worker.epoch(epoch, 60, progress=False).keys), 2))
        for epoch in range(EPOCHS)
    ]


def case(root):
    (root / "corpus").mkdir()
    for number in range(SAMPLES):
        (root / "corpus" / str(number)).write_bytes(os.urandom(20_000))
    argv = ["reshuffle", "up", "--corpus", root / "corpus", "--dir", root / "job", "--workers", WORKERS]
    with (
        (root / "log").open("w") as log,
        started([*argv, "--scheme", "lookahead" if CONTROL else "ring"], stdout=log, stderr=log),
    ):
        deadline = time.monotonic() + 30
        while not (root / "job/cluster.json").exists():
            assert time.monotonic() < deadline, (root / "log").read_text()
            time.sleep(0.05)
        with ThreadPoolExecutor(WORKERS) as pool:
            by_worker = pool.map(
                pairs_by_epoch, [root / f"job/workers/w{n}/worker.sock" for n in range(WORKERS)]
            )
            pairs = [set().union(*epoch) for epoch in zip(*by_worker, strict=False)]
    chance = len(pairs[0]) ** 2 / math.comb(SAMPLES, 2)
    again = sum(len(one & other) for one, other in itertools.pairwise(pairs)) / (EPOCHS - 1) / chance
    never = 1 - len(set().union(*pairs)) / math.comb(SAMPLES, 2)
    is_warned = "chance" in (root / "log").read_text()
    seen = (
        f"pairs meet again {again:.2f} times as often as chance, {never:.0%} never meet, "
        f"with {'a' if is_warned else 'no'} warning"
    )
    return again < 1.15 or is_warned, seen


main(case)
