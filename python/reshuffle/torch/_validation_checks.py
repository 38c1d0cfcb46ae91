"""Raises if the validation split is divided among the ranks a second time."""

import weakref
from typing import Any

import torch.distributed as dist
from torch.utils.data import get_worker_info

from reshuffle import DividedTwice
from reshuffle.torch._group import has_process_group
from reshuffle.torch._loader import FetchFinder, Loader, current_divider, current_loader
from reshuffle.torch._ranks import Ranks

STRIDE_SAMPLES = 4


class ValidationChecks:
    """Follows the passes over one dataset. To validate on only some samples is allowed."""

    def __init__(self, spawned_by: Loader | None = None, place: tuple[int, int] | None = None) -> None:
        self._spawned_by = spawned_by
        self._place = place
        self._finder = FetchFinder()
        self._passes: weakref.WeakKeyDictionary[object, tuple[Loader | None, list[int]]]
        self._passes = weakref.WeakKeyDictionary()

    def check_length(self) -> None:
        _refuse_divider(current_divider())

    def check_read(self, index: int, ranks: Ranks) -> None:
        if (fetch := self._finder.current_fetch()) is None:
            return
        if fetch.fetcher not in self._passes:
            self._passes[fetch.fetcher] = current_loader(fetch.frame) or self._spawned_by, []
        loader, first_reads = self._passes[fetch.fetcher]
        if loader is None:
            return
        _refuse_divider(loader.divider)
        process = get_worker_info()
        if loader.is_random or len(first_reads) >= STRIDE_SAMPLES or (process and process.id > 0):
            return
        first_reads.append(int(index))
        # Rank 0's share could be any thinned-out selection. Another's gives itself away by where it starts.
        for rank, count in (_place() or self._place or (0, 1), (ranks.local_rank, ranks.local_ranks)):
            if rank > 0 and first_reads == _first_of_share(rank, count, loader):
                raise _divided_twice(f"its loader reads only one sample in every {count}")

    def __reduce__(self) -> tuple[Any, ...]:
        """Describes the loader now, since a process that it spawns will not have it on the stack."""
        return ValidationChecks, (current_loader(), _place())


def _place() -> tuple[int, int] | None:
    return (dist.get_rank(), dist.get_world_size()) if has_process_group() else None


def _first_of_share(rank: int, ranks: int, loader: Loader) -> list[int]:
    """What a loader's first process reads first, if it is given every `ranks`-th sample from `rank` on."""
    size = loader.batch_size or 1
    places = (divmod(number, size) for number in range(STRIDE_SAMPLES))
    return [rank + (batch * loader.processes * size + within) * ranks for batch, within in places]


def _refuse_divider(divider: str | None) -> None:
    if divider:
        raise _divided_twice(f"a {divider} divides it again")


def _divided_twice(problem: str) -> DividedTwice:
    return DividedTwice(
        f"the validation split is already divided among the ranks, but {problem}, so most of it would be "
        "left out. To fix it, give the DataLoader no sampler, and hand it to a framework as "
        "docs/validation.md shows, or wrapped in reshuffle.torch.ValidationLoader. In place of a wrapper, "
        "use the dataset's transform, or a subclass"
    )
