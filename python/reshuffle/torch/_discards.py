"""Tells the worker which samples have been read, so that their room can take the next epoch."""

from collections.abc import Iterable
from itertools import islice

from reshuffle import Slice

# About how many times an epoch a machine's readers call on the worker, even if they read samples singly.
MESSAGES_PER_EPOCH = 4096
# A resume discards most of a slice at once, which would be a long list.
MOST_AT_ONCE = 16_384


class Discards:
    """Gathers one process's discards into messages. Losing a few costs only their room."""

    def __init__(self) -> None:
        self._lease = 0
        self._unsent: list[int] = []

    def begin(self, part: Slice, unwanted: Iterable[int]) -> None:
        """With rounds, the worker must know that discards will come: first batches may overfill its disk."""
        part._native.discard([])
        self.add(part, unwanted)

    def add(self, part: Slice, positions: Iterable[int]) -> None:
        unsent = self._unsent if part.lease == self._lease else []
        rest = iter(positions)
        while some := list(islice(rest, MOST_AT_ONCE)):
            unsent += some
            if len(unsent) > len(part) // MESSAGES_PER_EPOCH:
                part._native.discard(unsent)
                unsent = []
        self._lease, self._unsent = part.lease, unsent
