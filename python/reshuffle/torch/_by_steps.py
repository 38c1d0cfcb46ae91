"""How a machine's ranks divide its slice in a job with readers. See journal/batches-by-step.md.

All these ways have the methods of `RankPositions`. Their memory goes by the holes, and not by the slice.

A rank that asks for its slice after a `corpus drop` lacks samples that other ranks' slices may still have. So
no drop since the release changes the number of steps, nor which rank any other sample goes to.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from typing import NamedTuple

from reshuffle import Error
from reshuffle._step_table import Gaps, StepTable
from reshuffle.torch._positions import RankPositions, Tail
from reshuffle.torch._ranks import Ranks

NO_SAMPLE = -1


class EqualShare:
    """For a plain DataLoader under "drop" or "pad", whose batches have no room for a hole.

    Ranks take turns through the cells. Each reader fills its holes with samples of its own, so the steps do
    not depend on the membership. Under "drop" those are its last, and the epoch ends so early that all can.
    A sample that was dropped after the release is padded under either tail.

    Args:
        fills: Whether the last samples fill the holes, in an epoch that may have begun under another tail.
        has_rounds: Whether the disk is too small to keep what pads the holes until the epoch's end.
    """

    def __init__(
        self,
        table: StepTable,
        ranks: Ranks,
        tail: Tail,
        *,
        fills: bool | None = None,
        has_rounds: bool = False,
    ) -> None:
        self._table, pads = table, tail == "pad" if fills is None else not fills
        cells = max(len(table.cells) - (not pads) * table.most_holes * len(table.readers), 0)
        length = None if tail == "uneven" else in_parts(cells, ranks.local_ranks, tail)
        self._turns = RankPositions(ranks.local_rank, ranks.local_ranks, cells, length)
        moved = {} if pads else dict(_last_samples(table.released))
        emptied = set(table.holes).difference(() if pads else table.released.holes)
        # Each hole that repeats a sample, with that sample's cell.
        self._padding = dict(
            _next_samples(table, (it for it in table.holes if moved.get(it, it) in emptied), cells)
        )
        self._fillers = moved | self._padding
        fillers = set(self._fillers.values()).difference(table.holes)
        self._filling = {table.position(it) for it in fillers if it in table.cells}
        # The two reads of such a sample are close together, and a worker keeps its latest discards.
        self._read_again = set() if has_rounds else set(map(table.position, self._padding.values()))
        self.first_filler = table.position(table.cells.start + cells) if moved else None
        """The positions from this one on are read out of turn, if at all."""

    def __len__(self) -> int:
        return len(self._turns)

    def position(self, index: int) -> int:
        return self._in_cell(self._turns.position(index))

    def positions(self, run: range) -> Sequence[int]:
        table, numbers = self._table, self._turns.positions(run)
        if isinstance(numbers, range):
            cells = table.cells[numbers[0] : numbers[-1] + 1]
            positions = range(table.position(cells.start), table.position(cells.stop))
            if len(positions) == len(cells):
                return positions[:: numbers.step]
        return list(map(self._in_cell, numbers))

    def dropped(self) -> list[int]:
        table, turns = self._table, self._turns
        first, end = map(table.position, (table.cells.start + turns.slice_samples, table.cells.stop))
        unread = [it for it in range(first, end) if it not in self._filling]
        return [*map(self._in_cell, turns.dropped()), *unread[turns.local_rank :: turns.local_ranks]]

    def repeated(self) -> list[int]:
        turns, holes = self._turns, [it - self._table.cells.start for it in self._padding]
        own = [it for it in holes if it % turns.local_ranks == turns.local_rank]
        return list(map(self._in_cell, own + turns.repeated()))

    def is_read_once(self, position: int) -> bool:
        return position not in self._read_again and self._turns.is_read_once(position)

    def read_once(self, positions: Sequence[int]) -> Iterable[int]:
        may_repeat = self._read_again or len(self) * self._turns.local_ranks > self._turns.slice_samples
        return filter(self.is_read_once, positions) if may_repeat else positions

    def never_read_from(self, start: int) -> Iterable[int]:
        skipped = map(self.position, range(min(start, len(self))))
        return chain(filter(self.is_read_once, skipped), self.dropped())

    def _in_cell(self, number: int) -> int:
        cell = self._table.cells[number]
        return self._table.position(self._fillers.get(cell, cell))


class UnevenShare:
    """For a plain DataLoader under "uneven". Ranks take turns through the samples, the dropped included.

    Args:
        drops: How many drops have made later samples move up, if not all. The others leave `NO_SAMPLE`.
    """

    def __init__(self, table: StepTable, ranks: Ranks, drops: int | None = None) -> None:
        whole = table.as_of(0)
        emptied = table.emptied_since(whole)
        closed = emptied if drops is None else table.as_of(drops).emptied_since(whole)
        self._turns = range(ranks.local_rank, whole.position(whole.cells.stop), ranks.local_ranks)
        self._emptied, self.gaps = Gaps(emptied), set(emptied).difference(closed)
        self._lost_turns = Gaps([self._turns.index(it) for it in closed if it in self._turns])

    def __len__(self) -> int:
        return self._lost_turns.others_before(len(self._turns))

    def position(self, index: int) -> int:
        turn = self._turns[self._lost_turns.other(index)]
        return NO_SAMPLE if turn in self.gaps else self._emptied.others_before(turn)

    def positions(self, run: range) -> Sequence[int]:
        return list(map(self.position, run))

    def count_after(self, earlier: "UnevenShare", count: int) -> int:
        """How many of the rank's first `count` samples are left, of those that it had before some drops."""
        return self._lost_turns.others_before(earlier._lost_turns.other(count - 1) + 1) if count else 0

    def dropped(self) -> list[int]:
        return []

    def repeated(self) -> list[int]:
        return []

    def is_read_once(self, _position: int) -> bool:
        return True

    def read_once(self, positions: Sequence[int]) -> Iterable[int]:
        return positions

    def never_read_from(self, start: int) -> Iterable[int]:
        return (it for it in map(self.position, range(min(start, len(self)))) if it != NO_SAMPLE)


