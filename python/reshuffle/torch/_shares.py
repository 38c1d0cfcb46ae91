"""Asks the other ranks whether passes that ended at one rank's share were a division, or an early stop.

Ranks that divide read different positions, and ranks that stop early read the same. If each shuffles by its
own seed, only the way that the pass ended can tell. They talk through the process group's store, since
`set_epoch` is no collective call.
"""

import fcntl
import json
import os
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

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
        group_store().set(self._key(dist.get_rank()), self._reads())

    def is_confirmed(self, group: "dist.ProcessGroup | None", *, waits: bool = False) -> bool:
        """Once all ranks have come to the next epoch they have published, and there is no need to wait."""
        everyone, own = dist.get_process_group_ranks(group or dist.group.WORLD), dist.get_rank(group)
        first, store = own - own % self.ranks, group_store()
        keys = [self._key(rank) for rank in everyone[first : first + self.ranks][:WINDOW]]
        wait_until(lambda: store.check(keys), PATIENCE_S * waits)
        return len(keys) > 1 and store.check(keys) and _is_division(map(store.get, keys))

    def is_confirmed_locally(self, socket: str, lease: int, local_rank: int) -> bool:
        """The same among one machine's ranks if they have no process group. The last to ask finds out."""
        try:
            # Jobs with equal settings have equal leases, so the socket's file stands for the worker.
            made = os.stat(socket)
        except FileNotFoundError:
            return False
        worker = f"{os.getuid()}-{made.st_ino:x}-{made.st_mtime_ns:x}"
        path = Path(tempfile.gettempdir(), f"reshuffle-reads-{worker}-{lease:x}-{self.occasion}")
        with path.open("a+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            print(local_rank, self._reads(), file=file, flush=True)
            file.seek(0)
            reads = dict(line.split(maxsplit=1) for line in file)
            if len(reads) < self.ranks:
                return False
            path.unlink(missing_ok=True)
        return _is_division(reads.values())

    def _reads(self) -> str:
        return json.dumps([list(self.lowest_indices), self.order])

    def _key(self, rank: int) -> str:
        return f"reshuffle/share/{self.occasion}/{rank}"


def _is_division(reads: Iterable[str | bytes]) -> bool:
    lowest, orders = zip(*map(json.loads, reads), strict=True)
    indices = [index for of_rank in lowest for index in of_rank]
    return len(set(indices)) == len(indices) or (None not in orders and len(set(orders)) > 1)
