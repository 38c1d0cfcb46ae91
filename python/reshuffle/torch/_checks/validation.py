"""Raises if the validation split is divided among the ranks a second time."""

import weakref
from typing import Any

import torch.distributed as dist
from torch.utils.data import get_worker_info

from reshuffle.errors import DividedTwice
from reshuffle.torch._checks.stack import FetchFinder, current_divider
from reshuffle.torch._group import has_process_group
from reshuffle.torch._ranks import Ranks

STRIDE_SAMPLES = 4


class ValidationChecks:
    """Follows the passes over one dataset. To validate on only some samples is allowed."""

    def __init__(self, finder: FetchFinder | None = None, place: tuple[int, int] = (0, 1)) -> None:
        self._finder, self._spawned_at = finder or FetchFinder(), place
        self._first_reads: weakref.WeakKeyDictionary[object, list[int]] = weakref.WeakKeyDictionary()

    def __reduce__(self) -> tuple[Any, ...]:
        return ValidationChecks, (self._finder, self._place())

    def check_length(self) -> None:
        if divider := current_divider():
            raise _divided_twice(f"a {divider} divides it again")

    def check_read(self, index: int, ranks: Ranks) -> None:
        if (fetch := self._finder.current_fetch()) is None:
            return
        loader, reads, process = (
            fetch.loader,
            self._first_reads.setdefault(fetch.fetcher, []),
            get_worker_info(),
        )
        if loader.divider:
            raise _divided_twice(f"a {loader.divider} divides it again")
        if loader.is_random or len(reads) >= STRIDE_SAMPLES or (process and process.id > 0):
            return
        reads.append(int(index))
        size = loader.batch_size or 1
        turns = [it // size * size * loader.processes + it % size for it in range(STRIDE_SAMPLES)]
        # Rank 0's share could be any thinned-out selection. Another's gives itself away by where it starts.
        for rank, count in self._place(), (ranks.local_rank, ranks.local_ranks):
            if rank > 0 and reads == [rank + turn * count for turn in turns]:
                raise _divided_twice(f"its loader reads only one sample in every {count}")

    def _place(self) -> tuple[int, int]:
        return (dist.get_rank(), dist.get_world_size()) if has_process_group() else self._spawned_at


def _divided_twice(problem: str) -> DividedTwice:
    return DividedTwice(
        f"the validation split is already divided among the ranks, but {problem}, so most of it would be "
        "left out. To fix it, give the DataLoader no sampler, and hand it to a framework as "
        "docs/validation.md shows, or wrapped in reshuffle.torch.ValidationLoader. In place of a wrapper, "
        "use the dataset's transform, or a subclass"
    )
