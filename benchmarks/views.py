"""The time and peak memory of making a view, and the time to open it and to look keys up in it.

python benchmarks/views.py --keys 1000000 10000000 100000000

It uses the `reshuffle` that is on the PATH, and takes up to 300 bytes a key in $TMPDIR.
"""

import argparse
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

import reshuffle

SAMPLE_BYTES = 4
KEYS_A_SHARD = 100_000
FLAGS = ["--format", "tokens", "--window", str(SAMPLE_BYTES // 2), "--token-bytes", "2"]
LOOKUPS = 2000


def write_corpus(folder: Path, keys: int) -> dict[str, int]:
    """Returns each shard's name and its number of samples."""
    folder.mkdir()
    rng, counts = random.Random(0), {}
    for first in range(0, keys, KEYS_A_SHARD):
        counts[name := f"{first // KEYS_A_SHARD:06}.bin"] = min(KEYS_A_SHARD, keys - first)
        # Random first bytes would now and then be the mark of some other format.
        (folder / name).write_bytes(bytes([1, 2] * 4) + rng.randbytes(counts[name] * SAMPLE_BYTES - 8))
    return counts


def write_lists(folder: Path, counts: dict[str, int]) -> None:
    """`all.parquet` has every key under one of three sources, and `few.txt` has one key in a hundred."""
    rng, schema = np.random.default_rng(0), pa.schema({"key": pa.string(), "source": pa.string()})
    with pq.ParquetWriter(folder / "all.parquet", schema) as table, (folder / "few.txt").open("w") as text:
        for name, count in counts.items():
            keys = pc.binary_join_element_wise(name, pa.array(rng.permutation(count)).cast(pa.string()), "#")
            sources = pa.array(["low", "middle", "high"]).take(rng.integers(3, size=count))
            table.write_table(pa.table([keys, sources], schema=schema))
            text.writelines(f"{name}#{number}\n" for number in range(0, count, 100))


def index(case: str, folder: Path, *flags: str | Path) -> None:
    command = ["reshuffle", "index", folder / "corpus", "--manifest", folder / "manifest", *FLAGS, *flags]
    began = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, command
    cpu_s, peak_gb = usage.ru_utime + usage.ru_stime, usage.ru_maxrss * 1024 / 1e9
    print(f"  {case:24} {time.monotonic() - began:7.2f} s {cpu_s:7.1f} CPU s {peak_gb:5.2f} GB", flush=True)


def seconds(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def read(folder: Path, counts: dict[str, int], view: str) -> None:
    rng, began = random.Random(1), time.monotonic()
    with reshuffle.open(folder / "corpus", folder / "manifest", view=view) as data:
        assert len(data[next(iter(data.keys()))]) == SAMPLE_BYTES
        first_s = time.monotonic() - began
        keys = [f"{name}#{rng.randrange(counts[name])}" for name in rng.choices(list(counts), k=LOOKUPS)]
        lookup_s = seconds(lambda: [data.get(key) for key in keys]) / LOOKUPS
    print(f"  {'':24} first sample {first_s * 1e3:.0f} ms, a lookup {lookup_s * 1e6:.0f} us", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, nargs="+", default=[1_000_000, 10_000_000])
    for keys in parser.parse_args().keys:
        with tempfile.TemporaryDirectory(prefix="reshuffle-views-") as name:
            folder = Path(name)
            os.environ["XDG_CACHE_HOME"] = str(folder / "cache")
            write_lists(folder, counts := write_corpus(folder / "corpus", keys))
            print(f"{keys} keys")
            index("the manifest", folder)
            index("the manifest again", folder)
            for view, listed in [("all", "all.parquet"), ("few", "few.txt")]:
                index(f"a view of {listed}", folder, "--select", folder / listed, "--view", view)
                read(folder, counts, view)
                (folder / f"manifest.view-{view}").unlink()


if __name__ == "__main__":
    main()
