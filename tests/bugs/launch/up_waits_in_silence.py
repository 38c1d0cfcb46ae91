"""docs/promises.md: "a bad flag, folder, name or port: one line with the cause and the remedy". If a job's
`masters` folder is gone and `up` is given another seed, the workers' folders belong to another job. `up` then
waits for ever and prints nothing.

Cause: the workers get `WrongJob` and stay, and cluster/mod.rs:166 awaits them with no end. `control` keeps
the seed.
"""

import shutil
import subprocess
import sys
from pathlib import Path

import reshuffle

from _rig import judge, within


def case(site):
    def up(seed):
        line = f"reshuffle up --corpus corpus --dir job --workers 1 --seed {seed}"
        return subprocess.Popen(line.split(), stderr=open(f"up-{seed}.log", "w"))

    first = up(1)
    assert within(20, Path("job/cluster.json").exists)
    reshuffle.connect("job/workers/w0/worker.sock").epoch(0, 20)
    first.terminate()
    first.wait()
    shutil.rmtree("job/masters")
    seed = 1 if "control" in sys.argv else 2
    second = up(seed)
    said = within(30, Path(f"up-{seed}.log").read_text)
    return bool(said), f"within 30 s `up` printed {said[:100]!r}; its exit code is {second.poll()}"


judge(case)