class GlobalBatches(NamedTuple):
    steps: int
    """Of each batch."""
    tail: Tail


class BatchShare:
    """For a batch sampler. A machine's ranks take turns through its samples of each global batch.

    The turns are those of the release. A rank passes over a sample that has been dropped since, unless that
    leaves it none in a batch: then it repeats the next one.

    Args:
        start: How many of the slice's steps come before the first batch. Indices count from there too.
    """

    def __init__(self, table: StepTable, ranks: Ranks, batches: GlobalBatches, start: int) -> None:
        emptied, self._samples = table.emptied_since(table.released), table.position(table.cells.stop)
        self._emptied, self._is_emptied, table = Gaps(emptied), set(emptied), table.released
        self._table, self._ranks, self._start, self._pads = table, ranks, start, batches.tail == "pad"
        self._cells, self._width = (
            table.cells[start * len(table.readers) :],
            batches.steps * len(table.readers),
        )
        self.batches = in_parts(len(self._cells), self._width, batches.tail)
        # Each batch has so many *seats* for this rank. In a short one the last are empty.
        self._seats = len(self._own(self._width))
        with_holes = {self._cells.index(it) // self._width for it in table.holes if it in self._cells}
        empty: list[int] = []
        for batch in sorted(it for it in {0, self.batches - 1, *with_holes} if 0 <= it < self.batches):
            if (size := self._size(batch)) < ranks.local_ranks:
                raise Error(
                    f"this machine has {ranks.local_ranks} ranks, but only {size} samples in the global "
                    f"batch at step {table.steps[start + batch * batches.steps]}, so a rank would have none. "
                    'To fix it, use a larger global_batch or fewer ranks; or tail="drop" or "pad", if that '
                    "batch is the epoch's last"
                )
            empty += range(batch * self._seats + len(self._own(size)), (batch + 1) * self._seats)
        self._stand_ins: list[int] = []
        for batch in {(table.step(it) - table.steps.start - start) // batches.steps for it in emptied}:
            if 0 <= batch < self.batches:
                seats = range(batch * self._seats, batch * self._seats + len(self._own(self._size(batch))))
                lost = [it for it in seats if self._in_seat(it) in self._is_emptied]
                if len(lost) == len(seats):
                    self._stand_ins.append(self._now(self._in_seat(lost.pop())))
                empty += lost
        self._empty_seats = Gaps(sorted(empty))
        last = self._positions(max(self.batches - 1, 0))
        padding = last[: self._size(self.batches - 1) - len(last)] if self.batches else range(0)
        self._read_again = {*self._left_of(padding), *self._stand_ins}

    def __len__(self) -> int:
        return self._start + self.samples_before(self.batches)

    def samples_before(self, batch: int) -> int:
        """Of this rank."""
        return self._empty_seats.others_before(batch * self._seats)

    def position(self, index: int) -> int:
        return self._now(self._in_seat(self._empty_seats.other(index - self._start)))

    def positions(self, run: range) -> Sequence[int]:
        earlier: list[int] = []
        while run and not self._is_emptied:
            batch, seat = divmod(self._empty_seats.other(run.start - self._start), self._seats)
            positions = self._positions(batch)[self._own(self._width)[seat] :: self._ranks.local_ranks]
            if len(positions) >= len(run):
                return [*earlier, *positions[: len(run)]] if earlier else positions[: len(run)]
            if not positions:  # the padding
                break
            earlier += positions
            run = run[len(positions) :]
        return [*earlier, *map(self.position, run)]

    def dropped(self) -> Sequence[int]:
        return self._left_of(self._positions(self.batches)[self._ranks.local_rank :: self._ranks.local_ranks])

    def repeated(self) -> list[int]:
        if not self._read_again:
            return []
        last = self._positions(self.batches - 1)
        padding = [last[it % len(last)] for it in self._own(self._size(self.batches - 1)) if it >= len(last)]
        return [*self._left_of(padding), *self._stand_ins]

    def is_read_once(self, position: int) -> bool:
        return position not in self._read_again

    def read_once(self, positions: Sequence[int]) -> Iterable[int]:
        return filter(self.is_read_once, positions) if self._read_again else positions

    def never_read_from(self, _start: int) -> Iterable[int]:
        return chain(self._left_of(self._own(self._table.position(self._cells.start))), self.dropped())

    # Below, positions are those of the release. `_now` and `_left_of` take them to the slice's.

    def _now(self, position: int) -> int:
        """A sample that has been dropped gives the next, or else the last."""
        if not self._samples:
            raise Error("all of this machine's samples of the epoch have been dropped; go on to the next")
        return min(self._emptied.others_before(position), self._samples - 1)

    def _left_of(self, positions: Sequence[int]) -> Sequence[int]:
        if not self._is_emptied:
            return positions
        return [self._now(it) for it in positions if it not in self._is_emptied]

    def _in_seat(self, seat: int) -> int:
        positions = self._positions(seat // self._seats)
        return positions[self._own(self._width)[seat % self._seats] % len(positions)]

    def _own(self, samples: int) -> range:
        return range(self._ranks.local_rank, samples, self._ranks.local_ranks)

    def _positions(self, batch: int) -> range:
        """Of the machine's samples in a batch."""
        cells = self._cells[batch * self._width :][: self._width]
        return range(self._table.position(cells.start), self._table.position(cells.stop))

    def _size(self, batch: int) -> int:
        """With the padding, which repeats the batch's own steps."""
        positions, cells = self._positions(batch), self._cells[batch * self._width :][: self._width]
        if not self._pads:
            return len(positions)
        times, more = divmod(self._width, len(cells))
        return times * len(positions) + self._table.position(cells[more]) - positions.start


class FilledBatchShare:
    """For a batch sampler, in an epoch that began with a `batch_size` under "drop".

    Some of its last samples have filled holes already, so the rest keeps the steps of that `EqualShare`.
    """

    def __init__(
        self, table: StepTable, ranks: Ranks, batches: GlobalBatches, start: int, *, has_rounds: bool
    ) -> None:
        first, end = table.steps.start, max(table.steps.stop - table.most_holes, table.steps.start)
        self._ranks, self._filled = ranks, EqualShare(table, Ranks(0, 1), "drop", has_rounds=has_rounds)
        self.first_filler = self._filled.first_filler
        without_holes = StepTable(table.job_readers, table.readers, first, end, (), 0, 0)
        self._share = BatchShare(without_holes, ranks, batches, start)
        self.batches, self.samples_before = self._share.batches, self._share.samples_before
        self._read_again = set(map(self._filled.position, self._share._read_again))

    def __len__(self) -> int:
        return len(self._share)

    def position(self, index: int) -> int:
        return self._filled.position(self._share.position(index))

    def positions(self, run: range) -> Sequence[int]:
        return list(map(self._filled.position, self._share.positions(run)))

    def dropped(self) -> list[int]:
        return self._together(self._share.dropped(), self._filled.dropped())

    def repeated(self) -> list[int]:
        return self._together(self._share.repeated(), self._filled.repeated())

    def is_read_once(self, position: int) -> bool:
        return position not in self._read_again and self._filled.is_read_once(position)

    def read_once(self, positions: Sequence[int]) -> Iterable[int]:
        return filter(self.is_read_once, positions)

    def never_read_from(self, start: int) -> Iterable[int]:
        return self.read_once(self._together(self._share.never_read_from(start), self._filled.dropped()))

    def _together(self, of_share: Iterable[int], of_machine: list[int]) -> list[int]:
        own = of_machine[self._ranks.local_rank :: self._ranks.local_ranks]
        return [*map(self._filled.position, of_share), *own]


def in_parts(total: int, size: int, tail: Tail) -> int:
    """How many parts of this size there are. Only "drop" leaves out a last one that is short."""
    return total // size if tail == "drop" else -(-total // size)


def _last_samples(table: StepTable) -> Iterator[tuple[int, int]]:
    """Each hole, with the cell of its reader's last sample that fills no earlier one."""
    width, end, taken = len(table.readers), table.cells.stop, set(table.holes)
    last = list(range(end - width, end))
    for hole in table.holes[: bisect_left(table.holes, end - table.most_holes * width)]:
        while last[hole % width] in taken:
            last[hole % width] -= width
        taken.add(last[hole % width])
        yield hole, last[hole % width]


def _next_samples(table: StepTable, among: Iterable[int], count: int) -> Iterator[tuple[int, int]]:
    """Each of these holes in the first `count` cells, with the cell of its reader's next sample there.

    Failing that, it is the reader's last, or else the slice's first.
    """
    width, cells, holes = len(table.readers), table.cells[:count], set(table.holes)
    for hole in filter(cells.__contains__, among):
        others = chain(range(hole, cells.stop, width), range(hole, cells.start - 1, -width), cells)
        if (filler := next((it for it in others if it not in holes), None)) is None:
            raise Error('this machine has no sample to pad its steps with; use tail="drop" or "uneven"')
        yield hole, filler
