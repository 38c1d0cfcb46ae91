"""A batch as one tensor of bytes, for a program that decodes on the GPU or views the bytes as arrays."""

from array import array
from collections.abc import Sequence
from functools import partial
from itertools import accumulate
from typing import Any, NamedTuple

import torch
from torch.utils.data import get_worker_info

from reshuffle import _native


class BatchBuffer(NamedTuple):
    """A batch's samples end to end. Sample `i` is `data[offsets[i] : offsets[i + 1]]`."""

    data: torch.Tensor
    """One dimension of `uint8`."""
    offsets: torch.Tensor
    """One more `int64` than there are samples."""
    keys: list[str]
    """Empty if a transform has left only the bytes."""


class JoinedItems(Sequence[tuple[str, bytes]]):
    """A batch's `(key, bytes)` pairs, which a dataset has read into one tensor for `collate_buffer`."""

    def __init__(self, batch: BatchBuffer) -> None:
        self.batch = batch

    def __len__(self) -> int:
        return len(self.batch.keys)

    def __getitem__(self, index: Any) -> Any:
        (data, offsets, keys), at = self.batch, range(len(self))[index]
        if isinstance(at, range):
            return [self[it] for it in at]
        return keys[at], bytes(data[offsets[at] : offsets[at + 1]].tolist())


def pins_buffers(collate_fn: object) -> bool | None:
    """Whether this is `collate_buffer` with `pin_memory`, or without. None for any other function."""
    if type(collate_fn) is partial and collate_fn.func is collate_buffer and not collate_fn.args:
        return bool(collate_fn.keywords.get("pin_memory"))
    return False if collate_fn is collate_buffer else None


def collate_buffer(
    items: Sequence[tuple[str, bytes]] | Sequence[bytes], pin_memory: bool = False
) -> BatchBuffer:
    """A DataLoader's `collate_fn` that gives the samples as one tensor.

    A `Dataset` with no transform reads straight into that tensor, if its loader has no processes. Otherwise
    the samples are copied.

    Args:
        items: Those of a dataset with no transform, or with one that returns `bytes`.
        pin_memory: Makes the tensors in pinned memory, which saves the second copy that the DataLoader's own
            `pin_memory` would make. Only for a loader with no processes.
    """
    if pin_memory and get_worker_info():
        raise ValueError(
            "a DataLoader's process cannot hand over pinned memory; give pin_memory=True to the DataLoader "
            "instead, or use Dataset(threads=N) with no num_workers"
        )
    if isinstance(items, JoinedItems):
        batch = items.batch
        if pin_memory:
            return BatchBuffer(batch.data.pin_memory(), batch.offsets.pin_memory(), batch.keys)
        return batch
    given: Sequence[Any] = items
    are_pairs = set(map(type, given)) == {tuple} and set(map(len, given)) == {2}
    keys, samples = zip(*given, strict=True) if are_pairs else ((), given)
    if others := set(map(type, samples)) - {bytes}:
        raise TypeError(f"collate_buffer takes bytes or (key, bytes) pairs, not {others.pop().__name__}")
    ends = array("q", accumulate(map(len, samples), initial=0))
    data = torch.empty(ends[-1], dtype=torch.uint8, device="cpu", pin_memory=pin_memory)
    _native.join_into(samples, data.data_ptr(), ends[-1])
    offsets = torch.frombuffer(ends, dtype=torch.int64)
    return BatchBuffer(data, offsets.pin_memory() if pin_memory else offsets, list(keys))
