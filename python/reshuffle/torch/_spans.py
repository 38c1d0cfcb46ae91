"""Reads an epoch's batches from a DataLoader, for an `EpochLoader`."""

import copy
import json
from collections.abc import Iterator
from itertools import islice
from typing import Any

from torch.utils.data import DataLoader, SequentialSampler

from reshuffle._marks import PEEK_BATCHES
from reshuffle._position import Position, Span
from reshuffle.torch._dataset import Dataset
from reshuffle.torch._failures import attempts
from reshuffle.torch._view import GlobalBatchSampler


class SpanReader:
    """Keeps the dataset at one span, which any number of iterators may read from its start."""

    def __init__(self, loader: DataLoader[Any], dp_rank: int | None) -> None:
        # With a batch sampler, the batch size and the dataset's state count steps.
        self.dataset, self.batch_size = _check_loader(loader)
        self._loader = loader
        self._replica = replica = self.dataset.join_group(dp_rank)
        self._machines = len(replica.readers) if replica else 1
        self.layout = json.dumps({"batch_size": self.batch_size, "workers": replica and replica.layout})
        if self._machines > 1 and loader.batch_size is None:
            raise ValueError("a batch_sampler needs each replica on one machine; give a batch_size instead")
        self.epoch_batches = self.next_batches = self._whole_batches()
        """In a job with readers, those of the epoch that was opened last, and of the one after it."""
        self._span: Span | None = None
        self._opened_for: list[tuple[Position, int | None]] = []
        self._generation = 0
        self._iterators = 0
        # A replica's first batches, which each of its ranks holds so that one may peek without the others.
        self._first: list[Any] = []
        self._after_first: Iterator[Any] | None = None

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_span": None, "_iterators": 0, "_first": [], "_after_first": None}

    @property
    def holds_dataset(self) -> bool:
        """Whether nobody else has set the dataset's epoch or state since a span was opened."""
        return self._generation == self.dataset._generation

    def is_at(self, span: Span) -> bool:
        return span is self._span and self.holds_dataset

    def open(self, start: Position, most: int | None, *, is_own: bool) -> Span:
        """Waits for the epoch, unless the dataset is there already.

        Args:
            most: After how many batches a whole epoch ends, if that is early.
            is_own: Whether other ranks may start elsewhere.
        """
        if self._span is not None and self.is_at(self._span) and (start, most) in self._opened_for:
            return self._span
        if start.is_over:
            return Span(start.dataset, 0, 0, self.batch_size, self._machines, self.layout, start.epoch)
        self._span, self._first, self._after_first, self._iterators = None, [], None, 0
        state = self.dataset._begin(start.epoch, start.dataset_state if start.is_mid_epoch else None, is_own)
        if self.dataset.part._table:
            self.epoch_batches, self.next_batches = map(self._whole_batches, (0, 1))
        batches = max(len(self._loader) * self._machines - start.turn, 0)
        if most is not None:
            batches = min(batches, max(most - (self.epoch_batches - batches), 0))
        span = Span(
            json.dumps(state), start.turn, batches, self.batch_size, self._machines, self.layout, start.epoch
        )
        if self._replica and batches:
            self._after_first = self._read_anew(span)
            self._first = list(islice(self._after_first, PEEK_BATCHES))
        self._span, self._generation = span, self.dataset._generation
        self._opened_for = [(span.position_after(0), most)]
        if start.is_mid_epoch or not state["start"]:
            self._opened_for.append((start, most))
        return span

    def read(self, span: Span) -> Iterator[Any]:
        """Yields each batch of the open span, or its `Failure`."""
        first = self._first
        yield from map(copy.deepcopy, first)
        # The first iterator to come this far goes on from those, so that no sample is collated twice.
        rest, self._after_first = self._after_first, None
        yield from rest or islice(self._read_anew(span), len(first), None)

    def _whole_batches(self, epochs_on: int | None = None) -> int:
        drops_last = self._loader.drop_last if self._loader.batch_size else self.dataset.tail == "drop"
        whole, short = divmod(self.dataset._whole_length(epochs_on), self.batch_size)
        return (whole + bool(short and not drops_last)) * self._machines

    def _read_anew(self, span: Span) -> Iterator[Any]:
        loader, replica = self._loader, self._replica
        # Such a loader has one iterator, which a peek would send back to the start under training's feet.
        if loader.persistent_workers and self._iterators:
            loader = copy.copy(loader)
            loader._iterator = None
        turns = range(span.first_turn, span.first_turn + len(span))
        self._iterators += 1
        try:
            yield from replica.broadcast(loader, turns) if replica else attempts(loader)
        finally:
            self._iterators -= span is self._span


def _check_loader(loader: DataLoader[Any]) -> tuple[Dataset[Any], int]:
    """The loader's dataset and batch size. Raises unless a count of its batches says which samples remain."""
    dataset = loader.dataset
    if not isinstance(dataset, Dataset):
        raise TypeError(
            f"the loader must read a reshuffle.torch.Dataset, not a {type(dataset).__name__}; "
            "use its transform, or a subclass, in place of a wrapper"
        )
    sampler = loader.batch_sampler
    if (
        isinstance(sampler, GlobalBatchSampler)
        and sampler.dataset is dataset
        and getattr(loader, "in_order", True)
    ):
        return dataset, sampler.steps
    if dataset._batches:
        raise ValueError("give the DataLoader this dataset's batch_sampler as it is, and no in_order=False")
    if dataset.tail == "uneven":
        raise ValueError('all ranks must take the same number of steps, so use tail="pad" or "drop"')
    is_in_order = isinstance(loader.sampler, SequentialSampler) and getattr(loader, "in_order", True)
    if loader.batch_size is None or not is_in_order:
        raise ValueError(
            "give the DataLoader a batch_size, and no sampler, shuffle=True or in_order=False; "
            "the dataset is already shuffled and divided"
        )
    return dataset, loader.batch_size
