"""Shards of every format come from a store in a few large ranges, of which several are in flight."""

import subprocess

import pytest

from cluster import wait_until
from counted_bucket import SHARD_OF, TOKENS, counted_bucket, write_shards


def digest(manifest, corpus, *flags):
    index = ["reshuffle", "index", corpus, "--no-staging", "--manifest", manifest, *flags]
    subprocess.run([*map(str, index)], check=True)
    # The digest starts the summary, after a checksum. The summary's length ends the file.
    stored = manifest.read_bytes()
    return stored[-8 - int.from_bytes(stored[-8:], "little") :][8:40]


@pytest.mark.parametrize(
    ("ending", "flags"),
    [
        *((ending, TOKENS * (ending == "bin")) for ending in [*SHARD_OF, "mds"]),
        ("parquet", ("--columns", "a,b")),
    ],
)
def test_a_store_gives_the_samples_of_a_folder_in_one_pass_of_few_requests(
    tmp_path, folder, monkeypatch, ending, flags
):
    objects = write_shards(folder, ending, [2, 9, 35])
    with counted_bucket(monkeypatch, objects) as store:
        assert digest(tmp_path / "a", "s3://bucket", *flags) == digest(tmp_path / "b", folder, *flags)
    corpus_bytes = sum(map(len, objects.values()))
    assert store.bytes <= 1.05 * corpus_bytes
    assert store.requests <= 0.25 * corpus_bytes / 1e6


def test_one_large_file_has_many_ranges_in_flight(tmp_path, monkeypatch):
    with counted_bucket(monkeypatch, {"0.bin": bytes(range(256)) * (1 << 18)}) as store:
        store.delay = lambda *_: wait_until(lambda: store.most_waiting >= 8, "all are in flight") and 1
        digest(tmp_path / "manifest", "s3://bucket", *TOKENS)
    assert store.most_waiting == 8
