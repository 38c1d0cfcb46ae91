"""Notices backward passes and optimizers' steps, by which batches reach the weights."""

import functools
import gc
import os
import threading
import weakref
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Any, NamedTuple, Protocol

import torch
import torch.distributed as dist
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook

from reshuffle.torch._loader import callers, is_called_from
from reshuffle.torch._private import (
    call_before_backward,
    graph_of,
    has_dispatch_mode,
    is_in_backward,
    is_leaf,
    uncompiled,
)
from reshuffle.torch._shared import Shared
from reshuffle.torch._variables import parts_of, variables_of

INTEGERS_BY_SIZE = {2: torch.int16, 4: torch.int32, 8: torch.int64}
EMBEDDINGS = (torch.nn.Embedding, torch.nn.EmbeddingBag)

# By each parameter's `id`, and its kind.
Checksums = dict[tuple[Any, ...], torch.Tensor]

# A wrapper may fetch on one thread while another steps or saves.
WORK_LOCK = threading.RLock()
os.register_at_fork(after_in_child=WORK_LOCK._at_fork_reinit)  # type: ignore[attr-defined]


class Work(NamedTuple):
    """What this process has done so far."""

    steps: int | None
    """None if they cannot be seen."""
    passes: int = 0
    """Backward passes."""
    passes_at_step: int = 0
    updates: int = 0
    """Steps, of which several with no backward pass in between count as one."""
    rounds: int = 0
    """Steps of the optimizer that has stepped most often between two looks."""


class Observer(Protocol):
    def see_work(self, losses: Iterable[Any] | None) -> None:
        """Called after a step, with None, and before a backward pass. Its `losses` will give gradients."""


class StepWatch:
    """Follows all of PyTorch's optimizers and backward passes in this process."""

    def __init__(self) -> None:
        self.last_optimizer: weakref.ref[Any] | None = None
        self.last_thread: threading.Thread | None = None
        self.shared_count: Shared[tuple[int]] = Shared((0,))
        """For loader processes to see. It leaves out compiled steps."""
        self.passes = 0
        """Backward passes, without those that run inside another."""
        self.observers: weakref.WeakSet[Observer] = weakref.WeakSet()
        self._count = self._updates = self._rounds = self._passes_at_step = 0
        self._latest_steps: Counter[int] = Counter()
        self._has_compiled_step = False
        self._is_blind = False
        register_optimizer_step_post_hook(self._see_step)
        call_before_backward(self._see_backward)

    @property
    def working_thread(self) -> threading.Thread:
        return self.last_thread or threading.main_thread()

    @property
    def is_accumulating(self) -> bool:
        """Whether the latest backward pass has followed another, with no step in between."""
        return self.passes > self._passes_at_step + 1

    def count(self) -> int | None:
        """Goes up if there has been a step since the last call. None if steps cannot be seen."""
        if self._has_compiled_step:
            self._has_compiled_step = False
            self._add_step(None)
        return None if self._is_blind else self._count

    def work(self) -> Work:
        with WORK_LOCK:
            steps = self.count()
            self._rounds += max(self._latest_steps.values(), default=0)
            self._latest_steps.clear()
            return Work(steps, self.passes, self._passes_at_step, self._updates, self._rounds)

    def _see_backward(self, losses: Iterable[Any]) -> None:
        if is_in_backward() or torch.compiler.is_compiling():
            return
        with WORK_LOCK:
            self.count()
            self.last_thread = threading.current_thread()
            self.passes += 1
            for observer in list(self.observers):
                observer.see_work(losses)

    def _see_step(self, optimizer: Any, *_: Any) -> None:
        if torch.compiler.is_compiling():
            # A flag and not a count, on whose every value torch.compile would compile a step anew.
            self._has_compiled_step = True
            return
        # torch.distributed.checkpoint takes an empty step to create the optimizer's state.
        if is_called_from("_init_optim_state"):
            return
        self.last_optimizer = weakref.ref(optimizer)
        if not is_in_backward():
            self.last_thread = threading.current_thread()
        self.shared_count.set((self.shared_count.get()[0] + 1,))
        # The replays of a CUDA graph call no hooks.
        self._is_blind |= _is_capturing()
        self._add_step(optimizer)

    def _add_step(self, optimizer: object) -> None:
        """Compiled steps have no `optimizer`, and are seen only at the next look or backward pass."""
        with WORK_LOCK:
            self._count += 1
            self._latest_steps[id(optimizer)] += 1
            self._updates += self.passes > self._passes_at_step
            self._passes_at_step = self.passes
            for observer in list(self.observers):
                observer.see_work(None)


