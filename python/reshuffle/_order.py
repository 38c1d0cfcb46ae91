"""Refuses a program's stage that reorders items, since a resume would then lose some. Imports no framework.

A mark says that everything read before it is done with. See journal/stages-that-reorder.md.
"""

import sys
import threading
import weakref
import zlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum
from functools import lru_cache
from itertools import chain, repeat, takewhile
from numbers import Number
from operator import length_hint
from types import NoneType
from typing import Any

from reshuffle.errors import Error

_PAIR_TYPES = tuple, list
_CONTAINER_TYPES = list, tuple, dict
# How deep in containers the members of a merged item are looked for, as in {"images": [...]}.
_DEPTH = 2
# Of the items that a mark has passed and that something still refers to, how many of the oldest are followed,
# and how many of the newest. Reference counts alone would keep each dropped item that refers to itself.
_FOLLOWED = 16
# An item, its mark's progress, and its samples' keys, or None if one object stands for several samples.
_Entry = tuple[Any, Any, Iterable[str] | None]
# The progress, keys, `id`, length and perhaps the `_contents` of an item that has gone into a stage.
_Read = tuple[Any, Iterable[str], int, int, object]

# No `WeakSet`, which cannot be copied while another thread adds to it.
_checks: "set[weakref.ref[OrderCheck]]" = set()


@dataclass(frozen=True)
class _Joined:
    """The keys of a merged item. A loader's are looked up only if the program asks."""

    parts: list[Iterable[str]]

    def __iter__(self) -> Iterator[str]:
        return chain.from_iterable(self.parts)


class OrderCheck:
    """Watches the pairs that go into one stage, and those that come out, which may be on another thread.

    It refuses an item that comes out after a mark had passed it, if it cannot have been used before. So
    each output since the item went in must have been made only of other items that went in.

    Since it sees which items a stage merges, it also gives each mark the keys of all of them.

    Args:
        kind: The type of the marks. Each has a `_progress()` that rises along an iterator.
        advice: Ends each error's message.
        is_one_for_one: Whether the program has said that each item comes out in its turn.
    """

    def __init__(
        self, stage: Callable[[Any], Iterable[Any]], kind: type[Any], advice: str, *, is_one_for_one: bool
    ) -> None:
        self._name = getattr(stage, "__name__", None) or repr(stage)
        self._kind, self._advice, self._is_one_for_one = kind, advice, is_one_for_one
        # By `id`, the items that have gone in and not come out as they were.
        # Holding an item keeps any other object from taking its `id`.
        self._inside: dict[int, _Entry] = {}
        # The last item that went in, its mark and its length, until those are entered above and below. Most
        # stages answer each item at once, and then they never are.
        self._newest: tuple[Any, Any, int, object] | None = None
        self._lock = threading.Lock()
        self._problem: str | None = None
        # Each item that has gone in since the last mark that came out.
        self._uncovered: deque[_Read] = deque()
        self._sweep_at = 0
        # The iterator and the progress of the last mark that came out.
        self._issuer: int | None = None
        self._covered: Any = None
        # The progress of the last item that went in, and of the last that an unknown output may have used.
        self._last_in: Any = None
        self._maybe_used: Any = None
        # The progress of the last item that came out unchanged, and not in a container.
        self._last_alone: Any = None
        self._is_given_batches = False
        # The iterator of the items that go in.
        self._issuer_in: int | None = None
        _checks.add(weakref.ref(self, _checks.discard))

    def around(self, stage: Callable[[Any], Iterable[Any]], pairs: Iterator[Any]) -> Iterator[Any]:
        return map(self._next_of, repeat(iter(stage(map(self._going_in, pairs)))))

    def _going_in(self, pair: Any) -> Any:
        # The first test is the usual case, and is much quicker.
        if (type(pair) is tuple and len(pair) == 2 and type(pair[1]) is self._kind) or self._is_pair(pair):
            with self._lock:
                if self._newest:
                    self._enter_newest()
                # Only an item that follows an unanswered one can have another merged into it.
                contents = _contents(pair[0]) if self._uncovered and not self._is_one_for_one else None
                self._newest = pair[0], pair[1], length_hint(pair[0]), contents
        return pair

    def _enter_newest(self) -> None:
        assert self._newest, "the caller has looked"
        if len(self._inside) > self._sweep_at:
            self._forget_released_items()
        (item, mark, length, contents), self._newest = self._newest, None
        self._is_given_batches, self._issuer_in = mark._lists_what_is_held, mark._issuer
        self._last_in, keys = mark._progress(), mark._lazy_keys
        self._uncovered.append((self._last_in, keys, id(item), length, contents))
        if not _may_be_shared(item):
            self._inside[id(item)] = item, self._last_in, None if id(item) in self._inside else keys

    def _next_of(self, outputs: Iterator[Any]) -> Any:
        """A refusal stands, since a loop may catch it and go on."""
        if self._problem:
            raise self._refusal(self._problem)
        pair = next(outputs)
        if not (
            (type(pair) is tuple and len(pair) == 2 and type(pair[1]) is self._kind) or self._is_pair(pair)
        ):
            return pair
        with self._lock:
            if newest := self._newest:
                item, mark = pair
                # The stage has answered just its last item, and with no other that is known.
                if mark is newest[1] and not self._uncovered:
                    inside = self._inside
                    if not inside or (item is newest[0] and id(item) not in inside):
                        self._newest, self._issuer, self._covered = None, mark._issuer, mark._progress()
                        return pair
                self._enter_newest()
            return self._coming_out(pair)

    def _coming_out(self, pair: Any) -> Any:
        item, mark = pair
        progress, covered = mark._progress(), self._covered if mark._issuer == self._issuer else None
        if covered is not None and progress <= covered:
            raise self._refusal("has repeated a mark, or yielded marks out of order")
        self._issuer, self._covered, read = mark._issuer, progress, []
        while self._uncovered and self._uncovered[0][0] <= progress:
            read.append(self._uncovered.popleft())
        # A stage may call `pack` or `bucket` itself, whose marks name what is still to come, and their keys.
        if mark._lists_what_is_held and not self._is_given_batches:
            return pair
        is_own = id(item) in self._inside
        if members := self._take_out(item):
            self._judge(members, covered, is_own=is_own)
            if not is_own:
                return item, mark._with_keys(_Joined([it[2] or () for it in members]))
        else:
            self._maybe_used = self._last_in
            if not self._uncovered:  # which lets the next item take the short way
                self._inside.clear()
        return item, _with_keys_of(read, item, mark, is_own=is_own)

    def _name_merged(self, item: Any, mark: Any, after: int) -> None:
        with self._lock:
            if self._newest:
                self._enter_newest()
            if self._issuer_in == mark._issuer and not self._is_given_batches:
                later = takewhile(lambda it: it[0][0] > after, reversed(self._uncovered))
                read = [it for it in later if it[0][0] <= mark._drawn][::-1]
                _with_keys_of(read, item, mark, is_own=id(item) in self._inside)

    def _take_out(self, item: Any) -> list[_Entry]:
        """The entries of all that the item is made of. There are none if any part of it is unknown."""
        members: dict[int, _Entry] = {}
        if not self._find(item, members, _DEPTH):
            return []
        for name in members:
            del self._inside[name]
        return list(members.values())

    def _find(self, item: Any, members: dict[int, _Entry], depth: int) -> bool:
        if entry := self._inside.get(id(item)):
            members[id(item)] = entry
            return entry[2] is not None
        if not (depth and isinstance(item, _CONTAINER_TYPES) and len(item)):
            return False
        parts = item.values() if isinstance(item, dict) else item
        return all(self._find(it, members, depth - 1) for it in parts)

    def _judge(self, members: list[_Entry], covered: Any, *, is_own: bool) -> None:
        if self._is_one_for_one and is_own:
            if self._last_alone is not None and members[0][1] < self._last_alone:
                raise self._refusal("has yielded an item after one that it had read later")
            self._last_alone = members[0][1]
        for _, progress, _ in members:
            if covered is not None and progress <= covered and not self._may_have_been_used(progress):
                raise self._refusal("has yielded an item after a mark that had passed it")

    def _may_have_been_used(self, progress: Any) -> bool:
        return self._maybe_used is not None and progress <= self._maybe_used

    def _is_pair(self, pair: Any) -> bool:
        """The next stage, or the last check of the pairs, judges anything else."""
        return isinstance(pair, _PAIR_TYPES) and len(pair) == 2 and isinstance(pair[1], self._kind)

    def _forget_released_items(self) -> None:
        """Bounds the memory. That may hide a reordering, but never refuses a stage."""
        passed, covered = [], self._covered
        for name, entry in self._inside.copy().items():
            if sys.getrefcount(entry[0]) <= 2:  # the entry and the argument, so the stage cannot yield it
                self._inside.pop(name, None)
            elif covered is not None and entry[1] <= covered:
                if entry[2] is not None and self._may_have_been_used(entry[1]):
                    self._inside.pop(name, None)
                else:
                    passed.append(name)
        for name in passed[_FOLLOWED:-_FOLLOWED]:
            self._inside.pop(name, None)
        self._sweep_at = max(2 * len(self._inside) - 3, 0)

    def _refusal(self, problem: str) -> Error:
        self._problem = problem
        return Error(
            f"the stage {self._name} {problem}, so a commit would cover samples that are still to come, and "
            "a resume would lose them. A stage may change, drop or merge items, but not split or reorder "
            f"them. {self._advice}"
        )


