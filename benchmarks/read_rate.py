"""How fast one process reads verified samples, against reading and hashing a plain file.

    pip install . blake3 && python benchmarks/read_rate.py

Both read the same number of bytes from the page cache, in turns, so that neither gets the quieter moment.
"""

import argparse
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

from blake3 import blake3

import reshuffle

sys.path.append(str(Path(__file__).parent.parent / "tests"))
from cluster import Cluster


def write_samples(folder, plain_file, samples, sample_bytes):
    folder.mkdir()
    with plain_file.open("wb") as plain:
        for number in range(samples):
            sample = os.urandom(sample_bytes)
            (folder / str(number)).write_bytes(sample)
            plain.write(sample)


def read_plain(path, sample_bytes):
    with path.open("rb", buffering=0) as file:
        while sample := file.read(sample_bytes):
            blake3(sample).digest()


def read_slice(part: reshuffle.Slice):
    for _ in part:
        pass


def seconds(call, *arguments):
    started = time.perf_counter()
    call(*arguments)
    return time.perf_counter() - started


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--samples", type=int, default=500)
    parser.add_argument("--sample-size", type=int, default=1_000_000)
    parser.add_argument("--rounds", type=int, default=15)
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as scratch:
        corpus, plain_file, run = (Path(scratch, name) for name in ("corpus", "plain", "run"))
        write_samples(corpus, plain_file, options.samples, options.sample_size)
        with Cluster(corpus, run, 1) as cluster:
            part = cluster.epoch(0)["w0"]
            os.sync()
            warm_up_and_rounds = [
                (seconds(read_plain, plain_file, options.sample_size), seconds(read_slice, part))
                for _ in range(1 + options.rounds)
            ]

    rounds = warm_up_and_rounds[1:]
    megabytes = options.samples * options.sample_size / 1e6
    for name, times in zip(("plain file", "reshuffle"), zip(*rounds, strict=True), strict=True):
        print(f"{name:<11}{megabytes / statistics.median(times):8,.0f} MB/s")
    ratios = [plain / ours for plain, ours in rounds]
    print(f"ratio {statistics.median(ratios):.0%} (rounds from {min(ratios):.0%} to {max(ratios):.0%})")


if __name__ == "__main__":
    main()
