"""With an early start, the rest of an epoch of a mixture costs several passes, with no warning.

Promise: docs/promises-in-detail.md: "Any epoch costs at most 1.05 passes over the corpus from the moment
it is asked for".

Seen: with no fault, 8 workers behind a relay, and two sources of which the larger has --repeat 4. On empty
disks, trainers ask for epoch 3 from step 10 of 130, and start early.

Cause: `Director::is_over_a_pass` in crates/master/src/director/barrier.rs. No stream has a rest in reading
order, so each worker fetches its own part, and several fetch the same sample.

Control: a normal start.
"""

import time

from _rig import CONTROL, CannotJudge, main, until

NAMES, SIZE = [f"w{i}" for i in range(8)], 20_000


def trial(job):
    corpus_bytes = SIZE * (len(job.files("web", 160, SIZE)) + len(job.files("books", 480, SIZE)))
    sources = [f"--source={name}={job.root / name}" for name in ("web", "books")]
    (
        job.master(*sources, "--repeat", "books=4", "--workers", 8, "--readers", 16),
        job.sender(*sources),
        job.relay(),
    )
    for name in NAMES:
        job.worker(name)
    job.init(), job.epoch(3, NAMES, from_step=10, members=NAMES, early_start=not CONTROL)
    time.sleep(5)
    if not (epochs := until(lambda: job.status().get("epochs"), 10)):
        raise CannotJudge("`status` has no figures of the epoch")
    passes = epochs[0]["link_bytes"] / corpus_bytes
    return (
        passes > 1.05,
        f"the release cost {epochs[0]['link_bytes']} bytes on the link, which is {passes:.2f} passes over the corpus",
    )


main(trial)
