"""A few numbers that a trainer shares with its loaders' processes, even those already running."""

import ctypes
import struct
from typing import Any, Generic, TypeVar

import torch

Numbers = TypeVar("Numbers", bound=tuple[int, ...])


class Shared(Generic[Numbers]):
    """A tuple of unsigned integers in shared memory. That has no name, so a crash leaves nothing.

    Loader processes share it, however they were started. A copy made by `pickle` or `copy` gets its own.
    """

    def __init__(self, initial: Numbers) -> None:
        self._type: Any = type(initial)
        self._layout = f"<{len(initial)}Q"
        size = struct.calcsize(self._layout)
        self._bytes = torch.zeros(size, dtype=torch.uint8, device="cpu").share_memory_()
        self.set(initial)

    def get(self) -> Numbers:
        packed = ctypes.string_at(self._bytes.data_ptr(), self._bytes.numel())
        numbers: Numbers = tuple.__new__(self._type, struct.unpack(self._layout, packed))
        return numbers

    def set(self, numbers: Numbers) -> None:
        ctypes.memmove(self._bytes.data_ptr(), struct.pack(self._layout, *numbers), self._bytes.numel())

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        self._bytes.share_memory_()
