"""A job that loses most of its workers within one epoch, one after the other, goes on with the minority
unasked.

Promise: docs/promises.md: "Half of the workers or more are lost: The job waits, and removes nobody." In
0.2.0 an evicted worker kept its vote until the next release, so a minority of the last epoch's members
needed the operator's command.

Seen: three of five workers die after epoch 0, each once the one before has been evicted. Epoch 1 is
released to the other two. Its slices are right, and it has one membership, so this may be a choice that
the documents have yet to state.

Cause: crates/master/src/motions.rs, members_to_evict. Each eviction is now a ballot of its own, and the
next one needs only most of the members that it left. Nothing counts those of the last release.

Control: the same three die together.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reshuffle


def within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.2)


def judge(run):
    within(40, (run / "cluster.json").exists)
    nodes = [it for it in json.loads((run / "cluster.json").read_text())["nodes"] if it["role"] == "worker"]
    workers = [reshuffle.connect(it["socket"]) for it in nodes]

    def members():
        return json.loads(subprocess.check_output(["reshuffle", "status", run, "--json"]))["members"]

    def epoch(number, askers, timeout):
        with ThreadPoolExecutor(len(askers)) as pool:
            return next(iter(pool.map(lambda it: it.epoch(number, timeout=timeout), askers)))

    epoch(0, workers, 40)
    for node in nodes[2:]:
        os.kill(node["pid"], signal.SIGKILL)
        if "--control" not in sys.argv:
            within(10, lambda: node["name"] not in members())  # noqa: B023
    try:
        return 1, f"epoch 1 was released to {epoch(1, workers[:2], 12).members}, of five, with no command"
    except reshuffle.Timeout:
        return 0, f"the job waits, with the members {members()}"


with tempfile.TemporaryDirectory() as folder:
    root = Path(folder)
    (root / "corpus").mkdir()
    for i in range(200):
        (root / "corpus" / f"{i}.dat").write_bytes(os.urandom(1000))
    argv = [
        "reshuffle",
        "up",
        "--corpus",
        root / "corpus",
        "--dir",
        root / "run",
        "--workers",
        "5",
        "--evict-after",
        "5s",
    ]
    job = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        code, text = judge(root / "run")
    except Exception as error:
        code, text = 2, f"could not judge: {error!r}"
    finally:
        job.terminate()
        job.wait()
print(text)
sys.exit(code)
