"""docs/monitoring.md, "When the job waits for you": "The cause and the remedy are in `status` ... and in what
waiting trainers are told."

Workers are added, and one is restarted with a --disk that suits the new membership and still holds the
released slice, but not its validation part too. Its trainer waits for ever "for a sender to supply validation
samples", and `status` shows no problem.

Cause: plan/src/disk_plan/room.rs:71 holds the fetch back, and node/src/worker/event_loop/report.rs:46
compares --disk with the released slice alone. `--control` has a --disk that holds both.
"""

import sys

import reshuffle

from _rig import run


def case(job):
    job.write_corpus([10_000] * 480, key=lambda number: f"{'val' if number % 6 == 0 else 'train'}{number}")
    job.begin(2, selection=["--validation", "val*"])
    job.epoch(0)  # a slice is 2 MB, and a part 0.4
    job.worker("w2")
    job.worker("w3")
    job.command("members", "add", "w2", "w3")
    job.kill("w0")
    job.worker("w0", "--disk", 2600000 if "--control" in sys.argv else 2200000)
    try:
        return job.is_right(job.connect("w0").validation(12)), "the part was read"
    except reshuffle.Error as error:
        problem = job.worker_status("w0")["problem"]
        return "--disk" in str(error), f"`status` has problem={problem}, and the trainer is told: {error}"


run(case)
