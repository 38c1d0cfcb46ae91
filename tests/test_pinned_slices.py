"""Slices never change. These digests are those of 0.1.0: if one differs, mend the code, and not the digest.

They cover the whole way from files to the order of keys: how each format numbers and weighs its samples, the
schemes, and the seats that a membership gives out.
"""

import hashlib
import io
import json
import tarfile

import pyarrow
import pyarrow.parquet
import pytest

# The first rotations of `ring`, some that it must replay to, and one after its history has begun anew.
EPOCHS = [0, 1, 2, 3, 4, 5, 17, 1025, 33_000]
MEMBERSHIPS = ["w0,w1,w2", "gpu-b,gpu-a", ",".join(f"w{number}" for number in range(40))]


def texts(count):
    """Of uneven lengths, from 1 to 2,000, by a formula that no library's version can change."""
    return ["x" * (1 + (number * 7919 % 2000) ** 3 // 2000**2) for number in range(count)]


def files(folder):
    for number, text in enumerate(texts(1000)):
        (folder / f"{number}.txt").write_text(text)


def shards(folder):
    for shard in range(3):
        with tarfile.open(folder / f"{shard}.tar", "w", format=tarfile.USTAR_FORMAT) as archive:
            for number, text in enumerate(texts(500)):
                entry = tarfile.TarInfo(f"{number}.txt")
                entry.size = len(text)
                archive.addfile(entry, io.BytesIO(text.encode()))


def jsonl(folder):
    (folder / "rows.jsonl").write_text("".join(json.dumps({"text": text}) + "\n" for text in texts(5000)))


def parquet(folder):
    table = pyarrow.table({"text": texts(5000), "label": range(5000)})
    pyarrow.parquet.write_table(table, folder / "rows.parquet")


def tokens(folder):
    """More samples than one lane holds, and all of one size."""
    (folder / "tokens.bin").write_bytes(bytes(2 * 8 * 70_001))


@pytest.mark.parametrize(
    ("write", "scheme", "spare", "digest"),
    [
        (files, "ring", 2, "aaa3ba05d7266e8e"),
        (files, "ring", 0.5, "dd555d0dc4e67852"),
        (files, "structured", 2, "d1f9ce69525d171e"),
        (shards, "ring", 1, "fe8de4e6f378f38f"),
        (jsonl, "ring", 3.5, "f1bc5e20965670bc"),
        (jsonl, "uncoded", 2, "d0a9ee5f7527c886"),
        (parquet, "ring", 2, "42c8f74daf220f0c"),
        (tokens, "ring", 2, "f0c221c936c07d53"),
        (tokens, "lookahead", 2, "140ca2b6edbc63a1"),
    ],
)
def test_slices_are_those_of_the_first_release(up, folder, write, scheme, spare, digest):
    write(folder)
    window = ["--format", "tokens", "--window", 8, "--token-bytes", 2] if write is tokens else []
    cluster = up(3, "--seed", 7, "--scheme", scheme, "--spare", spare, *window, corpus=folder)
    cluster.stop()
    slices = "".join(
        cluster.command("slice", "--epoch", epoch, "--members", members, "--worker", members.split(",")[1])
        for epoch in EPOCHS
        for members in MEMBERSHIPS
    )
    assert hashlib.sha256(slices.encode()).hexdigest()[:16] == digest
