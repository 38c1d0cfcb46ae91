"""English in zstd Parquet: bytes on the link and from storage, and a loader's pace beside Streaming's.

make bench-rows ARGS='--text FOLDER'
"""

import argparse
import functools
import html
import io
import json
import multiprocessing
import re
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from PIL import Image
from torch.utils.data import DataLoader

import reshuffle
from reshuffle.torch import Dataset

sys.path.append(str(Path(__file__).parent.parent / "tests"))
import streaming_library
from cluster import Cluster
from web_store import serving

ROW_BYTES = 2000
FILES = 4
RUST_BOOKS = [
    "book",
    "cargo",
    "edition-guide",
    "embedded-book",
    "nomicon",
    "reference",
    "rustc",
    "unstable-book",
]


def paragraphs(folder):
    """Those of a folder's .txt, .md and .rst files; by default, of the books that come with Rust."""
    if folder:
        for path in sorted(path for path in folder.rglob("*") if path.suffix in (".txt", ".md", ".rst")):
            yield from path.read_text(errors="replace").split("\n\n")
        return
    sysroot = subprocess.check_output(["rustc", "--print", "sysroot"], text=True).strip()
    for book in RUST_BOOKS:
        page = Path(sysroot, "share/doc/rust/html", book, "print.html").read_text()
        for paragraph in re.findall(r"<p>(.*?)</p>", page, re.DOTALL):
            yield html.unescape(re.sub("<.*?>", "", paragraph))


def text_rows(folder):
    """A row ends with the paragraph that takes it past a little under ROW_BYTES. None is repeated."""
    rows, row = [], ""
    for paragraph in dict.fromkeys(" ".join(paragraph.split()) for paragraph in paragraphs(folder)):
        row += paragraph + "\n"
        if len(row) > 0.92 * ROW_BYTES:
            rows.append({"text": row})
            row = ""
    return rows


def jpeg_rows(count):
    """Noise, in JPEGs of about 110 KB."""
    rows, rng = [], np.random.default_rng(0)
    for _ in range(count):
        Image.fromarray(rng.integers(0, 256, (428, 428, 3), np.uint8)).save(file := io.BytesIO(), "JPEG")
        rows.append({"image": file.getvalue()})
    return rows


def write_parquet(folder, rows):
    folder.mkdir(parents=True)
    for number, part in enumerate(np.array_split(np.array(rows), FILES)):
        pq.write_table(pa.Table.from_pylist(list(part)), folder / f"{number}.parquet", compression="zstd")
    return sum(path.stat().st_size for path in folder.iterdir())


def measure_bytes(scratch, rows, workers, epochs):
    """The files are served over HTTP, so that the server can count what is read."""
    file_bytes = write_parquet(scratch / "served", rows)
    with serving(scratch) as server:
        corpus = f"{server.url}/served/{{0..{FILES - 1}}}.parquet"
        job = [
            "--corpus",
            corpus,
            "--workers",
            workers,
            "--epochs",
            epochs,
            "--dir",
            scratch / "bench",
            "--json",
        ]
        outcome = json.loads(subprocess.check_output(["reshuffle", "bench", *map(str, job)]))
    text_bytes = sum(len(row["text"].encode()) for row in rows)
    staged_bytes = sum(path.stat().st_size for path in scratch.glob("bench/staged/*/*"))
    shares = [epoch["link_bytes"] / file_bytes for epoch in outcome["epochs"]]
    print(f"{len(rows)} rows of {text_bytes / len(rows):.0f} bytes; {file_bytes} of Parquet, of which:")
    print(f"  text {text_bytes / file_bytes:.3f}, staged {staged_bytes / file_bytes:.3f}")
    print(f"  read from storage in {epochs} epochs, indexing included: {server.bytes_sent / file_bytes:.3f}")
    print(
        f"  link bytes: first epoch {shares[0]:.3f}, later ones", ", ".join(f"{it:.3f}" for it in shares[1:])
    )


@functools.cache
def our_dataset(socket):
    return Dataset(socket, tail="uneven", transform=lambda _, sample: reshuffle.row(sample))


@functools.cache
def their_dataset(folder):
    return streaming_library.load("dataset").StreamingDataset(local=str(folder), shuffle=True, batch_size=64)


def samples_a_second(make_dataset, place, epoch):
    dataset = make_dataset(place)
    if isinstance(dataset, Dataset):
        dataset.set_epoch(epoch)
    started = time.perf_counter()
    samples = sum(map(len, DataLoader(dataset, batch_size=64, collate_fn=list)))
    return samples / (time.perf_counter() - started)


def fresh_process():
    """This one has freed large blocks, after which malloc keeps memory that a loader would fault in anew."""
    return ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))


def measure_pace(scratch, rows, rounds):
    """One loader process each, from the page cache, in turns. Neither side decodes the images."""
    ((column, value),) = rows[0].items()
    write_parquet(scratch / column / "parquet", rows)
    columns = {column: type(value).__name__}
    with streaming_library.load("format.mds").MDSWriter(
        out=str(scratch / column / "mds"), columns=columns
    ) as out:
        for row in rows:
            out.write(row)
    paces = {"reshuffle": [], "Streaming": []}
    with (
        Cluster(scratch / column / "parquet", scratch / column / "run", 1) as cluster,
        fresh_process() as ours,
        fresh_process() as theirs,
    ):
        for epoch in range(rounds + 1):
            for name, process, *dataset in [
                ("reshuffle", ours, our_dataset, cluster.socket("w0")),
                ("Streaming", theirs, their_dataset, scratch / column / "mds"),
            ]:
                paces[name].append(process.submit(samples_a_second, *dataset, epoch).result())
    print(
        f"{column} rows of {statistics.mean(len(row[column]) for row in rows):.0f} bytes, samples a second:"
    )
    for name, (_, *warm) in paces.items():
        print(f"  {name}: median {statistics.median(warm):.0f}, from {min(warm):.0f} to {max(warm):.0f}")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--text", type=Path, help="a folder of English in .txt, .md or .rst files")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--epochs", type=int, default=5)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--images", type=int, default=4000)
    options = parser.parse_args()

    rows = text_rows(options.text)
    with tempfile.TemporaryDirectory() as scratch:
        measure_bytes(Path(scratch), rows, options.workers, options.epochs)
        measure_pace(Path(scratch), rows, options.rounds)
        measure_pace(Path(scratch), jpeg_rows(options.images), options.rounds)


if __name__ == "__main__":
    main()
