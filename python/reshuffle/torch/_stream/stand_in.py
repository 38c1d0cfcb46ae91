"""Makes a rank's batches while its trainer cannot, so that no rank waits for ever to compare epochs.

A rank whose prefetcher is deeper needs a batch that others ask for only after the next collective call.
"""

import threading
import time
from collections import deque
from collections.abc import Iterator
from typing import Generic, TypeVar

from reshuffle.torch._stream import laggards
from reshuffle.torch._stream.ledger import MOST_BATCHES_AHEAD
from reshuffle.torch._waits import wait_for

T = TypeVar("T")


class StandIn(Generic[T]):
    """The same endless batches. Each is made as the trainer asks, unless another rank needs it sooner."""

    def __init__(self, batches: Iterator[T], meetings: laggards.Meetings) -> None:
        self._batches, self._meetings, self._making = batches, meetings, threading.Lock()
        self._made: deque[T] = deque()
        self._error: Exception | None = None
        self._handed_out_at = time.monotonic()
        self._thread: threading.Thread | None = None
        self._is_closed = False

    def __iter__(self) -> "StandIn[T]":
        return self

    def __next__(self) -> T:
        # The thread may wait for a third rank, and must not hold up the batches that it has made.
        wait_for(self._make_unless_busy, pause_s=0.01)
        return self._made.popleft()

    def _make_unless_busy(self) -> bool | None:
        """True once a batch is ready."""
        if not self._made and self._making.acquire(blocking=False):
            try:
                if not self._made:
                    if self._error:
                        raise self._error
                    self._made.append(next(self._batches))
            finally:
                self._handed_out_at = time.monotonic()
                self._making.release()
        return bool(self._made) or None

    def look(self) -> None:
        """Call it often, from another thread than the trainer's. A stream waits for long only once."""
        is_due = self._meetings.needs_stand_ins() or time.monotonic() > self._handed_out_at + laggards.IDLE_S
        if is_due and not self._making.locked() and self._may_make() and self._meetings.is_awaited():
            self._meetings.call_for_stand_ins()
            self._thread = threading.Thread(target=self._make, name="reshuffle-stand-in", daemon=True)
            self._thread.start()

    def close(self) -> None:
        self._is_closed = True
        if self._thread is not threading.current_thread():  # as when it collects garbage
            with self._making:
                self._made.clear()
                self._batches = iter(())

    def _may_make(self) -> bool:
        return not (self._is_closed or self._error) and len(self._made) < MOST_BATCHES_AHEAD

    def _make(self) -> None:
        with self._making:
            try:
                while self._may_make() and self._meetings.is_awaited():
                    self._made.append(next(self._batches))
            except Exception as error:
                self._error = error
