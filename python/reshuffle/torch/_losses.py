"""Ends a wait for other ranks once a collective call would have failed for a lost machine.

Ranks that wait make no such call. If all of them wait, neither they nor torchrun would notice the loss. So
`reshuffle run` lists the launch's lost machines in a file beside the socket.
"""

import json
import math
import os
import time
import weakref
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, cast

import torch.distributed as dist

from reshuffle import Error, Job, MembershipMismatch, Timeout, Worker
from reshuffle.torch._rendezvous import Rendezvous

POLL_S = 1.0
# How long a mismatch must last to count, since a worker hears of a new membership a moment late.
MISMATCH_GRACE_S = 5.0


class MachineLost(Error, dist.DistNetworkError):
    """A machine of the process group was lost while this rank waited for other ranks or for an epoch.

    It is PyTorch's `DistNetworkError` too, so a program that catches a failed collective call catches it.
    """


@dataclass(frozen=True)
class Losses:
    """What `reshuffle run` has said of the other machines, by their workers' names."""

    ended: set[tuple[str, int]] = field(default_factory=set)
    """The machines whose commands have ended. The number tells apart those that have had one name."""
    silent_s: dict[str, int] = field(default_factory=dict)

    @classmethod
    def beside(cls, socket: str) -> "Losses":
        try:
            listed = json.loads(Path(f"{socket}.losses").read_bytes())
        except OSError:  # no machine was lost, or no `run` has started this worker
            return cls()
        return cls({(worker, number) for worker, number in listed["ended"]}, listed["silent"])


@dataclass
class _Place:
    """What is known of a process group's machines, through one worker."""

    ended_earlier: set[tuple[str, int]]
    """The machines that had ended before the group's ranks all answered."""
    workers: Collection[str] = ()


# By default process group and socket.
_places: "weakref.WeakKeyDictionary[object, dict[str, _Place]]" = weakref.WeakKeyDictionary()
# This process's elastic datasets by their `id`, since a subclass may have no hash.
waits_for_members: "weakref.WeakValueDictionary[int, object]" = weakref.WeakValueDictionary()


def note_earlier_losses(socket: str) -> None:
    """Call it just before a collective call. A machine that is lost by then has no ranks in the group."""
    _places.setdefault(dist.group.WORLD, {}).setdefault(socket, _Place(Losses.beside(socket).ended))


def note_workers(socket: str, workers: Collection[str]) -> None:
    """Call it after that call. From now on, each wait of this process watches these workers."""
    _places[dist.group.WORLD][socket].workers = workers


class Watch:
    """Follows the process group's machines during one wait.

    Args:
        may_restart: Whether torchrun may be asked to restart the ranks without a lost machine. By default,
            if this process has an elastic dataset.
        minds_evictions: Whether a worker that ceases to be a member meanwhile counts as lost.
    """

    def __init__(self, *, may_restart: bool | None = None, minds_evictions: bool = True) -> None:
        self._may_restart = bool(waits_for_members) if may_restart is None else may_restart
        self._minds_evictions = minds_evictions
        world = dist.group.WORLD if dist.is_available() else None
        self._places = _places.get(world, {}).copy() if world and world.size() > 1 else {}
        self._world = weakref.ref(world) if world else lambda: None
        self._began = self._polled = self._had_all = time.monotonic()
        self._were_members: set[tuple[str, str]] = set()

    def check(self) -> None:
        """Raises once the group has lost a machine, or has been destroyed. Call it as often as you like."""
        if self._places and (now := time.monotonic()) >= self._polled + POLL_S:
            self._poll(now)
            self._polled = now  # only now, so that the next call raises too

    def _poll(self, now: float) -> None:
        if (world := self._world()) is None or world is not dist.group.WORLD:
            raise MembershipMismatch("the process group was destroyed during this wait; make a new dataset")
        for socket, place in self._places.items():
            _check_no_loss(socket, place, now - self._began, timeout_of(world), is_elastic=self._may_restart)
        if not (self._minds_evictions and (evicted := self._evicted())):
            self._had_all = now
        elif now >= self._had_all + MISMATCH_GRACE_S:
            raise MembershipMismatch(
                f"some ranks read from {', '.join(evicted)}, which the membership lacks, after an eviction "
                f"or a removal during this wait; restart the ranks without it, or run `reshuffle members RUN "
                f"add {' '.join(evicted)}`"
            )

    def _evicted(self) -> list[str]:
        evicted: list[str] = []
        for socket, place in self._places.items():
            if job := present_job(socket):
                self._were_members |= {(socket, it) for it in job.members if it in place.workers}
                evicted += (it for of, it in self._were_members if of == socket and it not in job.members)
        return sorted(evicted)


def present_job(socket: str) -> Job | None:
    """None if the worker does not answer at once."""
    with suppress(Timeout):
        return Worker(socket, 0, 1).job(timeout=0)
    return None


def _check_no_loss(
    socket: str, place: _Place, waited_s: float, timeout_s: float, *, is_elastic: bool
) -> None:
    """Raises if a collective call with this timeout would have failed within `waited_s`.

    Where that would end the launch, or come only after a long timeout, an elastic dataset has torchrun
    restart the ranks instead.
    """
    workers, earlier = place.workers, place.ended_earlier
    losses = Losses.beside(socket)
    causes = {worker: "has left the launch" for worker, _ in losses.ended - earlier}
    for worker, silent_s in losses.silent_s.items():
        if min(silent_s, waited_s) >= timeout_s:
            causes[worker] = (
                f"has been silent for {silent_s} s, which the process group's timeout does not allow"
            )
    if (lost := min(causes.keys() & workers, default=None)) and not _would_end_the_launch():
        raise MachineLost(
            f"the machine of worker {lost} {causes[lost]}, so its ranks will not come; restart the "
            "ranks, as an elastic torchrun does by itself, or make a new process group"
        )
    if is_elastic and (causes or losses.silent_s) and (rendezvous := Rendezvous.of_this_rank()):
        given_up = {worker for worker, seconds in losses.silent_s.items() if seconds >= rendezvous.timeout_s}
        if rendezvous.least_machines <= len(set(workers) - causes.keys() - given_up) < len(workers):
            rendezvous.ask_for_a_new_group()


def _would_end_the_launch() -> bool:
    """Whether torchrun has no restart left. It still restarts waiting ranks for a machine that joins."""
    most = os.environ.get("TORCHELASTIC_MAX_RESTARTS")
    return most is not None and int(os.environ.get("TORCHELASTIC_RESTART_COUNT", "0")) >= int(most)


def timeout_of(group: "dist.ProcessGroup") -> float:
    """How long its collective calls wait. A backend that does not say is taken to wait for ever."""
    with suppress(AttributeError, RuntimeError, ValueError):
        backends = map(cast(Any, group)._get_backend, cast(Any, group)._device_types)
        return float(max(backend.options._timeout.total_seconds() for backend in backends))
    return math.inf
