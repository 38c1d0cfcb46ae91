"""docs/promises.md: `status` counts `damaged_samples` for damage and for stale records after a crash; with no
fault it must stay 0.

Under `--transport peers --spare 0`, samples of over 4 MiB are reported as damaged on disks that are sound. An
owner that was told to stop owing writes over a sample while it reads a stripe of it for a peer
(node/src/worker/serve.rs:146 sends what was read, unchecked), and the peer blames its own disk for the bad
hash of a sample that has only just arrived (node/src/worker/cache/checks.rs:184). `--control` has a spare of
1.
"""

import random
import sys
import time

from _rig import run


def case(job):
    job.write_corpus(random.Random(2).choices(range(4_500_000, 9_000_000), k=16))
    job.begin(4, "--transport", "peers", "--spare", int("--control" in sys.argv))
    deadline, epoch = time.monotonic() + 100, 0
    while time.monotonic() < deadline:
        assert all(map(job.is_right, job.epoch(epoch).values()))
        if damaged := sum(worker["damaged_samples"] for worker in job.status()["workers"]):
            return False, f"with no fault, `status` counts {damaged} damaged samples by epoch {epoch}"
        epoch += 1
    return True, f"no sample was counted as damaged in {epoch} epochs"


run(case)
