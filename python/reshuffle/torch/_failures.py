"""Lets a loop catch the error of one batch and go on to the next, as a DataLoader's iterator does.

An exception ends each generator that it passes through, and an ended one looks like the end of the epoch.
So such an error travels through ours as a value, and is raised at the last moment.
"""

import pickle
import traceback
from collections.abc import Generator, Iterable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from reshuffle import Error
from reshuffle._iterators import Guarded
from reshuffle._marks import Mark, Tally
from reshuffle.torch._checks.stack import is_error_of_one_batch


@dataclass
class Failure:
    """Stands in for a batch that raised."""

    error: Exception

    def __reduce__(self) -> tuple[Any, ...]:
        """Other ranks get the same error, if it can be sent."""
        with suppress(Exception):
            return Failure, (pickle.loads(pickle.dumps(self.error)),)
        return Failure, (Error("".join(traceback.format_exception(self.error))),)


def attempts(loader: Iterable[Any]) -> Generator[Any, None, None]:
    """Yields each of a DataLoader's batches, or its `Failure`."""
    batches = iter(loader)
    while True:
        try:
            yield next(batches)
        except StopIteration:
            return
        except Exception as error:
            if not is_error_of_one_batch(error):
                raise
            yield Failure(error)


class Batches(Guarded[Any]):
    """Raises each `Failure` in its turn. After any other error, raises each time that it is asked."""

    def __init__(self, attempts: Generator[Any, None, None], tally: Tally[Mark] | None = None) -> None:
        super().__init__(attempts)
        self.tally = tally

    def __next__(self) -> Any:
        batch = Guarded.__next__(self)  # `super()` would keep `self` in this frame
        if not isinstance(batch, Failure):
            return batch
        try:
            raise batch.error
        finally:
            # The traceback has this frame, and would keep the pass open and its processes alive.
            del self, batch
