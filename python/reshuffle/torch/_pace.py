"""How many of the batches that a loop has fetched it has also worked on.

A loop fetches in bursts, with backward passes or steps in between. A wrapper that fetches ahead makes the
first burst longer than the later ones, by as many batches as it holds from then on.
See journal/bug-batches-fetched-ahead.md.
"""

import math
from collections import Counter
from fractions import Fraction


class Pace:
    """Follows one stream of batches, which a wrapper may carry on from one epoch into the next.

    Args:
        earlier: The same loop's last pace, from which its usual burst is known at once.
    """

    def __init__(self, earlier: "Pace | None" = None) -> None:
        self.taken = 0
        self.used = 0
        self.passes = 0
        self.updates = 0
        self.is_in_lockstep = True
        """Whether work has followed each batch before the next was fetched."""
        self._bursts: Counter[int] = earlier._bursts.copy() if earlier else Counter()
        # The fewest backward passes and updates that a batch has had.
        self._least: tuple[Fraction, ...] = earlier._least if earlier else ()
        self._first_burst = 0
        # The latest burst that work has followed, where it ended, and the work since.
        self._burst = self._burst_end = 0
        self._work = (0, 0)

    @property
    def has_worked(self) -> bool:
        return self._first_burst > 0

    @property
    def has_new_batches(self) -> bool:
        return self.taken > self._burst_end

    @property
    def may_hold_batches(self) -> bool:
        """Whether those that have had no work may be yet to come, and not passed over."""
        if self.used == self.taken:
            return False
        return not self.has_worked or self._lead > 0 or (self.passes > 0 and self._first_burst > 1)

    def add_work(self, passes: int, updates: int, *, is_at_end: bool, is_closed: bool) -> None:
        """Takes in the work since the last call. An epoch's end may have cut the latest burst short."""
        if self.has_new_batches:
            self._end_burst(is_at_end)
        self.passes, self.updates = self.passes + passes, self.updates + updates
        self._work = (self._work[0] + passes, self._work[1] + updates)
        self.used = max(self.used, self.taken - self._held(is_closed))

    @property
    def _usual_burst(self) -> int:
        return max(self._bursts, key=lambda it: (self._bursts[it], it), default=0)

    @property
    def _lead(self) -> int:
        return max(self._first_burst - self._usual_burst, 0) if self._bursts else 0

    def _end_burst(self, is_at_end: bool) -> None:
        burst = self.taken - self._burst_end
        if not self.has_worked:
            self._first_burst = burst
        else:
            if not is_at_end or burst == self._first_burst:
                self._bursts[burst] += 1
            if self._bursts:
                last = tuple(Fraction(it, min(self._burst, self._usual_burst)) for it in self._work)
                self._least = tuple(map(min, last, self._least or last))
        self.is_in_lockstep &= burst == 1
        self._burst, self._burst_end, self._work = burst, self.taken, (0, 0)

    def _held(self, is_closed: bool) -> int:
        if not self._bursts:
            return self._held_at_first(is_closed)
        done = min(
            (math.ceil(it / rate) for it, rate in zip(self._work, self._least, strict=True) if rate),
            default=1,
        )
        held = self._lead + min(self._burst, self._usual_burst) - max(done, 1)
        # A wrapper hands over what it holds only once nothing more comes.
        return max(held, 0 if is_closed else self._lead)

    def _held_at_first(self, is_closed: bool) -> int:
        """With no second burst to go by, errs towards training on a batch again."""
        if self._first_burst == 1 or not self.passes:
            return 0
        if self.passes == self.taken and self.updates <= 1:
            return 0  # it has gathered the batches of a step
        if not is_closed:
            return self.taken - 1
        return max(self.taken - (self.passes if self.passes <= self.taken else self.updates), 0)
