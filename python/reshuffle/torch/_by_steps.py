"""How a machine's ranks divide its slice in a job with readers. See journal/batches-by-step.md."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from reshuffle import Error
from reshuffle._step_table import StepTable
from reshuffle.torch._positions import Tail
from reshuffle.torch._ranks import Ranks

Numbers = NDArray[np.int64]
HOLE = -1


class ListedPositions:
    """The positions in a slice that one rank reads. It has the methods of `RankPositions`.

    Args:
        reads: What all local ranks read, in order.
        local_ranks: The rank that makes each of those reads.
        first_index: The index of this rank's first read.
    """

    def __init__(
        self, reads: Numbers, local_ranks: Numbers, samples: int, ranks: Ranks, first_index: int = 0
    ) -> None:
        is_own, is_repeat = local_ranks == ranks.local_rank, np.ones(len(reads), bool)
        is_repeat[np.unique(reads, return_index=True)[1]] = False
        unread = np.flatnonzero(np.bincount(reads, minlength=samples) == 0)
        self._own, self._first_index = reads[is_own], first_index
        self._unread = unread[ranks.local_rank :: ranks.local_ranks]
        self._repeated, self._read_again = reads[is_own & is_repeat], set(reads[is_repeat].tolist())
        self.trained_before = 0
        """The position before which unread samples were trained on, and not dropped."""
        self.batch_ends: list[int] = []
        """With global batches, how many samples this rank has read after each."""

    def __len__(self) -> int:
        return self._first_index + len(self._own)

    def position(self, index: int) -> int:
        return int(self._own[index - self._first_index])

    def dropped(self) -> list[int]:
        return list(map(int, self._unread[self._unread >= self.trained_before]))

    def repeated(self) -> list[int]:
        return list(map(int, self._repeated))

    def is_read_once(self, position: int) -> bool:
        return position not in self._read_again

    def never_read_from(self, start: int) -> list[int]:
        skipped = self._own[: start - self._first_index].tolist()
        return [*filter(self.is_read_once, skipped), *self._unread.tolist()]


def equal_shares(table: StepTable, ranks: Ranks, tail: Tail) -> ListedPositions:
    """For a plain DataLoader under "drop" or "pad", whose batches have no room for a hole.

    Each reader fills its holes with samples of its own, so the steps do not depend on the membership.
    """
    cells = _cells(table)
    samples = int(np.count_nonzero(cells != HOLE))
    reads = (_shortened(cells, table) if tail == "drop" else _padded(cells)).ravel()
    reads = np.resize(reads, in_parts(len(reads), ranks.local_ranks, tail) * ranks.local_ranks)
    return ListedPositions(reads, np.arange(len(reads)) % ranks.local_ranks, samples, ranks)


@dataclass(frozen=True)
class GlobalBatches:
    """Batches of so many steps each. A machine's ranks take turns through its samples of a batch."""

    steps: int
    tail: Tail

    def positions(self, table: StepTable, ranks: Ranks, start: int) -> ListedPositions:
        """Those of the batches that follow the slice's first `start` steps."""
        cells = _cells(table)
        rest, count = cells[start:], in_parts(len(cells[start:]), self.steps, self.tail)
        whole = len(rest) - len(rest) % self.steps
        filling = rest[whole:] if self.tail == "pad" else np.array([HOLE])
        filling = np.resize(filling, (max(count * self.steps - len(rest), 0), cells.shape[1]))
        batches = np.concatenate([rest, filling])[: count * self.steps]
        batches = batches.reshape(count, self.steps * cells.shape[1])
        is_sample = batches != HOLE
        sizes = is_sample.sum(axis=1)
        if count and sizes.min() < ranks.local_ranks:
            raise Error(
                f"this machine has {ranks.local_ranks} ranks, but only {sizes.min()} samples in the global "
                f"batch at step {table.steps[start + int(sizes.argmin()) * self.steps]}, so a rank would "
                'have none. To fix it, use a larger global_batch or fewer ranks; or tail="drop" or "pad", if '
                "that batch is the epoch's last"
            )
        local_ranks = (is_sample.cumsum(axis=1)[is_sample] - 1) % ranks.local_ranks
        samples = int(np.count_nonzero(cells != HOLE))
        own = ListedPositions(batches[is_sample], local_ranks, samples, ranks, first_index=start)
        own.trained_before = int(np.count_nonzero(cells[:start] != HOLE))
        own.batch_ends = (-((ranks.local_rank - sizes) // ranks.local_ranks)).cumsum().tolist()
        return own


def in_parts(total: int, size: int, tail: Tail) -> int:
    """How many parts of this size there are. Only "drop" leaves out a last one that is short."""
    return total // size if tail == "drop" else -(-total // size)


def _cells(table: StepTable) -> Numbers:
    """For each step of the slice and each of its readers, the sample's position or `HOLE`."""
    width = len(table.readers)
    is_sample = np.ones(table.steps.stop * width, bool)
    is_sample[np.asarray(table.holes, np.int64)] = False
    is_sample = is_sample[table.steps.start * width :]
    return np.where(is_sample, is_sample.cumsum() - 1, HOLE).reshape(len(table.steps), width)


def _shortened(cells: Numbers, table: StepTable) -> Numbers:
    """Ends the epoch so early that every reader can fill its holes with its last samples."""
    steps, holes = max(len(cells) - table.most_holes, 0), np.asarray(table.holes, np.int64)
    width = cells.shape[1]
    filled_before = np.bincount(holes[holes < table.steps.start * width] % width, minlength=width)
    for column, used in zip(cells.T, filled_before, strict=True):
        gaps, spare = np.flatnonzero(column[:steps] == HOLE), column[steps:][::-1]
        column[gaps] = spare[spare != HOLE][used : used + len(gaps)]
    return cells[:steps]


def _padded(cells: Numbers) -> Numbers:
    """Fills each hole with its reader's next sample, or else its last, or else the slice's first."""
    if cells.size and cells.max() == HOLE:
        raise Error('this machine has no sample to pad its steps with; use tail="drop" or "uneven"')
    for column in cells.T:
        gaps, others = np.flatnonzero(column == HOLE), np.flatnonzero(column != HOLE)
        column[gaps] = column[others.take(others.searchsorted(gaps), mode="clip")] if len(others) else 0
    return cells
