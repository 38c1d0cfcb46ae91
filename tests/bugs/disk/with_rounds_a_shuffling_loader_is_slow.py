"""With `--rounds` on a disk smaller than a slice, a DataLoader with `shuffle=True` is over a hundred
times slower.

Promise: `shuffle=True` is among what is "all fine" (docs/pytorch.md).

Seen: 8,000 samples in 8 rounds, no fault. The epoch takes tens of seconds in place of 0.1 s.

Cause: the worker cannot know the order, so about half of the reads miss. Each waits for a fetch and a sync.

Control: the same job and loader with `--rounds 1`.
"""

import time

from _job import CONTROL, Job, main
from torch.utils.data import DataLoader

import reshuffle.torch

SAMPLES, SIZE = 8000, 4000


def case(root):
    corpus = f"synthetic:samples={SAMPLES},size={SIZE}"
    job = Job(
        root / "run", 1, "--corpus", corpus, "--readers", 8, "--spare", 0.25, "--rounds", 1 if CONTROL else 8
    )
    dataset = reshuffle.torch.Dataset(job.folder("w0") / "worker.sock", tail="drop")
    dataset.set_epoch(0)
    read, began = 0, time.monotonic()
    try:
        for batch in DataLoader(dataset, batch_size=32, shuffle=True, collate_fn=list):
            read += len(batch)
            if time.monotonic() > began + 60:
                break
    except reshuffle.Error as error:
        return True, f"the loader was refused: {error}"
    took, status = time.monotonic() - began, job.status()
    passes = (status["epochs"] or [status["next"]])[0]["link_bytes"] / (SAMPLES * SIZE)
    return (
        took < 5 and passes <= 1.05 and read == SAMPLES,
        f"in {took:.1f} s the loader read {read} of {SAMPLES} samples, for {passes:.2f} passes on the link",
    )


main(case)
