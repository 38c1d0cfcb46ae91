"""docs/promises.md, "The barrier": once all local ranks have asked for another epoch, a read of the old slice
"raises `SliceExpired`".

If the worker's file system has turned read-only, as ext4 does after an error, the lease file keeps the old
lease, and the old slice is still read after the next epoch has been released. The bytes are right for their
keys.

Cause: cli/src/commands/worker.rs:74 drops both failures, and node/src/worker/trainers/lease.rs:40 takes the
lease as written. Needs root; `--control` leaves the disk alone.
"""

import subprocess
import sys
import time

import reshuffle

from _device import Device
from _rig import run


def case(job):
    device = Device(job)
    job.folders["w0"] = device.folder / "w0"
    job.write_corpus([10_000] * 60)
    job.begin(2)
    old = job.epoch(0)["w0"]
    time.sleep(2)
    if "--control" not in sys.argv:
        subprocess.call(["mount", "-o", "remount,abort", device.folder], stderr=subprocess.DEVNULL)
    try:
        job.epoch(1, 15)
    except reshuffle.Timeout:
        return True, "epoch 1 waits for the disk"
    try:
        return False, f"in epoch 1, the slice of epoch 0 still gives its {len(list(old))} samples"
    except reshuffle.SliceExpired:
        return True, "the old slice has expired"


run(case)
