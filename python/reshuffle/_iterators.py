"""Iterators that never pass off an error as the end of the data. Imports no framework.

An exception ends each generator that it passes through. A loop that catches it and asks again would then get
`StopIteration`, and finish early with no sign.
"""

from collections.abc import Callable, Generator, Iterable, Iterator
from typing import Any, TypeVar

from reshuffle.errors import Error

T = TypeVar("T")

NEW_ITERATOR = "make a new iterator"
TO_CATCH = "catch the error inside the stage, or make a new iterator"


def _cannot_go_on(error: str, way_on: str) -> Error:
    return Error(f"this pass cannot go on after {error}; {way_on}")


class Guarded(Iterator[T]):
    """A generator's items. After an exception, it raises each time that it is asked."""

    def __init__(self, items: Generator[T, None, None], way_on: str = NEW_ITERATOR) -> None:
        self._items, self._way_on = items, way_on
        self._ended_by: str | None = None

    def __next__(self) -> T:
        if self._ended_by:
            raise _cannot_go_on(self._ended_by, self._way_on)
        try:
            return next(self._items)
        except StopIteration:
            raise
        except BaseException as error:
            self._ended_by = repr(error)
            raise

    def close(self) -> None:
        self._items.close()


class _Noted(Iterator[Any]):
    """Any iterator's items, with a note of how the last call ended."""

    def __init__(self, items: Iterator[Any]) -> None:
        self._items, self.has_ended = items, False
        self.last_error: str | None = None

    def __next__(self) -> Any:
        try:
            item = next(self._items)
        except StopIteration:
            self.has_ended = True
            raise
        except BaseException as error:
            self.last_error = repr(error)
            raise
        self.last_error = None
        return item

    def close(self) -> None:
        if close := getattr(self._items, "close", None):
            close()


class GuardedStage(_Noted):
    """What a program's stage yields. The stage may outlast an error, as `map` does, but not end by one."""

    def __init__(self, stage: Callable[[Iterator[Any]], Iterable[Any]], inputs: Iterator[Any]) -> None:
        self._inputs = _Noted(inputs)
        outputs = iter(stage(self._inputs))
        super().__init__(Guarded(outputs, TO_CATCH) if isinstance(outputs, Generator) else outputs)

    def __next__(self) -> Any:
        try:
            return super().__next__()
        except StopIteration:
            # The error may have ended a thread of the stage, and never have come out.
            if not self._inputs.has_ended and (error := self.last_error or self._inputs.last_error):
                raise _cannot_go_on(error, TO_CATCH) from None
            raise
