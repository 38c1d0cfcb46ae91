"""The keys of the samples in a batch, for its mark. They are looked up only if the program asks."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from reshuffle import Error
from reshuffle.torch._bad_samples import Seat
from reshuffle.torch._shared import Cursor, SharedLog
from reshuffle.torch._view import View


class Departures:
    """How batches have differed from the plan. Whichever process reads a batch writes its entry."""

    def __init__(self) -> None:
        self._log = SharedLog()
        # For each read of a batch: when it was logged, and its sources. A peek and a pass may differ.
        self._by_batch: dict[tuple[int, ...], dict[int, list[tuple[int, int | str | None]]]] = {}
        # By cursor, for each batch that any read has left short: the index after it, and what it lacked.
        self._short: dict[tuple[int, ...], dict[int, int]] = {}

    def now(self) -> int:
        """A number that rises with each entry."""
        return self._log.size()

    def add(self, rank: int, cursor: Cursor, indices: Sequence[int], seats: Sequence[Seat | None]) -> None:
        sources = [it for it in enumerate(seat and seat[0] for seat in seats) if it[0] != it[1]]
        short = cursor, int(indices[-1]) + 1, len(indices) - sum(it is not None for it in seats)
        self._log.append([_name(rank, cursor, indices), self.now(), sources, short])

    def withdraw(self, rank: int, cursor: Cursor, indices: Sequence[int]) -> None:
        """Notes a read that went as planned, if the last one of that batch did not."""
        if (now := self.now()) and self.of(rank, cursor, indices, now):
            self._log.append([_name(rank, cursor, indices), now, [], (cursor, 0, 0)])

    def of(self, rank: int, cursor: Cursor, indices: Sequence[int], when: int) -> dict[int, int | str | None]:
        """By seat, the source of its item in the last read before `when`, if that is not the planned one."""
        self._log.follow(self._take)
        reads = self._by_batch.get(_name(rank, cursor, indices), {}).copy()
        return dict(reads.get(max((at for at in reads if at < when), default=-1), ()))

    def short_batches(self, cursor: Cursor) -> list[tuple[int, int]]:
        """In order, the index after each short batch, and how many samples it lacked."""
        self._log.follow(self._take)
        return sorted(self._short.get(cursor, {}).copy().items())

    def _take(self, name: list[int], at: int, sources: list[Any], short: list[Any]) -> None:
        self._by_batch.setdefault(tuple(name), {})[at] = sources
        cursor, end, lacked = short
        if lacked > 0:
            self._short.setdefault(tuple(cursor), {})[end] = lacked


def _name(rank: int, cursor: Cursor, indices: Sequence[int]) -> tuple[int, ...]:
    return rank, *cursor, int(indices[0]), len(indices)


@dataclass(eq=False)
class BatchKeys:
    """The keys of the batch that this rank has just read. A pickled copy is a plain list."""

    view: View
    cursor: Cursor
    departures: Departures
    batch_size: int
    batch: int
    """Counts from 0, among those that the cursor has left."""
    made_at: int = field(init=False)

    def __post_init__(self) -> None:
        self.made_at = self.departures.now()

    def __iter__(self) -> Iterator[str]:
        view, batch = self.view, self.batch
        if view.batches:
            indices = range(*map(view.batch_share.samples_before, (batch, batch + 1)))
        else:
            indices = range(len(view.remaining))[batch * self.batch_size :][: self.batch_size]
        keys, positions = view.part.keys, view.locate(indices)[1]
        sources: dict[int, int | str | None] = {at: at for at in range(len(positions))}
        sources |= self.departures.of(view.ranks.local_rank, self.cursor, indices, self.made_at)
        return (
            it if isinstance(it, str) else keys[positions[it]] for it in sources.values() if it is not None
        )

    def __reduce__(self) -> tuple[Any, ...]:
        try:
            return list, (list(self),)
        except Error as error:  # which must not end a split model's training, where each batch's are sent
            return UnknownKeys, (str(error),)


@dataclass(frozen=True)
class UnknownKeys:
    reason: str

    def __iter__(self) -> Iterator[str]:
        raise Error(f"the keys of this batch are not known: {self.reason}")


@dataclass(frozen=True)
class WithKeys:
    """A batch or its `Failure`, as one rank of a replica sends it to the others."""

    batch: Any
    keys: Iterable[str]
