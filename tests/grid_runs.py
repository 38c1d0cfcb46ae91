"""Trainers for jobs with readers, and what to hold their samples against."""

import json
from pathlib import Path

from cluster import Cluster, flag, in_parallel, wait_until
from reshuffle import Slice

Samples = list[tuple[str, bytes]]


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

    Under multicast with no `--loss`, repairs of lost frames do not count. They stem from a busy machine: a
    worker that has no core for a tenth of a second lets its socket overflow.
    """
    has_loss = float(flag(cluster, "m0", "--loss")) > 0
    counts_repairs = has_loss or "multicast" not in cluster.nodes["m0"]["argv"]

    def cost(row: dict[str, int]) -> int:
        return row["link_bytes"] - (0 if counts_repairs else row["repair_bytes"] - row["fetch_bytes"])

    def figures() -> dict[int, int] | None:
        link_bytes = {row["epoch"]: cost(row) for row in cluster.status()["epochs"]}
        return link_bytes if epochs[-1] in link_bytes else None

    link_bytes = wait_until(figures, "the last epoch has its figures")
    return [link_bytes[epoch] / sum(map(len, corpus.values())) for epoch in epochs]


def data_file(cluster: Cluster, worker: str) -> Path:
    return Path(cluster.nodes[worker]["dir"]) / "reshuffle.data"


wipe = Cluster.wipe
