"""docs/promises.md, "The barrier": "An epoch is released once every member has asked for it and holds its
slice. ... Asking again for the current epoch needs nobody else."

While a trainer waits for epoch 1, another process on its machine (a notebook, an evaluation script) opens
epoch 0 and leaves. The trainer's request is forgotten although it still waits on its connection. It gets no
error and never asks again, so the whole job waits for ever "for w0 to ask for epoch 1".

Cause: node/src/worker/trainers/barrier.rs:58-65 drop the ask, and trainers/mod.rs:279-288 renew a waiter's
only at a release. `--control` has no second reader.
"""

import contextlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import reshuffle

from _rig import run


def outcome(job, epoch, local_ranks):
    """None if the wait ended in the epoch or in a refusal."""

    def ask(name, rank, ranks):
        return job.connect(name, local_rank=rank, local_ranks=ranks).epoch(epoch, 12, progress=False)

    with ThreadPoolExecutor(4) as pool:
        first = pool.submit(ask, "w0", local_ranks - 1, local_ranks)
        time.sleep(1)
        if "--control" not in sys.argv:
            with contextlib.suppress(reshuffle.Error):  # to turn the second reader away is fine too
                job.connect("w0").epoch(epoch - 1, 2, progress=False)
        pool.submit(ask, "w1", 0, 1)
        for rank in range(local_ranks - 1):
            pool.submit(ask, "w0", rank, local_ranks)
        error = first.exception()
    job.epoch(epoch)
    return error if isinstance(error, reshuffle.Timeout) else None


def case(job):
    job.write_corpus([1000] * 40)
    job.begin(2)
    job.epoch(0)
    hangs = [
        f"with {ranks} local ranks: {error}" for ranks in (1, 2) if (error := outcome(job, ranks, ranks))
    ]
    return not hangs, "; ".join(hangs) or "the waiting trainer got its epoch, or was told"


run(case)
