"""B4, S31, S109: a master can be lost even with its disk, and started again. A damaged record is restored
from the workers.

One sector under job.json cannot be read. Each start of the master then exits with 2, which tells
supervisors not to start it again, and names no remedy. Workers outlive the same in their record. The
control overwrites that sector with garbage, and the job goes on.

Cause: `FileLedger::load` (shell/src/ledger/file.rs) sets a record aside only on InvalidData, and never on
an EIO that lasts. Needs root and /dev/fuse, and to be run from the project's root, for
tests/faults/device.py.
"""

import os
import runpy

import _disks
from _nodes import CONTROL, CORPUS, address, main, status, until


def case(nodes):
    disk, master, names = nodes.root / "disk", address(), ["w0", "w1", "w2"]
    with runpy.run_path("tests/faults/device.py")["Device"](disk) as device:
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
        nodes.train(names, 0)
        nodes.kill("m")
        if CONTROL:
            (disk / "m/job.json").write_bytes(os.urandom(4096))
        else:
            device.spoil(disk / "m/job.json", 0)
        nodes.start("m")
        until(lambda: nodes.running["m"].poll() is not None or status(master), 20)
        if (code := nodes.running["m"].poll()) is not None:
            return False, f"the master exits with {code}: {nodes.log('m').splitlines()[-1]}"
        nodes.train(names, 1)
        nodes.kill("m")
        return True, "the job went on"


_disks.isolate("mkfs.ext4")
main(case)
