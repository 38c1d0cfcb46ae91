"""Raises if a resumed loop may be going by `len(loader)`, which is a whole epoch's and not its pass's.

A loop that accumulates, and takes its last step at `i + 1 == len(loader)`, never takes it in a shorter pass.
One that reads just `len(loader)` batches leaves some of a longer pass unread.
"""

from reshuffle import Error
from reshuffle.torch._loader import is_in_a_progress_bar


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
    """Knows which lengths the program has asked for."""

    def __init__(self, whole: int) -> None:
        self._whole = whole
        self._knows_whole = self._knows_pass = False

    def note_whole(self) -> None:
        self._knows_whole = self._knows_whole or not is_in_a_progress_bar()

    def note_pass(self) -> None:
        self._knows_pass = True

    def check_start(self, batches: int, *, is_asking: bool = False) -> None:
        """Raises if owed batches make the pass longer than the program thinks."""
        if batches > self._whole and (self._knows_whole or is_asking) and not self._knows_pass:
            raise LengthDiffers(batches, self._whole, "A loop that stops there would miss the others")

    def check_end(self, batches: int, committed: int, step_batches: int) -> None:
        """Raises if a short pass has run out part-way through a step, and has no commit for that part."""
        if not (self._knows_whole and committed < batches < self._whole) or self._knows_pass:
            return
        # With no commit in two steps' worth of batches, this pass is not one that trains.
        if step_batches and batches % step_batches and (committed or batches < 2 * step_batches):
            danger = "The last batches have no commit, as when a step waits for `i + 1 == len(loader)`"
            raise LengthDiffers(batches, self._whole, danger)
