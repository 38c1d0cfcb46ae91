"""Whether a thread that fetches ahead has handed all of a pass to the loop.

See journal/bug-a-threads-pass-was-refused.md.
"""

from collections.abc import Iterator
from queue import Queue
from typing import Any

from reshuffle.torch._held import Batch
from reshuffle.torch._loader import callers
from reshuffle.torch._private import uncompiled
from reshuffle.torch._variables import Opaque, parts_of, variables_of


class Handover(Opaque):
    """Follows the last batches of a pass from that thread to the loop."""

    def __init__(self) -> None:
        self._batches: list[Batch] = []
        self._queues: list[Queue[Any]] = []
        self._has_worked_on_last = False

    @uncompiled
    def add(self, batch: object) -> None:
        """Takes the last two batches, on the thread that fetches them."""
        self._batches.append(Batch(batch))
        self._queues = [it for it in parts_of(_variables()) if issubclass(type(it), Queue) and it.maxsize > 0]

    @uncompiled
    def see_backward(self) -> None:
        if len(self._batches) == 2 and not self._has_worked_on_last:
            before, last = self._batches
            own = parts_of(_variables(), last.containers)
            self._has_worked_on_last = last.is_among(own) and not before.is_among(own)

    def is_complete(self) -> bool:
        """Holds only once the thread has asked for a batch beyond the last."""
        return self._has_worked_on_last or (bool(self._queues) and all(it.empty() for it in self._queues))


def _variables() -> Iterator[object]:
    return (it for frame in callers() for it in variables_of(frame).values())
