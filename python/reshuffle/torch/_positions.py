"""How a machine's local ranks divide its slice among themselves."""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass
from itertools import chain
from typing import Literal

Tail = Literal["drop", "pad", "uneven"]


def samples_per_rank(tail: Tail, samples: int, members: int, ranks_per_worker: Collection[int]) -> int:
    """How many samples every rank of the job takes under "drop" or "pad".

    Slices differ by at most one sample, so this needs to know only how many ranks each machine has,
    and it is the same in every whole epoch.
    """
    if tail == "drop":
        return samples // (members * max(ranks_per_worker))
    return -(-samples // (members * min(ranks_per_worker)))


def as_run(indices: Sequence[int], length: int) -> range | None:
    """The indices, if they follow one another within `length`. A run needs no work for each of them."""
    if type(indices) is not list or len(indices) < 2 or type(indices[0]) is not int:
        return None
    run = range(indices[0], indices[0] + len(indices))
    return run if run.start >= 0 and run.stop <= length and indices == list(run) else None


@dataclass(frozen=True)
class RankPositions:
    """The positions in a slice that one rank reads: every `local_ranks`-th, wrapping round to pad."""

    local_rank: int
    local_ranks: int
    slice_samples: int
    samples_per_rank: int | None
    """None under "uneven", where ranks may differ."""
    is_padding: bool = False
    """Whether the whole slice is, since another machine has its samples too."""

    def __len__(self) -> int:
        return len(self._unpadded) if self.samples_per_rank is None else self.samples_per_rank

    def position(self, index: int) -> int:
        return (self.local_rank + index * self.local_ranks) % self.slice_samples

    def positions(self, run: range) -> Sequence[int]:
        positions = self._unpadded[run.start : run.stop]
        return positions if len(positions) == len(run) else list(map(self.position, run))

    def dropped(self) -> range:
        """The positions of this rank that it leaves out under "drop"."""
        return self._unpadded[len(self) :]

    def repeated(self) -> list[int]:
        """The positions that this rank reads as padding."""
        return [self.position(index) for index in range(len(self._unpadded), len(self))]

    def is_read_once(self, position: int) -> bool:
        """Whether no local rank comes back to this position for padding."""
        return position >= (self.samples_per_rank or 0) * self.local_ranks - self.slice_samples

    def read_once(self, positions: Sequence[int]) -> Iterable[int]:
        are_all = isinstance(positions, range) and self.is_read_once(positions.start)
        return positions if are_all else filter(self.is_read_once, positions)

    def never_read_from(self, start: int) -> Iterable[int]:
        """The positions of this rank that nobody reads, if it starts at this index."""
        return chain(filter(self.is_read_once, self._unpadded[:start]), self.dropped())

    @property
    def _unpadded(self) -> range:
        return range(self.local_rank, 0 if self.is_padding else self.slice_samples, self.local_ranks)
