"""How a machine's local ranks divide its slice among themselves."""

from collections.abc import Collection
from dataclasses import dataclass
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

    def dropped(self) -> range:
        """The positions of this rank that it leaves out under "drop"."""
        return self._unpadded[len(self) :]

    def repeated(self) -> list[int]:
        """The positions that this rank reads as padding."""
        return [self.position(index) for index in range(len(self._unpadded), len(self))]

    def is_read_once(self, position: int) -> bool:
        """Whether no local rank comes back to this position for padding."""
        return position >= (self.samples_per_rank or 0) * self.local_ranks - self.slice_samples

    def never_read_from(self, start: int) -> list[int]:
        """The positions of this rank that nobody reads, if it starts at this index."""
        return [*filter(self.is_read_once, self._unpadded[:start]), *self.dropped()]

    @property
    def _unpadded(self) -> range:
        return range(self.local_rank, 0 if self.is_padding else self.slice_samples, self.local_ranks)
