"""How far a wrapper is ahead of a framework's trainer, going by what it hands over.

See journal/bug-lightning-and-wrappers-that-read-ahead.md.
"""

import threading
from collections import deque


class Lead:
    """Follows one pass of the trainer. Its counts are of the loader's batches.

    Args:
        is_one_for_one: Whether the wrapper has the loader's length. If not, it may merge or split batches.
        has_length: Whether it has any.
        is_early: Whether the trainer itself fetches one batch ahead, as Lightning does if there is no length.
    """

    def __init__(self, *, is_one_for_one: bool, has_length: bool, is_early: bool) -> None:
        self._is_one_for_one, self._has_length, self.is_early = is_one_for_one, has_length, is_early
        self._thread = threading.get_ident()
        self.restart()

    def restart(self) -> None:
        self._taken = self._handed_over = self._in_use = self._calls = 0
        self._first_lead = 0
        self._is_steady = True  # it has taken as many for each batch as for its first
        self._is_on_a_thread = self._has_ended = False
        # Those that have not been handed over. None once the wrapper is seen to hand over other objects.
        self._batches: deque[object] | None = deque()

    @property
    def has_handed_over(self) -> bool:
        return self._calls > 0

    @property
    def held(self) -> int:
        """How many of the latest batches the trainer has yet to come to."""
        return self._taken - self._in_use if self.has_handed_over else 0

    @property
    def is_unknown(self) -> bool:
        """Whether a thread holds a number of batches that nothing shows."""
        is_evident = self._is_one_for_one or self._batches is not None
        return self._is_on_a_thread and not (is_evident or self._has_ended)

    def add(self, batch: object) -> None:
        self._taken += 1
        self._is_on_a_thread |= threading.get_ident() != self._thread
        if self._batches is not None:
            self._batches.append(batch)

    def hand_over(self, batches: list[object]) -> None:
        """The trainer gets one batch from each of its loaders."""
        if (count := self._find(batches)) is None:
            count = self._estimate()
        self._in_use, self._handed_over = self._handed_over if self.is_early else count, count
        if not self._calls:
            self._first_lead = self._taken - count
        self._calls += 1
        self._is_steady &= self._taken == self._calls * (self._first_lead + 1)
        if self._merges():
            self._in_use = self._taken

    def end(self, *, has_run_out: bool) -> None:
        """If the loader `has_run_out` too, the wrapper has passed over whatever it has not handed over."""
        self._in_use = self._handed_over = self._taken if has_run_out else self._handed_over
        self._has_ended = True

    def _merges(self) -> bool:
        """Though it gives the loader's length as its own."""
        is_copy_of_several = self._batches is None and self._is_steady and self._calls > 1
        return is_copy_of_several and self._is_one_for_one and not (self._is_on_a_thread or self.is_early)

    def _find(self, batches: list[object]) -> int | None:
        while self._batches:
            oldest = self._batches.popleft()
            if any(it is oldest for it in batches):
                return self._taken - len(self._batches)
        self._batches = None
        return None

    def _estimate(self) -> int:
        if not self._is_one_for_one:
            if self._is_on_a_thread or self._has_length or not self._calls:
                return self._taken
            if self._calls == 1:
                # It holds as many as it took for its first batch beyond those for its second.
                first = self._handed_over + self._first_lead
                self._handed_over = min(max(self._taken - first, 1), self._handed_over)
                self._first_lead = first - self._handed_over
        count = min(self._handed_over + 1, self._taken)
        if self._is_on_a_thread or not self._calls:
            return count
        # It holds no more than it did at first, and has passed over any others.
        return max(count, self._taken - self._first_lead)
