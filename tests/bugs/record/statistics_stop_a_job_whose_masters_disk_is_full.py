"""S64, S65: a full disk never deadlocks a job that has room for "the master's record twice", and a master
can restart on one.

Another program fills the master's disk, which has both copies of its record. Some seventy epochs later the
job stops for good, and `status` no longer answers: the master steps down twice a second. Members and
corpus never changed, and what must be saved is under 300 bytes, as the workers' copies show. The control
fills no disk. One may hold that "the record" is its final 0.7 MB.

Cause: job.json also holds the logbook, with the figures of up to 2,000 epochs. Those use up the 16 KiB of
padding (shell/src/ledger/double_buffer.rs), and a save that finds no room is not tried with fewer of them.
Needs root.
"""

from concurrent.futures import ThreadPoolExecutor

import _disks
from _nodes import CONTROL, CORPUS, address, main, status

import reshuffle


def case(nodes):
    disk, master = _disks.mount(nodes.root / "disk", "ext4", 32), address()
    try:
        names = ["w0", "w1", "w2"]
        nodes.start(
            "m",
            "reshuffle",
            "master",
            "--dir",
            disk / "m",
            "--listen",
            master,
            "--transport",
            "peers",
            "--corpus",
            CORPUS,
            "--workers",
            3,
        )
        nodes.sender("s", master)
        for name in names:
            nodes.worker(name, master)
        workers, pool = (
            [reshuffle.connect(nodes.root / name / "worker.sock") for name in names],
            ThreadPoolExecutor(3),
        )
        for epoch in range(250):
            if epoch == 2 and not CONTROL:
                _disks.fill(disk)
            try:
                list(pool.map(lambda worker: list(worker.epoch(epoch, 10, progress=False)), workers))  # noqa: B023
            except reshuffle.Timeout as error:
                assert "No space left" in nodes.log("m"), error  # noqa: PT017
                return False, f"{error}; status answers: {status(master) is not None}"
        return True, "250 epochs were released"
    finally:
        _disks.unmount(disk)


_disks.isolate("mkfs.ext4")
main(case)
