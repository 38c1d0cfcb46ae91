"""A Stream with laggards="skip" hangs for good if one rank's prefetcher holds two batches more than
another's.

Promise: docs/packing.md, under "skip": "put prefetchers around it", and the skipped samples "are the same
in every run". Every rank here trains on equally many batches, and none is filtered out.

Seen: two ranks, with a plain generator that reads 1 batch ahead on one and 3 on the other, as one with a
budget of bytes would. Neither finishes its first step. One waits in the stream, and its log blames a
filter. The other waits in all_reduce.

Cause: python/reshuffle/torch/_stream/laggards.py, Meetings.leading_epoch, called by Stream._batches. A
rank begins batch n + 1 only when every rank has made batch n, where n is any multiple of 1 to 32. The
meeting has no slack, and a rank that is in a collective call makes no batch. So a larger corpus only puts
the hang off, to batch 32 at the latest.

Control: both read 3 ahead.
"""

import collections
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

STEPS, STILL_S, START_S = 50, 35, 60


def prefetch(pairs, depth):
    queue = collections.deque()
    for pair in pairs:
        queue.append(pair)
        if len(queue) > depth:
            yield queue.popleft()


def train(root, rank, depth):
    import numpy
    import torch
    import torch.distributed as dist

    import reshuffle
    import reshuffle.torch

    dist.init_process_group("gloo", init_method=f"file://{root}/group", rank=rank, world_size=2)
    dataset = reshuffle.torch.Dataset(tail="uneven", transform=lambda key, data: numpy.frombuffer(data, "u1"))
    stream = reshuffle.torch.Stream(dataset, reshuffle.pack(length=64, batch_size=2), laggards="skip")
    (root / f"steps{rank}").write_text("0")
    for step, (batch, mark) in zip(range(1, STEPS + 1), prefetch(stream.marked(), depth), strict=False):
        dist.all_reduce(torch.tensor(float(batch.sum())))
        stream.commit(mark)
        (root / f"steps{rank}").write_text(str(step))
    time.sleep(STILL_S + START_S)


def main(root, processes):
    (root / "corpus").mkdir()
    for i in range(400):
        (root / "corpus" / f"{i}.dat").write_bytes(os.urandom(100))
    log = (root / "log").open("w")
    processes.append(
        subprocess.Popen(
            ["reshuffle", "up", "--corpus", root / "corpus", "--dir", root / "run", "--workers", "2"],
            stdout=log,
            stderr=log,
        )
    )
    deadline = time.monotonic() + START_S
    while not (root / "run/cluster.json").exists():
        if time.monotonic() > deadline or processes[0].poll() is not None:
            return 2, "the job did not start"
        time.sleep(0.1)
    sockets = [
        it["socket"]
        for it in json.loads((root / "run/cluster.json").read_text())["nodes"]
        if it["role"] == "worker"
    ]
    for rank, depth in enumerate([3 if "--control" in sys.argv else 1, 3]):
        environment = os.environ | {"RESHUFFLE_SOCKET": sockets[rank], "GLOO_SOCKET_IFNAME": "lo"}
        processes.append(
            subprocess.Popen(
                [sys.executable, __file__, "--rank", root, str(rank), str(depth)],
                env=environment,
                stdout=log,
                stderr=log,
            )
        )
    seen, deadline = [], time.monotonic() + START_S
    while time.monotonic() < deadline:
        time.sleep(0.2)
        steps = [int(it.read_text() or 0) for it in sorted(root.glob("steps*"))]
        if steps == [STEPS] * 2:
            return 0, f"both ranks took all {STEPS} steps"
        if any(it.poll() is not None for it in processes):
            return 2, f"a process ended: {(root / 'log').read_text().splitlines()[-1]}"
        if len(steps) == 2 and steps != seen:
            seen, deadline = steps, time.monotonic() + STILL_S
    if not seen:
        return 2, "the ranks did not start"
    return (
        1,
        f"the ranks have stood at steps {seen} of {STEPS} for {STILL_S} s: {(root / 'log').read_text().splitlines()[-1]}",
    )


if sys.argv[1:2] == ["--rank"]:
    train(Path(sys.argv[2]), *map(int, sys.argv[3:]))
else:
    with tempfile.TemporaryDirectory() as folder:
        started = []
        try:
            code, text = main(Path(folder), started)
        except Exception as error:
            code, text = 2, f"could not judge: {error!r}"
        finally:
            for process in reversed(started):
                process.terminate()
                process.wait()
    print(text)
    sys.exit(code)
