"""docs/promises.md, "A full disk never deadlocks a running job whose file systems have room for the larger of
each worker's outgoing and incoming slices ... too where workers share one".

Where the file system has no `fallocate` (ZFS, NFS 3, many FUSE ones; here ext4 without extents), six workers
with room for 1.5 slices each never get epoch 0. The data file is then sparse (store/src/disk/hints.rs:38), so
side information fills the disk. It could only be given back by moving samples into holes, which needs blocks
too: each step fails (store/src/tasks/resize.rs:103) and nothing is ever cut. Needs root and mkfs.ext4;
`--control` has extents.
"""

import ctypes
import os
import random
import shutil
import subprocess
import sys

import reshuffle

from _rig import run

CLONE_NEWNS, WORKERS = 0x20000, 6


def case(job):
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "needs root"
    subprocess.check_call(["mount", "--make-rprivate", "/"])
    job.write_corpus(random.Random(1).choices(range(50_000, 150_000), k=600))
    image, disk, room = job.root / "image", job.root / "disk", 1.5 * sum(map(len, job.samples.values()))
    image.touch()
    os.truncate(image, 128 << 20)
    disk.mkdir()
    features = [] if "--control" in sys.argv else ["-O", "^extent,^64bit"]
    subprocess.check_call(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", *features, image])
    subprocess.check_call(["mount", "-o", "loop", image, disk])
    job.callback(subprocess.call, ["umount", disk])
    (disk / "filler").write_bytes(bytes(int(shutil.disk_usage(disk).free - room)))
    job.folders = {f"w{number}": disk / f"w{number}" for number in range(WORKERS)}
    job.begin(WORKERS)
    for epoch in range(8):
        try:
            assert all(map(job.is_right, job.epoch(epoch, 45).values()))
        except reshuffle.Timeout as error:
            return False, f"with room for 1.5 corpora: {error}"
    return True, "eight epochs came"


run(case)
