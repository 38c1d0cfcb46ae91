"""Refuses a program's stage that reorders items, since a resume would then lose some. Imports no framework.

A mark says that everything read before it is done with. See journal/stages-that-reorder.md.
"""

import sys
from collections.abc import Callable, Iterable, Iterator
from enum import Enum
from numbers import Number
from typing import Any

from reshuffle.errors import Error


class OrderCheck:
    """Watches the pairs that go into one stage, and those that come out, which may be on another thread.

    Args:
        kind: The type of the marks. Each has a `_progress()` that rises along an iterator.
        advice: Ends each error's message.
    """

    def __init__(self, stage: Callable[[Any], Iterable[Any]], kind: type[Any], advice: str) -> None:
        self._name = getattr(stage, "__name__", None) or repr(stage)
        self._kind, self._advice = kind, advice
        # By `id`, the items that have gone in and not come out as they were, with their marks' progress.
        # Holding an item keeps any other object from taking its `id`.
        self._inside: dict[int, tuple[Any, Any]] = {}
        self._sweep_at = 0
        # The iterator and the progress of the last mark that came out.
        self._issuer: int | None = None
        self._covered: Any = None
        # The progress of the last item that came out unchanged, and not in a list.
        self._last_alone: Any = None
        self._is_given_batches = False

    def around(self, stage: Callable[[Any], Iterable[Any]], pairs: Iterator[Any]) -> Iterator[Any]:
        return map(self.coming_out, stage(map(self.going_in, pairs)))

    def going_in(self, pair: Any) -> Any:
        if self._is_pair(pair):
            item, mark = pair
            self._is_given_batches = mark._lists_what_is_held
            if len(self._inside) >= self._sweep_at:
                self._forget_released_items()
            if not _may_be_shared(item):
                self._inside[id(item)] = item, mark._progress()
        return pair

    def coming_out(self, pair: Any) -> Any:
        if not self._is_pair(pair):
            return pair
        item, mark = pair
        progress, covered = mark._progress(), self._covered if mark._issuer == self._issuer else None
        if covered is not None and progress <= covered:
            raise self._refusal("has repeated a mark, or yielded marks out of order")
        self._issuer, self._covered = mark._issuer, progress
        sources = [self._inside.pop(id(item), None)]
        if own := sources[0]:
            if self._last_alone is not None and own[1] < self._last_alone:
                raise self._refusal("has yielded an item after one that it had read later")
            self._last_alone = own[1]
        elif isinstance(item, list) and item and id(item[0]) in self._inside:
            sources = [self._inside.pop(id(it), None) for it in item]
        # A stage may call `bucket` itself, whose marks name the items that are still to come.
        if covered is None or (mark._lists_what_is_held and not self._is_given_batches):
            return pair
        if all(sources) and any(it and it[1] <= covered for it in sources):
            raise self._refusal("has yielded an item after a mark that had passed it")
        return pair

    def _is_pair(self, pair: Any) -> bool:
        """The next stage, or the last check of the pairs, judges anything else."""
        return isinstance(pair, tuple | list) and len(pair) == 2 and isinstance(pair[1], self._kind)

    def _forget_released_items(self) -> None:
        """The stage cannot yield an item that only this check still holds."""
        for name, entry in self._inside.copy().items():
            if sys.getrefcount(entry[0]) <= 2:  # the entry, and the argument
                self._inside.pop(name, None)
        self._sweep_at = 2 * len(self._inside) - 2

    def _refusal(self, problem: str) -> Error:
        return Error(
            f"the stage {self._name} {problem}, so a commit would cover samples that are still to come, and "
            "a resume would lose them. A stage may change, drop or merge items, but not split or reorder "
            f"them. {self._advice}"
        )


def _may_be_shared(item: Any) -> bool:
    """Python may use one object for equal values of these, so its identity does not name a sample."""
    if isinstance(item, str | bytes | tuple):
        return len(item) < 2
    return item is None or isinstance(item, Number | Enum)
