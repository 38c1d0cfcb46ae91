"""docs/promises.md: a fault or a small disk "may cost time"; docs/sizing.md: a worker with less than the
spare "is sent more of its slice plain".

A worker's exceptions to the layout go to the master as one message, at 5 bytes a sample. Beyond 6.7 million
it is over the 32 MiB that a message may have, the master hangs up, and the worker dials and sends it again
for ever. Here: 16 million samples, and a --disk of half the layout.

Cause: node/src/worker/needs.rs:103, wire/src/message.rs:16. Takes about 4 GB of memory and 1 GB of disk;
`--control` has 12 million samples.
"""

import contextlib
import random
import sys
import time

import reshuffle

from _rig import run, wait_for

SAMPLES = 12_000_000 if "--control" in sys.argv else 16_000_000


def case(job):
    (job.corpus / "t.bin").write_bytes(random.Random(0).randbytes(SAMPLES * 8))
    job.begin(
        3,
        "--scheme",
        "structured",
        selection=["--format", "tokens", "--window", 4, "--token-bytes", 2],
        start_workers=False,
    )
    job.kill("s0")  # no sample need flow
    for name in "w0", "w1":
        job.worker(name, "--disk", SAMPLES * 4)
    for name in "w0", "w1":
        with contextlib.suppress(reshuffle.Timeout):
            job.connect(name).epoch(0, 0, progress=False)

    def cuts():
        return job.command("status", "--json").count("w0 disconnected")

    def has_planned():
        return time.sleep(0.5) or cuts() or job.worker_status("w0").get("slice_samples")

    assert wait_for(has_planned, 80), "the worker has made no plan yet"
    time.sleep(10)
    return cuts() < 3, f"with no fault, the master has cut w0 off {cuts()} times in 10 s"


run(case)
