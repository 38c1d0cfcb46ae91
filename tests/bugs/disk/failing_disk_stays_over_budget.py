"""docs/promises.md, "The disk budget": "Sample bytes stay within `--disk`" (a known limit: "A failing disk
cannot be shrunk").

A worker restarted with a lower --disk, on a disk that fails writes, keeps all its old room for as long as
that lasts, though it has dropped the samples.

Cause: room is only given back by moving samples and cutting the file, and store/src/tasks/resize.rs:103-120
gives up at the first failed write. Punching holes needs no write, so this counts allocated blocks and not the
length. `--control` has a sound disk.
"""

import resource
import sys
import time

from _rig import run, wait_for

DISK = 3_000_000


def case(job):
    job.write_corpus([50_000] * 240)
    job.begin(6)
    job.epoch(0)
    job.epoch(1)
    time.sleep(1)
    job.kill("w0")
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    if "--control" not in sys.argv:
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))  # inherited: every write fails
    job.worker("w0", "--disk", DISK)
    resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert job.is_right(job.connect("w0").epoch(1, 30, progress=False))

    def taken():
        return sum(file.stat().st_blocks * 512 for file in job.folder("w0").iterdir())

    is_within = wait_for(lambda: taken() <= DISK + 128 * 240 + (256 << 10), 15)
    return is_within, f"with a --disk of {DISK}, the folder takes {taken()} bytes"


run(case)
