"""Which of a slice's samples a rank's indices stand for, and what a count of them says in a state."""

from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence, Sized
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from typing import Any

from torch.utils.data import Sampler

from reshuffle import Slice
from reshuffle.torch import _state
from reshuffle.torch._by_steps import BatchShare, EqualShare, GlobalBatches, UnevenShare
from reshuffle.torch._positions import RankPositions, Tail, as_run, samples_per_rank
from reshuffle.torch._ranks import Ranks


@dataclass(frozen=True)
class View:
    """One rank's samples of one slice, from the `start` of a `Cursor` on."""

    part: Slice
    start: int
    ranks: Ranks
    tail: Tail
    batches: GlobalBatches | None

    @cached_property
    def positions(self) -> RankPositions | EqualShare | UnevenShare | BatchShare:
        part, table, ranks, length = self.part, self.part._table, self.ranks, None
        if table and self.batches:
            return BatchShare(table, ranks, self.batches, self.start)
        if table and self.tail != "uneven":
            return EqualShare(table, ranks, self.tail)
        if table and table.drops:
            return UnevenShare(table, ranks)
        if self.tail != "uneven":
            length = samples_per_rank(self.tail, part.divided_samples, len(part.members), ranks.per_worker)
        return RankPositions(ranks.local_rank, ranks.local_ranks, len(part), length, part.is_padding)

    @cached_property
    def remaining(self) -> range:
        """The indices that are left to read. It checks only now, since a batch sampler may be made late."""
        if (table := self.part._table) and not self.batches:
            self.ranks.check_divide(self.tail, table.job_readers, len(self.part.members))
        return range(self.start, len(self.positions))

    @property
    def batch_share(self) -> BatchShare:
        assert isinstance(self.positions, BatchShare), "only a dataset with a batch sampler asks"
        return self.positions

    @property
    def division(self) -> _state.Division:
        return _state.Division.of(self.part, *counted_in(self.ranks, self.tail, self.batches))

    def locate(self, indices: Sequence[int]) -> tuple[Sequence[int], Sequence[int]]:
        """The indices, as a range if they are a run; and their positions in the slice."""
        own, remaining = self.positions, self.remaining
        if run := as_run(indices, len(remaining)):
            return run, own.positions(remaining[run.start : run.stop])
        return indices, [own.position(remaining[index]) for index in indices]

    def state(self, consumed: int | None) -> dict[str, Any]:
        """After so many samples of every rank. With a batch sampler, after the batch that ends there."""
        if not (self.batches and self.part._table):
            return _state.saved(self.division, self.start, consumed, len(self.positions))
        own, steps = self.batch_share, len(self.part._table.steps)
        if consumed:
            batches = bisect_left(range(own.batches), consumed, key=own.samples_before)
            if consumed < len(self.remaining) and own.samples_before(batches) != consumed:
                raise ValueError(
                    f"none of this rank's batches ends after {consumed} samples. They differ in size, so add "
                    "up their lengths, or let an EpochLoader count"
                )
            consumed = batches * self.batches.steps if consumed < len(self.remaining) else steps
        return _state.saved(self.division, self.start, consumed, steps)

    def start_of(self, state: _state.State, rank: str) -> tuple[int, bool]:
        """Where a state resumes in this slice, and whether other ranks may resume elsewhere."""
        start, may_differ = _state.start_in(state, self.division, rank), _state.is_by_rank(state)
        if (table := self.part._table) and isinstance(self.positions, UnevenShare):
            earlier = table.as_of(_state.drops_in(state))
            start = self.positions.count_after(UnevenShare(earlier, self.ranks), start)
            may_differ |= earlier is not table
        return start, may_differ


def counted_in(ranks: Ranks, tail: Tail, batches: GlobalBatches | None) -> tuple[list[int], str]:
    """The ranks and the tail of a state. A count of steps depends on neither."""
    return ([1], "steps") if batches else (ranks.per_worker, tail)


@dataclass(eq=False, repr=False)
class GlobalBatchSampler(Sampler[list[int]]):
    """A rank's parts of the global batches. `Dataset.batch_sampler` makes one, which follows its epoch."""

    dataset: Sized
    global_batch: int
    steps: int
    _share: Callable[[], BatchShare]
    _length: Callable[[], int]

    def __iter__(self) -> Iterator[list[int]]:
        own = self._share()
        for first, end in pairwise(map(own.samples_before, range(own.batches + 1))):
            yield list(range(first, end))

    def __len__(self) -> int:
        return self._length()
