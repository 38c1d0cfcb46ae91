"""Memory that a trainer shares with its loaders' processes, even those already running.

It does not use PyTorch's shared tensors. Those move to new memory whenever two processes, or two moments of
one, differ in their sharing strategy, and the other processes then keep reading the old memory.
"""

import fcntl
import json
import mmap
import os
import struct
import tempfile
import weakref
from collections.abc import Callable
from multiprocessing.reduction import DupFd, ForkingPickler
from typing import Any, Generic, NamedTuple, TypeVar

import torch

Numbers = TypeVar("Numbers", bound=tuple[int | bytes, ...])

_LENGTH = struct.Struct("<Q")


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


class SharedFile:
    """A file in memory. It has no name, so a crash leaves nothing.

    Processes of `multiprocessing` share it, however they were started. A copy made by `pickle` or
    `copy.deepcopy` gets its own.
    """

    def __init__(self, contents: bytes = b"") -> None:
        with tempfile.TemporaryFile(dir="/dev/shm") as file:
            file.write(contents)
            self._own(os.dup(file.fileno()))

    def size(self) -> int:
        return os.fstat(self.descriptor).st_size

    def read(self, start: int = 0) -> bytes:
        return os.pread(self.descriptor, self.size() - start, start)

    def write(self, contents: bytes) -> None:
        """Overwrites the file's start."""
        _check_written(os.pwrite(self.descriptor, contents, 0), contents)

    def append(self, contents: bytes) -> None:
        """Several processes may append at once. Do not `write` to such a file."""
        fcntl.fcntl(self.descriptor, fcntl.F_SETFL, os.O_APPEND)
        _check_written(os.write(self.descriptor, contents), contents)

    def __reduce__(self) -> tuple[Any, ...]:
        return SharedFile, (self.read(),)

    def _own(self, descriptor: int) -> None:
        self.descriptor = descriptor
        os.set_inheritable(descriptor, False)
        # Exit handlers may still read the file.
        weakref.finalize(self, os.close, descriptor).atexit = False


def _check_written(count: int, contents: bytes) -> None:
    if count < len(contents):
        raise OSError("/dev/shm is full; give this machine or container more shared memory")


def _received(duplicate: Any) -> SharedFile:
    file = SharedFile.__new__(SharedFile)
    file._own(duplicate.detach())
    return file


ForkingPickler.register(SharedFile, lambda file: (_received, (DupFd(file.descriptor),)))


class SharedBytes:
    """A fixed number of bytes in a `SharedFile`, mapped into each process. They begin as zeros."""

    def __init__(self, size: int) -> None:
        self.__setstate__(SharedFile(bytes(size)))

    def __getstate__(self) -> SharedFile:
        return self._file

    def __setstate__(self, file: SharedFile) -> None:
        self._file, self.memory = file, mmap.mmap(file.descriptor, 0)

    @classmethod
    def from_tensor(cls, tensor: torch.Tensor) -> "SharedBytes":
        """Up to 0.4.0 the bytes were a tensor, which checkpoints hold if they hold a whole dataset."""
        contents = bytes(tensor.flatten().view(torch.uint8).tolist())
        shared = cls(len(contents))
        shared.memory[:] = contents
        return shared


class Shared(Generic[Numbers]):
    """A tuple of unsigned integers and bytes, in `SharedBytes`."""

    def __init__(self, initial: Numbers) -> None:
        self._type: Any = type(initial)
        self._layout = "<" + "".join(f"{len(it)}s" if isinstance(it, bytes) else "Q" for it in initial)
        self._bytes = SharedBytes(struct.calcsize(self._layout))
        self.set(initial)

    def get(self) -> Numbers:
        numbers: Numbers = tuple.__new__(self._type, struct.unpack(self._layout, self._bytes.memory[:]))
        return numbers

    def set(self, numbers: Numbers) -> None:
        self._bytes.memory[:] = struct.pack(self._layout, *numbers)

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        if isinstance(state["_bytes"], torch.Tensor):
            self._bytes = SharedBytes.from_tensor(state["_bytes"])


class _Words(NamedTuple):
    """A `SharedText` that 0.4.0 has pickled names this class."""


class SharedText:
    """A text of any length, in a `SharedFile`."""

    def __init__(self) -> None:
        self._file = SharedFile(_LENGTH.pack(0))

    def get(self) -> bytes:
        contents = self._file.read()
        return contents[_LENGTH.size :][: _LENGTH.unpack_from(contents)[0]]

    def set(self, text: bytes) -> None:
        self._file.write(_LENGTH.pack(len(text)) + text)

    def __setstate__(self, state: dict[str, Any] | tuple[object, bytes]) -> None:
        """0.4.0 pickled a pair that ends with the text."""
        self._file = state["_file"] if isinstance(state, dict) else SharedFile()
        if not isinstance(state, dict):
            self.set(state[1])


class SharedLog:
    """Lists of JSON values in a `SharedFile`, to which any process may add."""

    def __init__(self) -> None:
        self._file, self._followed = SharedFile(), 0

    def size(self) -> int:
        return self._file.size()

    def append(self, entry: list[Any]) -> None:
        self._file.append(f"{json.dumps(entry)}\n".encode())

    def follow(self, take: Callable[..., object]) -> None:
        """Calls `take(*entry)` on each that is new to this process. Two threads may both get an entry."""
        start = self._followed
        lines, separator, _ = self._file.read(start).rpartition(b"\n")
        for line in lines.splitlines():
            take(*json.loads(line))
        self._followed = start + len(lines) + len(separator)
