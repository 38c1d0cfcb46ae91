"""A mixture that is resumed on new disks under its old master can cost about 1.07 passes, and not 1.05.

Cause: the first workers fetch while the others are still returning. See journal/workers-that-return-one-by-one.md.
"""

import shutil
import sys

from _job import CONTROL, Job, main, wait_for


def case(root):
    sources = [f"--source={it}=synthetic:samples=500,size=20000,seed={seed}" for seed, it in enumerate("ab")]
    transport = "peers" if "peers" in sys.argv else "relay"
    job = Job(
        root / "run",
        8,
        *sources,
        "--readers",
        24,
        "--repeat",
        "b=4",
        "--transport",
        transport,
        "--rate",
        "80Mbit",
    )
    if not CONTROL:
        job.train(0), job.train(1, discard=False)
        job.kill(*job.names)
        for name in job.names:
            shutil.rmtree(job.folder(name))
            job.start(name)
    job.train(1, from_step=10, members=job.names)
    job.train(2)
    wait_for(lambda: job.status()["epochs"][-1]["epoch"] == 2, 30, "epoch 2 in status")
    rest, after = [(it["link_bytes"] - it["abandoned_bytes"]) / 20e6 for it in job.status()["epochs"][-2:]]
    return max(rest, after) <= 1.05, f"the rest of epoch 1 cost {rest:.2f} passes, and epoch 2 {after:.2f}"


main(case)
