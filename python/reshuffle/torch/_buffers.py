"""A batch as one tensor of bytes, for a program that decodes on the GPU or views the bytes as arrays."""

from array import array
from collections.abc import Sequence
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


def collate_buffer(
    items: Sequence[tuple[str, bytes]] | Sequence[bytes], pin_memory: bool = False
) -> BatchBuffer:
    """A DataLoader's `collate_fn` that copies the samples into one tensor.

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
