"""Notices when an optimizer steps, since only then have the batches before it reached the weights."""

import functools
import gc
import weakref
from collections.abc import Iterator
from itertools import chain
from typing import Any

import torch
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook

from reshuffle.torch._shared import Shared

# How many of a parameter's values are compared, to see whether it has changed.
WEIGHTS_COMPARED = 16


class StepWatch:
    """Follows all of PyTorch's optimizers in this process."""

    def __init__(self) -> None:
        self.last_optimizer: weakref.ref[Any] | None = None
        self.shared_count: Shared[tuple[int]] = Shared((0,))
        """For loader processes to see. It leaves out compiled steps."""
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
        self.shared_count.set((self.shared_count.get()[0] + 1,))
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
        self.note_weights()

    def note_weights(self) -> None:
        self._weights_before = self._weights()

    def is_under_way(self) -> bool:
        return bool(self._gradients() - self._before)

    def has_been_bypassed(self) -> bool:
        """Whether the weights have changed. With no step, the loop then updates them by hand."""
        before = self._weights_before
        return any(key in before and not torch.equal(it, before[key]) for key, it in self._weights().items())

    def _parameters(self) -> Iterator[Any]:
        groups = (getattr(it(), "__dict__", {}).get("param_groups", ()) for it in self._optimizers)
        return (it for group in chain(*groups) for it in group["params"])

    def _weights(self) -> dict[object, torch.Tensor]:
        """Some values of each parameter. Its version would not do, since a write to `.data` passes it by."""
        weights: dict[object, torch.Tensor] = {}
        for it in filter(_is_plain, self._parameters()):
            some = it.detach().view(-1)[:: max(it.numel() // WEIGHTS_COMPARED, 1)]
            weights[id(it), it.shape, it.dtype, it.device] = some.nan_to_num()
        return weights

    def _gradients(self) -> set[tuple[int, int]]:
        """Which there are, and how often each has been written to."""
        gradients = (getattr(it, "grad", None) for it in self._parameters())
        return {(id(it), it._version) for it in gradients if it is not None}


def _is_plain(parameter: Any) -> bool:
    """Whether its values can simply be read. Those of a sharded one may be elsewhere, or have been freed."""
    return (
        type(parameter) in (torch.Tensor, torch.nn.Parameter)
        and parameter.device.type in ("cpu", "cuda")
        and parameter.dtype in (torch.float64, torch.float32, torch.float16, torch.bfloat16)
        and parameter.layout == torch.strided
        and not parameter.is_nested
        and parameter.is_contiguous()
        and parameter.untyped_storage().nbytes() >= parameter.nbytes
    )


@functools.cache
def step_watch() -> StepWatch:
    return StepWatch()


def count_steps() -> int | None:
    return step_watch().count()


def last_optimizer() -> object:
    """The one that stepped last, if that is known and it still lives."""
    optimizer = step_watch().last_optimizer
    return optimizer and optimizer()
