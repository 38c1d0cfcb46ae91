"""Whether the batches that a loop has fetched and not worked on are held for later, or were passed over.

A batch that is held lives on, itself or as a copy that the fetching code has made. One that was passed over
is gone. See journal/bug-batches-fetched-ahead.md.
"""

import dis
import functools
import gc
import inspect
import sys
import weakref
from collections import deque
from collections.abc import Iterable
from contextlib import suppress
from itertools import islice
from types import CodeType, FrameType, FunctionType, GeneratorType, ModuleType
from typing import Any, NamedTuple

import torch
from torch.utils.data import DataLoader, Dataset

from reshuffle.torch._loader import Consumer, callers, consumer_at, current_consumer, is_in_a_debugger
from reshuffle.torch._private import uncompiled, without_overrides

# How far to look for copies: up the stack, and among the objects that a frame refers to.
FRAMES = 6
OBJECTS = 1000
# A longer first burst is followed only this far back.
MOST_HELD = 64
CONTAINERS: tuple[Any, ...] = (list, tuple, deque, dict, set, frozenset)
NOT_LOOKED_INTO = (
    *(type, ModuleType, FunctionType, FrameType, GeneratorType),
    *(torch.Tensor, torch.nn.Module, torch.optim.Optimizer, Dataset, DataLoader),
)


class Array(NamedTuple):
    value: Any
    shape: tuple[int, ...]
    version: tuple[int, int]
    """Its `id`, and how often it has been written to."""
    has_gradient: bool


class Batch:
    """Refers to a batch without keeping its tensors alive."""

    def __init__(self, batch: object) -> None:
        parts = _parts([batch])
        arrays = [array for it in parts if (array := _array(it))]
        self.arrays = [weakref.ref(it.value) for it in arrays]
        self.shapes = {it.shape for it in arrays}
        texts = (it for it in parts if type(it) in (str, bytes) and not self.arrays)
        self.containers = (list, tuple, dict, type(batch))
        self.had_by: set[Consumer] = set()
        """The code that had it in a variable, as the next was fetched."""
        self._text = max(texts, key=len, default=None)

    def is_alive(self) -> bool:
        if self.arrays:
            return any(it() is not None for it in self.arrays)
        return self._text is None or sys.getrefcount(self._text) > 2

    def is_among(self, parts: Iterable[object]) -> bool:
        own = {id(it()) for it in self.arrays} | {id(self._text)}
        return any(id(it) in own and it is not None for it in parts)


class Held:
    """Judges one stream of batches, as the work on each of its first two bursts of fetches begins.

    Unless it finds that batches are held, the loop is taken to be done with each one before it fetches more.
    """

    def __init__(self, earlier: "Held | None" = None) -> None:
        self.is_holding = False
        self.is_behind = False
        """Whether the latest work on the first burst was evidently not on its last batch."""
        self.alive = 0
        """How many of the latest batches lived, as work on the latest burst began. 0 if it is not known."""
        self._was_holding = bool(earlier and earlier.is_holding and not earlier._bursts_left)
        self._bursts_left: int = 2
        self._burst = 0
        self._batches: deque[Batch] = deque(maxlen=MOST_HELD)
        self._consumer = Consumer(None, False)
        self._arrays: dict[tuple[int, int], weakref.ref[Any]] = {}

    def may_hold(self) -> bool:
        return len(self._batches) > 1 and self._batches[-2].is_alive()

    @uncompiled
    def add(self, batch: object) -> None:
        self.alive = 0
        if not self._bursts_left:
            return
        self._consumer, self._burst = current_consumer(), self._burst + 1
        new = Batch(batch)
        if self._burst <= MOST_HELD:
            self._look_at_callers(new)
        self._batches.append(new)

    def see_work(self, *, is_open: bool, steps: int) -> None:
        """Call it before a backward pass, which frees its batch. There were `steps` on earlier bursts."""
        burst, self._burst, is_first = self._burst, 0, self._bursts_left == 2
        if not burst:
            self.is_behind = self.is_behind and self._bursts_left == 1 and self._is_at_an_earlier_one()
            return
        self._bursts_left -= 1
        alive = [it.is_alive() for it in reversed(self._batches)][1:]
        self.alive = 1 + alive.index(False) if False in alive else 0
        at_work = {it.f_code for it in callers()} if is_open and self.may_hold() else set()
        have_had = [it for it in self._batches[-2].had_by if it.code in at_work] if at_work else []
        # A `for` statement is done with each batch that it gets, even if it keeps it.
        if not self.may_hold() or (is_first and any(it.is_loop for it in have_had)):
            self.is_holding, self._bursts_left = False, 0
        elif is_first:
            has_fetched_itself = bool(have_had) or self._consumer.code in at_work
            self.is_behind = not has_fetched_itself and self._is_at_an_earlier_one()
            self.is_holding = self.is_behind or self._was_holding
        else:
            # Not so a loop that keeps every batch, nor one that gathers several for a single step.
            self.is_holding |= (burst == 1 and self.alive > 0) or steps > 1
        if not self._bursts_left:
            self._batches.clear()
            self._arrays.clear()

    def _look_at_callers(self, new: Batch) -> None:
        """Any array that has the latest batch's shape, and was made or written to since, may be a copy."""
        frames = islice(callers(), 1 if self._consumer.is_loop else FRAMES)
        variables = [(consumer_at(it), _variables(it)) for it in frames]
        parts = [part for _, values in variables for part in _parts(values)]
        arrays = [array for it in parts if (array := _array(it)) and not array.has_gradient]
        # No more than are needed: an array with a weak reference cannot be resized or swapped.
        alike = {it.version: weakref.ref(it.value) for it in arrays if it.shape in new.shapes}
        before, self._arrays = self._arrays, alike
        if not self._batches:
            return
        latest = self._batches[-1]
        for value, shape, version, _ in arrays:
            if shape in latest.shapes and not (version in before and before[version]() is value):
                latest.arrays.append(weakref.ref(value))
        kinds = (object,) if self._consumer.is_loop else latest.containers
        latest.had_by = {it for it, values in variables if latest.is_among(_parts(values, kinds))}

    def _is_at_an_earlier_one(self) -> bool:
        """Whether the code at work has not the latest batch, but one that it got after a later fetch."""
        *batches, latest = self._batches
        at_work = {it.f_code for it in callers()}
        earlier = (batch for batch in batches if not any(it.code in at_work for it in batch.had_by))
        parts = _parts((value for it in callers() for value in _variables(it)), latest.containers)
        return any(it.is_among(parts) for it in earlier) and not latest.is_among(parts)


