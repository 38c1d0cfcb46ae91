"""docs/promises.md, "The barrier": "An epoch is released once every member has asked for it and holds its
slice", and trainers get it.

A slice whose listing (key + about 42 bytes a sample) passes 256 MiB is released and never handed over: the
worker hangs up, and the trainer asks again for ever. Here: one machine, 2.6 million token windows.

Cause: node/src/worker/trainers/mod.rs:227 queues all pages at once, and shell/src/outgoing.rs:64 cuts a link
with 256 MiB unsent before any is written. `--control` takes a slice just below that.
"""

import random
import sys

import reshuffle

from _rig import run, wait_for

SAMPLES, WINDOW = 2_000_000 if "--control" in sys.argv else 2_600_000, 16
SHARD = "fineweb-edu/sample-100BT/tokenized/gpt2/train/shard-00000-of-00001.bin"


def case(job):
    (job.corpus / SHARD).parent.mkdir(parents=True)
    (job.corpus / SHARD).write_bytes(random.Random(0).randbytes(SAMPLES * WINDOW * 2))
    job.begin(1, selection=["--format", "tokens", "--window", WINDOW, "--token-bytes", 2])
    worker = job.connect("w0")

    def ask(timeout):
        try:
            return worker.epoch(0, timeout, progress=False)
        except reshuffle.Timeout as error:
            return error

    ask(0)
    assert wait_for(lambda: (known := worker.job()) and known.epoch == 0, 80), "epoch 0 was not released"
    part = ask(30)
    if isinstance(part, reshuffle.Timeout):
        return False, f"epoch 0 is released and the worker holds all {SAMPLES} samples, but: {part}"
    return len(part) == SAMPLES and len(part[-1]) == WINDOW * 2, f"the trainer got {len(part)} samples"


run(case)
