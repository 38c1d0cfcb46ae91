"""The samples that this machine trains on in one epoch."""

import operator
import os
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property
from time import monotonic
from typing import Any, SupportsIndex, TypeVar, overload

from reshuffle import _native
from reshuffle._checkpoint import remember_job
from reshuffle._step_table import StepTable
from reshuffle.errors import Error, SampleDropped

T = TypeVar("T")

MOST_IN_A_RUN = 256
# An iterator hands over a run's samples for this long. After that, it checks that each may still be read.
TRUSTED_FOR_S = 0.001

_open_slices: weakref.WeakSet[_native.Slice] = weakref.WeakSet()


def _close_files() -> None:
    """Closes the worker's data file before a fork. Whoever reads next reopens it.

    An idle child would otherwise keep a deleted file's disk space, which a wiped worker then needs.
    """
    _native.pause_reads()
    for native in list(_open_slices):
        native.close_files()


os.register_at_fork(
    before=_close_files,
    after_in_parent=lambda: _native.resume_reads(is_child=False),
    after_in_child=lambda: _native.resume_reads(is_child=True),
)


class _LazySequence(Sequence[T]):
    """Indexes as a list does, but fetches each item only when asked."""

    def __init__(self, native: _native.Slice, fetch: Callable[[int], T]) -> None:
        self._native, self._fetch = native, fetch

    def _position(self, index: SupportsIndex) -> int:
        position, count = operator.index(index), len(self)
        if not -count <= position < count:
            raise IndexError(f"position {position} is outside this slice of {count} samples")
        return position % count

    def __len__(self) -> int:
        return len(self._native)

    def __iter__(self) -> Iterator[T]:
        return map(self._fetch, range(len(self)))

    @overload
    def __getitem__(self, index: SupportsIndex) -> T: ...
    @overload
    def __getitem__(self, index: slice) -> list[T]: ...
    def __getitem__(self, index: SupportsIndex | slice) -> T | list[T]:
        if isinstance(index, slice):
            return [self._fetch(position) for position in range(len(self))[index]]
        return self._fetch(self._position(index))


class _LazyList(_LazySequence[T]):
    """Compares equal to a list of the same items, and pickles as one."""

    def __eq__(self, other: object) -> bool:
        return list(self) == list(other) if isinstance(other, _LazyList | list) else NotImplemented

    def __reduce__(self) -> tuple[Any, ...]:
        return list, (list(self),)

    def __repr__(self) -> str:
        return repr(list(self))


