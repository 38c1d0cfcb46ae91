"""Asks the other ranks whether passes that ended at one rank's share were a division, or an early stop.

Ranks that divide read different positions, and ranks that stop early share some. They talk through the
process group's store, since `set_epoch` is no collective call.
"""

import json
from collections.abc import Sequence
from typing import Any, NamedTuple

import torch.distributed as dist

# How many ranks compare their reads.
WINDOW = 32


class Suspicion(NamedTuple):
    """An epoch of which this rank has read one sample in `ranks`."""

    ranks: int
    lowest_indices: Sequence[int]
    generation: int

    def publish(self) -> None:
        _store().set(self._key(dist.get_rank()), json.dumps(list(self.lowest_indices)))

    def is_confirmed(self, group: "dist.ProcessGroup | None") -> bool:
        """Call it once all ranks have come to the next epoch, and so have published."""
        everyone, own = dist.get_process_group_ranks(group or dist.group.WORLD), dist.get_rank(group)
        first = own - own % self.ranks
        keys = [self._key(rank) for rank in everyone[first : first + self.ranks][:WINDOW]]
        if len(keys) < 2 or not _store().check(keys):
            return False
        indices = [index for key in keys for index in json.loads(_store().get(key))]
        return len(set(indices)) == len(indices)

    def _key(self, rank: int) -> str:
        return f"reshuffle/share/{self.generation}/{rank}"


def _store() -> Any:
    return dist.distributed_c10d._get_default_store()
