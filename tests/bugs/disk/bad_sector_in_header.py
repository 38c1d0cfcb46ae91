"""docs/promises.md, failed reads: "`status` says so ... What stays unreadable for 5 s counts as damaged"; a
damaged disk "serves its released slice".

A worker whose reshuffle.header lies on a bad sector exits at every start, though a damaged or missing header
is outlived and all samples are sound.

Cause: node/src/worker/event_loop.rs:66 (JobRecord::read) and store/src/recover.rs:44 pass the read error on,
even under `CountAsDamage`. Needs root; `--control` spoils nothing.
"""

import sys
import time

import reshuffle

from _device import Device
from _rig import run


def case(job):
    device = Device(job)
    job.folders["w0"] = device.folder / "w0"
    job.write_corpus([10_000] * 200)
    job.begin(4)
    job.epoch(0)
    time.sleep(1)
    job.kill("w0")
    if "--control" not in sys.argv:
        device.spoil(job.folder("w0") / "reshuffle.header", 0)
    job.worker("w0")
    try:
        return all(map(job.is_right, job.epoch(1, 25).values())), "the worker came back, and epoch 1 with it"
    except reshuffle.Error:
        return (
            False,
            f"no epoch 1; the worker's exit status is {job.nodes['w0'].poll()}: "
            f"{job.log('w0').splitlines()[-1]}",
        )


run(case)
