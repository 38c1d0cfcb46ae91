"""Tells a dataset's threads which samples come next. See journal/reading-on-threads.md.

Only the read itself is done early. The dataset notes, checks and discards a sample when the loader asks.
"""

import operator
import os
import threading
from collections.abc import Sequence

from torch.utils.data import get_worker_info

from reshuffle import _native
from reshuffle.torch._buffers import JoinedItems
from reshuffle.torch._in_place import BATCHES_AHEAD, InPlace
from reshuffle.torch._view import View

MOST_THREADS = 256
# The threads are told of at least so many positions more, since small batches alone would not keep them busy.
POSITIONS_AHEAD = 4096


def checked_threads(threads: int) -> int:
    if isinstance(threads, bool) or not hasattr(threads, "__index__") or not 0 <= threads <= MOST_THREADS:
        raise ValueError(f"threads is a whole number from 0 to {MOST_THREADS}, not {threads!r}")
    return operator.index(threads)


class ReadAhead:
    """One process's threads for one view."""

    def __init__(self, view: View, threads: int) -> None:
        self._view, self._pid, self._thread_count = view, os.getpid(), threads
        self._threads: _native.Threads | None = None
        self._in_place: InPlace | None = None
        self._may_join, self._is_joining = True, threading.Lock()
        # A loader's process gets only some of the batches, and its loader asks for those ahead of time.
        self._looks_ahead = get_worker_info() is None
        # The index after the last read, and the one after the last that the threads expect.
        self._read_to = self._expected_to = 0

    def serves(self, view: View) -> bool:
        return view is self._view and self._pid == os.getpid()

    def joined(
        self, indices: Sequence[int], positions: Sequence[int], pin_memory: bool
    ) -> JoinedItems | None:
        """The batch in one tensor, unless it or an earlier one could not be read in place."""
        if not (self._may_join and isinstance(indices, range) and len(positions) == len(indices)):
            return None
        with self._is_joining:
            # An exception leaves it out, since its state is then unknown.
            in_place, self._in_place = self._in_place, None
            if in_place is None or in_place.pin_memory != pin_memory:
                in_place = InPlace(self._view, self._thread_count, pin_memory)
            if (items := in_place.read(indices, positions)) is None:
                self._may_join = False
            else:
                self._in_place = in_place
            return items

    def reader(self, indices: Sequence[int], positions: Sequence[int]) -> _native.Threads | None:
        """The threads, which now expect these positions, and later ones too if reads go in order."""
        if (threads := self._threads) is None:
            threads = self._threads = _native.Threads(self._view.part._native, self._thread_count)
        if len(indices) == 1 and type(indices[0]) is int and indices[0] >= 0:
            indices = range(indices[0], indices[0] + 1)
        if not (self._looks_ahead and isinstance(indices, range) and indices.start == self._read_to):
            self._read_to = self._expected_to = indices.stop if isinstance(indices, range) else -1
            threads.expect(positions if len(positions) > 1 else (), len(positions), True)
            return threads if len(positions) > 1 else None
        self._read_to, samples = indices.stop, BATCHES_AHEAD * len(indices)
        first, least = self._expected_to, indices.stop + samples + POSITIONS_AHEAD
        if first < min(least, len(self._view.remaining)):
            self._expected_to = least + POSITIONS_AHEAD
            threads.expect(self._view.positions_of(range(first, self._expected_to)), samples, False)
        return threads
