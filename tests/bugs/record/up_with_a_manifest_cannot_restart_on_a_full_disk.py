"""S64, S65: a full disk never deadlocks a job that has room for its slices, and a restart needs no free
block.

`up --manifest` is stopped, another program fills its ext4 disk, and the same line exits with 2: "cannot
copy the manifest into the job's folder", which has that very manifest. The control leaves --manifest out:
the job restarts, and its workers give room back.

Cause: `RunFolder::index` (cli/src/cluster/folder.rs) calls `keep` at every start, even if its own copy is
the same. Needs root.
"""

import os

import _disks
from _nodes import CONTROL, command, main, until


def case(nodes):
    disk, corpus, manifest = (
        _disks.mount(nodes.root / "disk", "ext4", 128),
        nodes.root / "corpus",
        nodes.root / "manifest",
    )
    try:
        corpus.mkdir()
        for number in range(300):
            (corpus / f"a{number}x").write_bytes(os.urandom(50000))
        assert command("index", corpus, "--manifest", manifest).returncode == 0
        line = [
            "reshuffle",
            "up",
            "--dir",
            disk / "run",
            "--corpus",
            corpus,
            "--workers",
            3,
            *["--manifest", manifest] * (not CONTROL),
        ]
        for epoch, name in enumerate(["first", "second"]):
            nodes.start(name, *line)
            up = nodes.running[name]
            until(lambda: "trainers connect" in nodes.log(name) or up.poll() is not None, 20, "up")  # noqa: B023
            if epoch and up.poll() is not None:
                return False, f"up exits with {up.poll()}: {nodes.log(name).strip()}"
            nodes.train([f"disk/run/workers/w{number}" for number in range(3)], epoch)
            up.terminate()
            up.wait(20)
            _disks.fill(disk)
        return True, "the job restarted on the full disk"
    finally:
        _disks.unmount(disk)


_disks.isolate("mkfs.ext4")
main(case)
