"""S64, S24, S133: a full disk never deadlocks a job that has room for its slices, "as it starts, too"; a
worker may restart.

Another program fills the XFS disk while a worker is down. Restarted, the worker waits for ever with "the
disk is too full to set up this node's folder", though its folder is whole and two thirds of its data file
are side information that it could give back. It never calls the master, so `status` shows no problem. The
control does the same on ext4, where the job goes on.

Cause: cli/src/commands/worker.rs makes worker.sock anew before the worker runs. XFS refuses any new inode
unless it can reserve some dozens of blocks. Only a running worker gives room back. Needs root and mkfs.xfs
(Debian's xfsprogs).
"""

import _disks
from _nodes import CONTROL, address, main, status, until

CORPUS = "synthetic:samples=900,size=20000"


def case(nodes):
    disk, master = _disks.mount(nodes.root / "disk", "ext4" if CONTROL else "xfs", 320), address()
    try:
        folders = ["disk/w0", "w1", "w2"]
        nodes.master("m", master, "--corpus", CORPUS, "--workers", 3)
        nodes.sender("s", master, corpus=CORPUS)
        for folder in folders:
            nodes.start(
                folder[-2:],
                "reshuffle",
                "worker",
                "--name",
                folder[-2:],
                "--dir",
                nodes.root / folder,
                "--master",
                master,
            )
        for epoch in range(2):
            nodes.train(folders, epoch)
        nodes.kill("w0")
        _disks.fill(disk)
        nodes.start("w0")
        if until(lambda: nodes.log("w0").count("opened the store") == 2, 15):
            nodes.train(folders, 2)
            return True, "the worker restarted on the full disk, and the job went on"
        assert "too full" in nodes.log("w0"), nodes.log("w0")
        held, waits = (disk / "w0/reshuffle.data").stat().st_size, status(master)["next"]
        return (
            False,
            f"w0 waits for room while it holds {held} bytes for a slice of 6000000; blocked: {waits['blocked']}",
        )
    finally:
        _disks.unmount(disk)


_disks.isolate("mkfs.xfs", "mkfs.ext4")
main(case)
