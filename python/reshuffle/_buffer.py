"""The items that wait in `bucket` or `group`, and how each of those chooses a batch. Imports no framework.

Items are numbered by their first draw. A choice depends only on the waiting items and their order, so a
resume that draws them again makes the same batches.
"""

import math
from bisect import bisect_left, insort
from collections import OrderedDict, defaultdict, deque
from collections.abc import Hashable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any, Protocol

from reshuffle._stream_mark import StreamMark


class Index(Protocol):
    """Knows each waiting item by a label: its length, or its key."""

    def add(self, label: Any, number: int, /) -> None: ...

    def take(self, label: Any, oldest: int, /) -> list[int]:
        """Removes the batch that has the oldest item, and returns its items' numbers."""


@dataclass(slots=True)
class _Stay:
    """One item's time in the buffer."""

    draws: range
    left_in_batch: float = math.inf


@dataclass(frozen=True, eq=False)
class _Waiting:
    """The draws that were in the buffer after a batch. They are listed only if its mark is saved."""

    stays: list[_Stay]
    count: int
    batch: int

    def __iter__(self) -> Iterator[range]:
        return (it.draws for it in self.stays[: self.count] if it.left_in_batch > self.batch)


class Buffer:
    def __init__(self, index: Index) -> None:
        self._index, self._batches = index, 0
        # By number: the label, the item, the keys of its samples, and its stay.
        self._by_age: OrderedDict[int, tuple[Any, Any, Iterable[str], _Stay]] = OrderedDict()
        # Marks share this list, so it only grows, until a shorter one takes its place.
        self._stays: list[_Stay] = []

    def __len__(self) -> int:
        return len(self._by_age)

    def add(self, item: Any, label: Any, mark: StreamMark, draws: range) -> None:
        self._index.add(label, draws.start)
        self._stays.append(stay := _Stay(draws))
        self._by_age[draws.start] = label, item, mark._lazy_keys, stay

    def take_batch(self, latest: StreamMark) -> tuple[list[Any], StreamMark]:
        oldest, batch, keys = next(iter(self._by_age)), [], list[str]()
        self._batches += 1
        for number in self._index.take(self._by_age[oldest][0], oldest):
            _, item, own_keys, stay = self._by_age.pop(number)
            stay.left_in_batch = self._batches
            batch.append(item)
            keys += own_keys
        if len(self._stays) > 2 * len(self):
            self._stays = [it for it in self._stays if it.left_in_batch > self._batches]
        owed = _Waiting(self._stays, len(self._stays), self._batches)
        return batch, StreamMark(latest._issuer, latest._drawn, latest._key, 0, owed, _keys=keys)


class ByLength:
    def __init__(self, budget: float) -> None:
        self._budget = budget
        self._by_length: list[tuple[float, int]] = []

    def add(self, length: float, number: int) -> None:
        insort(self._by_length, (length, number))

    def take(self, length: float, oldest: int) -> list[int]:
        """Grows a run from the oldest item, by whichever neighbour adds less padding, while it fits."""
        by_length, longest = self._by_length, length
        start = bisect_left(by_length, (longest, oldest))
        stop = start + 1
        while ((count := stop - start) + 1) * longest <= self._budget:
            longer = by_length[stop][0] if stop < len(by_length) else None
            if (
                longer is not None
                and (count + 1) * longer <= self._budget
                and (not start or count * (longer - longest) <= longest - by_length[start - 1][0])
            ):
                longest, stop = longer, stop + 1
            elif start:
                start -= 1
            else:
                break
        numbers = [number for _, number in by_length[start:stop]]
        del by_length[start:stop]
        return numbers


class ByKey:
    def __init__(self, batch_size: int) -> None:
        self._batch_size = batch_size
        self._by_key: defaultdict[Hashable, deque[int]] = defaultdict(deque)

    def add(self, key: Hashable, number: int) -> None:
        self._by_key[key].append(number)

    def take(self, key: Hashable, _oldest: int) -> list[int]:
        waiting = self._by_key[key]
        numbers = [waiting.popleft() for _ in range(min(len(waiting), self._batch_size))]
        if not waiting:
            del self._by_key[key]
        return numbers
