"""S65: on a full disk "the workers' copies of the record stay current", unless it copies on write. S83,
S33: a confirmed drop is never lost, also if the master's disk is wiped while workers keep theirs.

The workers' ext4 disk is full. `corpus drop` of 10,000 samples exits with 0, but no worker can save the
record that has it. The master's disk is then lost and the workers restart, and the next epoch has every
dropped sample. The control fills no disk.

Cause: `replace_header` (store/src/disk/folder.rs) relies on the spare file's blocks, but keeps no room to
grow into, and `overwrite` even cuts the file to its text. So a record that crosses a 4 KiB boundary cannot
be saved. The loss also takes the known leads/a_drop_that_a_worker_could_not_save_is_confirmed_and_lost. If
only that is fixed, these workers can never vote again, so this case accepts a refused drop only if the job
then goes on. Needs root.
"""

import random

import _disks
from _nodes import CONTROL, address, command, main, status, until

CORPUS = "synthetic:samples=120000,size=100"


def case(nodes):
    disk, master = _disks.mount(nodes.root / "disk", "ext4", 128), address()
    try:
        names = ["w0", "w1", "w2"]
        folders = [f"disk/{name}" for name in names]
        nodes.master("m", master, "--corpus", CORPUS, "--workers", 3, "--readers", 3, "--spare", 0)
        nodes.sender("s", master, corpus=CORPUS)
        for name in names:
            nodes.start(name, "reshuffle", "worker", "--name", name, "--dir", disk / name, "--master", master)
        for epoch in range(3):
            keys = [key for got in nodes.train(folders, epoch).values() for key in got["keys"]]
        dropped = set(random.Random(1).sample(keys, 10000))
        (nodes.root / "keys").write_text("\n".join(dropped))
        if not CONTROL:
            until(lambda: not _disks.fill(disk), 2)
        accepts = ["--on-disks-only"] * (
            "--on-disks-only" in command("corpus", master, "drop", "--help").stdout
        )
        is_confirmed = (
            command("corpus", master, "drop", "--keys", nodes.root / "keys", *accepts).returncode == 0
        )
        problem = until(lambda: [it["problem"] for it in status(master)["workers"] if it["problem"]], 2)
        if is_confirmed:
            nodes.kill("m", *names)
            nodes.wipe("m")
            (disk / "filler").unlink(missing_ok=True)
            for name in ["m", *names]:
                nodes.start(name)
        got = nodes.ask(folders, 3, 20)
        if errors := [it["text"] for it in got.values() if "error" in it]:
            return False, f"the job stands still: {errors[0]}"
        back = dropped.intersection(key for it in got.values() for key in it["keys"])
        return not (
            is_confirmed and back
        ), f"confirmed: {is_confirmed}; epoch 3 has {len(back)} dropped samples; status had said {problem}"
    finally:
        _disks.unmount(disk)


_disks.isolate("mkfs.ext4")
main(case)
