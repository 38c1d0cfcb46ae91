"""How long it takes to look at samples without a job: `open`, `reshuffle show` and `Dataset(corpus=)`.

python benchmarks/inspecting.py --rows 1000 3000000

It uses the `reshuffle` that is on the PATH, and takes about 1 KB a row in $TMPDIR.
"""

import argparse
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import reshuffle
from reshuffle.torch import Dataset

ROWS_A_FILE = 50_000
LOOKUPS = 1000
READERS, GLOBAL_BATCH = 8, 256


def write_source(folder: Path, rows: int) -> list[str]:
    """Writes rows of about 200 bytes, and returns the keys of some, drawn at random."""
    folder.mkdir()
    rng = random.Random(rows)
    for first in range(0, rows, ROWS_A_FILE):
        texts = (rng.randbytes(rng.randint(20, 170)).hex() for _ in range(min(ROWS_A_FILE, rows - first)))
        (folder / f"{first // ROWS_A_FILE}.jsonl").write_text("".join(f'{{"text":"{it}"}}\n' for it in texts))
    return ["{}.jsonl#{}".format(*divmod(rng.randrange(rows), ROWS_A_FILE)) for _ in range(LOOKUPS)]


def run(*words: object) -> str:
    return subprocess.run(["reshuffle", *map(str, words)], check=True, capture_output=True, text=True).stdout


def first_sample(corpus: Path, manifest: Path | None, key: str) -> None:
    with reshuffle.open(corpus, manifest) as data:
        assert data[key]


def show(*flags: object) -> None:
    lines = run("show", *flags, "--readers", READERS, "--global-batch", GLOBAL_BATCH).splitlines()
    assert len(lines) == GLOBAL_BATCH


def first_batch(corpus: Path) -> None:
    dataset: Dataset[tuple[str, bytes]] = Dataset(corpus=corpus, flags=["--readers", "8"], tail="pad")
    dataset.set_epoch(0)
    assert len(dataset.__getitems__(range(GLOBAL_BATCH))) == GLOBAL_BATCH


def report(case: str, work: Callable[[], object], runs: int, parts: int = 1) -> None:
    times_ms = []
    for _ in range(runs):
        began = time.monotonic()
        work()
        times_ms.append((time.monotonic() - began) * 1e3 / parts)
    print(f"  {case:36} {min(times_ms):9.2f} to {max(times_ms):9.2f} ms", flush=True)


def measure(folder: Path, rows: int, runs: int) -> None:
    corpus, manifest = folder / "web", folder / "manifest"
    keys = write_source(corpus, rows)
    report("open, a sample, no manifest", partial(first_sample, corpus, None, keys[0]), runs)
    run("index", corpus, "--manifest", manifest)
    report("open, a sample", partial(first_sample, corpus, manifest, keys[0]), runs)
    with reshuffle.open(corpus, manifest) as data:
        report("a lookup", lambda: [data[key] for key in keys], runs, LOOKUPS)
        report("get_many, for each key", lambda: data.get_many(keys), runs, LOOKUPS)
    step = "--epoch", 0, "--step", rows // GLOBAL_BATCH - 1
    report("show, the last step", partial(show, "--corpus", corpus, "--manifest", manifest, *step), runs)
    report("Dataset(corpus=), a batch, its end", partial(first_batch, corpus), runs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[1000, 3_000_000])
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    for rows in options.rows:
        with tempfile.TemporaryDirectory(prefix="reshuffle-inspecting-") as name:
            os.environ["XDG_CACHE_HOME"] = os.path.join(name, "cache")
            print(f"{rows} rows")
            measure(Path(name), rows, options.runs)


if __name__ == "__main__":
    main()
