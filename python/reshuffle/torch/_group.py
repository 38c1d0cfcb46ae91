"""How ranks tell each other things: in a collective call, or through the process group's store."""

import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, TypeVar

import torch.distributed as dist

A = TypeVar("A")


def has_process_group() -> bool:
    return dist.is_available() and dist.is_initialized()


def from_all_ranks(own: A, group: "dist.ProcessGroup | None" = None) -> list[A]:
    """Every rank's `own`, in a collective call."""
    everyone = [own] * dist.get_world_size(group)
    dist.all_gather_object(everyone, own, group)
    return everyone


def group_store() -> Any:
    return dist.distributed_c10d._get_default_store()


def wait_until(is_done: Callable[[], bool], patience_s: float) -> bool:
    """Whether it came true in time."""
    deadline = time.monotonic() + patience_s
    while not (done := is_done()) and time.monotonic() < deadline:
        time.sleep(0.005)
    return done


@dataclass(frozen=True)
class Flags:
    """Tells the rank that saves of what only another has seen. Neither a step nor a save waits for that."""

    name: str | None
    """The same on all ranks. None if there is no process group."""

    def add(self, epoch: int | None = None) -> None:
        """Flags one epoch, or with None the whole run."""
        if self.name and dist.is_initialized():
            group_store().add(f"reshuffle/{self.name}/{epoch}", 1)

    def has(self, epoch: int | None = None) -> bool:
        if self.name and dist.is_initialized():
            with suppress(dist.DistError):  # a job that is failing must still be able to save
                return bool(group_store().check([f"reshuffle/{self.name}/{epoch}"]))
        return False
