"""Trainers for jobs with readers, and what to hold their samples against."""

import json
from pathlib import Path

from cluster import Cluster, flag, in_parallel, wait_until
from reshuffle import Slice

Samples = list[tuple[str, bytes]]
BURST_BYTES = 64 << 10


def read(part: Slice, positions: range | None = None) -> Samples:
    """Reads in order, and discards as it goes."""
    samples = []
    for position in range(len(part)) if positions is None else positions:
        sample = part[position]
        samples.append((part.keys[position], sample))
        part.discard(position)
    return samples


def planned(cluster: Cluster, corpus: dict[str, bytes], part: Slice, *flags: object) -> Samples:
    which = ["--epoch", part.epoch, "--worker", part.worker, "--members", ",".join(part.members)]
    return [
        (key, corpus[key]) for key in map(json.loads, cluster.command("slice", *which, *flags).splitlines())
    ]


def train(cluster: Cluster, corpus: dict[str, bytes], epochs: range, **options: object) -> None:
    """Every trainer must read just its planned slice."""
    for epoch in epochs:
        parts = cluster.epoch(epoch, **options).values()
        assert in_parallel(read, parts) == in_parallel(lambda part: planned(cluster, corpus, part), parts)


def passes(cluster: Cluster, corpus: dict[str, bytes], epochs: range) -> list[float]:
    """The link bytes of each epoch, over those of the corpus.

    Under multicast with no `--loss`, it leaves out repairs of what a busy machine can have lost: a burst for
    each overflow that the kernel counts, and the first epoch's frames once, which a late worker misses.
    """
    may_lose = "multicast" in cluster.nodes["m0"]["argv"] and float(flag(cluster, "m0", "--loss")) == 0

    def figures() -> dict[int, dict[str, int]] | None:
        rows = {row["epoch"]: row for row in cluster.status()["epochs"]}
        return rows if epochs[-1] in rows else None

    def cost(row: dict[str, int]) -> int:
        missed = (row["link_bytes"] - row["repair_bytes"]) * (row["epoch"] == min(rows))
        lost = may_lose * (missed + cluster.overflows() * BURST_BYTES)
        return row["link_bytes"] - min(row["repair_bytes"] - row["fetch_bytes"], lost)

    rows = wait_until(figures, "the last epoch has its figures")
    return [cost(rows[epoch]) / sum(map(len, corpus.values())) for epoch in epochs]


def data_file(cluster: Cluster, worker: str) -> Path:
    return Path(cluster.nodes[worker]["dir"]) / "reshuffle.data"


wipe = Cluster.wipe
