"""Which step and reader each sample of a slice has, in a job with readers. Imports no framework."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence


class Gaps:
    """A few numbers, in order, that a count from 0 leaves out."""

    def __init__(self, gaps: Sequence[int]) -> None:
        self._gaps, self._others_before = gaps, [gap - count for count, gap in enumerate(gaps)]

    def other(self, index: int) -> int:
        """The number that has this index among those that are no gaps."""
        return index + bisect_right(self._others_before, index)

    def others_before(self, number: int) -> int:
        return number - bisect_left(self._gaps, number)


class StepTable:
    """A slice is a table without its holes, line by line: a line for each step, a column for each reader.

    A *cell* is `step * len(readers) + column`.

    Args:
        readers: The worker's.
        first_step: Where the slice begins.
        end_step: How many steps the whole epoch has.
        holes: The cells with no sample, in order. Those before `first_step` are listed too.
        most_holes: The most that any reader of the job has in the epoch.
        all_holes: Those of all readers together.
    """

    def __init__(
        self,
        job_readers: int,
        readers: Sequence[int],
        first_step: int,
        end_step: int,
        holes: Sequence[int],
        most_holes: int,
        all_holes: int,
    ) -> None:
        self.job_readers, self.readers, self.steps = job_readers, readers, range(first_step, end_step)
        self.holes, self.most_holes, self.all_holes = holes, most_holes, all_holes
        self.cells = range(first_step * len(readers), end_step * len(readers))
        self._holes = Gaps([it - self.cells.start for it in holes if it in self.cells])

    def step(self, position: int) -> int:
        return self.cells[self._holes.other(position)] // len(self.readers)

    def position(self, cell: int) -> int:
        """How many of the slice's samples come before this cell."""
        return self._holes.others_before(cell - self.cells.start)
