"""docs/promises.md, failed reads: "What stays unreadable for 5 s counts as damaged, and is fetched again."

One bad sector in reshuffle.data (it would heal if written) can stop the whole job, and a restart does not
help. The samples on it are dropped and put back into the same hole, each with a write of its own. None covers
the whole page, so the kernel must read it first: EIO, for ever.

Cause: store/src/store.rs:342 frees the room, and store/src/tasks/write.rs:53 writes parts of pages. Needs
root; `--control` spoils nothing.
"""

import random
import sys
import time

import reshuffle

from _device import Device
from _rig import run


def case(job):
    device = Device(job)
    job.folders["w0"] = device.folder / "w0"
    job.write_corpus(random.Random(1).choices(range(1000, 3000), k=2400))
    job.begin(3)
    job.epoch(0)
    job.epoch(1)
    time.sleep(1)
    if "--control" not in sys.argv:
        device.spoil(job.folder("w0") / "reshuffle.data", 500_000)
    for epoch in range(2, 20):
        try:
            job.epoch(epoch, 30)
        except reshuffle.Timeout:
            job.kill("w0")
            job.worker("w0")
            try:
                job.epoch(epoch, 30)
                return False, f"epoch {epoch} came only once the worker was restarted"
            except reshuffle.Timeout as error:
                return False, f"after one sector went bad, and again after a restart: {error}"
    return all(map(job.is_right, job.epoch(19).values())), "eighteen more epochs came"


run(case)
