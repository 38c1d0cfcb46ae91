"""docs/run.md says that `run` leaves nothing of its own running. It also SIGKILLs, with no SIGTERM or word,
every child that its process had BEFORE it was `run`: a shell's `2> >(gzip > log.gz)`, or the uploader in
`upload & exec reshuffle run ...`. Here the training log is lost, and `run` exits with 0.

Cause: launch/keeper.rs:92 ends all children but the nodes, with a grace of zero. `control` runs the same
lines with `env` in place of `reshuffle run`.
"""

import gzip
import os
import sys
from pathlib import Path

from _rig import judge, sh, within


def case(site):
    run = "env" if "control" in sys.argv else "reshuffle run --corpus corpus --dir disk --"
    Path("logged.sh").write_text(f"{run} sh -c 'echo loss 0.25' > >(gzip > train.gz)\n")
    Path("entry.sh").write_text(f"(sleep 3; touch uploaded) &\nexec {run} true\n")
    sh("bash logged.sh; bash entry.sh")
    is_uploaded = within(6, lambda: os.path.exists("uploaded"))
    log = gzip.decompress(Path("train.gz").read_bytes())
    return (
        is_uploaded and log == b"loss 0.25\n",
        f"the log holds {log!r}; the script's own background task finished: {is_uploaded}",
    )


judge(case)
