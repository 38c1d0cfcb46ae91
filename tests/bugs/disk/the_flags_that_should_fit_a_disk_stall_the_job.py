"""The `--rounds` that the error of a small `--disk` names do not fit if sizes are uneven, and the job
stops in mid-epoch.

Promise: "If `--disk` is too small for a slice, the error names the flags that would fit", and with rounds
"a disk needs 2 / R slices and the spare" (docs/grid.md). "A job that is impossible from its start fails at
once" (docs/promises-in-detail.md).

Seen: 8 workers, 1,000 samples of log-normal sizes (sigma 1), a `--disk` of a fifth of a slice. `up`
advises `--readers 8 --rounds 10 --spare 0`. That job starts, and in epoch 1 waits for good. `status` then
advises to "begin a job with" the very flags that it has.

Cause: `JobSpec::flags_that_fit` and `least_disk` (crates/plan/src/job.rs) go by the mean round. A round of
few samples can weigh over twice that, and `EpochState::disk_shortfall` (crates/worker/src/epoch.rs) then
refuses it, though reads could fetch its samples in turn.

Control: the same with samples of one size.
"""

import re

from _job import CONTROL, Job, Refused, main


def case(root):
    corpus = f"synthetic:samples=1000,size=4000,sigma={0 if CONTROL else 1}"
    flags = ["--corpus", corpus, "--disk", 100_000, "--transport", "peers"]
    try:
        Job(root / "refused", 8, *flags)
        raise AssertionError("a disk of a fifth of a slice was accepted")
    except Refused as error:
        advice = re.search("begin a job with (.*)", str(error))
    if not advice:
        return True, "no flags were advised"
    job = Job(root / "run", 8, *flags, *advice[1].split())
    for epoch in range(12):
        got = job.on_each(lambda name: job.read(name, epoch), seconds=30)  # noqa: B023
        if not all(isinstance(it, list) for it in got.values()):
            blocked = job.status()["next"]["blocked"]
            assert blocked, got
            return False, f"with the advised {advice[1]}, epoch {epoch} stops: {blocked}"
    return True, f"with the advised {advice[1]}, 12 epochs ran"


main(case)
