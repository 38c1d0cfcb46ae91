"""docs/run.md: "A new machine takes a lost one's name. So with as many machines as before the slices are the
same, and a checkpoint resumes as it is." Not if the replacement's --dir holds an older launch on the same
corpus and seed, as on any shared cluster: it keeps that name, the membership changes, and the checkpoint
raises StateMismatch. Launching again does not help.

Cause: launch/rendezvous/assignment.rs:50 counts as a survivor any machine that ever had the job, and not only
those of the last launch. `control` empties its disk.
"""

import shutil
import sys
from pathlib import Path

from _rig import judge, within

SCRIPT = """
import json, os, sys, reshuffle.torch
dataset = reshuffle.torch.Dataset(tail="pad")
if os.path.exists("state.json"):
    dataset.load_state_dict(json.load(open("state.json")))
dataset.set_epoch(0)
print("members", dataset.part.members, "left", len(dataset), flush=True)
if os.uname().nodename == "a":
    json.dump(dataset.state_dict(consumed=20), open("new-state.json", "w"))
"""


def case(site):
    def launch(hosts):
        runs = site.launch(hosts, command=[sys.executable, "-c", SCRIPT])
        assert within(50, lambda: all(run.code is not None for run in runs)), "the launch did not end"
        return runs

    site.train(earlier := site.launch("abc"), 0)  # Some earlier experiment.
    for run in earlier:
        run.tell("exit 0")
    assert within(20, lambda: all(run.code == 0 for run in earlier))
    assert [run.code for run in launch("ab")] == [0, 0]
    Path("new-state.json").rename("state.json")
    if "control" in sys.argv:
        shutil.rmtree("disk-c")
    a, c = launch("ac")  # b is lost, and c replaces it.
    error = [line for line in a.log.read_text().splitlines() if "StateMismatch:" in line]
    return (a.code, c.code) == (0, 0) and a.said(
        "left 40"
    ), f"on two machines again, the exit codes are {a.code}, {c.code}; {str(error)[:130]}"


judge(case)
