"""What a dataset does with a sample on which the program's transform raises. See journal/bad-samples.md."""

import copy
import logging
import operator
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import takewhile
from typing import Any, Literal, get_args

from reshuffle.errors import Error, TooManyErrors
from reshuffle.torch._shared import SharedLog
from reshuffle.torch._signals import Signals

OnError = Literal["raise", "skip", "replace"]
# One place of a batch: where its item is from, and the item, which may be `Failed`. The source is the number
# of a seat in the planned batch, or the key of another sample. An empty seat is None.
Seat = tuple[int | str, Any]

log = logging.getLogger("reshuffle")


class BadSample(Error):
    """The one error of ours that says what is wrong with a sample, and not with its delivery."""


@dataclass(frozen=True)
class Failed:
    """Stands in for the item of a bad sample. It has only text, so that a loader's process can send it."""

    key: str
    summary: str
    traceback: str


def attempt_each(transform: Callable[[str, bytes], Any], pairs: Iterable[tuple[str, bytes]]) -> list[Any]:
    """Each item, or `Failed`. Errors of reshuffle itself pass through, and so do a signal handler's."""
    items, signals, handled = [], Signals(), sys.exc_info()[1]
    for key, sample in pairs:
        try:
            items.append(transform(key, sample))
        except Exception as error:
            if any(map(_is_of_delivery, _chain(error, lambda it: it.__cause__))):
                raise
            # A decoder may turn any exception into its own. One that the program was handling is no reason.
            reasons = _chain(error, lambda it: it.__cause__ or it.__context__)
            if any(map(signals.caused, takewhile(lambda it: it is not handled, reasons))):
                raise
            summary = "".join(traceback.format_exception_only(error)).strip()
            items.append(Failed(key, summary, "".join(traceback.format_exception(error))))
    return items


def _chain(
    error: BaseException, behind: Callable[[BaseException], BaseException | None]
) -> list[BaseException]:
    chain = [error]
    while (earlier := behind(chain[-1])) is not None and not any(earlier is it for it in chain):
        chain.append(earlier)
    return chain


def _is_of_delivery(error: BaseException) -> bool:
    return isinstance(error, Error) and not isinstance(error, BadSample)


class BadSamples:
    """The program's choice, and the failures since launch, which loader processes share.

    Ranks that are spawned with one dataset share it too, so each failure names its local rank. A sample
    counts once in an epoch, however often it is read. Validation has the epoch None.
    """

    def __init__(self, on_error: OnError, max_errors: int) -> None:
        if on_error not in get_args(OnError):
            raise ValueError(f'on_error is "raise", "skip" or "replace", not {on_error!r}')
        if not hasattr(max_errors, "__index__") or operator.index(max_errors) < 0:
            raise ValueError(f"max_errors is a whole number from 0 up, not {max_errors!r}")
        self.are_allowed, self._replaces = on_error != "raise", on_error == "replace"
        # A fork server can pass on only about 250 files, so none is made without need.
        self._max_errors, self._log = operator.index(max_errors), SharedLog() if self.are_allowed else None
        # By rank and epoch, the keys that this process has read from the log, in order.
        self._keys: dict[tuple[int, int | None], dict[str, None]] = {}

    @property
    def are_skipped(self) -> bool:
        return self.are_allowed and not self._replaces

    def any_among(self, items: Sequence[Any]) -> bool:
        return self.are_allowed and Failed in map(type, items)

    def keys(self, rank: int) -> list[str]:
        failures = self._all().copy().items()
        return list(dict.fromkeys(key for (of, _), keys in failures if of == rank for key in keys.copy()))

    def record(self, rank: int, epoch: int | None, failed: Failed) -> None:
        """Raises if there are too many."""
        when = "validation" if epoch is None else f"epoch {epoch}"
        if self._log and failed.key not in self._all().get((rank, epoch), ()):
            self._log.append([rank, epoch, failed.key])
            log.warning("reshuffle: %s: passing over the bad sample %s: %s", when, failed.key, failed.summary)
        if (count := len(self._all()[rank, epoch])) > self._max_errors:
            raise too_many(
                f"{count} of this rank's samples have failed in {when}, and max_errors is {self._max_errors}",
                failed,
            )

    def mended(
        self, rank: int, epoch: int, batch: Sequence[Seat | None], others: Iterator[Seat]
    ) -> list[Seat | None]:
        """Records a batch's failures, and takes them out. An all-bad batch gets one of the `others`."""
        failures = [it[1] for it in batch if it and type(it[1]) is Failed]
        if not failures:
            return list(batch)
        for failed in failures:
            self.record(rank, epoch, failed)
        if any(map(is_good, batch)):
            return self.without_failures(batch, None)
        if spare := self._first_good(rank, epoch, others):
            return self.without_failures(batch, spare)
        raise too_many(
            "every sample has failed, so there is nothing to make a batch of. If a resume has left only "
            f"these of epoch {epoch}, resume from another checkpoint, or go on with set_epoch({epoch + 1})",
            failures[0],
        )

    def replaced(
        self, rank: int, epoch: int, batch: Sequence[Seat | None], others: Callable[[int], Iterator[Seat]]
    ) -> list[Seat | None]:
        """Under "replace", gives each bad sample's seat the first good one of its `others`, if any."""
        seats = list(batch)
        for at, seat in enumerate(batch if self._replaces else ()):
            if seat and seat[0] == at and not is_good(seat):
                self.record(rank, epoch, seat[1])
                seats[at] = self._first_good(rank, epoch, others(at)) or seat
        return seats

    def _first_good(self, rank: int, epoch: int, others: Iterator[Seat]) -> Seat | None:
        for other in others:
            if is_good(other):
                return other
            self.record(rank, epoch, other[1])
        return None

    def without_failures(self, batch: Sequence[Seat | None], spare: Seat | None) -> list[Seat | None]:
        """The `spare` serves if nothing else is good, since a rank must take each step."""
        seats, good = list(batch), next(filter(is_good, batch), None)
        bad = [at for at, it in enumerate(batch) if it and not is_good(it)]
        if bad and not good:
            good = seats[bad.pop(0)] = spare
        for at in bad:
            seats[at] = (good[0], _copy_of(good[1])) if good and self._replaces else None
        return seats

    def _all(self) -> dict[tuple[int, int | None], dict[str, None]]:
        if self._log:
            self._log.follow(lambda rank, at, key: self._keys.setdefault((rank, at), {}).setdefault(key))
        return self._keys


def is_good(seat: Seat | None) -> bool:
    return seat is not None and type(seat[1]) is not Failed


def too_many(problem: str, example: Failed) -> TooManyErrors:
    return TooManyErrors(
        f"{problem}. Fix the transform or the corpus, or raise max_errors; dataset.failed_keys lists the "
        f"samples. On {example.key} the transform raised:\n{example.traceback}"
    )


def _copy_of(item: Any) -> Any:
    """A collate function may change its items in place."""
    with suppress(Exception):  # not every object can be copied
        return copy.deepcopy(item)
    return item
