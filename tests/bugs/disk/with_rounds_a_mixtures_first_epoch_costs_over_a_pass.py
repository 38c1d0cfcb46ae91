"""With `--rounds` and a `--repeat` above 1, the first epoch costs about 1.09 passes, and nothing foretells
it.

Promise S55: any epoch costs at most 1.05 passes, and where the first will cost more, `plan`, `up`,
`run` and the master say how much (docs/promises-in-detail.md).

Likely cause (not traced): a repeated band is filled in one round, and later rounds send its coded steps
on top, while `jump_passes` (crates/forecast/src/warning.rs) counts each sample once.

Control: the same job with a weight of 1.
"""

import time

from _job import CONTROL, Job, main, wait_for

CORPUS_BYTES = 3000 * 8000


def case(root):
    flags = [
        "--source",
        "a=synthetic:samples=2000,size=8000",
        "--source",
        "b=synthetic:samples=1000,size=8000,seed=1",
    ]
    job = Job(root / "run", 8, *flags, "--readers", 16, "--rounds", 8, *["--repeat", "b=3"] * (not CONTROL))
    job.train(0)
    job.train(1)
    time.sleep(1)
    first = wait_for(lambda: job.status()["epochs"], 30, "the first epoch in status")[0]
    passes = (first["link_bytes"] - first["abandoned_bytes"]) / CORPUS_BYTES
    warnings = [line for line in job.said().splitlines() if " pass" in line]
    return (
        passes <= 1.05 or bool(warnings),
        f"the first epoch cost {passes:.3f} passes, {first['repair_bytes']} bytes of repair; foretold: {warnings}",
    )


main(case)
