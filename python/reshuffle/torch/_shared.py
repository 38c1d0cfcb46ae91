"""A few numbers that a trainer shares with its loaders' processes, even those already running."""

import ctypes
import os
import struct
import weakref
from pathlib import Path
from typing import Any, Generic, NamedTuple, TypeVar

import torch

Numbers = TypeVar("Numbers", bound=tuple[int | bytes, ...])


class Cursor(NamedTuple):
    """Where a dataset's reads start. It is shared, so that `set_epoch` reaches persistent processes."""

    later_drops: int = 0
    release: int = 0
    """With `later_drops`, the two halves of the slice's lease. It is 0 before the first epoch."""
    start: int = 0
    """How many of this rank's samples were trained on before a resume. It is beyond the last if other ranks
    have gone on for longer, so that this rank's next state still serves for them. With a batch sampler it
    counts the slice's steps."""
    epoch: int = 0
    generation: int = 0
    """Goes up with each `set_epoch` and resume, either of which allows one more pass."""

    @property
    def has_epoch(self) -> bool:
        return self.release != 0

    @property
    def lease(self) -> int:
        return self.later_drops << 64 | self.release

    @property
    def place(self) -> object:
        """Fixes which sample each index stands for."""
        return self[:3]


class _Words(NamedTuple):
    """A text, which the zeros after it bring to a fixed size; or the process and the file that have it."""

    padded: bytes = bytes(2**14)
    process: int = 0
    file: int = 0


class Shared(Generic[Numbers]):
    """A tuple of unsigned integers and bytes in shared memory. That has no name, so a crash leaves nothing.

    Loader processes share it, however they were started. A copy made by `pickle` or `copy` gets its own.
    """

    def __init__(self, initial: Numbers) -> None:
        self._type: Any = type(initial)
        self._layout = "<" + "".join(f"{len(it)}s" if isinstance(it, bytes) else "Q" for it in initial)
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
        self.is_copy = not self._bytes.is_shared()
        self._bytes.share_memory_()


class SharedText:
    """The same for a text of any length. A long one lies in a file in memory, which its writer keeps open."""

    def __init__(self) -> None:
        self._words = Shared(_Words())

    def get(self) -> bytes:
        padded, process, file = self._words.get()
        return Path(f"/proc/{process}/fd/{file}").read_bytes() if process else padded.rstrip(b"\0")

    def set(self, text: bytes) -> None:
        if len(text) <= len(_Words().padded):
            self._words.set(_Words(text))
        elif self._words.get().process != os.getpid() or text != self.get():
            weakref.finalize(self, os.close, file := os.memfd_create("reshuffle-text"))
            Path(f"/proc/self/fd/{file}").write_bytes(text)
            self._words.set(_Words(b"", os.getpid(), file))

    def __getstate__(self) -> tuple[Shared[_Words], bytes]:
        return self._words, self.get()

    def __setstate__(self, state: tuple[Shared[_Words], bytes]) -> None:
        self._words, text = state
        if self._words.is_copy:  # which may outlive the writer's file
            self._words.set(_Words())
            self.set(text)
