"""One job under `reshuffle run` whose source `web` is the folder `data`. A shell line runs between its two
epochs."""

import os
import pickle
import re

from _rig import CONTROL, Path, Process, begin, finish

ADD = "reshuffle corpus 127.0.0.1:7400 add"
TRAIN = """
import pickle, subprocess, sys, reshuffle
with reshuffle.connect() as worker:
    worker.epoch(0, timeout=40)
    add = subprocess.run(sys.argv[1], shell=True, capture_output=True, text=True)
    part = worker.epoch(1, timeout=40)
    with open("result", "wb") as file:
        pickle.dump((add.returncode, add.stderr, {key: bytes(it) for key, it in zip(part.keys, part)}), file)
"""


def enter():
    os.chdir(begin())
    os.mkdir("data")
    os.mkdir("new")


def add_and_read(*flags, line=f"cp -r new/. data && {ADD} web=data", may_refuse=False):
    """The line's exit code, what it said, and the next epoch's samples by key."""
    flags = ["--source", "web=data", "--manifest", "manifest", *flags]
    index = Process("reshuffle", "index", *flags)
    if index.wait(40) == 2 and may_refuse and not CONTROL:
        finish(0, f"refused: {index.last_line}")
    assert index.wait(0) == 0, index.output
    own = ["--job", "web", "--readers", 2, "--dir", "disk", "--port", 7400]
    job = Process("reshuffle", "run", *own, *flags, "--", "python", "-c", TRAIN, line)
    assert job.wait(80) == 0, job.output
    code, said, samples = pickle.loads(Path("result").read_bytes())
    assert code == 0 or (code == 2 and not CONTROL), said
    return code, " | ".join([*re.findall(r"the tokens are \w+", index.output), *said.splitlines()]), samples
