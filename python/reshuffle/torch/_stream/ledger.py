"""Which of a stream's batches have been handed out, and which the program has said are done."""

from collections import deque
from typing import NamedTuple

from reshuffle import EpochRepeated, Error, StreamMark
from reshuffle.torch._stream.source import Source
from reshuffle.torch._stream.state import Position

# An iterator that hands out no more batches than this is only a look.
PEEK_BATCHES = 3
# How far a count may lie behind the batches handed out.
MOST_BATCHES_AHEAD = 256

TO_COMMIT = "call stream.commit(n) after the optimizer's step, in `for n, batch in enumerate(stream, 1)`"


class _After(NamedTuple):
    """A position that is worked out only when it is saved."""

    source: Source
    mark: StreamMark

    @property
    def batches(self) -> int:
        return self.mark._batch


class Ledger:
    """One rank's, since its stream was made or loaded. A signal handler may read it at any moment."""

    def __init__(self, start: Position, *, is_told: bool) -> None:
        self.is_told = is_told
        """Whether the program has ever committed."""
        self.source: Source | None = None
        """The latest iterator's."""
        self._committed: Position | _After = start
        self._batches_before = start.batches
        self._handed_out: deque[_After] = deque(maxlen=MOST_BATCHES_AHEAD)
        # How many iterators have read on from the committed position.
        self._repeats = 0

    @property
    def position(self) -> Position:
        done = self._committed
        return done.source.position(done.mark) if isinstance(done, _After) else done

    def to_save(self) -> tuple[Position, int]:
        """The committed position and 0; or if nothing was ever committed, what has been handed out."""
        if self.is_told or not (recent := self._handed_out.copy()):
            return self.position, 0
        return recent[-1].source.position(recent[-1].mark), self._count(recent)

    def begin(self, source: Source) -> None:
        """Turns to a new iterator, which begins at the committed position."""
        has_moved = self._committed.batches > self._batches_before
        self._repeats += self._count(self._handed_out) > PEEK_BATCHES and not has_moved
        if self._repeats > 1:
            raise EpochRepeated(
                "each iterator begins at the last commit, so this one would yield the same batches a third "
                f"time. To fix it, keep one iterator, or {TO_COMMIT}"
            )
        self._handed_out.clear()
        self.source, self._batches_before = source, self._committed.batches

    def hand_out(self, source: Source, mark: StreamMark) -> None:
        self._handed_out.append(_After(source, mark))

    def mark_of(self, count: int, *, ahead: bool) -> StreamMark:
        if count < 0:
            raise ValueError(f"commit() counts batches, so it cannot take {count}")
        recent = self._handed_out.copy()  # A prefetcher's thread may add to it.
        behind = self._count(recent) - count
        if not 0 <= behind < (len(recent) if ahead else 1):
            raise Error(
                f"commit({count}) does not fit this iterator, which has handed out {self._count(recent)} "
                "batches. Count from 1 in each, also after a resume. Behind a prefetcher, pass ahead=True. "
                "Behind a wrapper that drops or merges batches, commit the marks of stream.marked()"
            )
        return recent[-1 - behind].mark

    def commit(self, mark: StreamMark) -> bool:
        """Returns whether the position has moved."""
        latest = self._committed.batches
        if not self.source or mark._issuer != self.source.issuer:
            raise Error("this mark is another stream's, or is from before a load or a later iterator")
        if not mark._batch:
            raise Error("this mark is from inside a stage; commit those that stream.marked() yields")
        if mark._batch < latest:
            raise EpochRepeated(
                f"this commit goes back from batch {latest} to {mark._batch}; commit in order"
            )
        if mark._batch > latest:
            self._committed, self._repeats = _After(self.source, mark), 0
        return mark._batch > latest

    def _count(self, handed_out: deque[_After]) -> int:
        """How many batches the latest iterator has handed out."""
        return handed_out[-1].batches - self._batches_before if handed_out else 0
