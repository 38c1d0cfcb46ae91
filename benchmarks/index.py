"""The time and peak memory of `reshuffle index` on many shards of tiny samples, and after a change to one.

cargo build --release
python benchmarks/index.py target/release/reshuffle --samples 200000000 --shards 100000

It takes 250 bytes a sample in $TMPDIR.
"""

import argparse
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path

SAMPLE_BYTES = 16


def index(name: str, program: Path, folder: Path) -> None:
    flags = ["--format", "tokens", "--window", str(SAMPLE_BYTES // 2), "--token-bytes", "2"]
    began = time.monotonic()
    command = [program, "index", folder / "corpus", "--manifest", folder / "manifest", *flags]
    _, status, usage = os.wait4(subprocess.Popen(command, stdout=subprocess.DEVNULL).pid, 0)
    assert status == 0
    print(
        f"{name:18} {time.monotonic() - began:6.1f} s {usage.ru_utime + usage.ru_stime:7.1f} CPU s"
        f" {usage.ru_maxrss * 1024 / 1e9:6.2f} GB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--samples", type=int, default=200_000_000)
    parser.add_argument("--shards", type=int, default=100_000)
    parser.add_argument("--cases", type=int, default=3, help="stop after so many")
    arguments = parser.parse_args()
    rng, shard_bytes = random.Random(0), arguments.samples // arguments.shards * SAMPLE_BYTES
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "corpus").mkdir()
        shards = [folder / "corpus" / f"{number:06}.bin" for number in range(arguments.shards)]

        def write(shard: Path) -> None:
            # Random first bytes would now and then be the mark of some other format.
            shard.write_bytes(bytes([1, 2] * 4) + rng.randbytes(shard_bytes - 8))

        cases = [
            ("new index", lambda: [write(shard) for shard in shards]),
            ("one shard touched", shards[0].touch),
            ("one shard changed", lambda: write(shards[0])),
        ]
        for case, prepare in cases[: arguments.cases]:
            prepare()
            index(case, arguments.program, folder)


if __name__ == "__main__":
    main()
