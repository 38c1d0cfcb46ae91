"""Looks at a program's variables, and at the arrays among them, in ways that it cannot notice.

See journal/bug-a-program-noticed-the-loaders-looks.md.
"""

import dis
import functools
import gc
import inspect
import re
import sys
from collections import deque
from collections.abc import Iterable
from contextlib import suppress
from types import CodeType, FrameType, FunctionType, GeneratorType, ModuleType
from typing import Any, NamedTuple

import torch
from torch.utils.data import DataLoader, Dataset

from reshuffle.torch._loader import is_in_a_debugger
from reshuffle.torch._private import without_overrides

# How far to look among the objects that a frame refers to, and among those of one container.
OBJECTS = 1000
ITEMS = 64
CONTAINERS: tuple[Any, ...] = (list, tuple, deque, dict, set, frozenset)


class Opaque:
    """Of our own, and so none of the program's."""


NOT_LOOKED_INTO = (
    *(type, ModuleType, FunctionType, FrameType, GeneratorType, Opaque),
    *(torch.Tensor, torch.nn.Module, torch.optim.Optimizer, Dataset, DataLoader),
)


class Array(NamedTuple):
    value: Any
    shape: tuple[int, ...]
    version: tuple[int, int]
    """Its `id`, and how often it has been written to."""
    has_gradient: bool


def as_array(it: Any) -> Array | None:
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


def parts_of(roots: Iterable[object], only: tuple[type, ...] = (object,)) -> list[Any]:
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
        if issubclass(type(part), kind) and kind.__len__(part) > ITEMS:
            if kind in (list, tuple):
                return list(kind.__getitem__(part, slice(-ITEMS, None)))
            if kind.__len__(part) > OBJECTS:
                return []
    return gc.get_referents(part)[-ITEMS:]


def variables_of(frame: FrameType) -> dict[str, object]:
    code = frame.f_code
    if not code.co_flags & inspect.CO_OPTIMIZED:
        return dict(dict.items(frame.f_locals)) if isinstance(frame.f_locals, dict) else {}
    if sys.version_info >= (3, 13):
        return dict(frame.f_locals)
    # Before Python 3.13 a look writes to the dictionary that `locals()` gives, and the frame keeps that.
    if "locals" in code.co_names and _calls_locals(code):
        return {}
    variables = frame.f_locals
    values = dict(variables)
    # A debugger may have it too, and would take a name that is missing for a variable to delete.
    if sys.getrefcount(variables) <= 3 and not is_in_a_debugger():
        for name in (*code.co_varnames, *code.co_cellvars, *code.co_freevars):
            variables.pop(name, None)
    return values


def read_since(frame: FrameType, offset: int) -> list[object]:
    """The variables that a frame may have read since it stood at that instruction."""
    now = frame.f_lasti
    names = {
        name
        for at, name in _reads(frame.f_code)
        if (offset < at <= now if offset <= now else not now < at <= offset)
    }
    return [value for name, value in variables_of(frame).items() if name in names]


@functools.lru_cache
def _reads(code: CodeType) -> list[tuple[int, object]]:
    """Each instruction that loads a variable, with its name. Since Python 3.13 one may name two."""
    reads: list[tuple[int, object]] = []
    for it in dis.get_instructions(code):
        if re.search("LOAD_(FAST|DEREF|CLOSURE|NAME|GLOBAL)", it.opname):
            names = it.argval if isinstance(it.argval, tuple) else (it.argval,)
            reads += [(it.offset, name) for name in names[it.opname.startswith("STORE") :]]
    return reads


@functools.lru_cache
def _calls_locals(code: CodeType) -> bool:
    """Itself, and not in an `assert` that pytest has rewritten."""
    return any((it.opname, it.argval) == ("LOAD_GLOBAL", "locals") for it in dis.get_instructions(code))
