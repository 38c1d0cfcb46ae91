"""Tells the worker which samples have been read, so that their room can take the next epoch."""

from collections.abc import Iterable

from reshuffle import Slice

# About how many times an epoch a machine's readers call on the worker, even if they read samples singly.
MESSAGES_PER_EPOCH = 4096


class Discards:
    """Gathers one process's discards into messages. Losing a few costs only their room."""

    def __init__(self) -> None:
        self._lease = 0
        self._unsent: list[int] = []

    def add(self, part: Slice, positions: Iterable[int]) -> None:
        unsent = self._unsent if part.lease == self._lease else []
        unsent.extend(positions)
        if len(unsent) > len(part) // MESSAGES_PER_EPOCH:
            part.discard(unsent)
            unsent = []
        self._lease, self._unsent = part.lease, unsent
