"""A loader process's CPU for a sample, against LitData's: `make loader-cpu`.

Both read the same number of samples from the page cache through a DataLoader with no processes of its own, in
turns. Ours hashes each, and LitData does not. Then several of our processes read side by side.

LitData also runs with `batch_decode=0`, since by default it decodes large samples many times over.
"""

import argparse
import multiprocessing
import os
import tempfile
import time
from collections.abc import Iterable
from multiprocessing.synchronize import Barrier
from pathlib import Path
from statistics import median
from typing import Any

from .offline import forget_clouds, leave_the_network

BATCH = 64
PROCESSES = 8
MOST_SAMPLES = 200_000


def cpu_s_to_read(batches: Iterable[list[Any]], samples: int) -> float:
    began = time.process_time()
    if sum(map(len, batches)) != samples:
        raise RuntimeError("an epoch had another length")
    return time.process_time() - began


def our_loader(socket: str, discard: bool = True) -> Any:
    from torch.utils.data import DataLoader

    from reshuffle.torch import Dataset

    return DataLoader(Dataset(socket, tail="uneven", discard=discard), BATCH, collate_fn=list)


def read_with_others(socket: str, samples: int, barrier: Barrier, seconds: Any) -> None:
    loader = our_loader(socket, discard=False)
    barrier.wait()
    began = time.monotonic()
    for _ in range(3):
        loader.dataset.set_epoch(0)
        cpu_s_to_read(loader, samples)
    seconds.put(time.monotonic() - began)


def rate_of(processes: int, socket: str, samples: int) -> float:
    """Each process reads the whole slice, and the slowest sets the time."""
    barrier, seconds = multiprocessing.Barrier(processes), multiprocessing.Queue()
    arguments = socket, samples, barrier, seconds
    for _ in range(processes):
        multiprocessing.Process(target=read_with_others, args=arguments, daemon=True).start()
    return processes / max(seconds.get(timeout=600) for _ in range(processes))


def measure(folder: Path, sample_bytes: int, samples: int, rounds: int) -> list[str]:
    from blake3 import blake3
    from litdata import StreamingDataLoader, StreamingDataset
    from tests.cluster import Cluster

    from .lit import write_chunks

    sample = os.urandom(sample_bytes)
    write_chunks(folder / "chunks", [sample] * samples, chunk_bytes="64MB")
    datasets = [StreamingDataset(str(folder / "chunks"), shuffle=True, batch_decode=it) for it in ("auto", 0)]
    theirs = [StreamingDataLoader(it, batch_size=BATCH, collate_fn=list) for it in datasets]
    with Cluster(f"synthetic:samples={samples},size={sample_bytes}", folder / "run", 1) as cluster:
        socket, seconds = cluster.socket("w0"), []
        ours = our_loader(socket)
        for _ in range(1 + rounds):
            ours.dataset.set_epoch(0)
            hashes = ([blake3(sample).digest()] for _ in range(samples))
            seconds.append([cpu_s_to_read(each, samples) for each in (ours, *theirs, hashes)])
        gains = [rate_of(PROCESSES, socket, samples) / rate_of(1, socket, samples) for _ in range(3)]
    columns = [[it / samples * 1e6 for it in column] for column in zip(*seconds[1:], strict=True)]
    return [f"{median(it):.1f} ({min(it):.1f} to {max(it):.1f})" for it in [*columns, gains]]


def main() -> None:
    parser = argparse.ArgumentParser("make loader-cpu ARGS=...", description=__doc__)
    parser.add_argument("--sizes", type=int, nargs="+", default=[100, 4000, 16_000, 110_000, 1_000_000])
    parser.add_argument("--corpus-bytes", type=int, default=400_000_000)
    parser.add_argument("--rounds", type=int, default=5)
    args = parser.parse_args()
    leave_the_network()
    multiprocessing.set_start_method("fork")
    rivals = "LitData, µs | with batch_decode=0, µs | the hash alone, µs"
    print(f"| bytes | ours, µs | {rivals} | {PROCESSES} processes over one |")
    print("|---|---|---|---|---|---|")
    for size in args.sizes:
        with tempfile.TemporaryDirectory(prefix="loader-cpu-") as folder:
            forget_clouds(Path(folder))
            row = measure(Path(folder), size, min(args.corpus_bytes // size, MOST_SAMPLES), args.rounds)
        print(f"| {size:,} | {' | '.join(row)} |", flush=True)


if __name__ == "__main__":
    main()
