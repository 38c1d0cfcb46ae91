"""With `--rounds` under `grid`, a jump to another epoch costs about 1.25 passes, and nothing foretells it.

Promise: "Any epoch costs at most 1.05 passes over the corpus from the moment it is asked for", and "where
a jump or the first epoch will cost more than 1.05, `plan`, `up`, `run` and the master say how much"
(docs/promises-in-detail.md).

Seen: 24 workers, samples of 8 kB each, `--rounds 8 --spare 1`, default disks, no loss and no fault.
Trainers go back from epoch 3 to epoch 1, as after a restart from a checkpoint. That epoch costs about 1.25
passes, without what was abandoned.

Cause: the first round of a jump is a fill, which sends the whole layout plain: nearly all of the corpus.
But most bands stand before their tick then, so the other R - 1 rounds send their coded steps on top
(`ShareBuilder::add`, crates/plan/src/grid_layout/worker.rs). `jump_passes`
(crates/forecast/src/warning.rs) counts each sample once.

Control: the same job and jump with `--rounds 1`.
"""

import time

from _job import CONTROL, Job, main, wait_for

SAMPLES, SIZE = 6000, 8000


def case(root):
    flags = ["--corpus", f"synthetic:samples={SAMPLES},size={SIZE}", "--readers", 24, "--spare", 1]
    job = Job(root / "run", 24, *flags, "--rounds", 1 if CONTROL else 8)
    for epoch in range(4):
        job.train(epoch)
    time.sleep(3)
    job.train(1)
    jump = wait_for(lambda: job.status()["epochs"][4:], 30, "the jump to show in status")[0]
    passes, is_foretold = (
        (jump["link_bytes"] - jump["abandoned_bytes"]) / (SAMPLES * SIZE),
        "a jump costs" in job.said(),
    )
    return (
        passes <= 1.05 or is_foretold,
        f"the jump cost {passes:.2f} passes, with {jump['fetch_bytes']} bytes fetched; foretold: {is_foretold}",
    )


main(case)