class _InRuns(Iterator[bytes]):
    """Reads small samples several at a time. After an error it goes on with the next position."""

    def __init__(self, native: _native.Slice) -> None:
        self._native, self._positions = native, range(len(native))
        self._next, self._run_length, self._trusted_until = 0, 1, 0.0
        # The samples from the next position on, last first.
        self._run: list[tuple[str, bytes]] = []
        self._lock = threading.Lock()

    def __next__(self) -> bytes:
        with self._lock:
            position, run = self._next, self._run
            self._next += 1
            if run and monotonic() > self._trusted_until and not self._native.still_ready([position]):
                run.clear()
            if not run:
                if not (positions := self._positions[position : position + 2 * self._run_length]):
                    raise StopIteration
                run += reversed(self._native.read_some(positions))
                self._run_length = min(len(run), MOST_IN_A_RUN // 2)
                self._trusted_until = monotonic() + TRUSTED_FOR_S
            return run.pop()[1]


class Samples(_LazySequence[bytes]):
    """Some of a worker's samples, in order. `part[i]` is a sample's bytes, checked against its hash."""

    def __init__(self, socket: str, native: _native.Slice) -> None:
        super().__init__(native, native.read)
        self._socket = socket
        _open_slices.add(native)

    def __iter__(self) -> Iterator[bytes]:
        return _InRuns(self._native)

    @property
    def keys(self) -> Sequence[str]:
        """Each sample's path inside the corpus. Bytes that are not UTF-8 appear as in `os.fsdecode`."""
        return _LazyList(self._native, self._native.key)

    @property
    def sizes(self) -> Sequence[int]:
        """`sizes[i]` is `len(part[i])`, without reading the sample."""
        return _LazyList(self._native, self._native.size)

    @cached_property
    def members(self) -> list[str]:
        """The membership that fixed these samples, sorted."""
        return self._native.members

    @property
    def worker(self) -> str:
        return self._native.worker

    def _read_in_runs(
        self, positions: Sequence[int], threads: _native.Threads | None = None
    ) -> Iterator[list[tuple[str, bytes]]]:
        """Yields `(key, sample)` for the positions, in runs. Small samples share one native call.

        An empty run stands for one sample that raised `SampleDropped`.
        """
        done, ahead, reader = 0, MOST_IN_A_RUN, threads or self._native
        while done < len(positions):
            try:
                run = reader.read_some(positions[done : done + ahead])
            except SampleDropped:
                run = []
            count = max(len(run), 1)
            done, ahead = done + count, min(2 * count, MOST_IN_A_RUN)
            yield run
            run.clear()  # the next run reuses its memory


class Slice(Samples):
    """One epoch's samples in training order. `part[i]` is a sample's bytes, checked against its hash.

    A slice can be shared between threads, inherited by a fork, or pickled to another process on this
    machine. Reading raises `SliceExpired` once all local ranks have asked for another epoch.
    """

    def __init__(self, socket: str, native: _native.Slice, tied_to: str | None = None) -> None:
        super().__init__(socket, native)
        self._tie = f"@{tied_to}" if tied_to else ""
        remember_job(socket, native.job, self)

    @classmethod
    def reopen(cls, socket: str, lease: int) -> "Slice":
        """The slice with this `lease`, for a process that must not ask for an epoch itself."""
        return cls(socket, _native.Slice.reopen(socket, lease))

    @property
    def epoch(self) -> int:
        return self._native.epoch

    @property
    def job(self) -> str:
        """The job's id, which follows from its corpus, seed, scheme, spare, readers and their order."""
        return self._native.job

    @property
    def steps(self) -> Sequence[int]:
        """In a job with readers, the step that each sample belongs to. It is the same on any machines."""
        if self._table is None:
            raise Error("only a job with readers has steps; start one with --readers")
        return _LazyList(self._native, self._table.step)

    @cached_property
    def _table(self) -> StepTable | None:
        if not (fields := self._native.steps):
            return None
        released, later = self._native.dropped
        return StepTable(*fields, drops=released).after(later)

    @property
    def corpus_samples(self) -> int:
        return self._native.corpus_samples

    @cached_property
    def checkpoint(self) -> str | None:
        """The checkpoint, if this slice is part of the rest of an epoch after one."""
        return rest[0] + self._tie if (rest := self._native.rest) else None

    @cached_property
    def divided_samples(self) -> int:
        """How many samples the members divide: the whole epoch's, or what the checkpoint has left.

        In a job with readers, what is left is counted with its holes.
        """
        if rest := self._native.rest:
            return rest[1]
        table = self._table
        return len(table.steps) * table.job_readers - table.all_holes if table else self.corpus_samples

    @cached_property
    def is_padding(self) -> bool:
        """Whether the checkpoint left too few samples to go round, and this slice repeats another's."""
        return rest[2] if (rest := self._native.rest) else False

    @property
    def lease(self) -> int:
        """Names this slice to its worker; see `reopen`."""
        return self._native.lease

    def discard(self, *positions: SupportsIndex | Iterable[SupportsIndex]) -> None:
        """Lets the worker use these samples' disk space to fetch the next epoch early.

        Takes positions or iterables of them: `part.discard(7)`, `part.discard(range(100))`. The worker keeps
        the latest for a while. Any other can still be read, but may have to cross the link anew.
        """
        groups = (group if isinstance(group, Iterable) else [group] for group in positions)
        self._native.discard([self._position(index) for group in groups for index in group])

    def __reduce__(self) -> tuple[Any, ...]:
        return Slice.reopen, (self._socket, self.lease)

    def __repr__(self) -> str:
        return f"<reshuffle.Slice of {self.worker} in epoch {self.epoch}: {len(self)} samples>"
