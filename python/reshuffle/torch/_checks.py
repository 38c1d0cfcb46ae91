"""Raises on the ways of reading that would train on the wrong samples with no other sign."""

import weakref
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from torch.utils.data import get_worker_info

from reshuffle import DividedTwice, EpochRepeated, Error
from reshuffle.torch._loader import Loader, current_fetcher, current_framework, current_loader
from reshuffle.torch._shared import Shared

PEEK_BATCHES = 3
OPT_OUT = "If this is what you want, pass Dataset(check_reads=False)."


class Count(NamedTuple):
    number: int
    generation: int
    """The cursor's, when the number was written. A write that `set_epoch` overtook is thus ignored."""

    def at(self, generation: int) -> int:
        return self.number if generation == self.generation else 0


@dataclass
class Pass:
    """One iteration of a loader, as its first process sees it, or a dataset's length of direct reads."""

    loader: Loader | None
    generation: int
    earlier_samples: int | None = None
    """What earlier passes read of the epoch, not counting peeks. None while this one may be a peek."""
    samples: int = 0
    batch_size: int = 1
    last_index: int = -1
    is_shuffled: bool = False

    def add(self, indices: Sequence[int]) -> None:
        self.samples += len(indices)
        self.batch_size = (self.loader and self.loader.batch_size) or max(self.batch_size, len(indices))
        for index in map(int, indices):
            self.is_shuffled |= index < self.last_index
            self.last_index = index

    def is_peek(self, length: int) -> bool:
        """Whether the trainer may have taken only a few batches so far, or half the samples directly."""
        if self.loader is None:
            return self.samples <= max(length // 2, 1)
        # A loader asks for one more batch each time that the trainer takes one.
        latest_batch = (self.samples - 1) // self.batch_size * self.loader.processes
        taken = latest_batch + 1 - self.loader.batches_ahead
        # Shorten the peek in a short epoch, where otherwise no pass would ever count.
        room = (length // self.batch_size - self.loader.batches_ahead) // 2
        return taken <= max(min(PEEK_BATCHES, room), 1)


class ReadChecks:
    """Follows the passes over one dataset, in the trainer's process and in its loaders' processes."""

    def __init__(self) -> None:
        self._samples_read = Shared(Count(0, 0))
        # 0 while the latest loader reads in order.
        self._shuffled_batch_size = Shared(Count(0, 0))
        self._spawned_by: Loader | None = None
        self._loaders: weakref.WeakKeyDictionary[object, Loader | None] = weakref.WeakKeyDictionary()
        self._passes: weakref.WeakKeyDictionary[object, Pass] = weakref.WeakKeyDictionary()

    def check_division(self, indices: Sequence[int]) -> None:
        """Raises if the loader that asks for these indices leaves part of the dataset to other ranks."""
        loader = self._loader(current_fetcher())
        if loader is None:
            return
        if loader.divider:
            problem = f"a {loader.divider} divides it again"
        # Allow a selection of only the first samples, which is a way to stop early.
        elif loader.selected is not None and any(index >= loader.selected for index in indices):
            problem = f"its loader selects only {loader.selected} of this rank's samples"
        else:
            return
        raise DividedTwice(
            f"this dataset is already divided among the ranks, but {problem}, so the rest would never be "
            f"trained on. To fix it, {loader.framework.to_stop_dividing}. {OPT_OUT}"
        )

    def check_repeat(self, indices: Sequence[int], epoch: int, length: int, generation: int) -> None:
        """Counts a read. Raises if it goes beyond a peek, and earlier passes read over half of the epoch."""
        # Count only in the first loader process. They take turns, so it can stand for all, with no lock.
        if (process := get_worker_info()) and process.id > 0:
            return
        current = self._pass(length, generation)
        current.add(indices)
        if current.loader:
            self._shuffled_batch_size.set(Count(current.batch_size if current.is_shuffled else 0, generation))
        if current.is_peek(length):
            return
        if current.earlier_samples is None:
            current.earlier_samples = self._samples_read.get().at(generation)
        if 2 * current.earlier_samples > length:
            framework = current.loader.framework if current.loader else current_framework()
            raise EpochRepeated(
                f"epoch {epoch} is being read again with no new set_epoch(), so this rank would train on the "
                f"same samples again. To fix it, {framework.to_set_epoch}. {OPT_OUT}"
            )
        processes = current.loader.processes if current.loader else 1
        self._samples_read.set(Count(current.earlier_samples + current.samples * processes, generation))

    def check_resumable(self, consumed: int, length: int, generation: int) -> None:
        """Raises if a loader shuffles, since a count then does not say which samples remain."""
        batch_size = self._shuffled_batch_size.get().at(generation)
        # Allow a count in the last batch, since that is where a pass with drop_last ends.
        if batch_size and 0 < consumed <= length - batch_size:
            raise Error(
                "the DataLoader reads this dataset out of order, so a count of samples would resume at the "
                "wrong ones. To fix it, remove shuffle=True, since the dataset is already shuffled, or save "
                f"the state of a StatefulDataLoader instead. {OPT_OUT}"
            )

    def __getstate__(self) -> tuple[Any, ...]:
        """Describes the loader now, since a process that it spawns will not have it on the stack."""
        return self._samples_read, self._shuffled_batch_size, current_loader()

    def __setstate__(self, state: tuple[Any, ...]) -> None:
        self._samples_read, self._shuffled_batch_size, self._spawned_by = state
        self._loaders, self._passes = weakref.WeakKeyDictionary(), weakref.WeakKeyDictionary()

    def _loader(self, fetcher: object | None) -> Loader | None:
        if fetcher is None:
            return None
        if fetcher not in self._loaders:
            self._loaders[fetcher] = current_loader() or self._spawned_by
        return self._loaders[fetcher]

    def _pass(self, length: int, generation: int) -> Pass:
        """The pass that the caller's read belongs to."""
        fetcher = current_fetcher()
        reader = fetcher or self
        current = self._passes.get(reader)
        if (
            current is None
            or current.generation != generation
            or (fetcher is None and current.samples >= length)
        ):
            current = self._passes[reader] = Pass(self._loader(fetcher), generation)
        return current
