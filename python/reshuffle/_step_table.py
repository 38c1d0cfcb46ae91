"""Which step and reader each sample of a slice has, in a job with readers. Imports no framework."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from copy import copy
from itertools import chain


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
        most_holes: The most that any reader of the job had when the epoch was released.
        all_holes: Those of all readers together.
        drops: For each `corpus drop` in turn, the holes that it has made.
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
        drops: Sequence[Sequence[int]] = (),
    ) -> None:
        self.job_readers, self.readers, self.steps = job_readers, readers, range(first_step, end_step)
        self.holes, self.most_holes, self.all_holes = holes, most_holes, all_holes
        self.cells = range(first_step * len(readers), end_step * len(readers))
        self._holes = Gaps([it - self.cells.start for it in holes if it in self.cells])
        self.drops, self.released = drops, self
        """Before the drops that came after the release. All ranks agree on it, whenever they have asked."""

    def after(self, drops: Sequence[Sequence[int]]) -> "StepTable":
        """The same release with these drops too."""
        if not drops:
            return self
        table = self._with(sorted(chain(self.holes, *drops)), [*self.drops, *drops])
        table.released = self
        return table

    def led_by(self, first: Sequence[Sequence[int]]) -> "StepTable":
        """This table as if some of its holes had been made by earlier drops, one for each of these lists."""
        drops: list[list[int]] = []
        made: set[int] = set()
        for cells in chain(first, self.drops):
            drops.append(sorted(set(cells) - made))
            made.update(cells)
        released = len(first) + len(self.released.drops)
        return self._with(self.holes, drops).as_of(released).after(drops[released:])

    def as_of(self, drops: int) -> "StepTable":
        """With only the first so many drops."""
        if drops >= len(self.drops):
            return self
        return self._with(sorted(set(self.holes).difference(*self.drops[drops:])), self.drops[:drops])

    def laid_out(self, drops: int, most_holes: int) -> "StepTable":
        """This table as if it had been released with only the first so many drops."""
        if (drops, most_holes) == (len(self.released.drops), self.most_holes):
            return self
        table, released = copy(self), copy(self.as_of(drops))
        table.released = released.released = released
        table.most_holes = released.most_holes = most_holes
        return table

    def emptied_since(self, earlier: "StepTable") -> list[int]:
        """The positions in an earlier form of this table whose samples have been dropped since, in order."""
        cells = chain.from_iterable(self.drops[len(earlier.drops) :])
        return sorted(earlier.position(it) for it in cells if it in self.cells)

    def _with(self, holes: Sequence[int], drops: Sequence[Sequence[int]]) -> "StepTable":
        steps, counts = (self.steps.start, self.steps.stop), (self.most_holes, self.all_holes)
        return StepTable(self.job_readers, self.readers, *steps, holes, *counts, drops)

    def step(self, position: int) -> int:
        return self.cells[self._holes.other(position)] // len(self.readers)

    def of_same_reader(self, position: int) -> Iterator[int]:
        """The positions of that sample's reader: those after it, and then those before it, nearest first."""
        cell, width = self.cells[self._holes.other(position)], len(self.readers)
        later, earlier = range(cell, self.cells.stop, width), range(cell, self.cells.start - 1, -width)
        cells = chain(later[1:], earlier[1:])
        return (at for it in cells if (at := self.position(it)) < self.position(it + 1))

    def position(self, cell: int) -> int:
        """How many of the slice's samples come before this cell."""
        return self._holes.others_before(cell - self.cells.start)
