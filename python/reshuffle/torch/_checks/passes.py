"""What one pass over a dataset has read so far, and what that shows by itself.

Only a loader's first process keeps count. The processes take turns, so it can stand for all, with no lock.
"""

import bisect
import math
import operator
import zlib
from array import array
from collections.abc import Sequence, Sized
from functools import lru_cache
from itertools import count
from typing import Any, NamedTuple

from reshuffle.torch._checks.advice import epoch_repeated
from reshuffle.torch._checks.stack import Loader
from reshuffle.torch._positions import as_run

# So many shuffled indices are all even, or all odd, by chance once in 10^14 passes.
STRIDE_SAMPLES = 48
# How many of its lowest indices stand for a pass, when ranks compare theirs.
LOWEST_INDICES = 32
# How many of its first indices stand for its order.
FIRST_INDICES = 4
# What part of the samples a dataset may replace unread, as known to be bad, and still be in order.
REPLACED_FRACTION = 0.1

_numbers = count(1)


class Summary(NamedTuple):
    """What the trainer's process needs to know of a pass. It has a fixed size, so that it can be shared."""

    number: int = 0
    """Tells a loader's passes apart."""
    generation: int = 0
    length: int = 0
    samples: int = 0
    """Of all processes, with what they have read ahead. Too high by up to `margin`."""
    margin: int = 0
    batch_size: int = 0
    """The mean, unless the loader says."""
    is_scattered: bool = False
    """Whether the reads leave wide gaps, unlike those of the first samples or of the last."""
    is_shuffled: bool = False
    order: int = 0
    """A digest of the first indices."""
    lowest: bytes = bytes(4 * LOWEST_INDICES)

    @property
    def lowest_indices(self) -> list[int]:
        return sorted(set(array("I", self.lowest)))


@lru_cache(maxsize=8)
def _packed(first: tuple[int, ...], lowest: tuple[int, ...]) -> tuple[int, bytes]:
    """A summary's `order` and `lowest`. They are asked for at each batch, and soon stop changing."""
    padded = lowest + lowest[:1] * (LOWEST_INDICES - len(lowest))
    return zlib.crc32(array("I", first)), array("I", padded).tobytes()


class Pass:
    """Reads of one epoch that belong together. All indices lie between 0 and `length`."""

    def __init__(self, length: int, generation: int, processes: int) -> None:
        self.length, self.generation, self.processes = length, generation, processes
        self.samples, self.batch_size = 0, 1
        self._number = 0
        self._first: list[int] = []
        self._lowest: list[int] = []
        self._has_gone_back = False
        self._highest = self._stride = 0
        # Reads, counting several in a row of one sample once, since a wrapper may make views of it.
        self._visits = 0
        self._last: int | None = None

    def summary(self) -> Summary:
        self._number = self._number or next(_numbers)
        samples, lowest = self.samples * self.processes, self._lowest or [0]
        order, packed_lowest = _packed(tuple(self._first), tuple(lowest))
        return Summary(
            self._number,
            self.generation,
            self.length,
            samples,
            margin=self.batch_size * self.processes,
            batch_size=self._mean_batch(),
            is_scattered=2 * (self._highest - lowest[0]) > 3 * samples,
            is_shuffled=self._is_shuffled(),
            order=order,
            lowest=packed_lowest,
        )

    def _mean_batch(self) -> int:
        return self.batch_size

    def _is_shuffled(self) -> bool:
        return self._has_gone_back

    def _add_run(self, run: range) -> None:
        """As `_add_index` for each. Once the first and the lowest are known, only the run's end matters."""
        for index in run:
            self._add_index(index)
            if len(self._first) == FIRST_INDICES and index > run.start and index > self._lowest[-1]:
                break
        self._visits += run[-1] - index
        self.samples += run[-1] - index
        self._last, self._highest = run[-1], max(self._highest, run[-1])

    def _add_index(self, index: int) -> None:
        if self._last is not None:
            self._has_gone_back |= index < self._last
            self._stride = math.gcd(self._stride, index - self._last)
        if len(self._first) < FIRST_INDICES and index != self._last:
            self._first.append(index)
        self._visits += index != self._last
        self._last, lowest = index, self._lowest
        if (len(lowest) < LOWEST_INDICES or index < lowest[-1]) and index not in lowest:
            bisect.insort(lowest, index)
            del lowest[LOWEST_INDICES:]
        self._highest = max(self._highest, index)
        self.samples += 1


