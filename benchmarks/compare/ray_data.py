"""Ray Data: the corpus crosses the link once, into the nodes' object stores, and `random_shuffle` mixes it.

Each worker is a Ray node, with its trainer as an actor. Ray's stores are in memory, and may be larger than
the disk budget, so that it never spills.
"""

import contextlib
import logging
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .job import BATCH, Job, digest
from .link import Link, LinkService, serve
from .sampler import Remote

STORE_SLICES = 8
LEAST_STORE_BYTES = 80 << 20
CPUS_A_NODE = 2


def fetch(batch: dict[str, Any], job: Job, address: tuple[str, int]) -> Any:
    import pyarrow

    remote = Remote(job, address)
    return pyarrow.table(
        {"x": pyarrow.array([remote[int(it)] for it in batch["id"]], pyarrow.large_binary())}
    )


class Trainer:
    def train(self, blocks: list[Any]) -> list[bytes]:
        import ray

        batches = (batch for block in ray.get(blocks) for batch in block.to_batches(BATCH))
        return [digest(sample) for batch in batches for sample in batch["x"].to_pylist()]


class RayData(LinkService):
    """A `Service` that is also its own `Trainers`, since they must be actors."""

    def __init__(self, job: Job, folder: Path, link: Link) -> None:
        import ray

        super().__init__(job, folder, link)
        actor = ray.remote(num_cpus=0)(Trainer)
        self._actors = [actor.options(resources={f"w{rank}": 1}).remote() for rank in range(job.workers)]
        self._pending = [actor.train.remote([]) for actor in self._actors]
        self._corpus: Any = None

    def trainers(self) -> "RayData":
        return self

    def tell(self, epoch: int) -> None:
        import ray.data

        job = self.job
        if self._corpus is None:
            numbers = ray.data.range(job.samples, override_num_blocks=job.workers)
            fetched = numbers.map_batches(fetch, batch_size=None, fn_args=(job, self.link.server_address))
            self._corpus = fetched.materialize()
        shuffled = self._corpus.random_shuffle(seed=job.seed << 16 | epoch)
        parts = shuffled.split(job.workers, equal=True, locality_hints=self._actors)
        pairs = zip(self._actors, parts, strict=True)
        self._pending = [actor.train.remote(part.to_arrow_refs()) for actor, part in pairs]

    def answers(self) -> list[list[bytes]]:
        import ray

        return ray.get(self._pending)

    def close(self) -> None:
        """The actors end with the cluster."""


@contextlib.contextmanager
def start(job: Job, folder: Path) -> Iterator[RayData]:
    # Ray's sockets need a short path. It reads these settings on import, and writes a token into $HOME.
    with serve(job.corpus, job.bits_per_second) as link, tempfile.TemporaryDirectory() as short:
        os.environ.update(RAY_TMPDIR=short, HOME=short, RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER="0")
        import ray.data
        from ray.cluster_utils import Cluster

        cluster, store_bytes = Cluster(), max(STORE_SLICES * job.slice_bytes, LEAST_STORE_BYTES)
        try:
            for rank in range(job.workers):
                own = {"resources": {f"w{rank}": 1}, "include_dashboard": False}
                cluster.add_node(num_cpus=CPUS_A_NODE, object_store_memory=store_bytes, **own)
            ray.init(cluster.address, log_to_driver=False, logging_level=logging.ERROR)
            logging.getLogger("ray.data").setLevel(logging.ERROR)
            ray.data.DataContext.get_current().enable_progress_bars = False
            yield RayData(job, folder, link)
        finally:
            ray.shutdown()
            cluster.shutdown()