def _is_capturing() -> bool:
    return torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing()


def _is_recorded() -> bool:
    """Whether an operation of ours would become part of a graph, be counted, or give a fake result."""
    return _is_capturing() or has_dispatch_mode()


class FirstStep:
    """The optimizers that may be about to take a loop's first step."""

    @uncompiled
    def __init__(self) -> None:
        found = _referrers(Optimizer, *EMBEDDINGS)
        optimizers = {id(it): it for it in found if issubclass(type(it), Optimizer)}.values()
        self._optimizers = [weakref.ref(it) for it in optimizers]
        embeddings = (vars(it) for it in found if issubclass(type(it), EMBEDDINGS))
        # The `id` of each weight that a forward pass writes to.
        self._self_changing = {id(it["_parameters"].get("weight")) for it in embeddings if it.get("max_norm")}
        self._before = self._gradients()
        self._trained: list[weakref.ref[Any]] | None = None
        self.note_weights()

    @uncompiled
    def note_weights(self) -> None:
        self._weights_before = _weights(self._parameters())
        self._trained_before = _weights(self._trained_weights())

    def note_backward(self, losses: Iterable[Any]) -> None:
        """The first one shows which weights are trained. An optimizer may have copies of them, or others."""
        if self._trained is None and self._optimizers and (leaves := _leaves(losses)):
            self._trained = [weakref.ref(it) for it in leaves]
            self._trained_before = _weights(leaves)
            self._self_changing |= _changed(self._weights_before, self._trained_before)

    def may_step_on_copies(self) -> bool:
        """As under ZeRO, whose optimizer shows no gradients before its first step."""
        now = _weights(trained := self._trained_weights())
        self._trained_before = self._trained_before or now  # none are read in a dry run
        return bool(trained) and not self._is_update(self._trained_before, now) and self.has_optimizer()

    @uncompiled
    def has_gradients(self) -> bool:
        return bool(self._gradients() - self._before)

    def has_optimizer(self) -> bool:
        if any(it() for it in self._optimizers):
            gc.collect()  # an earlier model's may be garbage
        return any(it() for it in self._optimizers)

    @uncompiled
    def has_been_bypassed(self) -> bool:
        """Whether the weights have changed. With no step, the loop then updates them by hand."""
        return self._is_update(self._weights_before, _weights(self._parameters()))

    def _is_update(self, before: Checksums, now: Checksums) -> bool:
        """Goes by the weights that no forward pass writes to, if there are any."""
        others = {key: it for key, it in now.items() if key[0] not in self._self_changing}
        return _differ(before, others or now)

    def _trained_weights(self) -> list[Any]:
        return [weights for it in self._trained or () if (weights := it()) is not None]

    def _parameters(self) -> Iterator[Any]:
        groups = (getattr(it(), "__dict__", {}).get("param_groups") or () for it in self._optimizers)
        return (it for group in chain(*groups) for it in group["params"])

    def _gradients(self) -> set[tuple[int, int]]:
        """Which there are, and how often each has been written to."""
        gradients = (getattr(it, "grad", None) for it in self._parameters())
        return {(id(it), it._version) for it in gradients if it is not None}


class UpdatesByHand:
    """Counts the changes to the trained weights that follow a backward pass, until an optimizer steps."""

    def __init__(self) -> None:
        self._count = 0
        self._trained: list[weakref.ref[Any]] | None = None
        self._weights: Checksums = {}
        self._has_missed_one = self._has_stepped = False

    def watch(self, has_stepped: bool) -> None:
        """Goes on, or after a step begins anew with the weights that the next backward pass reaches."""
        with WORK_LOCK:
            self._trained, self._has_missed_one = self._trained if self._weights else None, False
            self._has_stepped |= has_stepped
            step_watch().observers.add(self)

    def __reduce__(self) -> tuple[Any, ...]:
        return UpdatesByHand, ()

    @property
    def has_seen_all(self) -> bool:
        """Whether the weights are known not to have changed since the last update that was counted."""
        return bool(self._weights) and not self._has_missed_one

    def see_work(self, losses: Iterable[Any] | None) -> None:
        if losses is None:
            if self._trained:
                self._weights, self._has_stepped = {}, True
                step_watch().observers.discard(self)
            return
        self._trained = self._trained or [weakref.ref(it) for it in _leaves(losses)]
        # A forward pass may write to its weights too, as an embedding with `max_norm` does.
        self._has_missed_one |= self._have_changed()

    def count(self) -> int:
        if self._weights and self._have_changed():
            # Beside an optimizer that steps, it may only be a clamp or a norm.
            self._count += not self._has_stepped
            self._has_missed_one |= self._has_stepped
        return self._count

    @uncompiled
    def _have_changed(self) -> bool:
        trained = (weights for it in self._trained or () if (weights := it()) is not None)
        before, self._weights = self._weights, _weights(trained)
        return _differ(before, self._weights)


