"""Runs one contender under trainers that do nothing but read and check their samples."""

import contextlib
import itertools
import multiprocessing
import os
import tempfile
import time
from multiprocessing.connection import wait
from pathlib import Path

from . import mixing
from .job import digest

LOOK_AT_DISKS_EVERY_S = 0.5


def train(service, rank, pipe):
    with service.trainer(rank) as samples_of:
        pipe.send("ready")
        for epoch in iter(pipe.recv, None):
            pipe.send([digest(sample) for sample in samples_of(epoch)])


class Trainers:
    """One process a worker. As under DDP, none begins an epoch before all have ended the last."""

    def __init__(self, service, workers):
        self._pipes, self._processes = [], []
        for rank in range(workers):
            pipe, their_pipe = multiprocessing.Pipe()
            process = multiprocessing.Process(target=train, args=(service, rank, their_pipe), daemon=True)
            process.start()
            their_pipe.close()
            self._pipes.append(pipe)
            self._processes.append(process)

    def tell(self, message):
        for pipe in self._pipes:
            pipe.send(message)

    def answers(self):
        answers = {}
        while waiting := [pipe for pipe in self._pipes if pipe not in answers]:
            try:
                answers.update((pipe, pipe.recv()) for pipe in wait(waiting))
            except EOFError:
                raise RuntimeError("a trainer failed; its error is above") from None
        return [answers[pipe] for pipe in self._pipes]

    def close(self):
        with contextlib.suppress(BrokenPipeError):
            self.tell(None)
        deadline = time.monotonic() + 30
        for process in self._processes:
            process.join(max(0, deadline - time.monotonic()))
            process.kill()


def folder_bytes(folder):
    """Lists first and then measures, so that a file and the one that evicts it do not both count."""
    total = 0
    for path in [os.path.join(parent, name) for parent, _, names in os.walk(folder) for name in names]:
        with contextlib.suppress(FileNotFoundError):
            total += os.stat(path).st_size
    return total


@contextlib.contextmanager
def watch_disks(folders):
    """Gives a value that rises to the most bytes seen in any one folder."""
    peak = multiprocessing.RawValue("Q", 0)

    def watch():
        while True:
            peak.value = max(peak.value, *map(folder_bytes, folders))
            time.sleep(LOOK_AT_DISKS_EVERY_S)

    process = multiprocessing.Process(target=watch, daemon=True)
    process.start()
    try:
        yield peak
    finally:
        process.kill()
        process.join()


def identify(job, digests, numbers_by_digest):
    """One epoch's slices as sample numbers, if they are even, intact, and hold each sample once."""
    slices = [[numbers_by_digest.get(each, -1) for each in part] for part in digests]
    if sorted(itertools.chain(*slices)) != list(range(job.samples)):
        raise RuntimeError("an epoch had a damaged, missing or repeated sample")
    if any(len(part) != job.slice_samples for part in slices):
        raise RuntimeError("an epoch had uneven slices")
    return slices


def measure(job, start):
    """`start(job, folder)` is a context manager that gives a `Service`."""
    numbers_by_digest, history = job.numbers_by_digest(), []
    with (
        tempfile.TemporaryDirectory(dir=job.corpus.parent) as folder,
        start(job, Path(folder)) as service,
        watch_disks([service.disk(rank) for rank in range(job.workers)]) as peak,
        contextlib.closing(
            service.trainers() if hasattr(service, "trainers") else Trainers(service, job.workers)
        ) as trainers,
    ):
        trainers.answers()
        # The clock never stops, because our link goes on working between epochs.
        times = [time.monotonic()]
        for epoch in range(job.epochs):
            trainers.tell(epoch)
            history.append(trainers.answers())
            times.append(time.monotonic())
            service.end_epoch()
        link_bytes = service.link_bytes()
    return {
        "seconds": [after - before for before, after in itertools.pairwise(times)],
        "link_bytes": link_bytes,
        "peak_disk_slices": peak.value / job.slice_bytes,
        **mixing.judge(job, [identify(job, digests, numbers_by_digest) for digests in history]),
    }
