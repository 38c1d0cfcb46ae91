"""docs/run.md: "If `run` takes each machine for the only one, making the dataset raises `MembershipMismatch`,
which names the flags to give." Not if the machines were launched together before: they keep their distinct
names, w0 and w1, so nothing is raised, and an elastic dataset waits for ever in `set_epoch` on every rank.

Cause: python/reshuffle/torch/_ranks.py:82 compares only ranks whose workers have one name. `control` leaves
out the first launch.
"""

import sys
from pathlib import Path

from _rig import TORCHRUN, judge, within

SCRIPT = """
import torch.distributed as dist, reshuffle.torch
dist.init_process_group("gloo")
dataset = reshuffle.torch.Dataset(tail="pad", elastic=True)
print("the dataset is made", flush=True)
dataset.set_epoch(1)
"""


def case(site):
    if "control" not in sys.argv:
        site.train(first := site.launch("ab"), 0)
        for run in first:
            run.tell("exit 0")
        assert within(20, lambda: [run.code for run in first] == [0, 0])
    Path("train.py").write_text(SCRIPT)
    Path("train.sh").write_text(f"{' '.join(TORCHRUN)} --nnodes 2 --master-addr a --node-rank $1 train.py\n")
    runs = [site.run(host, command=["sh", "train.sh", rank]) for rank, host in enumerate("ab")]

    def is_told():
        return all(run.said("MembershipMismatch") for run in runs)

    assert within(60, lambda: is_told() or runs[0].said("the dataset is made")), "torchrun did not start"
    return (
        within(40, is_told),
        f"the ranks raised MembershipMismatch within 40 s: {is_told()}; "
        f"exit codes {[run.code for run in runs]}",
    )


judge(case)
