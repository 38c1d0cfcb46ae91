"""MosaicML Streaming, each trainer a node of one rank, fetching shards with its own S3 client."""

import atexit
import contextlib
import functools
import itertools
import os
import random
import tempfile

import torch.distributed
from streaming import MDSWriter, StreamingDataset
from streaming.base.shared import prefix
from torch.utils.data import DataLoader

from .job import BATCH
from .link import LinkService, serve

BUCKET = "shards"
# A shard's header, and the offset and length that come with each sample, are well under these.
SHARD_HEADER_BYTES = 1024
SAMPLE_HEADER_BYTES = 16


def write_shards(job, folder, shard_samples, mixed):
    numbers = list(range(job.samples))
    if mixed:
        random.Random(job.seed).shuffle(numbers)
    limit = SHARD_HEADER_BYTES + shard_samples * (job.sample_bytes + SAMPLE_HEADER_BYTES)
    with MDSWriter(out=str(folder), columns={"x": "bytes"}, size_limit=limit) as writer:
        for number in numbers:
            writer.write({"x": job.read(number)})
    if writer.shards[0]["samples"] != shard_samples:
        raise ValueError(f"cannot make shards of {shard_samples} samples; use larger samples")


class Streaming(LinkService):
    def __init__(self, job, folder, link, options):
        super().__init__(job, folder, link)
        self._options = options

    @contextlib.contextmanager
    def trainer(self, rank):
        # Streaming frees its shared memory at exit, a step that a forked process skips. So the handlers
        # are run below, less the parent's, which would delete its temporary folders.
        atexit._clear()
        self._become_node(rank)
        # Made on first use, so that fetching the index counts towards the first epoch.
        loader = functools.cache(lambda: DataLoader(self._dataset(rank), BATCH, collate_fn=list))
        try:
            yield lambda epoch: (sample["x"] for batch in loader() for sample in batch)
        finally:
            atexit._run_exitfuncs()

    def _become_node(self, rank):
        os.environ.update(
            RANK=str(rank),
            WORLD_SIZE=str(self.job.workers),
            LOCAL_RANK="0",
            LOCAL_WORLD_SIZE="1",
            GLOO_SOCKET_IFNAME="lo",
            S3_ENDPOINT_URL=f"http://127.0.0.1:{self.link.server_port}",
        )
        # Nodes that share a machine would otherwise pick the same names for shared memory and lock files.
        prefix._each_prefix_int = lambda: itertools.count(os.getpid())
        tempfile.tempdir = tempfile.mkdtemp(dir=self.folder)
        meeting_place = f"file://{self.folder}/ranks"
        torch.distributed.init_process_group("gloo", meeting_place, rank=rank, world_size=self.job.workers)

    def _dataset(self, rank):
        # Our bookkeeping comes on top of the budget, so its index does too.
        index_bytes = (self.folder / BUCKET / "index.json").stat().st_size
        return StreamingDataset(
            remote=f"s3://{BUCKET}",
            local=str(self.disk(rank)),
            cache_limit=self.job.disk_bytes + index_bytes,
            batch_size=BATCH,
            shuffle=True,
            shuffle_seed=self.job.seed << 16,
            **self._options,
        )


@contextlib.contextmanager
def start(job, folder, shard_samples, mixed=False, **options):
    """`mixed` shuffles the corpus once before it is cut into shards. `options` go to the dataset."""
    write_shards(job, folder / BUCKET, shard_samples, mixed)
    with serve(folder, job.bits_per_second) as link:
        yield Streaming(job, folder, link, options)
