"""PyTorch's DistributedSampler and DataLoader over HTTP, with and without a cache on the worker's disk."""

import contextlib
import itertools
import math
from collections import defaultdict, deque
from http.client import HTTPConnection

from torch.utils.data import DataLoader, Dataset, DistributedSampler

from .job import BATCH, DISK_SLICES
from .link import LinkService, serve

# How many epochs past the run's end `Foresight` looks, so that it acts as it would in a long job.
FORESIGHT_EPOCHS = 100


class LeastRecentlyUsed:
    def __init__(self, sampler, job):
        self._clock = itertools.count()

    def worth(self, number):
        """Called at each use of a sample. The cache gives up the sample of least worth."""
        return next(self._clock)


class Foresight:
    """Belady's rule: the seed tells all future epochs, so give up the sample that is needed last."""

    def __init__(self, sampler, job):
        self._uses, clock = defaultdict(deque), itertools.count()
        for epoch in range(job.epochs + FORESIGHT_EPOCHS):
            sampler.set_epoch(epoch)
            for number in sampler:
                self._uses[number].append(next(clock))

    def worth(self, number):
        uses = self._uses[number]
        uses.popleft()
        return -uses[0] if uses else -math.inf


class Remote(Dataset):
    def __init__(self, job, address):
        self._job, self._connection = job, HTTPConnection(*address)

    def __len__(self):
        return self._job.samples

    def __getitem__(self, number):
        self._connection.request("GET", f"/{self._job.key(number)}")
        return self._connection.getresponse().read()


class Cached(Dataset):
    def __init__(self, remote, folder, room_samples, policy):
        self._remote, self._folder, self._room_samples, self._policy = remote, folder, room_samples, policy
        self._worth = {}
        folder.mkdir()

    def __getitem__(self, number):
        path, worth = self._folder / str(number), self._policy.worth(number)
        if number in self._worth:
            self._worth[number] = worth
            return path.read_bytes()
        sample = self._remote[number]
        self._worth[number] = worth
        if len(self._worth) > self._room_samples:
            least = min(self._worth, key=self._worth.get)
            del self._worth[least]
            if least == number:
                return sample
            (self._folder / str(least)).unlink()
        path.write_bytes(sample)
        return sample


class Sampling(LinkService):
    def __init__(self, job, folder, link, policy):
        super().__init__(job, folder, link)
        self._policy = policy

    @contextlib.contextmanager
    def trainer(self, rank):
        job = self.job
        dataset = Remote(job, self.link.server_address)
        # The sampler adds the epoch to its seed, so runs with neighbouring seeds would share shuffles.
        sampler = DistributedSampler(dataset, job.workers, rank, seed=job.seed << 16)
        if self._policy:
            room_samples = DISK_SLICES * job.slice_samples
            dataset = Cached(dataset, self.disk(rank), room_samples, self._policy(sampler, job))
        loader = DataLoader(dataset, BATCH, sampler=sampler, collate_fn=list)

        def samples(epoch):
            sampler.set_epoch(epoch)
            return itertools.chain.from_iterable(loader)

        yield samples


@contextlib.contextmanager
def start(job, folder, policy=None):
    with serve(job.corpus, job.bits_per_second) as link:
        yield Sampling(job, folder, link, policy)
