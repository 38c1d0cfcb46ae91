"""Asks the other ranks whether passes that ended at one rank's share were a division, or an early stop.

Ranks that divide read different positions, and ranks that stop early read the same. If each shuffles by its
own seed, only the way that the pass ended can tell. They talk through the process group's store, since
`set_epoch` is no collective call.
"""

import json
import os
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import torch.distributed as dist

from reshuffle.torch._group import group_store, wait_until

# How many ranks compare their reads.
WINDOW = 32
# How long a rank at the end of a pass waits for the others' reads. They may have made no such pass.
PATIENCE_S = 10.0


class Suspicion(NamedTuple):
    """An epoch of which this rank has read one sample in `ranks`."""

    ranks: int
    lowest_indices: Sequence[int]
    order: int | None
    """Stands for the order of a shuffled pass. None if it was not shuffled, or was seen to stop early."""
    occasion: str
    """Names the point at which the ranks compare."""

    def publish(self) -> None:
        self._publish(group_store(), dist.get_rank())

    def is_confirmed(self, group: "dist.ProcessGroup | None", *, waits: bool = False) -> bool:
        """Once all ranks have come to the next epoch they have published, and there is no need to wait."""
        everyone, own = dist.get_process_group_ranks(group or dist.group.WORLD), dist.get_rank(group)
        first, store = own - own % self.ranks, group_store()
        keys = [self._key(rank) for rank in everyone[first : first + self.ranks][:WINDOW]]
        wait_until(lambda: store.check(keys), PATIENCE_S * waits)
        return len(keys) > 1 and store.check(keys) and _is_division(store, keys)

    def is_confirmed_locally(self, lease: int, local_rank: int) -> bool:
        """The same among one machine's ranks if they have no process group. The last to ask finds out."""
        path = Path(tempfile.gettempdir(), f"reshuffle-reads-{os.getuid()}-{lease:x}-{self.occasion}")
        store = dist.FileStore(str(path), -1)  # type: ignore[attr-defined]
        keys = [self._key(rank) for rank in range(self.ranks)]
        self._publish(store, local_rank)
        if not store.check(keys):
            return False
        is_division = _is_division(store, keys)
        del store  # which writes to its file once more
        path.unlink(missing_ok=True)
        return is_division

    def _publish(self, store: Any, rank: int) -> None:
        store.set(self._key(rank), json.dumps([list(self.lowest_indices), self.order]))

    def _key(self, rank: int) -> str:
        return f"reshuffle/share/{self.occasion}/{rank}"


def _is_division(store: Any, keys: Sequence[str]) -> bool:
    lowest, orders = zip(*(json.loads(store.get(key)) for key in keys), strict=True)
    indices = [index for of_rank in lowest for index in of_rank]
    return len(set(indices)) == len(indices) or (None not in orders and len(set(orders)) > 1)
