"""How fast one trainer reads its local samples, against LitData, Streaming and WebDataset: `make read-rates`.

Nothing is decoded. We check every sample's hash, and the others check none. Loaders take turns, each in a new
process. A loader with processes sends each batch as one tensor, which is its fastest way.

A cold run first evicts the files from the page cache, so $TMPDIR must be on a disk. The others read each page
once. Our short samples share pages, so their cache is then held to a quarter of the slice. They are read in
the third epoch of eight workers under `peers`, when the disk has its usual order.
"""

import argparse
import atexit
import io
import json
import mmap
import multiprocessing
import os
import sys
import tarfile
import tempfile
import time
import warnings
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from functools import partial
from itertools import count, islice
from multiprocessing.connection import Connection
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils.data import DataLoader

from ..small_cache import limit_cache
from .offline import forget_clouds, leave_the_network

SHORT_BYTES = 16_000
SHARDS = 16
PLAIN_MIB = 1024
OURS = "list", "buffer", "copy", "pack"
# `list` gives `bytes`, `buffer` uses `collate_buffer`, and `litplain` is LitData with `batch_decode=0`.
# `litthread` and `litplainthread` use its threads in place of processes.
# `copy` is `buffer` with a transform, which makes it copy.
# A number is a count of our threads, or of the others' processes. `procs` is ours with processes.
LOADERS = "disk0 list0 list4 buffer4 lit0 litplain0 lit4 litplain4 litthread4 litplainthread4 mds4 wds0 wds4"

_warm_files: set[Path] = set()


class Corpus(NamedTuple):
    folder: Path
    socket: str
    data_file: Path
    epoch: int
    samples: int
    sample_bytes: int

    @property
    def batch_size(self) -> int:
        return 1024 if self.sample_bytes < 1000 else 64 if self.sample_bytes < 500_000 else 16


def files_of(kind: str, corpus: Corpus) -> list[Path]:
    """Writes a rival's files on first use."""
    if kind in (*OURS, "procs"):
        return [corpus.data_file]
    folder, sample, in_shard = (
        corpus.folder / kind[:3],
        os.urandom(corpus.sample_bytes),
        corpus.samples // SHARDS,
    )
    if folder.exists():
        pass
    elif kind == "disk":
        folder.mkdir()
        with (folder / "plain").open("wb") as file:
            file.writelines(os.urandom(1 << 20) for _ in range(PLAIN_MIB))
    elif kind.startswith("lit"):
        from .lit import write_chunks

        write_chunks(folder, [sample] * corpus.samples, chunk_size=in_shard)
    elif kind == "mds":
        from streaming import MDSWriter

        with MDSWriter(out=str(folder), columns={"bin": "bytes"}) as writer:
            for _ in range(corpus.samples):
                writer.write({"bin": sample})
    else:
        __import__("webdataset")
        folder.mkdir()
        for shard in range(SHARDS):
            with tarfile.open(folder / f"{shard}.tar", "w", format=tarfile.USTAR_FORMAT) as tar:
                for number in range(min(in_shard, 10_000)):
                    (entry := tarfile.TarInfo(f"{shard}_{number}.bin")).size = len(sample)
                    tar.addfile(entry, io.BytesIO(sample))
    return sorted(it for it in folder.iterdir() if it.is_file())


def collate(is_sent: bool, items: list[Any]) -> Any:
    samples = [it["bin"] for it in items] if isinstance(items[0], dict) else items
    if not is_sent:
        return samples
    if len(samples[0]) < SHORT_BYTES:
        return torch.frombuffer(b"".join(samples), dtype=torch.uint8).view(len(samples), -1)
    return torch.utils.data.default_collate([torch.frombuffer(it, dtype=torch.uint8) for it in samples])


def read_in_order(corpus: Corpus) -> Iterator[float]:
    """The disk's sequential rate through the page cache, in samples."""
    buffer = mmap.mmap(-1, 1 << 20)
    with files_of("disk", corpus)[0].open("rb", buffering=0) as file:
        while done := file.readinto(buffer):
            yield done / corpus.sample_bytes


