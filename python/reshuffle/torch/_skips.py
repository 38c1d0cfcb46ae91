"""Which batches were short, since some of their samples were bad, or dropped while the read waited."""

from typing import Any

import torch
from torch.utils.data import get_worker_info

from reshuffle.torch._shared import SharedBytes

PROCESSES = 64
# How many of its short batches a process lists. Earlier ones are behind any count, so their sum will do.
LISTED = 62


class Skips:
    """Shared with the loader's processes, each of which writes only its own part."""

    def __init__(self) -> None:
        self._bytes = SharedBytes(PROCESSES * (2 + LISTED) * 2 * torch.int64.itemsize)

    def __setstate__(self, state: dict[str, Any]) -> None:
        self._bytes = SharedBytes.from_tensor(state["_table"]) if "_table" in state else state["_bytes"]

    @property
    def _table(self) -> torch.Tensor:
        """For each process: the generation and its short batches; the samples that unlisted ones lacked; and
        for each listed one the index after it, and the samples that it lacked.
        """
        return torch.frombuffer(self._bytes.memory, dtype=torch.int64).view(PROCESSES, 2 + LISTED, 2)

    def add(self, generation: int, end: int, samples: int) -> None:
        own = self._table[(process.id + 1) % PROCESSES if (process := get_worker_info()) else 0]
        if own[0, 0] != generation:
            own.zero_()
        line = own[2 + int(own[0, 1]) % LISTED]
        own[1, 0] += line[1]
        line[0], line[1] = end, samples
        own[0, 0], own[0, 1] = generation, own[0, 1] + 1

    def has_any(self, generation: int) -> bool:
        return bool((self._table[:, 0, 0] == generation).any())

    def indices_of(self, generation: int, samples: int) -> int:
        """How many indices the batches had that gave so many samples."""
        parts = self._table[self._table[:, 0, 0] == generation]
        indices = samples + int(parts[:, 1, 0].sum())
        for end, lacked in sorted(dict(parts[:, 2:].flatten(0, 1).tolist()).items()):
            indices += lacked * (end <= indices + lacked)
        return indices
