"""Lets one rank peek at an epoch that the other ranks have yet to ask for.

An epoch is released only once every rank has asked, and the others may be waiting in a collective call for
the one that peeks. So that rank leaves its request in the process group's store. Between two passes, a thread
on each other rank repeats it to its own worker. See journal/a-peek-on-one-rank.md.
"""

import atexit
import os
import threading
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

from reshuffle import Error, Worker
from reshuffle.torch._group import KnownGroup
from reshuffle.torch._stream.board import Board

# A rank looks for a request this often, unless all ranks together would then exceed the store's share.
LOOK_EVERY_S = 0.5
LOOKS_PER_S = 1000
# A thread that is stuck in a call must not hold up the process's exit.
STOP_WITHIN_S = 5.0

_running: "weakref.WeakSet[Peeks]" = weakref.WeakSet()


class Request(NamedTuple):
    """The arguments of `Worker.epoch` on which all ranks must agree."""

    epoch: int
    members: list[str] | None
    checkpoint: str | None
    early_start: bool


class Peeks:
    """One loader's part in that exchange. Making it is no collective call.

    Args:
        may_ask: Given None, whether this rank is between two passes. Given an epoch, whether it can ask for
            that one without giving up a slice that it still needs. It is a method, and is held weakly.
    """

    def __init__(
        self, job: str, worker: Worker, group: KnownGroup, may_ask: Callable[[int | None], bool]
    ) -> None:
        self._job, self._worker, self._group = job, worker, group
        self._may_ask = weakref.WeakMethod(may_ask)
        self._board: Board | None = None
        # Held while the thread asks, so that its request never overtakes a later one of the trainer's.
        self._turn = threading.Lock()
        self._is_trainer_asking, self._trainers_requests = False, 0
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._run, name="reshuffle-peeks", daemon=True)
        self._thread.start()
        _running.add(self)

    @contextmanager
    def asking(self, request: Request, *, is_peek: bool) -> Iterator[None]:
        """Surrounds each request of the trainer's own."""
        with self._turn:
            self._is_trainer_asking = True
            self._trainers_requests += 1
        try:
            if is_peek:
                self._open_board().overwrite("request", request)
            yield
        finally:
            self._is_trainer_asking = False
            if is_peek:
                with suppress(Error, RuntimeError):
                    self._open_board().overwrite("request", None)

    def stop(self) -> None:
        self._stopped.set()

    def _open_board(self) -> Board:
        self._board = self._board or Board(f"peeks/{self._job}", self._group.size)
        return self._board

    def _run(self) -> None:
        pause_s = max(LOOK_EVERY_S, self._group.size / LOOKS_PER_S)
        # An error says that the store or the group has gone, which the trainer finds out by itself.
        with suppress(Error, RuntimeError, ValueError):
            while not self._stopped.wait(pause_s) and self._may_ask() and not self._group.is_gone:
                self._answer()
        self._board = None

    def _is_free(self, epoch: int | None) -> bool:
        may_ask = self._may_ask()
        return bool(may_ask and not self._is_trainer_asking and may_ask(epoch))

    def _answer(self) -> None:
        before = self._trainers_requests
        if not (self._is_free(None) and (note := self._open_board().get("request"))):
            return
        request = Request(*note)
        # A request stands after its timeout. The rank that peeks hears of a refusal from its own worker.
        with self._turn, suppress(Error):
            if before == self._trainers_requests and self._is_free(request.epoch):
                self._worker.epoch(**request._asdict(), timeout=0, progress=False)


@atexit.register
def _stop_all() -> None:
    """A thread that is inside PyTorch while the interpreter ends would abort the process."""
    own = [it for it in _running if it._group.pid == os.getpid()]
    for peeks in own:
        peeks.stop()
    for peeks in own:
        peeks._thread.join(STOP_WITHIN_S)
