"""Asks the other ranks whether passes that ended at one rank's share were a division, or an early stop.

Ranks that divide read different positions, and ranks that stop early read the same. If each shuffles by its
own seed, only the way that the pass ended can tell. They talk through the process group's store, since
`set_epoch` is no collective call.
"""

import json
import time
from collections.abc import Sequence
from typing import Any, NamedTuple

import torch.distributed as dist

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
    generation: int

    def publish(self) -> None:
        _store().set(self._key(dist.get_rank()), json.dumps([list(self.lowest_indices), self.order]))

    def is_confirmed(self, group: "dist.ProcessGroup | None", *, waits: bool = False) -> bool:
        """Once all ranks have come to the next epoch they have published, and there is no need to wait."""
        everyone, own = dist.get_process_group_ranks(group or dist.group.WORLD), dist.get_rank(group)
        first = own - own % self.ranks
        keys = [self._key(rank) for rank in everyone[first : first + self.ranks][:WINDOW]]
        deadline = time.monotonic() + PATIENCE_S * waits
        while not _store().check(keys) and time.monotonic() < deadline:
            time.sleep(0.01)
        if len(keys) < 2 or not _store().check(keys):
            return False
        lowest, orders = zip(*(json.loads(_store().get(key)) for key in keys), strict=True)
        indices = [index for of_rank in lowest for index in of_rank]
        return len(set(indices)) == len(indices) or (None not in orders and len(set(orders)) > 1)

    def _key(self, rank: int) -> str:
        return f"reshuffle/share/{self.generation}/{rank}"


def _store() -> Any:
    return dist.distributed_c10d._get_default_store()
