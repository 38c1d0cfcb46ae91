"""Tells the rank that saves of something that only another has seen."""

from contextlib import suppress
from dataclasses import dataclass

import torch.distributed as dist

from reshuffle.torch._shares import group_store


@dataclass(frozen=True)
class Flags:
    """They are in the process group's store, so that neither a step nor a save waits for other ranks."""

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
