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

    def now(self) -> int:
        """A number that rises with each entry."""
        return self._log.size()

    def add(self, rank: int, cursor: Cursor, indices: Sequence[int], seats: Sequence[Seat | None]) -> None:
        sources = enumerate(it and it[0] for it in seats)
        self._log.append([_name(rank, cursor, indices), self.now(), [it for it in sources if it[0] != it[1]]])

    def withdraw(self, rank: int, cursor: Cursor, indices: Sequence[int]) -> None:
        """Notes a read that went as planned, if the last one of that batch did not."""
        if (now := self.now()) and self.of(rank, cursor, indices, now):
            self.add(rank, cursor, indices, ())

    def of(self, rank: int, cursor: Cursor, indices: Sequence[int], when: int) -> dict[int, int | str | None]:
        """By seat, the source of its item in the last read before `when`, if that is not the planned one."""
        self._log.follow(lambda name, at, it: self._by_batch.setdefault(tuple(name), {}).update({at: it}))
        reads = self._by_batch.get(_name(rank, cursor, indices), {}).copy()
        return dict(reads.get(max((at for at in reads if at < when), default=-1), ()))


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