def _referrers(*kinds: type) -> list[Any]:
    """All objects of these classes, among others. PyTorch keeps no list, but each refers to its class."""
    classes = list(kinds)
    for kind in classes:
        classes += kind.__subclasses__()
    # `gc.get_objects` would also hold on to a tuple that another thread is still filling, which then fails.
    return gc.get_referrers(*classes) + (_held_by_callers() if gc.get_freeze_count() else [])


def _held_by_callers() -> list[Any]:
    """For what the garbage collector does not search, after `gc.freeze`."""
    scopes = (scope for it in callers() for scope in (variables_of(it), dict(it.f_globals)))
    return [it for scope in scopes for it in parts_of(scope.values())]


def _leaves(losses: Iterable[Any]) -> list[Any]:
    leaves = (it.variable for it in graph_of(losses) if is_leaf(it))
    # A module swaps the tensors of other kinds as it moves them, or all, which a weak reference prevents.
    if torch.__future__.get_swap_module_params_on_conversion():
        return []
    return [it for it in leaves if type(it) in (torch.Tensor, torch.nn.Parameter)]


def _weights(parameters: Iterable[Any]) -> Checksums:
    """A checksum of each parameter. Its version would not do, since a write to `.data` passes it by."""
    weights: Checksums = {}
    for parameter in () if _is_recorded() else parameters:
        if _is_plain(it := _own_shard(parameter)):
            bits = it.detach().view(-1).view(INTEGERS_BY_SIZE[it.element_size()])
            weights[id(parameter), it.shape, it.dtype, it.device] = bits.sum(dtype=bits.dtype)
    return weights


def _differ(before: Checksums, now: Checksums) -> bool:
    return any(key in before and not torch.equal(it, before[key]) for key, it in now.items())


def _changed(before: Checksums, now: Checksums) -> set[int]:
    return {key[0] for key, it in now.items() if _differ(before, {key: it})}


def _own_shard(parameter: Any) -> Any:
    """What this rank keeps of a DTensor or of FSDP's flat parameter. Any other is whole."""
    return getattr(parameter, "_local_tensor", getattr(parameter, "_local_shard", parameter))


def _is_plain(parameter: Any) -> bool:
    """Whether its values can simply be read. They may be elsewhere, or have been freed."""
    return (
        type(parameter) in (torch.Tensor, torch.nn.Parameter)
        and (parameter.is_cpu or (parameter.is_cuda and torch.cuda.is_initialized()))  # not in a fork
        and parameter.dtype in (torch.float64, torch.float32, torch.float16, torch.bfloat16)
        and parameter.layout == torch.strided
        and not (parameter.is_nested or parameter.is_neg())
        and parameter.is_contiguous()
        and parameter.numel() > 0
        and parameter.untyped_storage().nbytes() >= parameter.nbytes
    )


@functools.cache
def step_watch() -> StepWatch:
    return StepWatch()


def count_steps() -> int | None:
    return step_watch().count()


def has_other_ranks() -> bool:
    """If so, neither gradients nor a thread's timing may end an epoch, since all ranks must answer alike."""
    return dist.is_available() and dist.is_initialized() and dist.get_world_size() > 1


def last_gradients() -> list[Any] | None:
    """Those that the optimizer which stepped last would step on now. None if unknown, or among ranks."""
    groups = getattr(last_optimizer(), "__dict__", {}).get("param_groups")
    if not groups or has_other_ranks():
        return None
    # PyTorch crashes if a wrapper's thread reads a gradient that the loop's is freeing.
    is_beside_the_loop = threading.current_thread() is not step_watch().working_thread
    if is_beside_the_loop and not (is_called_from("state_dict") or is_called_from("__getstate__")):
        return None
    gradients = (getattr(it, "grad", None) for group in groups for it in group["params"])
    return [it for it in gradients if it is not None]


@uncompiled
def have_overflowed(gradients: list[Any]) -> bool:
    return not _is_recorded() and any(_is_plain(it) and not it.isfinite().all() for it in gradients)


def last_optimizer() -> object:
    """The one that stepped last, if that is known and it still lives."""
    optimizer = step_watch().last_optimizer
    return optimizer and optimizer()
