"""Stages that make batches of samples of unequal length. Imports no framework.

Each holds samples back, and lists them in its marks. A resumed stream draws those again first, and since a
stage's next batch depends only on what it holds, the batches are the same as without the resume.
"""

import operator
import zlib
from collections import deque
from collections.abc import Callable, Generator, Hashable, Iterable, Iterator, MutableSequence, Sequence
from copy import copy
from dataclasses import dataclass
from functools import lru_cache, partial
from itertools import chain
from operator import length_hint
from typing import Any

from reshuffle._buffer import Buffer, ByKey, ByLength, Index
from reshuffle._cuts import Cut, not_rejected, place_of, span_of_last, spans_in
from reshuffle._iterators import Guarded
from reshuffle._marks import Mark, checked_pair, order_check
from reshuffle._order import name_merged
from reshuffle._stream_mark import TO_REORDER, StreamMark
from reshuffle.errors import Error, PositionUnknown

# An item, its mark, and the draws since the item before it. A resume repeats all of those draws, so that an
# earlier stage drops or merges them as it did before.
_Drawn = tuple[Any, StreamMark, range]


def pack(length: int, batch_size: int) -> Callable[[Iterable[Any]], Iterator[Any]]:
    """A stage that joins 1-D arrays end to end, and cuts `[batch_size, length]` arrays from that.

    It adds no padding and no separator. Tensors give tensors, and anything else gives NumPy arrays. Outside a
    `Stream` it takes bare arrays, and leaves out the tokens after the last whole batch.
    """
    return _Pack(_positive("length", length), _positive("batch_size", batch_size))


def bucket(
    length: Callable[[Any], float] = len, *, budget: float, buffer: int = 1000
) -> Callable[[Iterable[Any]], Iterator[Any]]:
    """A stage that yields lists of items of like length. Outside a `Stream` it takes bare items.

    Args:
        length: Gives an item's length, in any unit.
        budget: The most that a list's count times its longest length may be. A longer item raises.
        buffer: How many items to choose from. Each list has the one that has waited longest.
    """
    if not callable(length):
        raise TypeError(f"bucket's length is a function of an item, such as len, not {length!r}")
    if not budget > 0:
        raise ValueError(f"budget must be above 0, not {budget}")
    return _Bucket(length, budget, _positive("buffer", buffer))


def group(
    key: Callable[[Any], Hashable], batch_size: int, buffer: int = 1000
) -> Callable[[Iterable[Any]], Iterator[Any]]:
    """A stage that yields lists of items with an equal key. Outside a `Stream` it takes bare items.

    Args:
        key: Gives an item's group, such as its aspect ratio: a number, a string or a tuple of those.
        batch_size: The most items in a list. Rare keys give shorter lists.
        buffer: How many items to choose from. Each list has the one that has waited longest, and then the
            next ones with its key.
    """
    if not callable(key):
        raise TypeError(f"group's key is a function of an item, not {key!r}")
    return _Group(key, _positive("batch_size", batch_size), _positive("buffer", buffer))


def through(pairs: Iterator[Any], stages: Sequence[Callable[[Any], Any]]) -> Iterator[Any]:
    """A stream's pairs behind its stages. Those of the program are checked one by one."""
    checked = [
        it if isinstance(it, _HoldingStage) else partial(order_check(it, StreamMark, TO_REORDER).around, it)
        for it in stages
    ]
    for stage in _noting_mergers(checked):
        pairs = stage(pairs)
    return pairs


def _noting_mergers(stages: Sequence[Callable[[Any], Any]]) -> list[Callable[[Any], Any]]:
    """The same stages, but those before `pack` note in an item's mark whether they may have merged it."""
    if stages and not any(isinstance(it, _HoldingStage) for it in stages):
        return [partial(_note_hidden_mergers, partial(_note_mergers, it)) for it in stages]
    before = next((at for at, it in enumerate(stages) if isinstance(it, _Pack)), 0)
    return [*(partial(_note_mergers, it, has_pack=True) for it in stages[:before]), *stages[before:]]


