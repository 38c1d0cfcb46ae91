"""How fast one trainer reads verified samples through each interface, and the CPU time that this takes.

    pip install .[torch] blake3 && python benchmarks/read_rate.py --sample-size 4000

The first row reads and hashes a plain file of as many bytes, in order. A cold run first evicts the file from
the page cache, so $TMPDIR must be on a disk. The rows take turns, so that none gets the quieter moment. Those
of a `Stream` read half of the epoch, so that the next one never begins.
"""

import argparse
import os
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import closing
from functools import partial
from itertools import islice
from pathlib import Path

import numpy as np
from blake3 import blake3
from torch.utils.data import DataLoader

import reshuffle
from reshuffle.torch import Dataset, Stream, collate_buffer

sys.path.append(str(Path(__file__).parent.parent / "tests"))
from cluster import Cluster


def read_plain(path, sample_bytes):
    with path.open("rb", buffering=0) as file:
        return sum(1 for sample in iter(partial(file.read, sample_bytes), b"") if blake3(sample).digest())


def read_slice(part):
    return sum(1 for _ in part)


def read_batches(socket, batch_size, threads, collate=list):
    dataset = Dataset(socket, tail="uneven", threads=threads, discard=False)
    dataset.set_epoch(0)
    for _ in DataLoader(dataset, batch_size, collate_fn=collate):
        pass
    return len(dataset)


def read_packed(socket, batch_size, threads, samples, sample_bytes):
    def tokens(_, sample):
        return np.frombuffer(sample, np.uint8)

    dataset = Dataset(socket, tail="uneven", transform=tokens, threads=threads, discard=False)
    with closing(Stream(dataset, reshuffle.pack(sample_bytes, batch_size))) as stream:
        return sum(map(len, islice(stream, samples // batch_size // 2)))


def set_cache(path, is_cold):
    """Evicts the file before a warm run too, since random reads leave small pages, which read slowly."""
    with path.open("rb", buffering=0) as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        while not is_cold and file.read(1 << 20):
            pass


def measure(read):
    """Samples a second, and microseconds of CPU time for each."""
    began, used = time.perf_counter(), time.process_time()
    samples = read()
    return samples / (time.perf_counter() - began), (time.process_time() - used) / samples * 1e6


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--samples", type=int, default=500)
    parser.add_argument("--sample-size", type=int, default=1_000_000)
    parser.add_argument("--batch-size", type=int, default=64)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--caches", nargs="+", choices=["warm", "cold"], default=["warm", "cold"])
    options = parser.parse_args()
    samples, size, threads = options.samples, options.sample_size, options.threads

    runs = defaultdict(list)
    with tempfile.TemporaryDirectory() as scratch:
        with (plain := Path(scratch, "plain")).open("wb") as file:
            file.writelines(os.urandom(size) for _ in range(samples))
        with Cluster(f"synthetic:samples={samples},size={size}", Path(scratch, "run"), 1) as cluster:
            part, data = cluster.epoch(0)["w0"], Path(cluster.nodes["w0"]["dir"], "reshuffle.data")
            batches = partial(read_batches, cluster.socket("w0"), options.batch_size)
            packed = partial(read_packed, cluster.socket("w0"), options.batch_size)
            rows = {
                "plain file": (plain, partial(read_plain, plain, size)),
                "slice": (data, partial(read_slice, part)),
                "DataLoader": (data, partial(batches, 0)),
                f"  {threads} threads": (data, partial(batches, threads)),
                "  and one buffer": (data, partial(batches, threads, collate_buffer)),
                "Stream with pack": (data, partial(packed, 0, samples, size)),
                f"  on {threads} threads": (data, partial(packed, threads, samples, size)),
            }
            for cache in options.caches * options.rounds:
                for name, (path, read) in rows.items():
                    set_cache(path, cache == "cold")
                    runs[cache, name].append(measure(read))

    print(f"{size:,} B{'':16}samples/s     worst    MB/s  CPU µs")
    for (cache, name), each in runs.items():
        rates, times = zip(*each, strict=True)
        rate, cpu = statistics.median(rates), statistics.median(times)
        print(f"{cache} {name:<18}{rate:10,.0f}{min(rates):10,.0f}{rate * size / 1e6:8,.0f}{cpu:8.1f}")


if __name__ == "__main__":
    main()
