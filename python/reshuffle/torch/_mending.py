"""Makes batches of reads that did not go as planned, since samples were bad or have just been dropped."""

from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from contextvars import ContextVar
from dataclasses import replace
from itertools import chain, islice
from typing import Any, Protocol

import torch.distributed as dist

from reshuffle import SampleDropped, Slice
from reshuffle._slice import Samples
from reshuffle.torch._bad_samples import BadSamples, Failed, Seat
from reshuffle.torch._group import from_all_ranks
from reshuffle.torch._ranks import Ranks
from reshuffle.torch._view import View

MakeItem = Callable[[str, bytes], Any]

# Machines with no more than so many samples each get spare ones, from so many machines.
FEW_SAMPLES = 8
LENDERS = 4

# While a batch is read through `__getitem__`: by dataset and index, the key of each sample that stood in for
# another, and whether that was a bad one.
_stand_ins: ContextVar[dict[tuple[int, int], tuple[int | str, bool]] | None]
_stand_ins = ContextVar("stand_ins", default=None)


class _Dataset(Protocol):
    _bad: BadSamples

    def __getitem__(self, index: int, /) -> Any: ...


def seats_of(items: Iterable[Any], planned: int, dropped: Container[int]) -> list[Seat | None]:
    rest = iter(items)
    return [None if at in dropped else (at, next(rest)) for at in range(planned)]


def stand_ins(part: Samples, position: int, count: int, make_item: MakeItem) -> list[Seat | None]:
    """So many items of the sample nearest to this position that can still be read."""
    if count < 1:
        return []
    for key, sample in _samples_at(part, _outwards_from(position, len(part))):
        return [(key, make_item(key, sample)) for _ in range(count)]
    raise SampleDropped("every sample of this slice has been dropped; go on to the next epoch")


def neighbours(
    view: View, index: int, make_item: MakeItem, spares: Iterable[tuple[str, bytes]]
) -> Iterator[Seat]:
    """The rank's items after this index, then those before it, also from before a resume, and then others."""

    def positions() -> Iterator[int]:
        yield from map(view.positions.position, _after_and_before(view.remaining, index))
        whole = replace(view, start=0).positions
        yield from map(whole.position, reversed(range(len(whole) - len(view.remaining))))

    # The rest of an epoch may leave a rank, or its whole machine, only bad ones.
    for key, sample in chain(_samples_at(view.part, chain(positions(), range(len(view.part)))), spares):
        yield key, make_item(key, sample)


def spare_samples(part: Slice, ranks: Ranks, group: "dist.ProcessGroup | None") -> list[tuple[str, bytes]]:
    """A sample of each of a few machines, if the rest of an epoch may leave one of them only bad ones.

    It is then a collective call.
    """
    if not part.checkpoint or part.divided_samples > FEW_SAMPLES * len(part.members):
        return []
    lends = ranks.local_rank == 0 and part.worker in part.members[:LENDERS]
    own = list(islice(_samples_at(part, range(len(part))), int(lends)))
    return list(chain(*from_all_ranks(own, group)))


def of_same_reader(part: Slice, positions: Sequence[int], make_item: MakeItem, seat: int) -> Iterator[Seat]:
    """In a job with readers, the items that may replace a seat's. They do not depend on the ranks."""
    for key, sample in _samples_at(part, part._table.of_same_reader(positions[seat]) if part._table else ()):
        yield key, make_item(key, sample)


def _after_and_before(places: range, index: int) -> Iterator[int]:
    index %= len(places)
    return chain(places[index + 1 :], reversed(places[:index]))


def read_singly(dataset: _Dataset, indices: Sequence[int]) -> tuple[list[Any], list[Seat | None] | None]:
    """Reads a batch through `__getitem__`, which must give an item for each index, and a subclass may change.

    Returns the items. If any stood in for another, also returns the seats that a batch should have instead.
    """
    noted: dict[tuple[int, int], tuple[int | str, bool]] = {}
    token = _stand_ins.set(noted)
    try:
        items = [dataset[index] for index in indices]
    finally:
        _stand_ins.reset(token)
    if not noted:
        return items, None
    notes = [noted.get((id(dataset), int(index)), (at, False)) for at, index in enumerate(indices)]
    batch = [
        (source, Failed("", "", "") if is_bad else item)
        for (source, is_bad), item in zip(notes, items, strict=True)
    ]
    return items, dataset._bad.without_failures(batch, (notes[-1][0], items[-1]))


def tell_batch(
    dataset: _Dataset, indices: Sequence[int], seats: Sequence[Seat | None], *, is_bad: bool
) -> bool:
    """Tells `read_singly` what has stood in for a sample. Returns False if this read is not one of its."""
    if (noted := _stand_ins.get()) is None or len(indices) != 1:
        return False
    noted[id(dataset), int(indices[0])] = next(filter(None, seats))[0], is_bad
    return True


def items_in(seats: Iterable[Seat | None]) -> list[Any]:
    return [item for _, item in filter(None, seats)]


def _outwards_from(position: int, length: int) -> Iterator[int]:
    return (it for distance in range(length) for it in (position - distance, position + distance))


def _samples_at(part: Samples, positions: Iterable[int]) -> Iterator[tuple[str, bytes]]:
    """Passes over samples that have been dropped."""
    for position in positions:
        if 0 <= position < len(part):
            for run in part._read_in_runs([position]):
                yield from run
