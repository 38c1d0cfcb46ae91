"""After its disk was full for a moment, a worker lengthens its data file a few bytes at a time, and the
job stands still. Needs root.

Promise: on a full disk the worker "says what is wrong in `status`, and carries on when there is room"
(docs/promises-in-detail.md).

Seen: five workers share a btrfs, and another program fills it now and then and deletes its file at once.
Afterwards most of the disk is free, but one worker makes thousands of `fallocate` calls a second, each for
1 or 2 bytes, and stores nothing meanwhile. All trainers wait. The file grows by 5 to 160 kB a second, so
each further gigabyte would take hours. It took from 1 to 62 fills to hit.

Cause: `GrowTask::grow` (crates/store/src/tasks/resize.rs) halves its step at each refusal, and never
raises it again. If room comes back while the step is tiny, it goes all the way to its target by that step.
No write can begin until the task ends.

Control: the same job and neighbour, which stops while the disk still has room.
"""

import os
import random
import shutil
import subprocess
import time

from _job import CONTROL, Job, main, mount

QUIET_S = 10


def case(root):
    with open(root / "image", "wb") as image:
        image.truncate(330 << 20)
    subprocess.run(["mkfs.btrfs", "-q", root / "image"], check=True, capture_output=True)
    mount(root / "disk", "-o", "loop", root / "image")
    job = Job(
        root / "run",
        5,
        "--corpus",
        "synthetic:samples=20,size=500000,sigma=2",
        "--scheme",
        "uncoded",
        "--spare",
        0.5,
    )
    job.kill(*job.names)
    for name in job.names:
        shutil.rmtree(job.folder(name))
        (root / "disk" / name).mkdir(mode=0o700)
        mount(job.folder(name), "--bind", root / "disk" / name)
        job.start(name)
    job.train(0)
    progress = [time.monotonic()]

    def train(name):
        for epoch in range(1, 100_000):
            job.read(name, epoch)
            progress[0] = time.monotonic()

    def lengths():
        return {name: (job.folder(name) / "reshuffle.data").stat().st_size for name in job.names}

    job.on_each(train, seconds=0)
    deadline, fills = time.monotonic() + (20 if CONTROL else 100), 0
    while time.monotonic() < deadline:
        fills += 1
        count = ["count=50"] * CONTROL
        subprocess.run(["dd", "if=/dev/zero", f"of={root}/disk/other", "bs=1M", *count], capture_output=True)
        time.sleep(random.random() * 0.3)
        os.unlink(root / "disk" / "other")
        subprocess.run(["sync", "-f", root / "disk"])
        time.sleep(0.2)
        freed_at, before = time.monotonic(), lengths()
        while progress[0] < freed_at and time.monotonic() < freed_at + QUIET_S:
            time.sleep(0.05)
        if progress[0] < freed_at:
            grown = {
                name: length - before[name] for name, length in lengths().items() if length != before[name]
            }
            free = shutil.disk_usage(root / "disk").free >> 20
            return (
                False,
                f"after fill {fills}, with {free} MiB free, no epoch for {QUIET_S} s, in which data files grew by {grown} bytes",
            )
    return True, f"the job went on after each of {fills} fills"


main(case)