def _note_mergers(
    stage: Callable[[Any], Any], pairs: Iterator[Any], *, has_pack: bool = False
) -> Iterator[Any]:
    """A filter also reads several items for one, but it passes on the last as it is."""
    # Each item's id, mark and length. Items may be large, so they are kept alive only for a `pack`.
    read: deque[tuple[int, StreamMark, int]] = deque()

    def inputs() -> Iterator[Any]:
        for item, mark in pairs:
            if not mark._ingredients and mark._owed is None and (has_pack or mark._resumed_cut.has_pack):
                mark._ingredients = [(mark._drawn, [_as_it_is(item)])]
            read.append((id(item), mark, length_hint(item)))
            yield item, mark

    for pair in stage(inputs()):
        item, mark = checked_pair(pair, StreamMark)
        if (
            len(read) == 1
            and read[0][1] is mark
            and read[0][0] == id(item)
            and read[0][2] == length_hint(item)
        ):
            read.popleft()  # the usual case: the stage has passed on its one item as it was
            yield pair
            continue
        sources = []
        while read and read[0][1]._drawn <= mark._drawn:
            sources.append(read.popleft())
        is_as_read = not sources or (id(item), length_hint(item)) == sources[-1][::2]
        if mark._owed is None and not is_as_read:
            mark._is_merged |= len(sources) > 1
            # An item of which any sample was not kept gets no form, so that it passes for no single one.
            known = [source._ingredients for _, source, _ in sources]
            mark._ingredients = [*chain(*known)] if all(known) else [(mark._drawn, [])]
            if len(mark._ingredients) > 1 and length_hint(item) <= sources[-1][2] + 2:
                mark._ingredients = not_rejected(item, mark._ingredients)
            if len(mark._ingredients) == 1 and mark._ingredients[0][1]:
                mark._ingredients[0][1].append(_as_it_is(item))
        yield pair


def _as_it_is(item: Any) -> Any:
    """A later stage may merge others into a list."""
    kind: type = type(item)
    return copy(item) if _is_mutable_sequence(kind) else item


@lru_cache
def _is_mutable_sequence(kind: type) -> bool:
    return issubclass(kind, MutableSequence)


def _note_hidden_mergers(stage: Callable[[Any], Any], pairs: Iterator[Any]) -> Iterator[Any]:
    """A stage may call `pack` itself. Only the length then shows that a cut item is not its last sample."""
    # For each sample: its draws, the draws before it, and its length.
    read: deque[tuple[int, int, int]] = deque()

    def inputs() -> Iterator[Any]:
        before = 0
        for item, mark in pairs:
            if mark._owed is None:
                read.append((mark._drawn, before, length_hint(item)))
            before = mark._drawn
            yield item, mark

    for pair in stage(inputs()):
        mark = checked_pair(pair, StreamMark)[1]
        while len(read) > 1 and read[1][0] <= mark._drawn:
            read.popleft()
        if read and mark._used_tokens and mark._owed:
            (draws,), (_, before, length) = mark._owed, read[0]
            if before > draws.start and length != mark._item_tokens:
                mark._is_merged, mark._cut_place = True, ()
        yield pair


class _BadItem(Error, ValueError):
    """A stage cannot put this item into any batch."""


