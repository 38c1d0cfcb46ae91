"""S64, S94, S128: the same line resumes the job; a full disk never deadlocks one that has room for its
slices.

Three machines train under `run`, and stop. Another program fills one's disk. The same line then waits
there "for room on the disk" until --launch-timeout, and the launch fails, though two thirds of that
worker's file are side information that it would give back at once. `up` and nodes started by hand go on.
Upgrades from 0.1.0 and 0.2.0 meet the same. With --xfs, `run` exits with 2 at once: "give --dir a folder
that you can write to". The control leaves the disk 600 kB, and the worker makes room.

Cause: launch/src/folder/mod.rs needs new blocks before it starts the worker, which alone can free any: the
spare of its record of the last launch is not kept ready, as the master's DoubleBuffer keeps its own. On
XFS any new file fails. Needs root.
"""

import sys

import _disks
from _nodes import CONTROL, free_port, main, until

TRAIN = "import reshuffle, sys\nw = reshuffle.connect()\nfor e in sys.argv[1:]: list(w.epoch(int(e), 20))"


def launch(nodes, folders, port, *epochs):
    for rank, folder in enumerate(folders):
        place = ["env", "NNODES=3", f"NODE_RANK={rank}", "MASTER_ADDR=127.0.0.1", f"MASTER_PORT={port}"]
        flags = [
            "--job",
            "j",
            "--dir",
            folder,
            "--corpus",
            "synthetic:samples=900,size=20000",
            "--launch-timeout",
            "12s",
        ]
        nodes.start(
            f"n{rank}", *place, "reshuffle", "run", *flags, "--", sys.executable, "-c", TRAIN, *epochs
        )
    until(lambda: all(it.poll() is not None for it in nodes.running.values()), 30)
    return [it.poll() for it in nodes.running.values()]


def case(nodes):
    disk, port = _disks.mount(nodes.root / "disk", "xfs" if "--xfs" in sys.argv else "ext4", 320), free_port()
    try:
        folders = [nodes.root / "a", nodes.root / "b", disk / "c"]
        assert launch(nodes, folders, port, 0, 1) == [0] * 3, nodes.log("n0")
        (disk / "left").write_bytes(bytes(600_000))
        _disks.fill(disk)
        if CONTROL:
            (disk / "left").write_bytes(b"")
        if (codes := launch(nodes, folders, port, 1, 2, 3)) == [0] * 3:
            return True, "the job resumed"
        said, held = nodes.log("n2").splitlines()[-1], next(disk.rglob("reshuffle.data")).stat().st_size
        assert "room" in nodes.log("n2") or "No space" in nodes.log("n2"), said
        return (
            False,
            f"exit codes {codes}, while the worker holds {held} bytes for a slice of 6000000: {said}",
        )
    finally:
        _disks.unmount(disk)


_disks.isolate("mkfs.xfs" if "--xfs" in sys.argv else "mkfs.ext4")
main(case)
