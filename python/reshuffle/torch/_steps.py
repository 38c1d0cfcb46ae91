"""Notices when an optimizer steps, since only then have the batches before it reached the weights."""

import functools
import weakref
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook


class StepWatch:
    """Follows all of PyTorch's optimizers in this process."""

    def __init__(self) -> None:
        self.last_optimizer: weakref.ref[Any] | None = None
        self._count = 0
        self._has_stepped = False
        self._is_blind = False
        register_optimizer_step_post_hook(self._see_step)

    def count(self) -> int | None:
        """Goes up if there has been a step since the last call. None if steps cannot be seen."""
        self._count, self._has_stepped = self._count + self._has_stepped, False
        return None if self._is_blind else self._count

    def _see_step(self, optimizer: Any, *_: Any) -> None:
        # A flag and not a count, on whose every value torch.compile would compile a step anew.
        self._has_stepped = True
        if torch.compiler.is_compiling():
            return
        self.last_optimizer = weakref.ref(optimizer)
        # The replays of a CUDA graph call no hooks.
        self._is_blind |= torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing()


@functools.cache
def step_watch() -> StepWatch:
    return StepWatch()


def count_steps() -> int | None:
    return step_watch().count()


def last_optimizer() -> object:
    """The one that stepped last, if that is known and it still lives."""
    optimizer = step_watch().last_optimizer
    return optimizer and optimizer()
