"""Which of a stream's batches have been handed out, and which the program has said are done."""

from typing import NamedTuple

from reshuffle import EpochRepeated, Error, StreamMark
from reshuffle._marks import PEEK_BATCHES, Tally
from reshuffle.torch._stream.source import Source
from reshuffle.torch._stream.state import Position

# Fewer than an `EpochLoader` allows, since these marks keep lists of a stage's buffer alive.
MOST_BATCHES_AHEAD = 256

TO_COMMIT = "call stream.commit(n) after the optimizer's step, in `for n, batch in enumerate(stream, 1)`"


class After(NamedTuple):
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
        self.handed_out: Tally[After] = Tally()
        self._committed: Position | After = start
        # How many iterators have read on from the committed position.
        self._repeats = 0

    @property
    def position(self) -> Position:
        done = self._committed
        return done.source.position(done.mark) if isinstance(done, After) else done

    def to_save(self) -> tuple[Position, int]:
        """The committed position and 0; or if nothing was ever committed, what has been handed out."""
        if self.is_told or not (last := self.handed_out.last):
            return self.position, 0
        return last.source.position(last.mark), self.handed_out.count

    def begin(self, source: Source) -> None:
        """Turns to a new iterator, which begins at the committed position."""
        count, last = self.handed_out.count, self.handed_out.last
        if last and count > PEEK_BATCHES and last.batches - count == self._committed.batches:
            self._repeats += 1
        if self._repeats > 1:
            raise EpochRepeated(
                "each iterator begins at the last commit, so this one would yield the same batches a third "
                f"time. To fix it, keep one iterator, or {TO_COMMIT}"
            )
        self.source, self.handed_out = source, Tally(MOST_BATCHES_AHEAD)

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
            self._committed, self._repeats = After(self.source, mark), 0
        return mark._batch > latest
