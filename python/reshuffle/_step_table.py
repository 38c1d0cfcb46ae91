"""Which step and reader each sample of a slice has, in a job with readers. Imports no framework."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence


class StepTable:
    """A slice is a table without its holes, line by line: a line for each step, a column for each reader.

    A *cell* is `step * len(readers) + column`.

    Args:
        readers: The worker's.
        first_step: Where the slice begins.
        end_step: How many steps the whole epoch has.
        holes: The cells with no sample, in order. Those before `first_step` are listed too.
        most_holes: The most that any reader of the job has in the epoch.
    """

    def __init__(
        self,
        job_readers: int,
        readers: Sequence[int],
        first_step: int,
        end_step: int,
        holes: Sequence[int],
        most_holes: int,
    ) -> None:
        self.job_readers, self.readers, self.steps = job_readers, readers, range(first_step, end_step)
        self.holes, self.most_holes = holes, most_holes
        self._first_cell = first_step * len(readers)
        later = holes[bisect_left(holes, self._first_cell) :]
        self._samples_before_holes = [cell - self._first_cell - count for count, cell in enumerate(later)]

    def place(self, position: int) -> tuple[int, int]:
        """The step and the reader of a position in the slice."""
        cell = self._first_cell + position + bisect_right(self._samples_before_holes, position)
        step, column = divmod(cell, len(self.readers))
        return step, self.readers[column]
