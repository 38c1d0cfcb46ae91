"""Promised: "A worker never begins an epoch on data that fails per-sample hash checks" (docs/promises.md
promises less: "since the release before").

Under peers the next slice arrives as training begins, and is not hashed again however long that lasts. Damage
done meanwhile is released, and reads stall on it: with the sender away they hang. The bytes that are read are
always right.

Cause: crates/node/src/worker/cache/checks.rs:3 counts a hash on arrival for the whole round.

Control: `control`.
"""

import sys
import threading
import time

import reshuffle

from _rig import run


def case(job):
    workers = ["w0", "w1", "w2"]
    job.make_corpus([50_000] * 300)
    job.start("head", "master", "m0", "--workers", 3, "--transport", "peers")
    job.start("head", "sender", "s0")
    for name in workers:
        job.start("far", "worker", name)
    assert job.epoch(0, workers, timeout=30)
    time.sleep(5)  # epoch 1 arrives
    data = job.root / "w0/reshuffle.data"
    if not sys.argv[1:]:
        with open(data, "r+b") as file:
            file.write(bytes(data.stat().st_size))
    time.sleep(20)  # trainers train
    handles, parts = [reshuffle.connect(job.root / name / "worker.sock") for name in workers], {}
    threads = [
        threading.Thread(target=lambda i=i: parts.update({i: handles[i].epoch(1, 40, progress=False)}))
        for i in range(3)
    ]
    for it in threads:
        it.start()
    for it in threads:
        it.join()
    on_disk, keys = data.read_bytes(), list(parts[0].keys)
    damaged = sum(
        job.samples[key][:1000] not in on_disk and job.samples[key][-1000:] not in on_disk for key in keys
    )
    return (
        not damaged,
        f"w0 began epoch 1 with {damaged} of {len(keys)} samples damaged on its disk, 20 s after the damage",
    )


run(case)
