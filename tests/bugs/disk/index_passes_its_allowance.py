"""docs/promises.md, "The disk budget": "Bookkeeping adds at most 128 bytes a sample and 256 KiB" (also a
known limit).

With --spare 0 and uneven sizes, every epoch cuts samples into more pieces, each piece lengthens a record, and
the folder passes budget + allowance.

Cause: store/src/runs.rs:36 splits without bound, and node/src/worker/cache/reservation.rs:210 takes the
index's excess only from side information, of which there is none. `--control` has a spare of 1.
"""

import random
import sys

from _rig import run

SPARE, WORKERS, SLICE = int("--control" in sys.argv), 4, 4000


def case(job):
    rng = random.Random(3)
    job.write_corpus(
        [int(600 * rng.lognormvariate(0, 1)) + 1 for _ in range(WORKERS * SLICE)], key="{:060}".format
    )
    job.begin(WORKERS, "--spare", SPARE)
    spare_bytes, largest_slice, worst = SPARE * sum(map(len, job.samples.values())) / WORKERS, 0, 0
    for epoch in range(25):
        parts = job.epoch(epoch)
        total = max(sum(file.stat().st_size for file in job.folder(name).iterdir()) for name in parts)
        # No worker's budget has been larger than that of the largest slice so far.
        largest_slice = max(
            largest_slice, *(sum(len(job.samples[key]) for key in part.keys) for part in parts.values())
        )
        allowance = 128 * SLICE * (1 + SPARE) + (256 << 10)
        worst = max(worst, (total - largest_slice - spare_bytes) / allowance)
        if worst > 1.1:
            break
    return (
        worst <= 1,
        f"by epoch {epoch}, what a folder holds beyond its budget came to {worst:.0%} of the allowance",
    )


run(case)
