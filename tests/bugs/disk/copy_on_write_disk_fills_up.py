"""docs/promises.md, "The disk budget", and "A full disk never deadlocks a running job whose file systems have
room for the larger of each worker's ... slices".

On btrfs, a worker alone on a disk with room for 1.3 times its whole budget fills it within a few epochs, and
then the job waits for ever. Writing over the reserved file takes new blocks, while the old extents stay as
long as any part of them is in use. Giving room back takes writes too, so it fails
(store/src/tasks/resize.rs:103).

Cause: store/src/disk/folder.rs:53 makes the files without FS_NOCOW_FL. Needs root and mkfs.btrfs; `--control`
sets that flag.
"""

import ctypes
import os
import random
import shutil
import subprocess
import sys

import reshuffle

from _rig import run

CLONE_NEWNS, WORKERS = 0x20000, 4


def case(job):
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "needs root"
    subprocess.check_call(["mount", "--make-rprivate", "/"])
    image, disk = job.root / "image", job.root / "disk"
    image.touch()
    os.truncate(image, 400 << 20)
    disk.mkdir()
    subprocess.check_call(["mkfs.btrfs", "-q", image], stdout=subprocess.DEVNULL)
    subprocess.check_call(["mount", "-o", "loop", image, disk])
    job.callback(subprocess.call, ["umount", disk])
    if "--control" in sys.argv:
        subprocess.check_call(["chattr", "+C", disk])
    room = shutil.disk_usage(disk).free
    budget = room / 1.3
    job.write_corpus(random.Random(1).choices(range(50_000, 150_000), k=int(budget / 3 * WORKERS / 100_000)))
    job.folders["w0"] = disk / "w0"
    job.begin(WORKERS)
    most = 0
    for epoch in range(20):
        try:
            job.epoch(epoch, 45)
        except reshuffle.Timeout as error:
            return False, f"with a budget of {budget / 1e6:.0f} MB and {room / 1e6:.0f} MB of room: {error}"
        most = max(most, room - shutil.disk_usage(disk).free)
    return (
        most < 1.1 * budget,
        f"twenty epochs came; a budget of {budget / 1e6:.0f} MB took up to {most / 1e6:.0f} MB of the disk",
    )


run(case)
