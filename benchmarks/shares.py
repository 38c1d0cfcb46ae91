"""How long `reshuffle run` takes to index and stage rows of text with one sender and with several, and what
later epochs then cost. Each machine is a `run` on cores and a cache of its own, and all see one folder.

cargo build --release
python benchmarks/shares.py target/release/reshuffle --senders 1 8

It takes about five times --gigabytes in $TMPDIR, and needs the package `reshuffle` for --epochs.
"""

import argparse
import gzip
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path
from subprocess import PIPE

PORT = 7461
TRAINER = """
import sys, time
times = [time.time()]
for epoch in range(int(sys.argv[1])):
    import reshuffle
    reshuffle.connect().epoch(epoch, progress=False)
    times.append(time.time())
print(times)
"""


def write_shard(path: Path, text_bytes: int, row_bytes: int) -> None:
    rng = random.Random(path.name)
    words = ["".join(rng.choices("etaoinshrdlucmfw", k=rng.randint(2, 9))) for _ in range(5000)]
    prose = " ".join(rng.choices(words, [1 / rank for rank in range(1, 5001)], k=300_000))
    with gzip.open(path, "wt", compresslevel=1) as file:
        while text_bytes > 0:
            start, length = rng.randrange(len(prose) - 2 * row_bytes), int(row_bytes * rng.uniform(0.5, 1.5))
            text_bytes -= file.write(json.dumps({"text": prose[start : start + length]}) + "\n")


def launch(arguments: argparse.Namespace, corpus: Path, senders: int) -> str:
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as name:
        began, runs = time.time(), []
        for rank in range(arguments.machines):
            own = ",".join(map(str, cores[rank * arguments.cores :][: arguments.cores]))
            place = ["--machines", arguments.machines, "--machine-rank", rank, "--head", "127.0.0.1"]
            job = ["--corpus", corpus, "--senders", senders, "--transport", arguments.transport]
            line = [arguments.program, "run", *place, *job, "--port", PORT, "--dir", f"{name}/{rank}/run"]
            argv = ["taskset", "-c", own, *line, "--", sys.executable, "-c", TRAINER, arguments.epochs]
            variables = os.environ | {"XDG_CACHE_HOME": f"{name}/{rank}/cache"}
            runs.append(
                subprocess.Popen([*map(str, argv)], env=variables, stdout=PIPE, stderr=PIPE, text=True)
            )
        outputs = [run.communicate() for run in runs]
        assert not any(run.returncode for run in runs), outputs
        indexed, *epochs = [
            later - earlier for earlier, later in pairwise([began, *json.loads(outputs[0][0])])
        ]
        staged = max(sum(it.stat().st_size for it in own.rglob("*.samples")) for own in Path(name).iterdir())
    periods = " ".join(f"{period:.1f}" for period in epochs)
    return f"{senders} senders: indexed in {indexed:.1f} s; {staged / 1e6:.0f} MB staged; epochs {periods}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--senders", type=int, nargs="+", default=[1, 8])
    parser.add_argument("--machines", type=int, default=8)
    parser.add_argument("--cores", type=int, default=2, help="of each machine")
    parser.add_argument("--gigabytes", type=float, default=4, help="of text")
    parser.add_argument("--row-bytes", type=int, default=2000)
    parser.add_argument("--shards", type=int, default=128)
    parser.add_argument("--epochs", type=int, default=0)
    parser.add_argument("--transport", default="relay")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        shards = [Path(name, f"{number:05}.jsonl.gz") for number in range(arguments.shards)]
        with ProcessPoolExecutor() as pool:
            each = int(arguments.gigabytes * 1e9 / len(shards))
            list(pool.map(partial(write_shard, text_bytes=each, row_bytes=arguments.row_bytes), shards))
        for senders in arguments.senders:
            print(launch(arguments, Path(name), senders), flush=True)


if __name__ == "__main__":
    main()
