"""docs/promises.md, "a bad flag, folder, name or port": "One line with the cause and the remedy, and nothing
is lost."

If --dir holds a symbolic link named `lease`, as anybody can arrange under /tmp or a shared scratch folder,
the worker empties the file behind it and writes 8 bytes there, with its own rights.

Cause: store/src/disk/folder.rs:193 checks the type of every name but `lease`, and
cli/src/commands/worker.rs:70 follows the link with `File::create`. A folder that belongs to another user is
accepted too (worker.rs:112).
"""

import contextlib
import os

import reshuffle

from _rig import run

CONTENT = b"somebody's only copy\n" * 100


def case(job):
    job.write_corpus([1000] * 40)
    victim = job.root / "checkpoint.pt"
    victim.write_bytes(CONTENT)
    job.folder("w0").mkdir()
    (job.folder("w0") / "lease").symlink_to(victim)
    if os.getuid() == 0:
        os.chown(job.folder("w0"), 65534, 65534)
        os.lchown(job.folder("w0") / "lease", 65534, 65534)
    job.begin(1)
    with contextlib.suppress(reshuffle.Error):
        job.epoch(0, 5)
    return (
        victim.read_bytes() == CONTENT,
        f"a file outside the folder had {len(CONTENT)} bytes, and has {victim.stat().st_size}",
    )


run(case)