class _HoldingStage:
    """Takes and yields `(item, mark)` pairs in a stream, and bare items elsewhere."""

    def __call__(self, inputs: Iterable[Any]) -> Iterator[Any]:
        return Guarded(self._outputs(inputs))

    def _outputs(self, inputs: Iterable[Any]) -> Generator[Any, None, None]:
        rest = iter(inputs)
        for first in rest:
            mark = first[1] if isinstance(first, tuple | list) and len(first) == 2 else None
            if isinstance(mark, Mark):
                raise Error(
                    "pack(), bucket() and group() give ranks different numbers of batches in an epoch, so "
                    "they do not go with an EpochLoader; use reshuffle.torch.Stream(dataset, stage)"
                )
            items = chain([first], rest)
            if isinstance(mark, StreamMark):
                yield from self._batches(_with_draws(items))
            else:
                pairs = ((it, StreamMark(0, at + 1, f"item {at}")) for at, it in enumerate(items))
                yield from (batch for batch, _ in self._batches(_with_draws(pairs)))

    def _batches(self, items: Iterator[_Drawn]) -> Iterator[tuple[Any, StreamMark]]:
        raise NotImplementedError


def _with_draws(pairs: Iterable[tuple[Any, StreamMark]]) -> Iterator[_Drawn]:
    drawn = 0
    for item, mark in pairs:
        if mark._owed is not None:
            raise Error("a stream takes one pack(), bucket() or group(), not several")
        if mark._drawn <= drawn:
            raise Error(f"a stage has repeated a mark, or yielded marks out of order. {TO_REORDER}")
        if mark._drawn > drawn + 1:
            name_merged(item, mark, drawn)
        yield item, mark, range(drawn, mark._drawn)
        drawn = mark._drawn


@dataclass(frozen=True)
class _Pack(_HoldingStage):
    length: int
    batch_size: int

    def _batches(self, items: Iterator[_Drawn]) -> Iterator[tuple[Any, StreamMark]]:
        import numpy as np  # The package itself needs no NumPy.

        batch_tokens = room = self.batch_size * self.length
        pieces: list[Any] = []
        keys: list[str] = []
        # Behind a merger, an item of one sample counts as merged too: other ranks would join it to others.
        has_merger, samples = False, 0
        for item, mark, draws in items:
            tokens, used = np.asarray(item), mark._resumed_tokens
            if tokens.ndim != 1 or tokens.dtype.kind in "OSU":
                raise _BadItem(
                    f"pack() takes 1-D arrays of numbers, but {mark._key} gave {type(item).__name__} of "
                    f"shape {tokens.shape} and type {tokens.dtype}; make one in the dataset's transform"
                )
            if resumed := mark._resumed_cut:
                resumed.has_pack = True
                if draws.start < resumed.draws or resumed.divided or resumed.rules_out_mergers:
                    used = self._used_before(resumed, tokens, mark, draws, mark._samples - samples)
                samples = mark._samples
            is_merged, left = mark._is_merged or has_merger, len(tokens)
            if left < room and not (is_merged or used):  # the usual case: the whole item fits
                if left:
                    pieces.append(tokens)
                    keys += mark._lazy_keys
                    room -= left
                continue
            spans = spans_in(tokens, mark._ingredients) if is_merged else {}
            has_merger = has_merger or (len(spans) > 1 and all(spans.values()))
            digest, digested = 0, 0
            while len(tokens) - used >= room:
                pieces.append(tokens[used : used + room])
                used += room
                batch = _joined(pieces).reshape(self.batch_size, self.length)
                owed, cut = ((draws,), used) if used < len(tokens) else ((), 0)
                after = StreamMark(mark._issuer, mark._drawn, mark._key, 0, owed, cut)
                after._keys, pieces, keys, room = [*keys, *mark._lazy_keys], [], [], batch_tokens
                after._is_merged, after._item_tokens = is_merged, len(tokens) if cut else 0
                if cut:
                    digest, digested = zlib.crc32(tokens[digested:cut].tobytes(), digest), cut
                    after._cut_place, after._cut_digest = place_of(cut, spans, draws.start), digest
                yield _of_kind(item, batch), after
            if used < len(tokens):
                pieces.append(tokens[used:] if used else tokens)
                keys += mark._lazy_keys
                room -= len(tokens) - used

    def _used_before(self, cut: Cut, tokens: Any, mark: StreamMark, draws: range, samples: int) -> int:
        """How many tokens were trained on before the resume, of an item that took so many samples."""
        if draws.start >= cut.draws and cut.divided.isdisjoint(draws) and not cut.rules_out_mergers:
            return mark._resumed_tokens
        is_of_one = samples == 1 or bool(span_of_last(tokens, mark._ingredients))
        if draws.start < cut.draws:
            return cut.used_of(tokens, mark._ingredients, draws, is_of_one)
        if is_of_one:
            return mark._resumed_tokens
        if cut.may_repeat:
            return 0
        raise PositionUnknown(
            "a stage may merge samples, so pack() cannot go on where it had cut one on other ranks, or under "
            "0.3.0 before a drop. To train on that item from its start, resume from the same checkpoint, "
            "and pass untrained=1 to load_state_dict()"
        )


