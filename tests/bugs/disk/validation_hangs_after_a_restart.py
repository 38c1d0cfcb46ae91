"""docs/promises.md: a validation part "can be read at any time". With no spare, a worker that is killed in
the middle of a large validation sample, before any epoch is asked for, never completes its part:
`validation()` waits for ever. With no goal, node/src/worker/epoch.rs:321 and plan/src/disk_plan/budget.rs:63
fix the budget at the length that the data file had reached, so it no longer grows as the true sizes are
learnt. Simulation seed 1257130381. `--control` leaves out the kill.
"""

import random
import sys
import time

import reshuffle

from _rig import run, wait_for


def case(job):
    job.write_corpus([1000] * 8)
    split = {f"val{n}": random.Random(n).randbytes(10_000_000 + 100_000 * n) for n in range(4)}
    for key, sample in split.items():
        (job.corpus / key).write_bytes(sample)
    job.begin(1, "--spare", 0, "--rate", "40Mbit", selection=("--validation", "val*"))
    data = job.folder("w0") / "reshuffle.data"
    # The file grows past the least that the part can weigh as the second sample begins to arrive.
    assert wait_for(lambda: data.exists() and data.stat().st_size > 40_050_000, 30), "the fetch never began"
    if "--control" not in sys.argv:
        job.kill("w0")
        job.worker("w0")
    began = time.monotonic()
    try:
        part = job.connect("w0").validation(timeout=45)
    except reshuffle.Timeout as error:
        return (
            False,
            "no validation part after 45 s, where it takes about 10; "
            f"the data file stays at {data.stat().st_size} bytes: {error}",
        )
    return dict(
        zip(part.keys, part, strict=False)
    ) == split, f"the part came in {time.monotonic() - began:.0f} s"


run(case)
