"""Raises if a resumed loop may be going by `len(loader)`, which is a whole epoch's and not its pass's.

A loop that accumulates, and takes its last step at `i + 1 == len(loader)`, never takes it in a shorter pass.
One that reads just `len(loader)` batches leaves some of a longer pass unread.
"""

from dataclasses import replace

from reshuffle import Error, _exit
from reshuffle._marks import Mark
from reshuffle._position import Saved
from reshuffle.torch._checks.stack import is_in_a_progress_bar


class LengthDiffers(Error, TypeError):
    """A `TypeError`, which `list` and others that only want a hint take for having no length."""

    def __init__(self, batches: int, whole: int, danger: str) -> None:
        super().__init__(batches, whole, danger)

    def __str__(self) -> str:
        return (
            "this resumed pass has {} batches, but the program has asked for len(loader), which is {}. {}. "
            "To fix it, call loader.next_pass_length() before each pass, and find the last batch by that"
        ).format(*self.args)


class LengthCheck:
    """Knows which lengths the program has asked for, and how its commits fall."""

    # What `next_pass_length` has said of a pass that was read through. A loader of 0.5.0 lacks it.
    _late_answer: int | None = None
    # Whether the program has asked that in the middle of a pass, and so goes by the answers within its loop.
    _asks_within = False

    def __init__(self, whole: int) -> None:
        self.whole = whole
        self._was_asked = self._knows_whole = self._knows_pass = False
        # The fewest batches between two commits within an epoch, or 0 if that is not known.
        self._step_batches = 0
        self._has_measured = self._reads_ahead = False
        # Whether a whole pass that ends part-way through a step gets a commit there. None until one has.
        self._steps_at_end: bool | None = None
        self._has_short_step = False
        # Stands for the last batches of a resumed pass, until the program has said what became of them.
        self._tail: object = None
        self._tail_epoch = 0

    def note_word(self) -> None:
        """The program has accounted for those batches, or has been told of them."""
        _exit.settle(self._tail)
        self._tail = self._late_answer = None

    def note_named_epoch(self) -> None:
        """A length that was asked for just before may have been meant for that epoch."""
        answer = None if self._asks_within else self._late_answer
        self.note_word()
        self._late_answer = answer

    def note_lag(self, *, is_behind: bool) -> None:
        self._reads_ahead |= is_behind

    def load(self, saved: Saved) -> None:
        self._step_batches, self._steps_at_end = saved.step_batches, saved.steps_at_end
        self._has_measured = False
        self._tail_epoch = saved.position.epoch
        self.note_word()

    def noted_in(self, saved: Saved) -> Saved:
        """Adds what a resumed pass may be too short to show."""
        if self._step_batches <= 1 or saved.untold:
            return saved
        return replace(saved, step_batches=self._step_batches, steps_at_end=self._steps_at_end)

    def note_whole(self) -> None:
        self._was_asked, self._knows_whole = True, self._knows_whole or not is_in_a_progress_bar()

    def note_pass(self, late_answer: int | None, *, is_within: bool) -> None:
        self._knows_pass, self._late_answer = True, late_answer
        self._asks_within |= is_within

    def check_answer(self, batches: int) -> None:
        """Raises if the loop begins a pass, and may have taken the last one's length for this one's."""
        if self._late_answer not in (None, batches):
            raise Error(
                f"this pass has {batches} batches, but next_pass_length() has said {self._late_answer}, for "
                "the last pass, whose last batch had no commit. To fix it, call loader.set_epoch(epoch) "
                "before each pass, and ask after that"
            )
        self._late_answer = None

    def note_commit(self, before: Mark | None, mark: Mark) -> None:
        since = before.batches if before and before.epoch == mark.epoch else 0
        batches = mark.batches - since
        if mark.is_last or mark.epoch != self._tail_epoch:
            self.note_word()
        self._has_short_step = mark.is_last and batches < self._step_batches
        if since and not mark.is_last:
            self._step_batches = min(self._step_batches, batches) if self._has_measured else batches
            self._has_measured = True
        elif not (mark.is_last or self._step_batches):
            self._step_batches = batches

    def check_start(self, batches: int, *, is_asking: bool = False) -> None:
        """Raises if owed batches make the pass longer than the program thinks."""
        if batches > self.whole and self._may_go_by_whole(is_asking=is_asking):
            raise LengthDiffers(batches, self.whole, "A loop that stops there would miss the others")

    def note_end(self, batches: int, committed: int) -> None:
        """Learns from a pass that has run out. Behind a prefetcher, its last commits are still to come."""
        if batches == self.whole and committed and not self._reads_ahead:
            if self._has_short_step:
                self._steps_at_end = True
            elif 0 < batches - committed < self._step_batches and self._steps_at_end is None:
                self._steps_at_end = False

    def check_end(self, batches: int, committed: int, *, has_gone_on: bool = False) -> None:
        """Raises if a short pass has run out part-way through a step, and has no commit for that part.

        Args:
            has_gone_on: Whether the loop has begun the next pass, with no word on those batches.
        """
        step, is_short = self._step_batches, committed < batches < self.whole
        # With no commit in two steps' worth of batches, this pass is not one that trains.
        if not (is_short and step and (batches - committed) % step and (committed or batches < 2 * step)):
            return
        if not self._was_asked or self._steps_at_end is False:
            return
        danger = (
            "The last batches have no commit, as when a step waits for `i + 1 == len(loader)`. (A loop "
            "that drops them needs loader.end_epoch(), and one that carries them over set_epoch(epoch))"
        )
        error = LengthDiffers(batches, self.whole, danger)
        if self._may_go_by_whole() or (not self._reads_ahead and (self._steps_at_end or has_gone_on)):
            self.note_word()
            raise error
        self._tail = self._tail or object()
        _exit.owe(self._tail, str(error))

    def _may_go_by_whole(self, *, is_asking: bool = False) -> bool:
        return (self._knows_whole or is_asking) and not self._knows_pass and self._steps_at_end is not False
