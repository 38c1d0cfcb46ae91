"""docs/promises.md, "a bad flag, folder, name or port": "One line with the cause and the remedy".

A worker whose --dir has a byte that is not UTF-8 (in any folder above it too) takes in its slice, and panics
when it hands that to a trainer, at every restart.

Cause: wire/src/local.rs:124 sends `PathBuf`s, which serde refuses unless they are UTF-8, and
wire/src/message.rs:87 expects success. `--control` uses UTF-8.
"""

import os
import sys

import reshuffle

from _rig import run


def case(job):
    job.write_corpus([1000] * 40)
    job.folders["w0"] = (
        job.root / os.fsdecode(b"caf\xc3\xa9" if "--control" in sys.argv else b"caf\xe9") / "disk"
    )
    job.begin(1)
    try:
        return job.is_right(job.epoch(0, 8)["w0"]), "the slice was read"
    except reshuffle.Error:
        status, panic = (
            job.nodes["w0"].poll(),
            [line for line in job.log("w0").splitlines() if "panicked" in line],
        )
        return status is not None and not panic, f"the worker's exit status is {status} {panic}"


run(case)
