"""What all rows share: the corpus, a running job with its trainers, and the form of a result."""

import contextlib
import json
import math
import os
import random
import shlex
import shutil
import subprocess
from collections import Counter
from dataclasses import dataclass

from benchmarks.idle.trainer import Trainer, digest

from cluster import Cluster


@dataclass
class Figure:
    name: str
    value: float
    unit: str
    limit: float | None = None

    @property
    def is_missed(self):
        return self.limit is not None and self.value > self.limit

    def __str__(self):
        verdict = "" if self.limit is None else f"limit {self.limit:g}: {'MISS' if self.is_missed else 'ok'}"
        return f"{self.name:34}{self.value:8.3f} {self.unit:6}{verdict}".rstrip()


class Setup:
    """An indexed corpus of random files, and the settings of every job that runs on it."""

    def __init__(self, args, scratch):
        self.args, self.scratch, self.corpus = args, scratch, scratch / "corpus"
        os.environ["XDG_CACHE_HOME"] = str(scratch / "cache")  # where the manifest goes
        self.digests, self.corpus_bytes = self._write_corpus()
        subprocess.run(["reshuffle", "index", self.corpus], check=True, capture_output=True)
        self.flags = ["--seed", str(args.seed), "--rate", f"{self.corpus_bytes * 8 // args.pass_s:.0f}bit"]
        # Training is as long under every transport, so it goes by the default one's stream.
        plan = ["reshuffle", "plan", "--workers", str(args.workers), "--corpus", self.corpus, "--json"]
        self.stream_s = json.loads(subprocess.check_output([*plan, *self.flags]))["period_s"]
        self.training_s = args.training * self.stream_s
        self.flags += ["--transport", args.transport, *shlex.split(args.job)]

    def __str__(self):
        args = self.args
        return (
            f"{args.transport}, {args.workers} workers of {args.slice_samples} x {args.sample_size} B: "
            f"pass {args.pass_s:g} s, stream {self.stream_s:.1f} s, training {self.training_s:.1f} s"
        )

    @contextlib.contextmanager
    def job(self):
        """A job that starts from empty disks."""
        folder = self.scratch / "job"
        folder.mkdir()
        with Cluster(self.corpus, folder / "run", self.args.workers, *self.flags) as cluster:
            job = Job(self, cluster, folder)
            try:
                yield job
                print(cluster.command("status"), flush=True)
            finally:
                job.kill_trainers()
        shutil.rmtree(folder)

    def _write_corpus(self):
        """Returns each key's digest, and the bytes of all samples."""
        args, rng, digests, corpus_bytes = self.args, random.Random(self.args.seed), {}, 0
        self.corpus.mkdir()
        for number in range(args.workers * args.slice_samples):
            size = math.ceil(args.sample_size * rng.lognormvariate(-(args.sigma**2) / 2, args.sigma))
            sample = os.urandom(size)
            (self.corpus / str(number)).write_bytes(sample)
            digests[str(number)], corpus_bytes = digest(sample), corpus_bytes + size
        return digests, corpus_bytes


class Job:
    """A running cluster, with one trainer for each worker. The last trainer is the slowest."""

    def __init__(self, setup, cluster, folder):
        self.setup, self.cluster, self.trainers = setup, cluster, {}
        args = setup.args
        for index, name in enumerate(cluster.workers):
            speed = 1 + args.spread * (1 - index / max(args.workers - 1, 1))
            sample_s = setup.training_s / args.slice_samples / speed
            self.trainers[name] = Trainer(cluster.socket(name), folder / f"{name}.jsonl", sample_s)
        self.slowest = self.trainers[cluster.workers[-1]]

    def start_trainers(self, epochs, **options):
        """See `Trainer.start`."""
        for trainer in self.trainers.values():
            trainer.start(epochs, **options)

    def await_trainers(self):
        running = list(self.trainers.values())
        while running := [trainer for trainer in running if trainer.is_running()]:
            running[0].join(1)

    def kill_trainers(self):
        for trainer in self.trainers.values():
            trainer.kill()
        for trainer in self.trainers.values():
            trainer.join()

    def events(self, kind, epoch):
        """That epoch's events of one kind, of all trainers."""
        return [event for trainer in self.trainers.values() for event in trainer.events(kind, epoch)]

    def link_bytes(self):
        """The link bytes that led to each release, in order."""
        return [figures["link_bytes"] for figures in self.cluster.status()["epochs"]]

    def check_samples(self, epochs):
        """Raises unless each of these epochs trained on every sample once, and on its true bytes."""
        for epoch in epochs:
            trained = Counter(tuple(pair) for step in self.events("step", epoch) for pair in step["samples"])
            corpus = Counter(self.setup.digests.items())
            wrong, missed = trained - corpus, corpus - trained
            assert trained == corpus, f"epoch {epoch}: {len(wrong)} wrong or repeated, {len(missed)} missed"