def _array(it: Any) -> Array | None:
    """None for any other object, and for one that will not tell its shape."""
    is_tensor = issubclass(type(it), torch.Tensor)
    if not (is_tensor or type(it).__name__ == "ndarray"):
        return None
    # Not any exception, since a signal's handler may raise one.
    with suppress(AttributeError, RuntimeError, TypeError), without_overrides():
        if is_tensor and (it.is_nested or torch.nn.parameter.is_lazy(it) or not it.ndim):
            return None
        shape = tuple(it.shape)
        if type(it).__weakrefoffset__ and all(type(size) is int for size in shape):
            writes = it._version if is_tensor and not it.is_inference() else 0
            return Array(it, shape, (id(it), writes), is_tensor and it.requires_grad)
    return None


def _parts(roots: Iterable[object], only: tuple[type, ...] = (object,)) -> list[Any]:
    """These and what they refer to, nearest first. It never calls their code."""
    found = list(roots)
    seen = set(map(id, found))
    for part in found:
        if len(found) > OBJECTS:
            break
        kind = type(part)
        if issubclass(kind, NOT_LOOKED_INTO) or not any(type.__subclasscheck__(it, kind) for it in only):
            continue
        if kind is not dict or "__name__" not in part:  # type: ignore[operator]
            for other in _referents(part):
                if id(other) not in seen:
                    seen.add(id(other))
                    found.append(other)
    return found


def _referents(part: Any) -> list[object]:
    """Of a long list only the end, where a batch would have been put. Of another large container, nothing."""
    for kind in CONTAINERS:
        if issubclass(type(part), kind) and kind.__len__(part) > MOST_HELD:
            if kind in (list, tuple):
                return list(kind.__getitem__(part, slice(-MOST_HELD, None)))
            if kind.__len__(part) > OBJECTS:
                return []
    return gc.get_referents(part)[-MOST_HELD:]


def _variables(frame: FrameType) -> list[object]:
    code = frame.f_code
    if not code.co_flags & inspect.CO_OPTIMIZED:
        return list(dict.values(frame.f_locals)) if isinstance(frame.f_locals, dict) else []
    if sys.version_info >= (3, 13):
        return list(frame.f_locals.values())
    # Before Python 3.13 a look writes to the dictionary that `locals()` gives, and the frame keeps that.
    if "locals" in code.co_names and _calls_locals(code):
        return []
    variables = frame.f_locals
    values = list(variables.values())
    # A debugger may have it too, and would take a name that is missing for a variable to delete.
    if sys.getrefcount(variables) <= 3 and not is_in_a_debugger():
        for name in (*code.co_varnames, *code.co_cellvars, *code.co_freevars):
            variables.pop(name, None)
    return values


@functools.lru_cache
def _calls_locals(code: CodeType) -> bool:
    """Itself, and not in an `assert` that pytest has rewritten."""
    return any((it.opname, it.argval) == ("LOAD_GLOBAL", "locals") for it in dis.get_instructions(code))
