"""A launcher that interrupts every epoch, and resumes its rest on other machines, while faults strike."""

import hashlib
import random
import threading

import reshuffle
from cluster import PATIENCE_S, in_parallel, wait_until
from faults.trainer import Record, Trainer, listing

LEAST_MEMBERS = 5


class ResumingLauncher:
    """Runs on a thread of its own. It only acts and records: the checker judges."""

    def __init__(self, job, seed, has_readers):
        self._job, self._rng, self._has_readers = job, random.Random(seed), has_readers
        record = Record(job.records / "trainers.jsonl")
        self._trainers = {
            name: Trainer(job.cluster.socket(name), record, discard=number % 2 == 0)
            for number, name in enumerate(job.cluster.workers)
        }
        self._resumes, self._stopping = 0, threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *exception):
        self._stopping.set()
        self._thread.join()

    def await_resumes(self, count):
        goal = self._resumes + count
        wait_until(lambda: self._resumes >= goal or not self._thread.is_alive(), f"{count} more resumes")
        assert self._thread.is_alive(), "the launcher has failed"

    def _run(self):
        epoch = 0
        try:
            while not self._stopping.is_set():
                self._train_in_stages(epoch)
                epoch += 1
        except (reshuffle.Error, AssertionError) as failure:
            self._job.record.write("failure", message=f"in epoch {epoch}: {failure!r}")

    def _train_in_stages(self, epoch):
        parts = self._on_all_members(lambda trainer: trainer.train(epoch, timeout=PATIENCE_S))
        for _ in range(self._rng.randint(1, 3)):
            self._change_members()
            parts = self._resume(parts)
            self._resumes += 1

    def _change_members(self):
        name = self._rng.choice(self._job.cluster.workers)
        if name not in self._job.members:
            self._job.change_members("add", name)
        elif len(self._job.members) > LEAST_MEMBERS:
            self._job.change_members("remove", name)
        else:
            self._change_members()

    def _resume(self, parts):
        """Goes on from a checkpoint somewhere in these slices, all of which have been read since."""
        last, members = parts[0], sorted(self._job.members)
        if self._has_readers:
            saved = point = {
                "from_step": self._rng.randint(last.steps[0] + 1, last.steps[len(last) // 2] + 1)
            }
        else:
            trained = {part.worker: self._rng.randint(0, len(part) // 2) for part in parts}
            point = {"checkpoint": reshuffle.checkpoint(last.members, trained, after=last.checkpoint)}
            saved = {"checkpoint": last.checkpoint, "members": last.members, "trained": trained}

        def resume(trainer):
            part = trainer.worker.epoch(last.epoch, PATIENCE_S, members=members, **point, progress=False)
            hashes = [hashlib.sha256(sample).hexdigest()[:32] for sample in part]
            rest = {"epoch": part.epoch, "checkpoint": part.checkpoint, "members": part.members}
            trainer.record.write(
                "resumed", worker=trainer.name, **rest, saved=saved, **listing(part), hashes=hashes
            )
            return part

        return self._on_all_members(resume)

    def _on_all_members(self, call):
        def once_added(name):
            trainer = self._trainers[name]
            wait_until(lambda: (job := trainer.worker.job()) and name in job.members, f"{name} is added")
            return call(trainer)

        return in_parallel(once_added, sorted(self._job.members))
