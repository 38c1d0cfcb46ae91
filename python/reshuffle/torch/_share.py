"""How a machine's local ranks divide its slice. Pure arithmetic."""

from collections.abc import Collection
from dataclasses import dataclass
from typing import Literal

Tail = Literal["drop", "pad", "uneven"]


def equal_length(tail: Tail, corpus_samples: int, members: int, local_ranks: Collection[int]) -> int:
    """The samples that every rank of the job takes under "drop" or "pad".

    Slices differ by at most one sample, so this needs no word from the other machines beyond how many
    ranks they have, and it is the same in every epoch.
    """
    if tail == "drop":
        return corpus_samples // (members * max(local_ranks))
    return -(-corpus_samples // (members * min(local_ranks)))


@dataclass(frozen=True)
class Share:
    """One rank's part of a slice: every `local_ranks`-th position, wrapping round to pad."""

    local_rank: int
    local_ranks: int
    slice_samples: int
    equal_length: int | None
    """None when ranks may differ."""

    def __len__(self) -> int:
        return len(self._own) if self.equal_length is None else self.equal_length

    def position(self, index: int) -> int:
        return (self.local_rank + index * self.local_ranks) % self.slice_samples

    def dropped(self) -> range:
        """The positions that fell to this rank and that it leaves out."""
        return self._own[len(self) :]

    def repeated(self) -> list[int]:
        """The positions that this rank reads as padding."""
        return [self.position(index) for index in range(len(self._own), len(self))]

    def is_read_once(self, position: int) -> bool:
        """Whether no local rank comes back to this position for padding."""
        return position >= (self.equal_length or 0) * self.local_ranks - self.slice_samples

    @property
    def _own(self) -> range:
        return range(self.local_rank, self.slice_samples, self.local_ranks)
