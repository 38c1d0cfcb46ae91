"""`reshuffle up` and the Python client."""

import contextlib
from pathlib import Path

from tests.cluster import Cluster

from .job import DISK_SLICES


class Reshuffling:
    def __init__(self, cluster):
        self._cluster = cluster

    @contextlib.contextmanager
    def trainer(self, rank):
        with self._cluster.connect(f"w{rank}") as worker:
            yield lambda epoch: worker.epoch(epoch, progress=False)

    def disk(self, rank):
        return Path(self._cluster.nodes[f"w{rank}"]["dir"])

    def end_epoch(self):
        """The master keeps its own accounts, from release to release."""

    def link_bytes(self):
        return [epoch["link_bytes"] for epoch in self._cluster.status()["epochs"]]


@contextlib.contextmanager
def start(job, folder, flags):
    flags = [*flags, "--seed", job.seed, "--disk", job.disk_bytes, "--spare", DISK_SLICES - 1]
    flags += ["--rate", f"{job.bits_per_second / 1e6}Mbit"]
    with Cluster(job.corpus, folder / "run", job.workers, *flags) as cluster:
        yield Reshuffling(cluster)
