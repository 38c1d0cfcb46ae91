"""Under `peers`, an early start sends a source with a --repeat above 1 across the link once for each
worker that reads it.

Promise: docs/promises-in-detail.md: in an early start "its slices, their order and the link bytes are as
without it", and "any epoch costs at most 1.05 passes over the corpus"; where the first will cost more,
"`plan`, `up`, `run` and the master say how much". README.md: the data crosses the link only once.

Seen: with no fault, 8 workers, the transport that `reshuffle run` has by default, and two sources of which
the larger has --repeat 4. With a normal start the first epoch costs about 1.0 passes. With
`early_start=True` it costs about 2.7, and the master gives no warning.

Cause: `Director::leg_for` in crates/master/src/director/legs.rs. A normal first epoch is split into a
stream of each sample once and an exchange of the repeats (`Leg::REPEATS`). `may_split` is false in an
early start, so the `Owners` stream, which is unicast, carries every draw.

Control: the same job and reads with `early_start=False`.
"""

from _rig import CONTROL, CannotJudge, main, until

NAMES, SIZE = [f"w{i}" for i in range(8)], 20_000


def trial(job):
    corpus_bytes = SIZE * (len(job.files("web", 160, SIZE)) + len(job.files("books", 480, SIZE)))
    sources = [f"--source={name}={job.root / name}" for name in ("web", "books")]
    (
        job.master(*sources, "--repeat", "books=4", "--workers", 8, "--readers", 16, "--transport", "peers"),
        job.sender(*sources),
    )
    for name in NAMES:
        job.worker(name)
    job.init(), job.epoch(0, NAMES, early_start=not CONTROL), job.epoch(1, NAMES)
    if not (epochs := until(lambda: job.status().get("epochs"), 10)) or epochs[0]["epoch"] != 0:
        raise CannotJudge("`status` has no figures of epoch 0")
    passes = epochs[0]["link_bytes"] / corpus_bytes
    return (
        passes > 1.05,
        f"epoch 0 cost {epochs[0]['link_bytes']} bytes on the link, which is {passes:.2f} passes over the corpus",
    )


main(trial)