def our_batches(kind: str, number: int, corpus: Corpus, options: dict[str, Any]) -> Iterable[Any]:
    import reshuffle.torch

    dataset = partial(
        reshuffle.torch.Dataset, corpus.socket, tail="uneven", threads=number * (kind != "procs")
    )
    if kind == "pack":
        tokens = dataset(transform=lambda _, sample: np.frombuffer(sample, np.uint16))
        stream = reshuffle.torch.Stream(tokens, reshuffle.pack(corpus.sample_bytes // 2, corpus.batch_size))
        return islice(stream, corpus.samples // corpus.batch_size // 2)
    transforms = {"buffer": None, "copy": lambda key, sample: (key, sample)}
    ours = dataset(transform=transforms.get(kind, lambda _, sample: sample))
    ours.set_epoch(corpus.epoch)
    if kind in ("buffer", "copy"):
        return (
            it.keys for it in DataLoader(ours, corpus.batch_size, collate_fn=reshuffle.torch.collate_buffer)
        )
    return DataLoader(ours, **options)


def batch_sizes(kind: str, number: int, corpus: Corpus) -> Iterable[float]:
    processes, folder = 0 if kind in OURS else number, str(corpus.folder / kind[:3])
    options: dict[str, Any] = {"batch_size": corpus.batch_size, "collate_fn": partial(collate, processes > 0)}
    options |= {"num_workers": processes, "persistent_workers": processes > 0}
    if kind == "disk":
        return read_in_order(corpus)
    if kind.startswith("lit"):
        import litdata

        data = litdata.StreamingDataset(folder, shuffle=True, batch_decode=0 if "plain" in kind else "auto")
        if "thread" in kind:
            options |= {"backend": "thread", "collate_fn": partial(collate, False)}
        batches = litdata.StreamingDataLoader(data, **options)
    elif kind == "mds":
        import streaming

        # Streaming names its shared memory by the lowest free number, which an earlier run may still hold.
        streaming.base.shared.prefix._each_prefix_int = lambda: count(100 * os.getpid())
        batches = DataLoader(
            streaming.StreamingDataset(local=folder, batch_size=corpus.batch_size, shuffle=True), **options
        )
    elif kind == "wds":
        import webdataset

        shards = webdataset.WebDataset(list(map(str, Path(folder).iterdir())), shardshuffle=SHARDS)
        batches = DataLoader(shards.shuffle(min(1000, corpus.samples // 40)), **options)
    else:
        batches = our_batches(kind, number, corpus, options)
    return map(len, batches)


def cpu_s() -> float:
    """The CPU time of this process and its loader's processes."""
    stats = (Path(f"/proc/{it.pid}/stat").read_text() for it in multiprocessing.active_children())
    ticks = sum(int(it) for stat in stats for it in stat.rpartition(")")[2].split()[11:13])
    ended = os.times()
    return (
        time.process_time() + ticks / os.sysconf("SC_CLK_TCK") + ended.children_user + ended.children_system
    )


def set_cache(files: list[Path], is_cold: bool) -> None:
    """Evicts the files before a warm run too, since random reads leave small pages, which read slowly."""
    for path in files:
        with path.open("rb", buffering=0) as file:
            if is_cold or path not in _warm_files:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            (_warm_files.discard if is_cold else _warm_files.add)(path)
            while not is_cold and file.read(1 << 20):
                pass


def time_loader(kind: str, number: int, corpus: Corpus, seconds: float, pipe: Connection) -> None:
    """Sends the samples a second once all threads or processes have begun, and the CPU µs for each."""
    atexit._clear()  # those functions would delete the parent's folder
    sizes, samples = iter(batch_sizes(kind, number, corpus)), 0.0
    for _ in range(max(1, number)):
        next(sizes)
    began, used = time.monotonic(), cpu_s()
    for size in sizes:
        samples += size
        if time.monotonic() > began + seconds:
            break
    pipe.send((samples / (time.monotonic() - began), (cpu_s() - used) / samples * 1e6))
    for child in multiprocessing.active_children():
        child.terminate()
    os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stderr.fileno())
    if kind == "mds":
        atexit._run_exitfuncs()  # frees its shared memory
    os._exit(0)


def run(loader: str, corpus: Corpus, is_cold: bool, seconds: float) -> tuple[float, float]:
    kind, (pipe, theirs) = loader.rstrip("0123456789"), multiprocessing.Pipe()
    set_cache(files := files_of(kind, corpus), is_cold)
    with ExitStack() as stack:

        def start(target: Any, *arguments: object) -> multiprocessing.Process:
            (process := multiprocessing.Process(target=target, args=arguments)).start()
            stack.callback(process.join)
            stack.callback(process.kill)
            return process

        if is_cold and kind in (*OURS, "procs") and corpus.sample_bytes < SHORT_BYTES:
            start(limit_cache, files, corpus.samples * corpus.sample_bytes // 4)
        start(time_loader, kind, int(loader.removeprefix(kind)), corpus, seconds, theirs).join(60)
        if not pipe.poll():
            raise RuntimeError(f"{loader} has failed")
        rate, cpu_us = pipe.recv()
        return rate, cpu_us


def measure(folder: Path, size: int, options: argparse.Namespace) -> dict[tuple[str, str], list[Any]]:
    from tests.cluster import Cluster

    workers, epoch = (8, 2) if size < SHORT_BYTES and not options.one_worker else (1, 0)
    samples = min(options.slice_mb * 10**6 // size // (4 if workers > 1 else 1), 500_000)
    source, runs = f"synthetic:samples={workers * samples},size={size}", defaultdict(list)
    with Cluster(source, folder / "run", workers, "--transport", "peers", "--spare", 2) as cluster:
        for earlier in range(epoch + 1):
            cluster.epoch(earlier)
        while not all(it["ready"] for it in json.loads(cluster.command("status", "--json"))["workers"]):
            time.sleep(0.2)
        os.sync()
        data_file = Path(cluster.nodes["w0"]["dir"], "reshuffle.data")
        corpus = Corpus(folder, cluster.socket("w0"), data_file, epoch, samples, size)
        for _ in range(options.rounds):
            for cache in options.caches:
                for loader in options.loaders:
                    runs[cache, loader].append(run(loader, corpus, cache == "cold", options.seconds))
    return runs


def main() -> None:
    parser = argparse.ArgumentParser("make read-rates ARGS=...", description=__doc__)
    parser.add_argument("--sizes", type=int, nargs="+", default=[100, 4000, 110_000, 1_000_000])
    parser.add_argument("--slice-mb", type=int, default=1600, help="a quarter of it with eight workers")
    parser.add_argument("--one-worker", action="store_true", help="read short samples in its first epoch")
    parser.add_argument(
        "--loaders", nargs="+", default=LOADERS.split(), help="also procsN, and packN with --one-worker"
    )
    parser.add_argument("--caches", nargs="+", choices=["warm", "cold"], default=["warm", "cold"])
    parser.add_argument("--seconds", type=float, default=0.7)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    leave_the_network()
    warnings.simplefilter("ignore")
    multiprocessing.set_start_method("fork")
    __import__("reshuffle.torch")
    print("Thousands of samples a second: the median/the worst run/CPU µs for a sample")
    for size in options.sizes:
        with tempfile.TemporaryDirectory(prefix="read-rates-") as folder:
            forget_clouds(Path(folder))
            runs = measure(Path(folder), size, options)
        for cache in options.caches:
            cells = []
            for loader in options.loaders:
                rates, times = zip(*runs[cache, loader], strict=True)
                cells.append(
                    f"{loader} {median(rates) / 1000:.4g}/{min(rates) / 1000:.3g}/{median(times):.3g}"
                )
            print(size, cache, *cells, flush=True)


if __name__ == "__main__":
    main()
