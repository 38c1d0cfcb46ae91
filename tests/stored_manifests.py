"""Stores the manifests that one version makes of awkward corpora, for test_stored_manifests.py.

    python tests/stored_manifests.py PROGRAM

writes tests/stored/VERSION-manifests.tar.gz, where PROGRAM is that version's `reshuffle`. The archive holds
NAME/corpus and NAME/manifest for each corpus that the version accepts.
"""

import gzip
import random
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from test_bad_files import tar_of
from test_formats import table_of_every_type
from test_selection import write_files

STORED = Path(__file__).parent / "stored"
TOKENS = ("--format", "tokens", "--window", "4", "--token-bytes", "2")
# The files and flags of corpora that a later version has refused, or read otherwise.
CORPORA = {
    "hidden": ("cat/1.jpg cat/.DS_Store", ()),
    "held out": ("train.jsonl val.jsonl _b.jsonl", ()),
    "labels": ("train/a/1 train/b/2 val/a/3", ("--exclude", "val")),
    "a split": ("train/val/1 train/b/2 val/val/3", ("--validation", "/val")),
    "table": ("a.jsonl _delta_log/0.json", ("--exclude", "*.json", "--exclude", "absent")),
    "partitions": ("label=a/0.parquet", ()),
    "uneven": ("a.parquet", ()),
    "shard": ("0.tar", ()),
    "packed shard": ("0.tar.gz", ()),
    "packed tokens": ("a.npz", TOKENS),
    "gap": ("a-00000-of-00003.jsonl a-00002-of-00003.jsonl", ()),
}


def write(folder, name):
    paths, _ = CORPORA[name]
    write_files(folder, paths)
    shard = tar_of({"README": b"", "a.jpg": b"1", "a.JPG": b"2", ".hidden.jpg": b"z"}) + bytes(10_240)
    if name == "partitions":
        pq.write_table(table_of_every_type(), folder / paths)
    elif name == "uneven":
        rng = random.Random(2)
        rows = [rng.randbytes(8).ljust(8000) if number % 6 else rng.randbytes(9000) for number in range(24)]
        pq.write_table(pa.table({"data": rows}), folder / paths, compression="zstd")
    elif name == "shard":
        (folder / paths).write_bytes(tar_of({"README": b"", "a.jpg": b"1"}) + bytes(10_240))
    elif name == "packed shard":
        (folder / paths).write_bytes(gzip.compress(shard))
    elif name == "packed tokens":
        (folder / paths).write_bytes(b"PK\x03\x04" + bytes(range(12)))


def main(program):
    version = subprocess.check_output([program, "--version"], text=True).split()[1]
    with (
        tempfile.TemporaryDirectory() as temporary,
        tarfile.open(STORED / f"{version}-manifests.tar.gz", "w:gz") as archive,
    ):
        for name, (_, flags) in CORPORA.items():
            folder = Path(temporary, name)
            write(folder / "corpus", name)
            index = [program, "index", "corpus", "--manifest", "manifest", "--no-staging", *flags]
            if subprocess.run(index, cwd=folder).returncode == 0:
                for part in ("corpus", "manifest"):
                    archive.add(folder / part, f"{name}/{part}")


if __name__ == "__main__":
    main(sys.argv[1])
