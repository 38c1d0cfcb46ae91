"""docs/promises.md, "damage or deletion under a running worker": "Trainers let go of a deleted data file's
room within 0.1 s."

A process that is forked while another thread reads (a DataLoader starting beside a prefetch thread) keeps the
data file open for as long as it lives. After a wipe the old file's room stays taken, so a disk that is sized
for one budget has none for the new one.

Cause: python/reshuffle/_slice.py:28 closes only the cached files, and not the `Arc<Files>` that a read holds
(client/src/slice.rs:154). `--control` forks when no thread reads.
"""

import os
import shutil
import signal
import sys
import threading
import time
from pathlib import Path

from _rig import run

CHILDREN = 8


def case(job):
    job.write_corpus([2_000_000] * 8)
    job.begin(1)
    part, stop, children = job.epoch(0)["w0"], threading.Event(), []

    def read():
        while not stop.is_set():
            part[0]

    if "--control" in sys.argv:
        part[0]
        stop.set()
    (reader := threading.Thread(target=read)).start()
    for _ in range(CHILDREN):
        time.sleep(0.05)
        if (child := os.fork()) == 0:
            time.sleep(30)
            os._exit(0)
        children.append(child)
        job.callback(lambda child=child: (os.kill(child, signal.SIGKILL), os.waitpid(child, 0)))
    stop.set()
    reader.join()
    job.kill("w0")
    shutil.rmtree(job.folder("w0"))
    time.sleep(2)

    def holds(pid):
        return any("reshuffle.data" in os.readlink(link) for link in Path(f"/proc/{pid}/fd").iterdir())

    holders = sum(map(holds, children))
    return (
        not holders,
        f"2 s after the wipe, {holders} of {CHILDREN} idle children hold the deleted data file",
    )


run(case)
