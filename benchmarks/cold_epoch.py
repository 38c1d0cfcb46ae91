"""A whole epoch under `peers`, with trainers, on disks whose page cache is smaller than the slice.

    pip install . numpy && python benchmarks/cold_epoch.py --sizes 4000

It measures the `reshuffle` on the PATH and the package that Python imports, so it runs against older releases
too. $TMPDIR must be on a disk that nobody else uses, with room for three times the workers' slices.

The first epochs are not read, and only bring the disks to their usual disorder. A timed epoch lasts from
one release to the next: trainers read and verify their slices while workers copy the next ones, over TLS.
At the end some trainers read one more slice on idle disks, which gives their own rate. CPU is that of
workers and trainers.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np
from small_cache import limit_cache

import reshuffle

sys.path.append(str(Path(__file__).parent.parent / "tests"))
from cluster import Cluster
from cluster.processes import output_of

BATCH_BYTES = 256 << 10
SECTOR_BYTES = 512
COLUMNS = (
    "size, B | epoch, MB/s | CPU, s/GB | a trainer, MB/s | dirtied | written | read | reads/MB"
    " | read for trainers | read for workers"
)


def train(socket: str, batch: int, pipe: Connection) -> None:
    """Takes each epoch that it is told to, and reads and discards its slice when told `None`."""
    worker, part = reshuffle.connect(socket), []
    while True:
        epoch, began, count = pipe.recv(), time.monotonic(), 0
        if epoch is None:
            for start in range(0, len(part), batch):
                count += sum(map(len, part[start : start + batch]))
                part.discard(range(start, min(start + batch, len(part))))
        else:
            part = worker.epoch(epoch, progress=False)
        pipe.send((count, time.monotonic() - began))


def tell(pipes: list[Connection], order: int | None) -> list[tuple[int, float]]:
    """The bytes that each trainer has read, and its seconds."""
    for pipe in pipes:
        pipe.send(order)
    return [pipe.recv() for pipe in pipes]


@contextmanager
def running(target: Any, *arguments: object) -> Iterator[multiprocessing.process.BaseProcess]:
    (process := multiprocessing.get_context("fork").Process(target=target, args=arguments)).start()
    try:
        yield process
    finally:
        process.kill()
        process.join()


def counters(pids: list[int], folder: Path) -> np.ndarray:
    """Seconds, CPU seconds, bytes dirtied, the device's bytes written, bytes read and reads, and the bytes
    that it read for trainers and for workers, which are the second and the first half of `pids`."""
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    cpu_s = sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")
    own = np.array([Path(f"/proc/{pid}/io").read_text().split()[9:12:2] for pid in pids], np.int64)
    dirtied, for_trainers = own[:, 1].sum(), own[len(pids) // 2 :, 0].sum()
    device = folder.stat().st_dev
    stat = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    io = list(map(int, stat.read_text().split())) if stat.exists() else [0] * 7
    written, read = io[6] * SECTOR_BYTES, io[2] * SECTOR_BYTES
    return np.array(
        [time.monotonic(), cpu_s, dirtied, written, read, io[0], for_trainers, own[: len(pids) // 2, 0].sum()]
    )


def await_next_slice(cluster: Cluster, keys: Path) -> None:
    while True:
        workers = json.loads(cluster.command("status", "--json", "--credentials", keys))["workers"]
        if all(it["ready"] for it in workers):
            return
        time.sleep(0.2)


def measure(size: int, folder: Path, options: argparse.Namespace) -> str:
    slice_bytes, first = options.slice_mb * 10**6, options.untimed_epochs
    corpus = f"synthetic:samples={options.workers * slice_bytes // size},size={size},sigma={options.sigma}"
    output_of("credentials", keys := folder / "keys")
    flags = "--transport", "peers", "--spare", options.spare, "--credentials", keys, *options.flags
    with Cluster(corpus, folder / "run", options.workers, *flags) as cluster, ExitStack() as helpers:
        pipes, pids = [], [cluster.nodes[name]["pid"] for name in cluster.workers]
        for name in cluster.workers:
            pipe, theirs = multiprocessing.Pipe()
            trainer = running(train, cluster.socket(name), max(1, BATCH_BYTES // size), theirs)
            pids.append(helpers.enter_context(trainer).pid)
            pipes.append(pipe)
            theirs.close()
        for epoch in range(first):
            tell(pipes, epoch)
        await_next_slice(cluster, keys)
        for name in cluster.workers if options.cache else []:
            files = [Path(cluster.nodes[name]["dir"], f"reshuffle.{it}") for it in ("data", "index")]
            helpers.enter_context(running(limit_cache, files, int(options.cache * slice_bytes)))
        time.sleep(1)
        tell(pipes, first)

        before, trained = counters(pids, folder), 0
        for epoch in range(first, first + options.epochs):
            trained += sum(count for count, _ in tell(pipes, None))
            tell(pipes, epoch + 1)
        seconds, cpu_s, dirtied, written, read, reads, for_trainers, for_workers = (
            counters(pids, folder) - before
        ) / trained
        await_next_slice(cluster, keys)
        alone = [tell([pipe], None)[0] for pipe in pipes[: options.lone_trainers]]
    rate = statistics.median(count / seconds for count, seconds in alone)
    figures = f"{1e-6 / seconds:.0f} | {cpu_s * 1e9:.1f} | {rate / 1e6:.0f}"
    device = f"{written:.2f} | {read:.2f} | {reads * 1e6:.0f} | {for_trainers:.2f} | {for_workers:.2f}"
    return f"{size} | {figures} | {dirtied:.2f} | {device}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sizes", type=int, nargs="+", default=[500, 4000, 110_000, 1_000_000])
    parser.add_argument("--sigma", type=float, default=0.5, help="the spread of the log-normal sizes")
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--slice-mb", type=int, default=64)
    parser.add_argument("--spare", type=float, default=2)
    parser.add_argument("--cache", type=float, default=0.25, help="in slices; 0 sets no limit")
    parser.add_argument("--untimed-epochs", type=int, default=3)
    parser.add_argument("--epochs", type=int, default=1, help="timed; give several if one lasts under 5 s")
    parser.add_argument("--lone-trainers", type=int, default=3, help="how many read alone, in turn")
    parser.add_argument("flags", nargs="*", help="for `reshuffle up`, after `--`")
    options = parser.parse_args()
    print(f"{COLUMNS}\n(the last six are for each byte or MB trained, and the last five the device's)")
    for size in options.sizes:
        with tempfile.TemporaryDirectory() as folder:
            print(measure(size, Path(folder), options), flush=True)


if __name__ == "__main__":
    main()