class DirectPass(Pass):
    """All reads with no loader. A sample counts once, so that one may be peeked at any number of times."""

    def __init__(self, length: int, generation: int, processes: int) -> None:
        super().__init__(length, generation, processes)
        self._times_read, self._samples_read_again = bytearray(length), 0
        self._last_read: int | None = None
        # The reads since the last whole round, such as one for the samples' lengths.
        self._in_round, self._round_samples = bytearray(length), 0

    def add(self, indices: Sequence[int], _request: object) -> None:
        for index in indices:
            previous, self._last_read = self._last_read, index
            if index == previous:
                continue
            if (times := self._times_read[index]) == 0:
                self._add_index(index)
            self._samples_read_again += times == 1
            self._times_read[index] = min(times + 1, 2)
            self._round_samples += not self._in_round[index]
            self._in_round[index] = 1
            if self._round_samples == self.length:
                self._in_round, self._round_samples = bytearray(self.length), 0

    def has_wrapped_round(self) -> bool:
        return self._samples_read_again * self.processes > max(self.length // 2, 1)

    def is_share_of(self, rank: int, ranks: int) -> bool:
        """Whether the reads are that rank's by a stride or by blocks. A first block could be a whole pass."""
        is_block = self._stride == 1 and not self.summary().is_scattered
        starts_there = rank > 0 and abs(self._first[0] - rank * self.length / ranks) <= rank
        return not self._has_gone_back and (self._stride == ranks or (is_block and starts_there))

    def belies(self, consumed: int) -> bool:
        """Whether so many samples have been read, but not the first so many."""
        return consumed <= self._round_samples and 0 in self._in_round[:consumed]


class LoaderPass(Pass):
    """One iteration of a DataLoader. A wrapper may read other indices than the loader has requested."""

    def __init__(self, length: int, generation: int, loader: Loader) -> None:
        super().__init__(length, generation, loader.processes)
        self._loader = loader
        self._request: object = None
        self._requests = self._items = 0
        # Whether the requests ascend, and whether one has passed over samples, as a bucket or a filter does.
        self._last_requested, self._is_ascending, self._has_gaps = -1, True, False
        # Requested indices that were not read: those of the latest request, and how many of the others.
        self._unread: set[int] = set()
        self._missed = 0
        # For an iterable: a bit for each sample, and the visits by the last one that was new.
        self._is_read, self._visits_at_new = bytearray(length // 8 + 1 if loader.is_iterable else 0), 0

    def add(self, indices: Sequence[int], request: object) -> None:
        """Counts a read. A wrapper may make several for one request."""
        run = indices if isinstance(indices, range) else None
        if request is not self._request:
            self._add_request(request, run)
        if self._unread:
            self._unread.difference_update(indices)
        if run and not self._is_read:
            return self._add_run(run)
        for index in indices:
            self._add_index(index)
            if self._is_read and not self._is_read[index // 8] & 1 << index % 8:
                self._is_read[index // 8] |= 1 << index % 8
                self._visits_at_new = self._visits

    def check(self, epoch: int) -> None:
        """Raises on a stride, and half-way through a second round. Only a trainer that gets there sees it."""
        loader = self._loader
        # The processes may themselves take turns sample by sample.
        own_stride = self.processes if loader.is_iterable or self.batch_size == 1 else 1
        if self.samples >= STRIDE_SAMPLES and self._stride > own_stride:
            raise loader.framework.divided_twice(f"its loader reads only one sample in every {self._stride}")
        # A wrapper may mix several samples into an item. An iterable that packs shows it by reading none new.
        is_packing = loader.is_iterable and 2 * self._visits >= 3 * self._visits_at_new
        items = self._visits if is_packing else min(self._visits, self._items)
        if 2 * (items - self.batch_size) * (self.processes if loader.takes_turns else 1) > 3 * self.length:
            raise wrapped_round(epoch, loader.framework.to_set_epoch)

    def _add_request(self, request: Any, read: range | None) -> None:
        is_batch = isinstance(request, Sized) and getattr(request, "ndim", None) != 0
        indices = request if is_batch else [request]
        self._request, self._requests, self._items = request, self._requests + 1, self._items + len(indices)
        self.batch_size = self._loader.batch_size or max(self.batch_size, len(indices))
        self._missed += len(self._unread)
        if read and as_run(indices, self.length) == read:
            self._is_ascending &= read.start > self._last_requested
            self._last_requested, self._unread = read[-1], set()
            return
        try:
            indices = list(map(operator.index, indices))
        except TypeError:  # an iterable's, or a wrapper's own kind of index
            self._is_ascending = False
            return
        self._is_ascending &= all(map(operator.lt, [self._last_requested, *indices], indices))
        self._has_gaps |= bool(indices) and max(indices) - min(indices) >= len(indices)
        self._last_requested, self._unread = max(indices, default=self._last_requested), set(indices)

    def _mean_batch(self) -> int:
        return math.ceil(max(self.samples, self._items) / max(self._requests, 1))

    def _is_shuffled(self) -> bool:
        """Not if the loader asks in order, and the dataset only reads others besides, as for mixup."""
        # The latest request may be under way in another process, unless the trainer has had no other batch.
        missed = self._missed if self._requests > 1 else len(self._unread)
        is_as_asked = self._is_ascending and missed <= max(REPLACED_FRACTION * self._items, 1)
        return self._has_gaps or not self._loader.takes_turns or (self._has_gone_back and not is_as_asked)


def wrapped_round(epoch: int, to_set_epoch: str) -> Exception:
    return epoch_repeated(epoch, f"end each pass after len(dataset) samples, and {to_set_epoch}")
