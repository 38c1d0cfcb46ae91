"""Tells the worker which samples have been read, so that their room can take the next epoch."""

from collections.abc import Iterable
from itertools import islice

from reshuffle import Slice

# About how many times an epoch a machine's readers call on the worker, even if they read samples singly.
MESSAGES_PER_EPOCH = 4096
# A message costs as much as reading some dozen small samples. So those wait until they have so many bytes,
# or are one in so many of the slice. See journal/one-list-for-all-trainers.md.
GATHERED_BYTES = 4 * 2**20
GATHERED_DIVISOR = 128
# A resume discards most of a slice at once, which would be a long list.
MOST_AT_ONCE = 16_384


def may_gather(read_to: int, length: int, has_rounds: bool) -> bool:
    """Discards may wait while more are sure to follow, so that none is left unsent at the epoch's end."""
    return 8 * read_to < 7 * length and not has_rounds


class Discards:
    """Gathers one process's discards into messages. Losing a few costs only their room."""

    def __init__(self) -> None:
        self._lease = self._unsent_bytes = 0
        self._unsent: list[int] = []

    def begin(self, part: Slice, unwanted: Iterable[int]) -> None:
        """With rounds, the worker must know that discards will come: first batches may overfill its disk."""
        part._native.discard([])
        self.add(part, unwanted)

    def add(self, part: Slice, positions: Iterable[int], size: int | None = None) -> None:
        """With their `size` in bytes, small samples wait for more."""
        if part.lease != self._lease:
            self._lease, self._unsent = part.lease, []
        self._unsent_bytes += GATHERED_BYTES if size is None else size
        is_small = self._unsent_bytes < GATHERED_BYTES
        most, rest = len(part) // (GATHERED_DIVISOR if is_small else MESSAGES_PER_EPOCH), iter(positions)
        while some := list(islice(rest, MOST_AT_ONCE)):
            self._unsent += some
            if len(self._unsent) > most:
                unsent, self._unsent, self._unsent_bytes = self._unsent, [], 0
                part._native.discard(unsent)
