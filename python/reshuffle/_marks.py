"""Marks, which carry a position along with a batch, and the stages that they pass through.

Imports no framework. See journal/the-position-is-committed.md.
"""

from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import cache, partial
from typing import Any, Generic, TypeVar

from reshuffle._iterators import Guarded, GuardedStage
from reshuffle._order import OrderCheck
from reshuffle._position import Position, Span
from reshuffle.errors import Error

M = TypeVar("M")

# An iterator that hands out no more batches than this is only a look.
PEEK_BATCHES = 3
# How far a count may lie behind the batches handed out.
MOST_BATCHES_AHEAD = 2**16


@dataclass(frozen=True, order=True)
class Mark:
    """The position just after a batch. `EpochLoader.marked` yields marks, and `commit` takes them."""

    epoch: int
    batches: int
    """How many of the pass's batches of that epoch lie before it."""
    span: Span = field(compare=False, repr=False)
    issuer: int = field(compare=False, repr=False)
    """Names the loader. A jump or a load changes it, since earlier marks then mean nothing."""
    _keys: Iterable[str] | None = field(default=None, compare=False, repr=False)

    @property
    def keys(self) -> list[str]:
        """The keys of the samples in the batch, in order."""
        if self._keys is None:
            raise Error("only the marks that a training loader's marked() yields have keys")
        return list(self._keys)

    @property
    def is_last(self) -> bool:
        """Whether the batch is its epoch's last."""
        return self.batches == len(self.span)

    @property
    def position(self) -> Position:
        return self.span.position_after(self.batches)

    @property
    def _lists_what_is_held(self) -> bool:
        return False

    @property
    def _issuer(self) -> int:
        return self.issuer

    @property
    def _lazy_keys(self) -> Iterable[str]:
        return self._keys or ()

    def _with_keys(self, keys: Iterable[str]) -> "Mark":
        return self if self._keys is None else replace(self, _keys=keys)

    def _progress(self) -> tuple[int, int]:
        return self.epoch, self.batches


Pair = tuple[Any, Mark]
Stage = Callable[[Iterator[Pair]], Iterable[Pair]]


class Tally(Generic[M]):
    """What one iterator has handed out. It turns a count of batches into a mark, on any thread."""

    def __init__(self, kept: int = MOST_BATCHES_AHEAD) -> None:
        self.count = 0
        self.first: M | None = None
        self._marks: dict[int, M] = {}
        self._kept = kept

    @property
    def last(self) -> M | None:
        return self._marks.get(self.count)

    def add(self, mark: M) -> None:
        self.first, self._marks[self.count + 1] = self.first or mark, mark
        self.count += 1
        self._marks.pop(self.count - self._kept, None)

    def fits(self, count: int, *, ahead: bool) -> bool:
        return count in self._marks and (ahead or count == self.count)

    def mark(self, count: int, *, ahead: bool = True) -> M:
        """That of the `count`-th batch, counting from 1. Unless `ahead`, it must be the last."""
        if count < 0:
            raise ValueError(f"commit() counts batches, so it cannot take {count}")
        if not self.fits(count, ahead=ahead):
            raise Error(
                f"commit({count}) does not fit this iterator, which has handed out {self.count} batches. "
                "Count from 1 in each, also after a resume. Behind a prefetcher, pass ahead=True. Behind a "
                f"wrapper that drops or merges batches, runs on across epochs or holds over {self._kept}, "
                "iterate over marked() and commit the marks"
            )
        return self._marks[count]


@dataclass(frozen=True)
class _OneForOne:
    wrapper: Callable[[Iterator[Any]], Iterable[Any]]

    def __call__(self, pairs: Iterator[Pair]) -> Iterator[Pair]:
        return Guarded(self._pairs(pairs))

    def _pairs(self, pairs: Iterator[Pair]) -> Generator[Pair, None, None]:
        marks: deque[Mark] = deque()

        def unmark(pair: Pair) -> Any:
            marks.append(pair[1])
            return pair[0]

        for batch in self.wrapper(map(unmark, pairs)):
            if not marks:
                raise self._miscount("more")
            yield batch, marks.popleft()
        if marks:
            raise self._miscount("fewer")

    def _miscount(self, how: str) -> Error:
        return Error(
            f"the wrapper in one_for_one() has yielded {how} batches than it has read, so the positions of "
            "this pass were false. Write it as a stage over (batch, mark) pairs, and give that to through()"
        )


def one_for_one(wrapper: Callable[[Iterator[Any]], Iterable[Any]]) -> Stage:
    """Makes a stage of a wrapper that yields one batch for each that it reads, in order, like a prefetcher.

    The stage raises if the two counts differ.
    """
    return _OneForOne(wrapper)


class Staged:
    """An `EpochLoader` behind stages. It yields bare batches, and has the loader's other attributes."""

    def __init__(self, loader: Any, stages: Sequence[Stage]) -> None:
        self.loader, self._stages = loader, stages
        self.tally: Tally[Mark] = Tally()
        """The latest iterator's."""

    def __getattr__(self, name: str) -> Any:
        if name == "loader" or name.startswith("__"):
            raise AttributeError(name)
        return getattr(self.loader, name)

    def __bool__(self) -> bool:
        return True

    def __len__(self) -> int:
        if regroups(self):
            raise TypeError("a stage may drop or merge batches, so this loader has no len()")
        return len(self.loader)

    def __iter__(self) -> Iterator[Any]:
        self.loader._course.is_staged, self.tally = True, Tally()
        return _StagedBatches(self.marked, self.tally)

    def through(self, *stages: Stage) -> "Staged":
        return type(self)(self.loader, (*self._stages, *stages))

    def marked(self) -> Iterator[Pair]:
        pairs: Iterator[Pair] = self.loader.marked()
        for stage in self._stages:
            check = order_check(stage, Mark, "The batches are already shuffled, so leave that stage out")
            pairs = check.around(partial(GuardedStage, stage), pairs)
        return pairs

    def commit(self, at: int | Mark, *, ahead: bool = False) -> None:
        """As the loader's, but a count is of the batches that the latest iterator has yielded."""
        if isinstance(at, Mark) or at == 0:
            self.loader.commit(at)
        else:
            self.loader.commit(self.tally.mark(at, ahead=ahead))
            self.loader._is_own &= regroups(self)  # any other count holds for all ranks


def order_check(stage: Callable[[Any], Iterable[Any]], kind: type[Any], advice: str) -> OrderCheck:
    return OrderCheck(stage, kind, advice, is_one_for_one=isinstance(stage, _OneForOne))


def regroups(loader: object) -> bool:
    """Whether it has a stage that may drop or merge batches, and other ones on each rank."""
    return isinstance(loader, Staged) and not all(isinstance(it, _OneForOne) for it in loader._stages)


def checked_pair(pair: Any, kind: type[M]) -> tuple[Any, M]:
    if not (isinstance(pair, (tuple, list)) and len(pair) == 2 and isinstance(pair[1], kind)):
        raise TypeError(
            "a stage must yield (item, mark) pairs; put a wrapper of bare items into one_for_one()"
        )
    return pair[0], pair[1]


class _StagedBatches(Iterator[Any]):
    """Starts the stages only when a batch is wanted, since a prefetcher reads as soon as it is made."""

    def __init__(self, start: Callable[[], Iterator[Pair]], tally: Tally[Mark]) -> None:
        self._start, self.tally = cache(start), tally

    def __next__(self) -> Any:
        batch, mark = checked_pair(next(self._start()), Mark)
        self.tally.add(mark)
        return batch
