"""What a long slice costs the trainers of one machine, in time and memory.

    pip install . && python benchmarks/long_slice.py

One worker holds the slice. In each epoch its ranks ask for it, read every key, and read some samples.
"""

import argparse
import multiprocessing
import os
import sys
import tempfile
import time
from collections.abc import Iterable
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path

import reshuffle

sys.path.append(str(Path(__file__).parent.parent / "tests"))
from cluster import Cluster

READ_ONE_IN = 100


def megabytes(pid: int | str, *fields: str) -> float:
    lines = map(str.split, Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines())
    return sum(int(line[1]) for line in lines if line[0][:-1] in fields) * 1024 / 1e6


def list_megabytes(pids: Iterable[int]) -> float:
    """Of the files in memory that these processes have open, whether mapped or not."""
    sizes = {}
    for descriptor in (path for pid in pids for path in Path(f"/proc/{pid}/fd").iterdir()):
        with suppress(FileNotFoundError):
            if os.readlink(descriptor).startswith("/memfd:"):
                sizes[descriptor.stat().st_ino] = descriptor.stat().st_size
    return sum(sizes.values()) / 1e6


def train(socket: str, rank: int, ranks: int, pipe: Connection) -> None:
    worker = reshuffle.connect(socket, local_rank=rank, local_ranks=ranks)
    before = megabytes("self", "Anonymous")
    for epoch in iter(pipe.recv, None):
        began = time.monotonic()
        part = worker.epoch(epoch, progress=False)
        handed_over = time.monotonic()
        reshuffle.Slice.reopen(socket, part.lease)[rank]
        reopen_s, keys = time.monotonic() - handed_over, part.keys
        for count, position in enumerate(range(rank, len(part), ranks)):
            if not keys[position] or (count % READ_ONE_IN == 0 and not part[position]):
                raise RuntimeError(f"position {position} is empty")
        pipe.send((handed_over - began, reopen_s, megabytes("self", "Anonymous") - before))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--samples", type=int, default=2_000_000)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--train-s", type=float, default=5)
    args = parser.parse_args()

    context, corpus = multiprocessing.get_context("spawn"), f"synthetic:samples={args.samples},size=200"
    with tempfile.TemporaryDirectory() as folder, Cluster(corpus, Path(folder, "run"), 1) as cluster:
        pipes, pids = [], [cluster.nodes["w0"]["pid"]]
        for rank in range(args.ranks):
            pipe, theirs = context.Pipe()
            arguments = cluster.socket("w0"), rank, args.ranks, theirs
            (process := context.Process(target=train, args=arguments, daemon=True)).start()
            theirs.close()
            pipes.append(pipe)
            pids.append(process.pid)
        print(
            "epoch | after the release, s | a new process, s | a rank, MB | worker, MB | lists, MB | all, MB"
        )
        for epoch in range(args.epochs):
            for pipe in pipes:
                pipe.send(epoch)
            asked_s, reopen_s, own = map(max, zip(*[pipe.recv() for pipe in pipes], strict=True))
            time.sleep(args.train_s)
            late_s, lists = asked_s - cluster.status()["epochs"][epoch]["wait_s"], list_megabytes(pids)
            worker, *trainers = (megabytes(pid, "Pss_Anon", "Pss_File") for pid in pids)
            sizes = " | ".join(f"{it:.1f}" for it in (own, worker, lists, worker + sum(trainers) + lists))
            print(f"{epoch} | {late_s:.3f} | {reopen_s:.3f} | {sizes}", flush=True)
        for pipe in pipes:
            pipe.send(None)


if __name__ == "__main__":
    main()
