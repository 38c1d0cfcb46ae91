"""Tells the exceptions of a program's signal handlers from those of the code that they interrupt."""

import inspect
import signal
import time
import traceback
from functools import partial
from itertools import pairwise
from types import FrameType

# A transform may limit its own time with one of these.
_TIMERS = {
    signal.SIGALRM: signal.ITIMER_REAL,
    signal.SIGVTALRM: signal.ITIMER_VIRTUAL,
    signal.SIGPROF: signal.ITIMER_PROF,
}


class Signals:
    """Make it just before the code runs: a timer that is running then is the program's, not the code's."""

    def __init__(self) -> None:
        self._began = time.monotonic()
        self._left_s = [signal.getitimer(it)[0] for it in _TIMERS.values()]

    def caused(self, error: BaseException) -> bool:
        """Whether the handler of any signal has raised it, but for that of a timer which the code has set."""
        due = self._due()
        return any(
            number not in _TIMERS or number in due
            for (caller, _), (frame, _) in pairwise(traceback.walk_tb(error.__traceback__))
            for number in _handled_by(frame, caller)
        )

    def _due(self) -> set[int]:
        """The signals of the program's timers. Code may set the clock's timer anew, for an earlier time."""
        passed_s = time.monotonic() - self._began
        timers = zip(_TIMERS, self._left_s, strict=True)
        return {it for it, left_s in timers if left_s and (it != signal.SIGALRM or left_s <= passed_s)}


def _handled_by(frame: FrameType, caller: FrameType) -> list[int]:
    """Python calls a handler on top of any code, with the signal's number and the frame of that code.

    One that has deleted those arguments is known by its code, unless it has also removed itself.
    """
    names, rest, _, values = inspect.getargvalues(frame)
    more = values.get(rest or "")
    arguments = [*map(values.get, names), *(more if isinstance(more, tuple) else ())]
    given = [number for number, it in pairwise(arguments) if it is caller and isinstance(number, int)]
    if given or all(it in values for it in [*names, rest] if it):
        return given
    return [it for it in signal.valid_signals() if _code_of(signal.getsignal(it)) is frame.f_code]


def _code_of(handler: object) -> object:
    while isinstance(handler, partial):
        handler = handler.func
    return getattr(handler, "__code__", None) or getattr(getattr(handler, "__call__", None), "__code__", None)  # noqa: B004
