"""Ranks that hold one copy of the model between them, and so must train on the same batches."""

import atexit
import os
import weakref
from collections import Counter
from collections.abc import Generator, Iterable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import torch.distributed as dist

from reshuffle import Error
from reshuffle.torch._failures import attempts
from reshuffle.torch._group import from_all_ranks
from reshuffle.torch._ranks import Ranks


@dataclass(frozen=True)
class Replica:
    """The ranks that have this one's data-parallel rank, under tensor or pipeline parallelism.

    Its ranks on one machine count as one local rank, and the first of them reads. A replica on several
    machines takes a batch from each in turn, since every machine's worker holds a slice.
    """

    ranks: Ranks
    readers: list[int]
    """The global ranks that read, in the order of their turns."""
    layout: list[list[str]]
    """Every replica's workers, in the order of their turns."""
    group: "weakref.ref[dist.ProcessGroup]"
    """PyTorch holds it until it is destroyed. Its threads last as long as any other reference."""

    @classmethod
    def gather(cls, worker: str, dp_rank: int) -> "Replica | None":
        """Exchanges places with all other ranks, in a collective call. None if no two share a `dp_rank`."""
        places = from_all_ranks((dp_rank, worker))
        members: dict[int, list[int]] = {}
        readers: dict[int, dict[str, int]] = {}
        for rank, (replica, name) in enumerate(places):
            members.setdefault(replica, []).append(rank)
            readers.setdefault(replica, {}).setdefault(name, rank)
        if len(members) == len(places):
            return None
        layout = sorted(sorted(workers) for workers in readers.values())
        if len(set(map(len, layout))) > 1:
            raise Error(
                f"every data-parallel rank must span the same number of machines, but they span {layout}; "
                "check dp_rank, or place the ranks evenly"
            )
        local = sorted(replica for replica, workers in readers.items() if worker in workers)
        by_worker = Counter(name for workers in layout for name in workers)
        # Gloo, whatever trains the model: batches are still in the host's memory.
        group, _ = dist.new_subgroups_by_enumeration(list(members.values()), backend="gloo")
        assert isinstance(group, dist.ProcessGroup), "every rank is in a replica"
        atexit.register(_destroy, weakref.ref(group), os.getpid())
        own_readers = [rank for _, rank in sorted(readers[dp_rank].items())]
        ranks = Ranks(local.index(dp_rank), len(local), by_worker)
        return cls(ranks, own_readers, layout, weakref.ref(group))

    def broadcast(self, loader: Iterable[Any], turns: range) -> Generator[Any, None, None]:
        """Yields the `attempts` of these turns on every rank. Only the readers iterate over `loader`."""
        # A reader could otherwise finish a short epoch before a rank that never reads has asked for it.
        dist.barrier(self._live_group())
        rank = dist.get_rank()
        batches = attempts(loader if rank in self.readers else ())
        if rank in self.readers[: turns.start]:
            next(batches)  # trained on before a resume
        for turn in turns:
            reader = self.readers[turn % len(self.readers)]
            message = [next(batches) if reader == rank else None]
            dist.broadcast_object_list(message, reader, self._live_group())
            yield message[0]

    def of_readers(self, number: int) -> list[int]:
        """Each reader's `number`, in the order of their turns. A collective call."""
        everyone = from_all_ranks((dist.get_rank(), number), self._live_group())
        return [dict(everyone)[it] for it in self.readers]

    def _live_group(self) -> "dist.ProcessGroup":
        if (group := self.group()) is None:
            raise Error("this loader's process group has been destroyed; make a new dataset and loader")
        return group


def _destroy(group: "weakref.ref[dist.ProcessGroup]", pid: int) -> None:
    """Ends the group's threads, since one that takes the GIL while the interpreter ends aborts the process.

    A forked child has no such threads, and would wait for them for ever.
    """
    if pid == os.getpid() and (live := group()) is not None:
        with suppress(ValueError):  # it has been destroyed already
            dist.destroy_process_group(live)
