"""The samples that a stream will read next from a slice, which it reads in runs or on threads."""

from bisect import bisect_left
from collections.abc import Callable, Iterator
from itertools import accumulate, chain, islice
from operator import itemgetter

from reshuffle import Slice, _native
from reshuffle.torch._read_ahead import POSITIONS_AHEAD

# A sample's index in the share, its key and its bytes.
Sample = tuple[int, str, bytes]

# Without threads, only the next chunk's positions are needed.
POSITIONS_WITHOUT_THREADS = 256


class Coming:
    """Looks ahead in an iterator of a share's indices. A sample counts as read only once it is taken."""

    def __init__(self, indices: Iterator[int], threads: int) -> None:
        self.indices: list[int] = []
        """The next few."""
        self._positions: list[int] = []
        self._later, self._has_more, self._thread_count = indices, True, threads
        self._threads: _native.Threads | None = None
        # The keys and bytes of the first indices, if a run went beyond the last chunk.
        self._run: list[tuple[str, bytes]] = []

    def look_ahead(self, part: Slice, position: Callable[[int], int]) -> bool:
        """Returns whether any sample is left."""
        count = POSITIONS_AHEAD if self._thread_count else POSITIONS_WITHOUT_THREADS
        if self._has_more and len(self.indices) < count:
            more = list(islice(self._later, count))
            positions, self._has_more = list(map(position, more)), len(more) == count
            self.indices += more
            self._positions += positions
            if self._thread_count:
                self._threads = self._threads or _native.Threads(part._native, self._thread_count)
                self._threads.expect(positions, 0, False)
        return bool(self.indices)

    def read(self, part: Slice, most_samples: int, enough_bytes: int) -> list[Sample]:
        """At least one sample, and none after the one that makes enough bytes."""
        if not self._run:
            self._run = (self._threads or part._native).read_some(self._positions[:most_samples])
        ends = list(accumulate(map(len, map(itemgetter(1), self._run))))
        keys, samples = zip(*self._run[: min(bisect_left(ends, enough_bytes) + 1, most_samples)], strict=True)
        return list(zip(self.indices, keys, samples, strict=False))

    def take(self, count: int) -> list[int]:
        """Passes so many samples, and returns their positions."""
        positions = self._positions[:count]
        del self.indices[:count], self._positions[:count], self._run[:count]
        return positions

    def without_slice(self) -> Iterator[int]:
        """All indices that are left, once the slice has been given up."""
        if self.indices:
            self._later = chain(self.indices, self._later)
        self.indices, self._positions, self._run, self._threads = [], [], [], None
        return self._later
