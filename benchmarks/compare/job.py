"""What every contender is given, and what it must provide."""

import hashlib
import random
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

CLASSES = 10
BATCH = 16
DISK_SLICES = 3


@dataclass(frozen=True)
class Job:
    """Samples are incompressible, of one size, and sorted by class."""

    corpus: Path
    workers: int
    slice_samples: int
    sample_bytes: int
    bits_per_second: float | None
    epochs: int
    seed: int = 0

    @property
    def samples(self):
        return self.workers * self.slice_samples

    @property
    def slice_bytes(self):
        return self.slice_samples * self.sample_bytes

    @property
    def corpus_bytes(self):
        return self.samples * self.sample_bytes

    @property
    def disk_bytes(self):
        return DISK_SLICES * self.slice_bytes

    def class_of(self, number):
        return number * CLASSES // self.samples

    def key(self, number):
        return f"class{self.class_of(number)}/{number:08}"

    def read(self, number):
        return (self.corpus / self.key(number)).read_bytes()

    def write_corpus(self):
        rng = random.Random(0)
        for number in range(self.samples):
            path = self.corpus / self.key(number)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(rng.randbytes(self.sample_bytes))

    def numbers_by_digest(self):
        return {digest(self.read(number)): number for number in range(self.samples)}


def digest(sample):
    return hashlib.sha256(sample).digest()


class Service(Protocol):
    """A contender while it runs."""

    def trainer(self, rank: int) -> AbstractContextManager[Callable[[int], Iterable[bytes]]]:
        """Entered in the trainer's own process. Gives the function from an epoch to its samples."""

    def disk(self, rank: int) -> Path:
        """The folder that holds all that this worker keeps."""

    def end_epoch(self) -> None:
        """Called when all trainers have read an epoch, before any begins the next."""

    def link_bytes(self) -> list[int]:
        """What each epoch cost."""
