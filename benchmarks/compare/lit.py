"""LitData, each trainer a node of one rank, fetching chunks with its own S3 client."""

import contextlib
import functools
import os
import tempfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from litdata import StreamingDataLoader, StreamingDataset
from litdata.streaming import Cache, downloader

from .job import BATCH, Job
from .link import Link, LinkService, serve

BUCKET = "chunks"


def write_chunks(folder: Path, samples: Iterable[bytes], **limit: int | str) -> None:
    folder.mkdir(parents=True)
    cache = Cache(str(folder), **limit)
    for number, sample in enumerate(samples):
        cache[number] = sample
    cache.done()
    cache.merge()


class LitData(LinkService):
    def __init__(self, job: Job, folder: Path, link: Link, reshuffles: bool) -> None:
        super().__init__(job, folder, link)
        # Told of several nodes, it leaves each its first chunks for good, unless they overflow its cache.
        self._nodes = 1 if reshuffles else job.workers

    @contextlib.contextmanager
    def trainer(self, rank: int) -> Iterator[Callable[[int], Iterable[bytes]]]:
        os.environ.update(GLOBAL_RANK=str(rank), WORLD_SIZE=str(self.job.workers), NNODES=str(self._nodes))
        downloader._OBSTORE_CLIENT_OPTIONS["allow_http"] = True  # our link has no TLS
        tempfile.tempdir = tempfile.mkdtemp(dir=self.folder)
        # Made on first use, so that fetching the index counts towards the first epoch.
        loader = functools.cache(lambda: self._loader(rank))
        yield lambda epoch: (sample for batch in loader() for sample in batch)

    def _loader(self, rank: int) -> StreamingDataLoader:
        # Our bookkeeping comes on top of the budget, so its index does too.
        index_bytes = (self.folder / BUCKET / "data/index.json").stat().st_size
        dataset = StreamingDataset(
            f"s3://{BUCKET}/data",
            cache_dir=str(self.disk(rank)),
            max_cache_size=self.job.disk_bytes + index_bytes,
            shuffle=True,
            seed=self.job.seed,
            storage_options={"endpoint_url": f"http://127.0.0.1:{self.link.server_port}"},
        )
        return StreamingDataLoader(dataset, batch_size=BATCH, collate_fn=list)


@contextlib.contextmanager
def start(job: Job, folder: Path, chunk_samples: int, reshuffles: bool) -> Iterator[LitData]:
    write_chunks(folder / BUCKET / "data", map(job.read, range(job.samples)), chunk_size=chunk_samples)
    with serve(folder, job.bits_per_second) as link:
        yield LitData(job, folder, link, reshuffles)
