"""An epoch begins on a sample that was damaged on disk before any trainer asked, if its last hash is under
5 s old.

Promise: "A worker never begins an epoch on data that fails per-sample hash checks."
docs/promises-in-detail.md, "Reading back", states this exception, so it is a choice and no slip. Reads are
still right.

Seen: at the release of epoch 1, a sample of the slice is not intact on the worker's disk. Its read has to
wait for a sender.

Cause: crates/worker/src/cache/pipeline/checks, Trust::trusted_from. The read-back leaves out samples that
were hashed within --trust-hashes-for, which is 5 s by default.

Control: the same damage, but trainers ask 7 s later.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reshuffle


def until(condition):
    deadline = time.monotonic() + 40
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the job did not get so far")
        time.sleep(0.05)


def judge(root, samples):
    until((root / "run/cluster.json").exists)
    nodes = [
        it for it in json.loads((root / "run/cluster.json").read_text())["nodes"] if it["role"] == "worker"
    ]
    workers, data = [reshuffle.connect(it["socket"]) for it in nodes], Path(nodes[0]["dir"], "reshuffle.data")

    def epoch(number):
        with ThreadPoolExecutor(len(workers)) as pool:
            return next(iter(pool.map(lambda it: it.epoch(number, timeout=40), workers)))

    had = set(epoch(0).keys)
    listed = subprocess.check_output(
        ["reshuffle", "slice", root / "run", "--epoch", "1", "--worker", nodes[0]["name"]]
    )
    coming, before = (
        [samples[key] for key in map(json.loads, listed.splitlines()) if key not in had],
        time.monotonic(),
    )
    until(lambda: all(map(data.read_bytes().__contains__, coming)))
    time.sleep(1)
    stored = data.read_bytes()
    with data.open("r+b", buffering=0) as file:
        for sample in coming:
            os.pwrite(file.fileno(), bytes([sample[0] ^ 1]), stored.index(sample))
        os.fsync(file.fileno())
    if time.monotonic() - before > 4:
        return 2, "the machine is too slow to judge"
    time.sleep(7 * ("--control" in sys.argv))
    part, stored = epoch(1), data.read_bytes()
    damaged = sum(sample not in stored for sample in coming)
    wrong = sum(part[i] != samples[key] for i, key in enumerate(part.keys))
    return int(
        bool(damaged or wrong)
    ), f"at the release {damaged} of {len(coming)} damaged samples were not mended; {wrong} reads were wrong"


with tempfile.TemporaryDirectory() as folder:
    root, samples = Path(folder), {f"{i}.dat": os.urandom(4096) for i in range(400)}
    (root / "corpus").mkdir()
    for key, sample in samples.items():
        (root / "corpus" / key).write_bytes(sample)
    job = subprocess.Popen(
        [
            "reshuffle",
            "up",
            "--corpus",
            root / "corpus",
            "--dir",
            root / "run",
            "--workers",
            "4",
            "--transport",
            "peers",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        code, text = judge(root, samples)
    except Exception as error:
        code, text = 2, f"could not judge: {error!r}"
    finally:
        job.terminate()
        job.wait()
print(text)
sys.exit(code)
