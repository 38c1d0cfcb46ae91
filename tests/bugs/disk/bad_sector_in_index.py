"""docs/promises.md, failed reads: "What stays unreadable for 5 s counts as damaged, and is fetched again."

One bad sector in reshuffle.index (it would heal if written) stops the whole job until that worker is
restarted: every later write fails.

Cause: the dropped records' slots go on `to_erase`; erasing them reads the page first
(store/src/index_file.rs:134, and the kernel too for part of a page), and a failed write puts them back on the
list (store/src/store.rs:235). Needs root; `--control` spoils nothing.
"""

import sys
import time

import reshuffle

from _device import Device
from _rig import run


def case(job):
    device = Device(job)
    job.folders["w0"] = device.folder / "w0"
    job.write_corpus([10_000] * 480)
    job.begin(4)
    job.epoch(0)
    job.epoch(1)
    time.sleep(1)
    if "--control" not in sys.argv:
        device.spoil(job.folder("w0") / "reshuffle.index", 8192)
    for epoch in range(2, 8):
        try:
            job.epoch(epoch, 45)
        except reshuffle.Timeout as error:
            return False, f"after one sector of the index went bad: {error}"
    return all(map(job.is_right, job.epoch(7).values())), "six more epochs came"


run(case)
