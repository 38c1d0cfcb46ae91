"""How many of the batches that a loop has fetched it has also worked on.

A loop fetches in bursts, with backward passes or steps in between. A wrapper that fetches ahead makes the
first burst longer than the later ones, by as many batches as it holds from then on.
See journal/bug-batches-fetched-ahead.md.
"""

import math
from collections import Counter

from reshuffle.torch._held import Held


class Pace:
    """Follows one stream of batches, which a wrapper may carry on from one epoch into the next.

    Its `rounds` are the steps of whichever optimizer steps most often.

    Args:
        earlier: The same loop's last pace, from which its habits are known at once.
    """

    def __init__(self, earlier: "Pace | None" = None) -> None:
        self.taken = self.used = 0
        self.passes = self.rounds = 0
        self.is_in_lockstep = True
        """Whether work has followed each batch before the next was fetched."""
        self.held: Held = Held(earlier.held if earlier else None)
        self._first_burst = self._passed_over = 0
        # How many had been taken when the stream ran out, if no work had followed the last fetch by then.
        self._ran_out_idle_at: int | None = None
        self._bursts: Counter[int] = earlier._bursts.copy() if earlier else Counter()
        # How many backward passes and rounds a batch has had, at one time or another.
        self._rates: set[tuple[float, float]] = set(earlier._rates) if earlier else set()
        # The latest burst that work has followed, and the counts as that work began.
        self._burst = self._taken_before = self._passes_before = self._rounds_before = 0

    @property
    def has_worked(self) -> bool:
        return self._first_burst > 0

    @property
    def has_new_batches(self) -> bool:
        return self.taken > self._taken_before

    @property
    def may_hold_batches(self) -> bool:
        """Whether those that have had no work may be yet to come, and not passed over."""
        if self.used == self.taken:
            return False
        if not self.has_worked:
            return True
        return self.held.is_holding and (self._lead > 0 or (self.passes > 0 and self._first_burst > 1))

    @property
    def works_on_each_batch(self) -> bool:
        """Whether a backward pass usually follows a batch at once, so that one with none was passed over."""
        return self.passes > 0 and not self.held.is_holding and (self._usual_burst or self._first_burst) == 1

    def run_out(self) -> None:
        """Takes in the fetch that found no more batches."""
        if self.has_worked and self.has_new_batches:
            self._ran_out_idle_at = self.taken

    def add_work(
        self, passes: int, rounds: int, *, is_at_end: bool, is_closed: bool, is_one_step: bool
    ) -> None:
        """Takes in the work since the last call.

        Args:
            is_at_end: Whether an epoch's end may have cut the latest burst short.
            is_closed: Whether no more batches come.
            is_one_step: Whether all backward passes since the last call came before the same steps, if any.
        """
        if self.has_new_batches:
            self._end_burst(is_at_end)
        self.passes, self.rounds = self.passes + passes, self.rounds + rounds
        if not self.held.is_holding:
            self.used = self.taken
        elif self._bursts:
            self.used = max(self.used, self.taken - self._held(is_closed))
        elif self.passes and (ahead := self.held.ahead_at_step if rounds else self.held.ahead) is not None:
            self.used = max(self.used, self._passed_over + self._first_burst - ahead)
        else:
            self.used = max(self.used, self._passed_over + self._used_at_first(is_closed, is_one_step))

    @property
    def _usual_burst(self) -> int:
        return max(self._bursts, key=self._bursts.__getitem__, default=0)

    @property
    def _lead(self) -> int:
        return max(self._first_burst - self._usual_burst, self.held.least_lead) if self._bursts else 0

    @property
    def _latest_work(self) -> tuple[int, int]:
        return self.passes - self._passes_before, self.rounds - self._rounds_before

    def _end_burst(self, is_at_end: bool) -> None:
        burst = self.taken - self._taken_before
        if self.held.alive if self.held.is_holding else (self.held.alive > 1 and not self.has_worked):
            # Those that are gone with no work were passed over.
            burst = max(min(burst, burst + self.held.alive - (self.taken - self.used)), 1)
        # In a pass of only two bursts, one batch is what a wrapper would fetch.
        is_a_wrappers = burst == 1 and not self._bursts and self.used < self._first_burst
        if not self.has_worked:
            self._first_burst, self._passed_over = burst, self.taken - burst
        elif not is_at_end or burst == self._first_burst or is_a_wrappers:
            self._bursts[burst] += 1
            batches, (passes, rounds) = min(self._burst, self._usual_burst), self._latest_work
            self._rates.add((passes / batches, rounds / batches))
        self.is_in_lockstep &= burst == 1
        self._burst, self._taken_before = burst, self.taken
        self._passes_before, self._rounds_before = self.passes, self.rounds

    def _held(self, is_closed: bool) -> int:
        # A wrapper that is one ahead hands a batch over at each fetch, also one that the loop passes over.
        if (
            self._ran_out_idle_at == self.taken
            and self._lead == self._usual_burst == 1
            and self._latest_work[0]
        ):
            return 0
        held = self._lead + min(self._burst, self._usual_burst) - max(self._done_since_burst(), 1)
        # A wrapper hands over what it holds only once nothing more comes.
        return max(held, 0 if is_closed else self._lead)

    def _done_since_burst(self) -> int:
        """Goes by steps if each batch has had one, unless each has had just one backward pass."""
        (passes, rounds), (pass_rates, round_rates) = self._latest_work, zip(*self._rates, strict=True)
        work, rate = passes, min(pass_rates)
        if min(round_rates) and set(pass_rates) != {1}:
            work, rate = rounds, min(round_rates)
        return math.ceil(work / rate) if rate else 1

    def _used_at_first(self, is_closed: bool, is_one_step: bool) -> int:
        """With no second burst to go by, errs towards training on a batch again."""
        taken = self.taken - self._passed_over
        has_gathered = self.passes == taken and self.rounds <= 1 and is_one_step
        if self._first_burst == 1 or not self.passes or has_gathered:
            return taken
        if not is_closed:
            return 1
        return min(self.passes if self.passes <= taken and is_one_step else self.rounds, taken)
