"""Marks, which carry a position along with a batch, and the stages that they pass through.

Imports no framework. See journal/the-position-is-committed.md.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from reshuffle._position import Position, Span
from reshuffle.errors import Error


@dataclass(frozen=True, order=True)
class Mark:
    """The position just after a batch. `EpochLoader.marked` yields marks, and `commit` takes them."""

    epoch: int
    batches: int
    """How many of the pass's batches of that epoch lie before it."""
    span: Span = field(compare=False, repr=False)
    issuer: int = field(compare=False, repr=False)
    """Names the loader. A jump or a load changes it, since earlier marks then mean nothing."""

    @property
    def is_last(self) -> bool:
        """Whether the batch is its epoch's last."""
        return self.batches == len(self.span)

    @property
    def position(self) -> Position:
        return self.span.position_after(self.batches)


Pair = tuple[Any, Mark]
Stage = Callable[[Iterator[Pair]], Iterable[Pair]]


class Tally:
    """Counts what one iterator has handed out, and turns a count of that into a mark."""

    def __init__(self, *, is_marked: bool = False) -> None:
        self.is_marked = is_marked
        self.count = 0
        """The batches handed out. Those that raised are left out."""
        self.is_open = True
        self._firsts: list[Mark] = []
        # The count at which each batch raised.
        self._failures: list[int] = []

    @property
    def attempts(self) -> int:
        return self.count + len(self._failures)

    @property
    def spans(self) -> list[Span]:
        return [it.span for it in self._firsts]

    def add(self, mark: Mark, *, has_failed: bool) -> None:
        if mark.batches == 1:
            self._firsts.append(mark)
        if has_failed:
            self._failures.append(self.count)
        else:
            self.count += 1

    def mark(self, count: int) -> Mark:
        """The mark of the `count`-th batch, counting from 1."""
        batches = count + sum(it < count for it in self._failures)
        for first in self._firsts if 0 < count <= self.count else ():
            if batches <= len(first.span):
                return Mark(first.epoch, batches, first.span, first.issuer)
            batches -= len(first.span)
        raise IndexError(f"there is no batch {count} among the {self.count} that were handed out")


@dataclass(frozen=True)
class _OneForOne:
    wrapper: Callable[[Iterator[Any]], Iterable[Any]]

    def __call__(self, pairs: Iterator[Pair]) -> Iterator[Pair]:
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


class StagedTally:
    """The marks of the batches that have come out of the last stage."""

    def __init__(self) -> None:
        self._marks: list[Mark] = []

    @property
    def count(self) -> int:
        return len(self._marks)

    def add(self, mark: Mark) -> None:
        if self._marks and mark <= self._marks[-1] and mark.issuer == self._marks[-1].issuer:
            raise Error(
                f"a stage has yielded {mark} after {self._marks[-1]}, so a commit would cover samples that "
                "are still to come. A stage may drop or merge batches, but not split or reorder them"
            )
        self._marks.append(mark)

    def mark(self, count: int) -> Mark:
        """The mark of the `count`-th batch, counting from 1."""
        if not 0 < count <= self.count:
            raise IndexError(f"there is no batch {count} among the {self.count} that were handed out")
        return self._marks[count - 1]


class Staged:
    """A loader behind stages. It yields bare batches, and has the loader's other attributes."""

    def __init__(self, loader: Any, stages: Sequence[Stage]) -> None:
        self.loader = loader
        self.latest_tally: StagedTally | None = None
        self._stages = stages

    def __getattr__(self, name: str) -> Any:
        if name == "loader" or name.startswith("__"):
            raise AttributeError(name)
        return getattr(self.loader, name)

    def __bool__(self) -> bool:
        return True

    @property
    def has_length(self) -> bool:
        return all(isinstance(it, _OneForOne) for it in self._stages)

    def __len__(self) -> int:
        if not self.has_length:
            raise TypeError("a stage may drop or merge batches, so this loader has no len()")
        return len(self.loader)

    def __iter__(self) -> "StagedBatches":
        batches = StagedBatches(self)
        self.latest_tally = batches.tally
        return batches

    def through(self, *stages: Stage) -> "Staged":
        return type(self)(self.loader, (*self._stages, *stages))

    def marked(self) -> Iterator[Pair]:
        pairs: Iterator[Pair] = self.loader.marked()
        for stage in self._stages:
            pairs = iter(stage(pairs))
        return pairs

    def commit(self, at: int | Mark, *, ahead: bool = False) -> None:
        """As the loader's, but a count is of the batches that the latest iterator has yielded."""
        if not isinstance(at, Mark) and at != 0:
            tally = self.latest_tally or StagedTally()
            if not (at == tally.count or (ahead and 0 < at < tally.count)):
                raise miscounted(at, tally.count)
            at = tally.mark(at)
        self.loader.commit(at)


class StagedBatches(Iterator[Any]):
    """Starts the stages only when a batch is wanted, since a prefetcher reads as soon as it is made."""

    def __init__(self, staged: Staged) -> None:
        self.tally = StagedTally()
        self._staged = staged
        self._pairs: Iterator[Pair] | None = None

    def __next__(self) -> Any:
        if self._pairs is None:
            self._pairs = self._staged.marked()
        pair: Any = next(self._pairs)
        if not (isinstance(pair, tuple | list) and len(pair) == 2 and isinstance(pair[1], Mark)):
            raise TypeError(
                "a stage must yield (batch, mark) pairs; put a wrapper of bare batches into one_for_one()"
            )
        self.tally.add(pair[1])
        return pair[0]


def miscounted(count: int, handed_out: int) -> Error:
    return Error(
        f"commit({count}) does not fit this pass, which has handed out {handed_out} batches. Count from 1 in "
        "each pass, also after a resume. Behind a prefetcher, pass ahead=True. Behind a wrapper that drops "
        "or merges batches, or runs on across epochs, iterate over loader.marked() and commit the marks"
    )
