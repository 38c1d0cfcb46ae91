"""A first launch reads a store once, since indexing keeps for the senders what it reads."""

import random
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from cluster import Cluster, assert_whole, wait_until
from web_store import serving

SHARDS, WINDOWS, WINDOW_BYTES = 4, 100, 24_000
TOKENS = ["--format", "tokens", "--window", WINDOW_BYTES // 2, "--token-bytes", 2, "--scheme", "uncoded"]

Job = tuple[Cluster, Any, dict[str, bytes]]


@pytest.fixture
def job(up: Callable[..., Cluster], tmp_path: Path) -> Iterator[Job]:
    """The cluster after its first epoch, the store, and the samples."""
    rng, samples = random.Random(1), {}
    (tmp_path / "store").mkdir()
    for shard in range(SHARDS):
        windows = {f"{shard}.bin#{number}": rng.randbytes(WINDOW_BYTES) for number in range(WINDOWS)}
        (tmp_path / f"store/{shard}.bin").write_bytes(b"".join(windows.values()))
        samples |= windows
    with serving(tmp_path / "store") as store:
        cluster = up(4, *TOKENS, corpus=f"{store.url}/{{0..{SHARDS - 1}}}.bin")
        assert_whole(cluster.epoch(0), samples)
        yield cluster, store, samples


def senders_reads(cluster: Cluster) -> dict[str, int]:
    return next(node["store"] for node in cluster.status()["nodes"] if node["role"] == "sender")


def test_the_store_is_read_once(job: Job) -> None:
    cluster, store, samples = job
    assert_whole(cluster.epoch(1), samples)
    assert 1 <= store.bytes_sent / (len(samples) * WINDOW_BYTES) <= 1.05
    assert senders_reads(cluster) == {"bytes": 0, "requests": 0}


def test_the_store_stands_in_for_damaged_mirrors_and_status_counts_that(job: Job) -> None:
    cluster, store, samples = job
    before = store.bytes_sent
    zeroed, cut, *_ = cluster.run.glob("staged/*/*.mirror")
    with zeroed.open("r+b") as file:
        file.write(bytes(WINDOWS * WINDOW_BYTES))
    cut.write_bytes(b"")
    for epoch in range(1, 4):
        assert_whole(cluster.epoch(epoch), samples)
    wait_until(lambda: 0 < senders_reads(cluster)["bytes"] <= store.bytes_sent - before, "reads are counted")
    assert "requests, by the senders" in cluster.command("status")
