"""Under `peers` with `--repeat b=1.5`, a job that begins at epoch 7 on empty disks sends over 1.05 passes.

Promise: "Any epoch costs at most 1.05 passes over the corpus" (docs/promises-in-detail.md).

Likely cause (not traced): the first leg has the end of one pass and all of the next (`stretches_by_leg`,
crates/plan/src/leg.rs), so senders send some samples to two workers.

Control: the job begins at epoch 0.
"""

from _job import CONTROL, Job, main, wait_for


def case(root):
    sources = [f"--source={it}=synthetic:samples=1000,size=20000,seed={seed}" for seed, it in enumerate("ab")]
    job = Job(root / "run", 5, *sources, "--readers", 10, "--repeat", "b=1.5", "--transport", "peers")
    job.train(0 if CONTROL else 7)
    first = wait_for(lambda: job.status()["epochs"], 30, "the first epoch in status")[0]
    passes = (first["link_bytes"] - first["abandoned_bytes"]) / 40e6
    return passes <= 1.05 or " pass" in job.said(), f"the epoch cost {passes:.3f} passes"


main(case)
