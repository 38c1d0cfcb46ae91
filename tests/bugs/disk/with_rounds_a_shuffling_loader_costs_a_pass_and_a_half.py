"""With `--rounds`, a DataLoader with `shuffle=True` is over a hundred times slower, and its epoch costs
over 1.5 passes.

Promise: `shuffle=True` is among what is "all fine" (docs/pytorch.md). With rounds "training code does not
change", and only "without our PyTorch dataset" must one read in order (docs/grid.md). "Any epoch costs at
most 1.05 passes" (docs/promises-in-detail.md).

Seen: 8,000 samples in 8 rounds, no fault. The epoch takes about 16 s in place of 0.1 s, and 1.57 passes.
Nothing raises.

Cause: for each read of a later round, `Rounds::admit` (crates/worker/src/trainers/rounds.rs) fetches up to
an eighth of a round ahead, and `make_room_for` lets those samples go again for the next random read. The
guard against random reads, `Discards::note_miss`, is never reached with rounds.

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
        passes <= 1.05 and read == SAMPLES,
        f"in {took:.1f} s the loader read {read} of {SAMPLES} samples, for {passes:.2f} passes on the link",
    )


main(case)
