"""Notices when an optimizer steps, since only then have the batches before it reached the weights."""

import functools
import gc
import weakref
from itertools import chain
from typing import Any

import torch
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook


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


class FirstStep:
    """Notices a step that is under way before any has been taken, by gradients that change from now on."""

    def __init__(self) -> None:
        # PyTorch keeps no list of optimizers, but each refers to its class. `gc.get_objects` would also hold
        # on to a tuple that another thread is still filling, which then fails.
        classes = [Optimizer]
        for kind in classes:
            classes += kind.__subclasses__()
        optimizers = [it for it in gc.get_referrers(*classes) if issubclass(type(it), Optimizer)]
        self._optimizers = [weakref.ref(it) for it in optimizers]
        self._before = self._gradients()

    def is_under_way(self) -> bool:
        return bool(self._gradients() - self._before)

    def _gradients(self) -> set[tuple[int, int]]:
        """Which there are, and how often each has been written to."""
        groups = (getattr(it(), "__dict__", {}).get("param_groups", ()) for it in self._optimizers)
        gradients = (getattr(it, "grad", None) for group in chain(*groups) for it in group["params"])
        return {(id(it), it._version) for it in gradients if it is not None}


@functools.cache
def step_watch() -> StepWatch:
    return StepWatch()


def count_steps() -> int | None:
    return step_watch().count()


def last_optimizer() -> object:
    """The one that stepped last, if that is known and it still lives."""
    optimizer = step_watch().last_optimizer
    return optimizer and optimizer()