def name_merged(item: Any, mark: Any, after: int) -> None:
    """For a `pack` or `bucket` within a program's stage, which may have merged the draws after this one."""
    for check in filter(None, (it() for it in _checks.copy())):
        check._name_merged(item, mark, after)


def _with_keys_of(read: list[_Read], item: Any, mark: Any, *, is_own: bool) -> Any:
    """A filter also reads several items for one, but it passes on the last as it is."""
    if len(read) < 2:
        return mark
    *_, name, length, contents = read[-1]
    is_last = (name, length) == (id(item), length_hint(item)) and (is_own or _may_be_shared(item))
    if is_last and (contents is None or contents == _contents(item)):
        return mark
    return mark._with_keys(_Joined([it[1] for it in read]))


def _contents(item: Any, depth: int = _DEPTH) -> object:
    """Differs once the item has been changed in place."""
    with suppress(AttributeError, RuntimeError):
        return item._version  # a tensor counts its changes
    if isinstance(item, _CONTAINER_TYPES):
        parts = list(item.values() if isinstance(item, dict) else item)
        if not (depth and parts) or _may_be_shared(parts[0]):
            return hash(tuple(map(id, parts)))
        return [(id(it), _contents(it, depth - 1)) for it in parts]
    with suppress(TypeError, ValueError, BufferError):
        view = memoryview(item)
        return view.readonly or zlib.crc32(view if view.c_contiguous else view.tobytes())
    return False


def _may_be_shared(item: Any) -> bool:
    """Python may use one object for equal values of these, so its identity does not name a sample."""
    kind: type = type(item)
    is_shared = _is_shared_type(kind)
    return len(item) < 2 if is_shared is None else is_shared


@lru_cache
def _is_shared_type(kind: type) -> bool | None:
    """None if only its shortest values are."""
    return None if issubclass(kind, str | bytes | tuple) else issubclass(kind, NoneType | Number | Enum)
