"""Ends a wait for an epoch once a collective call would have failed for a lost machine.

Ranks that wait make no such call. If all of them wait, neither they nor torchrun would notice the loss. So
`reshuffle run` lists the launch's lost machines in a file beside the socket.
"""

import json
import math
import os
import weakref
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, cast

import torch.distributed as dist

from reshuffle import Error
from reshuffle.torch._rendezvous import Rendezvous


class MachineLost(Error, dist.DistNetworkError):
    """A machine of the process group was lost while this rank waited for an epoch.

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


# By default process group and socket: the machines that had ended before the group's ranks all answered.
_ended_earlier: "weakref.WeakKeyDictionary[object, dict[str, set[tuple[str, int]]]]" = (
    weakref.WeakKeyDictionary()
)


def note_earlier_losses(socket: str) -> None:
    """Call it just before a collective call. A machine that is lost by then has no ranks in the group."""
    _ended_earlier.setdefault(dist.group.WORLD, {}).setdefault(socket, Losses.beside(socket).ended)


def check_no_loss(socket: str, workers: Collection[str], waited_s: float, *, is_elastic: bool) -> None:
    """Raises if a collective call among these workers' ranks would have failed within `waited_s`.

    Where that would end the launch, or come only after a long timeout, an elastic dataset has torchrun
    restart the ranks instead.
    """
    if (world := dist.group.WORLD) is None or (earlier := _ended_earlier.get(world, {}).get(socket)) is None:
        return
    losses = Losses.beside(socket)
    causes = {worker: "has left the launch" for worker, _ in losses.ended - earlier}
    for worker, silent_s in losses.silent_s.items():
        if min(silent_s, waited_s) >= _timeout_s(world):
            causes[worker] = (
                f"has been silent for {silent_s} s, which the process group's timeout does not allow"
            )
    if (lost := min(causes.keys() & workers, default=None)) and not _would_end_the_launch():
        raise MachineLost(
            f"the machine of worker {lost} {causes[lost]}, so its ranks will not come to this epoch; restart "
            "the ranks, as an elastic torchrun does by itself, or make a new process group"
        )
    if is_elastic and (causes or losses.silent_s) and (rendezvous := Rendezvous.of_this_rank()):
        given_up = {worker for worker, seconds in losses.silent_s.items() if seconds >= rendezvous.timeout_s}
        if rendezvous.least_machines <= len(set(workers) - causes.keys() - given_up) < len(workers):
            rendezvous.ask_for_a_new_group()


def _would_end_the_launch() -> bool:
    """Whether torchrun has no restart left. It still restarts waiting ranks for a machine that joins."""
    most = os.environ.get("TORCHELASTIC_MAX_RESTARTS")
    return most is not None and int(os.environ.get("TORCHELASTIC_RESTART_COUNT", "0")) >= int(most)


def _timeout_s(group: "dist.ProcessGroup") -> float:
    """How long its collective calls wait. A backend that does not say is taken to wait for ever."""
    with suppress(AttributeError, RuntimeError, ValueError):
        backends = map(cast(Any, group)._get_backend, cast(Any, group)._device_types)
        return float(max(backend.options._timeout.total_seconds() for backend in backends))
    return math.inf
