"""How `set_epoch` reaches loader processes that are already running."""

import struct
from typing import Any, NamedTuple

import torch

_LAYOUT = struct.Struct("<QQ")


class Cursor(NamedTuple):
    lease: int
    """Names the slice; 0 before the first epoch."""
    start: int
    """How many of this rank's samples were trained on before a resume."""


class SharedCursor:
    """Sixteen bytes of nameless shared memory, so a crash leaves nothing behind to go stale.

    Loader processes share them, however they were started. A copy made by `pickle` or `copy` gets its own.
    """

    def __init__(self) -> None:
        self.__setstate__({"cell": torch.zeros(_LAYOUT.size, dtype=torch.uint8, device="cpu")})

    def get(self) -> Cursor:
        return Cursor(*_LAYOUT.unpack(bytes(self.cell.tolist())))

    def set(self, cursor: Cursor) -> None:
        self.cell.copy_(torch.tensor(list(_LAYOUT.pack(*cursor)), dtype=torch.uint8, device="cpu"))

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.cell: torch.Tensor = state["cell"].share_memory_()
