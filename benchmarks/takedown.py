"""The time and peak memory of `reshuffle takedown`, and what takedowns cost `open`.

python benchmarks/takedown.py --samples 10000 10000000

It uses the `reshuffle` that is on the PATH, and takes up to 300 bytes a sample in $TMPDIR.
"""

import argparse
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
from views import FLAGS, KEYS_A_SHARD, seconds

import reshuffle

MOST_KEYS = 1_000_000
RUNS = 3


def run(*words: str | Path) -> tuple[float, float]:
    """Its seconds and its peak gigabytes."""
    began = time.monotonic()
    with subprocess.Popen(["reshuffle", *words], stdout=subprocess.DEVNULL) as process:
        _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, words
    return time.monotonic() - began, usage.ru_maxrss * 1024 / 1e9


def first_sample(folder: Path, view: str | None = None) -> None:
    with reshuffle.open(folder / "corpus", folder / "manifest", view=view) as data:
        assert data[next(iter(data.keys()))]


def show(case: str, times: list[float], more: str = "") -> None:
    print(f"  {case:48} {min(times):7.3f} to {max(times):7.3f} s{more}", flush=True)


def write_corpus(folder: Path, samples: int) -> None:
    """No two samples are equal, since a list would have to name both."""
    folder.mkdir()
    for first in range(0, samples, KEYS_A_SHARD):
        numbers = np.arange(first, min(first + KEYS_A_SHARD, samples), dtype="<u4")
        numbers.tofile(folder / f"{first // KEYS_A_SHARD:06}.bin")


def write_list(path: Path, numbers: list[int]) -> Path:
    path.write_text("".join(f"{it // KEYS_A_SHARD:06}.bin#{it % KEYS_A_SHARD}\n" for it in numbers))
    return path


def measure(folder: Path, samples: int) -> None:
    rng, manifest = random.Random(0), folder / "manifest"
    index: list[str | Path] = ["index", folder / "corpus", "--manifest", manifest, *FLAGS]
    run(*index, "--view", "most", "--block", write_list(folder / "keys", [0]))
    for count in [1, min(MOST_KEYS, samples // 2)]:
        runs = []
        for _ in range(RUNS):
            for file in folder.glob("manifest.*take*"):
                file.unlink()
            keys = write_list(folder / "keys", rng.sample(range(samples), count))
            runs.append(run("takedown", "--no-wait", "--manifest", manifest, "--keys", keys))
        show(f"a takedown of {count} keys", [it[0] for it in runs], f", {max(it[1] for it in runs):.2f} GB")
        show("  the first sample of open", [seconds(lambda: first_sample(folder)) for _ in range(RUNS)])
        show("  and of a view", [seconds(lambda: first_sample(folder, "most")) for _ in range(RUNS)])
    (folder / "corpus/new.bin").write_bytes(bytes([1, 2] * 4))
    run(*index)
    show("  and after indexing anew", [seconds(lambda: first_sample(folder)) for _ in range(RUNS)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=int, nargs="+", default=[10_000, 10_000_000])
    for samples in parser.parse_args().samples:
        with tempfile.TemporaryDirectory(prefix="reshuffle-takedown-") as name:
            os.environ["XDG_CACHE_HOME"] = str(Path(name, "cache"))
            write_corpus(Path(name, "corpus"), samples)
            print(f"{samples} samples")
            measure(Path(name), samples)


if __name__ == "__main__":
    main()
