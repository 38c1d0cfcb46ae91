"""A thread on each rank that hears what other ranks say while this one trains, or waits in a collective call.

What it has heard stays in memory, and outlasts the process group. See journal/a-state-is-read-from-memory.md.
"""

import atexit
import logging
import math
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING, Any

import torch.distributed as dist

from reshuffle import Error, Timeout
from reshuffle.torch._store import Board
from reshuffle.torch._waits import WARN_EVERY_S, wait_until

if TYPE_CHECKING:
    from reshuffle.torch._group import KnownGroup

log = logging.getLogger("reshuffle")

# A rank looks this often, unless all ranks together would then exceed the store's share.
LOOK_EVERY_S = 0.5
LOOKS_PER_S = 1000
# How long a rank that sets a flag waits for the others to hear.
PATIENCE_S = 10.0
# A thread that is stuck in a call must not hold up the process's exit.
STOP_WITHIN_S = 5.0

# These say that the store or the group has gone, which the trainer finds out by itself.
_GONE = Error, RuntimeError, ValueError

# By `KnownGroup.id` and name.
_listeners: dict[tuple[str, str], "Listener"] = {}
# By thread, for whom it waits in a collective call, and since when.
_collective_waits: dict[int, tuple[str, float]] = {}


class Listener:
    """One for each group that divides samples. It runs until that is destroyed, or the process ends."""

    def __init__(self, group: "KnownGroup") -> None:
        self.rank, self.pause_s = dist.get_rank(), max(LOOK_EVERY_S, group.size / LOOKS_PER_S)
        self.board = Board(group.name, group.size)
        self.flags: set[str] = set()
        self.asked: dict[str, Sequence[Any]] = {}
        """By job, this rank's last request. Its first field is the epoch."""
        self.left: dict[int, dict[str, int]] = {}
        """By rank that has left, the last epoch that it had asked for in each job."""
        self._group, self._patience_s = group, max(PATIENCE_S, 4 * self.pause_s)
        self._duties: list[weakref.WeakMethod[Callable[[], None]]] = []
        self._needs: list[weakref.WeakMethod[Callable[[], bool]]] = []
        self._is_look_due = True
        self._has_agent = os.environ.get("TORCHELASTIC_USE_AGENT_STORE") == "True"
        self._told: set[str] = set()
        self._notes = 0
        # When the last look that was answered began, and that time as of the last wait for a later one.
        self._looked_at = -math.inf
        self._awaited_after: float | None = None
        self._stopped, self._is_store_closed = threading.Event(), False
        self._thread = threading.Thread(target=self._run, name="reshuffle-listener", daemon=True)
        self._thread.start()

    @staticmethod
    def of(group: "KnownGroup | None") -> "Listener | None":
        return _listeners.get((group.id, group.name)) if group else None

    @staticmethod
    def started(group: "KnownGroup | None") -> "Listener | None":
        """None if this process has no other ranks to hear."""
        if group and len(group.ranks) > 1 and group.pid == os.getpid() and not Listener.of(group):
            _listeners[group.id, group.name] = Listener(group)
        return Listener.of(group)

    @property
    def has_ended(self) -> bool:
        return self._is_store_closed or self._group.is_gone or self._group.pid != os.getpid()

    def call_at_each_look(self, method: Callable[[], None]) -> None:
        """It is held weakly."""
        self._duties = [*(it for it in self._duties if it()), weakref.WeakMethod(method)]

    def look_while(self, is_needed: Callable[[], bool]) -> None:
        """With no such method it rests, since PyTorch prints a stack trace once rank 0's store has gone."""
        others = [it for it in self._needs if it() not in (None, is_needed)]
        self._needs = [*others, weakref.WeakMethod(is_needed)]

    def tell(self, flag: str) -> None:
        """Sets a flag on all ranks. One that does not hear it in time does so at its next `catch_up`."""
        self.flags.add(flag)
        if flag in self._told or self.has_ended:
            return
        board, others = self.board, set(self._group.ranks) - {self.rank}
        if board.is_first(f"told/{flag}"):
            board.append("news", {"flag": flag})

        def have_heard() -> bool:
            return self.has_ended or others <= {*self.left.copy(), *board.listed(f"heard/{flag}")}

        wait_until(have_heard, self._patience_s, pause_s=board.look_every_s)
        self._told.add(flag)

    def catch_up(self) -> None:
        """Call it after each step. It waits only if this rank has not listened for long, as after a pause."""
        last = self._looked_at
        if time.monotonic() > last + self._patience_s and last != self._awaited_after:
            due, self._is_look_due = time.monotonic() - self._patience_s, True
            wait_until(lambda: self._looked_at > due or not self._thread.is_alive(), self._patience_s)
            self._awaited_after = last

    def _run(self) -> None:
        with suppress(*_GONE):
            while not self.has_ended:
                is_due, self._is_look_due = self._is_look_due or self._has_agent, False
                if is_due or any(it() for it in filter(None, (it() for it in self._needs))):
                    with suppress(Timeout):  # the store's machine may only be paused
                        self._hear()
                if self._stopped.wait(self.pause_s):
                    break
                self._do_duties()
        with suppress(*_GONE):
            self._leave()
        self.board.own_connection = None

    def _hear(self) -> None:
        began = time.monotonic()
        for note in self.board.listed("news", self._notes):
            if flag := note.get("flag"):
                self.flags.add(flag)
                self.board.append(f"heard/{flag}", self.rank)
            else:
                self.left[note["rank"]] = note["asked"]
                self._is_store_closed |= note["takes_store"]
            self._notes += 1
        self._looked_at = began

    def _do_duties(self) -> None:
        for duty in filter(None, (it() for it in self._duties if not self.has_ended)):
            with suppress(*_GONE):
                duty()
        for thread, (whom, since) in _collective_waits.copy().items():
            if time.monotonic() > since + WARN_EVERY_S:
                _collective_waits.pop(thread, None)
                log.warning("reshuffle: this rank has waited %.0f s for %s", WARN_EVERY_S, whom)

    def _leave(self) -> None:
        """Says what it has asked for, since another rank's peek would wait for ever for any other epoch.

        PyTorch prints a stack trace at a call to a store that has gone. So a destroyed group gets no note,
        unless its store is torchrun's; and a rank that takes the store with it lets the others hear first.
        """
        has_agent = self._has_agent
        takes_store = bool(self.board.own_connection) and self.rank == 0 and not has_agent
        is_there = has_agent or takes_store or time.monotonic() < self._looked_at + 4 * self.pause_s
        may_write = has_agent if self._group.is_gone else self._stopped.is_set() and is_there
        if not may_write or self._is_store_closed:
            return
        asked = {job: request[0] for job, request in self.asked.copy().items()}
        note = {"rank": self.rank, "asked": asked, "takes_store": takes_store}
        self.board.is_parting = True
        self.board.append("news", note)
        if takes_store:
            wait_until(self._have_all_left, 1.5 * self.pause_s, pause_s=self.pause_s / 10)

    def _have_all_left(self) -> bool:
        self._hear()
        return len(self.left) == len(self._group.ranks)


@contextmanager
def named_if_long(whom: str) -> Iterator[None]:
    """Logs a collective call that waits for long. A rank that will never come looks like a slow one."""
    _collective_waits[thread := threading.get_ident()] = whom, time.monotonic()
    try:
        yield
    finally:
        _collective_waits.pop(thread, None)


@atexit.register
def _stop_all() -> None:
    """A thread that is inside PyTorch while the interpreter ends would abort the process."""
    own = [it for it in _listeners.values() if it._group.pid == os.getpid()]
    for listener in own:
        listener._stopped.set()
    for listener in own:
        listener._thread.join(STOP_WITHIN_S + 1.5 * listener.pause_s)