def _of_kind(item: Any, batch: Any) -> Any:
    """The batch as a tensor, if the item is one. It keeps its own type, which holds every item's tokens."""
    if not hasattr(item, "new_tensor"):
        return batch
    import torch

    return torch.from_numpy(batch)


def _joined(pieces: list[Any]) -> Any:
    """NumPy would join uint64 and signed integers as floats, which round large ones."""
    import numpy as np

    joined = np.concatenate(pieces)
    if joined.dtype.kind != "f" or any(it.dtype.kind == "f" for it in pieces):
        return joined
    if any(int(it.max()) >= 2**63 for it in pieces):
        raise _BadItem(
            "no type holds the tokens of all these items; give them one in the dataset's transform"
        )
    return np.concatenate(pieces, dtype=np.int64, casting="unsafe")


class _BufferingStage(_HoldingStage):
    """Yields a list whenever its buffer is full. Subclasses say which items go with the oldest."""

    buffer: int

    def _batches(self, items: Iterator[_Drawn]) -> Iterator[tuple[Any, StreamMark]]:
        waiting = Buffer(self._new_index())
        for item, mark, draws in items:
            waiting.add(item, self._label_of(item, mark), mark, draws)
            if len(waiting) == self.buffer:
                yield waiting.take_batch(mark)
        while len(waiting):
            yield waiting.take_batch(mark)

    def _new_index(self) -> Index:
        raise NotImplementedError

    def _label_of(self, item: Any, mark: StreamMark) -> Any:
        """What the index knows the item by."""
        raise NotImplementedError


@dataclass(frozen=True)
class _Bucket(_BufferingStage):
    length: Callable[[Any], float]
    budget: float
    buffer: int

    def _new_index(self) -> Index:
        return ByLength(self.budget)

    def _label_of(self, item: Any, mark: StreamMark) -> float:
        length = self.length(item)
        if not 0 <= length <= self.budget:
            raise _BadItem(
                f"{mark._key} has length {length}, which does not fit bucket's budget of {self.budget}; "
                "raise the budget, or cut or drop such items before this stage"
            )
        return float(length)


@dataclass(frozen=True)
class _Group(_BufferingStage):
    key: Callable[[Any], Hashable]
    batch_size: int
    buffer: int

    def _new_index(self) -> Index:
        return ByKey(self.batch_size)

    def _label_of(self, item: Any, mark: StreamMark) -> Hashable:
        if not _is_found_by_value(key := self.key(item)):
            raise _BadItem(
                f"group's key for {mark._key} is {key!r}, by which equal keys cannot be found; return a "
                "number that is not NaN, a string or a tuple of those, as with .item() or tuple()"
            )
        return key


def _is_found_by_value(key: Any) -> bool:
    """A tensor has a hash, but two equal ones have different hashes."""
    if isinstance(key, tuple):
        return all(map(_is_found_by_value, key))
    return isinstance(key, Hashable) and not hasattr(key, "new_tensor") and key == key


def _positive(name: str, count: int) -> int:
    if operator.index(count) < 1:
        raise ValueError(f"{name} must be at least 1, not {count}")
    return operator.index(count)
