"""Reads batches straight into their tensors, for a loader whose `collate_fn` is `collate_buffer`.

The first batch that cannot be read so ends this for the epoch. The dataset's ordinary read then waits,
repairs or decompresses, and `collate_buffer` copies. See journal/batches-in-place.md.
"""

import mmap
import weakref
from collections import deque
from collections.abc import Sequence
from functools import partial

import torch

from reshuffle import _native
from reshuffle.torch._buffers import BatchBuffer, JoinedItems
from reshuffle.torch._view import View

# The threads keep this many batches ready, so that they read while the trainer takes its step.
BATCHES_AHEAD = 2
# `malloc` keeps smaller blocks by itself. Larger ones it may give back to the kernel, and faulting their
# pages in again costs more than reading the samples.
LEAST_KEPT_BYTES = 1 << 20
MOST_KEPT_BLOCKS = 2


def _allocate(pin_memory: bool, free: deque[mmap.mmap], size: int) -> tuple[torch.Tensor, int]:
    """A tensor and its address. A block of memory becomes free again once no tensor refers to it."""
    if pin_memory or size < LEAST_KEPT_BYTES:
        data = torch.empty(size, dtype=torch.uint8, device="cpu", pin_memory=pin_memory)
        return data, data.data_ptr()
    try:
        block = free.pop()
    except IndexError:
        block = None
    if block is None or not size <= len(block) <= 4 * size:
        # The room to spare lets the block serve a larger batch, and costs nothing until it is used.
        block = mmap.mmap(-1, 2 * size, flags=mmap.MAP_PRIVATE)
    lent = memoryview(block)
    weakref.finalize(lent, free.append, block).atexit = False
    data = torch.frombuffer(lent, dtype=torch.uint8, count=size)
    return data, data.data_ptr()


class InPlace:
    """One process's batches of one view."""

    def __init__(self, view: View, threads: int, pin_memory: bool) -> None:
        self._view, self._looks_ahead, self.pin_memory = view, threads > 0, pin_memory
        allocate = partial(_allocate, pin_memory, deque(maxlen=MOST_KEPT_BLOCKS))
        self._joiner = _native.Joiner(view.part._native, threads, allocate)
        # The index after the last batch, and the one after the last expected batch.
        self._read_to = self._expected_to = 0

    def read(self, indices: range, positions: Sequence[int]) -> JoinedItems | None:
        """None unless every sample could be read in place, and the batch has the expected size."""
        joiner, size, is_in_order = self._joiner, len(indices), indices.start == self._read_to
        samples_ahead = (BATCHES_AHEAD + 1) * size
        if not is_in_order or self._expected_to <= indices.start:
            joiner.forget()
            self._expected_to = indices.stop
            if not joiner.expect(positions, samples_ahead):
                return None
        self._read_to = indices.stop
        while self._looks_ahead and is_in_order and joiner.has_room():
            coming = range(self._expected_to, self._expected_to + size)
            if not joiner.expect(self._view.positions_of(coming), samples_ahead):
                break
            self._expected_to = coming.stop
        if (joined := joiner.take(positions)) is None:
            return None
        data, offsets, keys = joined
        return JoinedItems(BatchBuffer(data, torch.frombuffer(offsets, dtype=torch.int64), keys))
