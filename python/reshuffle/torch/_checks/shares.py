"""Asks the other ranks whether a pass that ended at one rank's share was a division, or an early stop.

Ranks that divide read different positions, and ranks that stop early read the same. If each shuffles by its
own seed, only the way that the pass ended can tell. They talk through the process group's store, since
`set_epoch` is no collective call.
"""

import fcntl
import json
import os
import tempfile
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import torch.distributed as dist

from reshuffle._marks import PEEK_BATCHES
from reshuffle.torch._checks.passes import LOWEST_INDICES, DirectPass, Summary
from reshuffle.torch._checks.stack import current_framework
from reshuffle.torch._group import has_process_group, key_prefix
from reshuffle.torch._ranks import Ranks
from reshuffle.torch._store import group_store
from reshuffle.torch._waits import wait_until

# How many ranks compare their reads.
WINDOW = 32
# How long a rank at the end of a pass waits for the others' reads. They may have made no such pass.
PATIENCE_S = 10.0
# With no loader, so many samples are only a look.
PEEK_SAMPLES = 4 * PEEK_BATCHES


@dataclass(frozen=True)
class Suspicion:
    """A point at which this rank has read one sample in `ranks`, and has told the others which."""

    ranks: int
    occasion: str
    group: "dist.ProcessGroup | None"

    def check(self, *, waits: bool = False) -> None:
        """Once all ranks have come to the next epoch they have told, and there is no need to wait."""
        everyone, own = (
            dist.get_process_group_ranks(self.group or dist.group.WORLD),
            dist.get_rank(self.group),
        )
        first, store = own - own % self.ranks, group_store(key_prefix(f"share/{self.occasion}", self.group))
        keys = list(map(str, everyone[first : first + self.ranks][:WINDOW]))
        if len(keys) > 1 and wait_until(lambda: store.check(keys), PATIENCE_S * waits):
            _check_reads(map(store.get, keys), self.ranks)


@dataclass
class Peers:
    """The ranks that divide one epoch."""

    ranks: Ranks
    members: int
    group: "dist.ProcessGroup | None"
    socket: str
    lease: int
    may_be_asked: bool = True

    @property
    def counts(self) -> list[int]:
        """Those among which a program may divide again: the job's ranks, or this machine's."""
        return sorted({self.ranks.total(self.members), self.ranks.local_ranks} - {1})

    def suspect(self, seen: Summary, counts: Iterable[int], *, has_ended: bool) -> Suspicion | None:
        """Whether a pass has read one share. If nobody can be asked, raises on one that has left gaps."""
        is_odd = has_ended and seen.is_scattered
        for ranks in counts:
            if abs(seen.samples - seen.length / ranks) < seen.margin:
                if self._has_group():
                    return self._tell(ranks, str(seen.generation), _reads(seen, is_odd=is_odd))
                if is_odd:
                    raise only_a_share(ranks)
        return None

    def check_direct(self, current: DirectPass, before: int, epoch: int) -> None:
        """Raises once a loop with no loader has read what no other rank has. Nothing shows where it ends.

        Ranks compare after a share, and in a long one also after three quarters, in case of `drop_last`.
        """
        for ranks in self.counts:
            share, is_local = current.length // ranks, ranks == self.ranks.local_ranks
            points = (3 * share // 4, share) if share >= 3 * LOWEST_INDICES else (share,)
            for point in (it for it in points if max(before, PEEK_SAMPLES) < it <= current.samples):
                seen = current.summary()
                if self._has_group():
                    self._tell(ranks, f"{epoch}-{seen.generation}-{point}", _reads(seen)).check()
                elif current.is_share_of(self.ranks.local_rank * is_local, ranks):
                    raise only_a_share(ranks)
                elif is_local and seen.is_scattered:
                    # Nothing keeps these ranks' generations in step: one may have called set_epoch again.
                    self._check_on_this_machine(f"{epoch}-{point}", _reads(seen))

    def _has_group(self) -> bool:
        return self.may_be_asked and bool(self.ranks.by_worker) and has_process_group()

    def _tell(self, ranks: int, occasion: str, reads: str) -> Suspicion:
        group_store(key_prefix(f"share/{occasion}", self.group)).set(str(dist.get_rank()), reads)
        return Suspicion(ranks, occasion, self.group)

    def _check_on_this_machine(self, occasion: str, reads: str) -> None:
        """Ranks with no process group compare in a file. The last to come finds out."""
        try:
            # Jobs with equal settings have equal leases, so the socket's file stands for the worker.
            made = os.stat(self.socket)
        except FileNotFoundError:
            return
        worker = f"{os.getuid()}-{made.st_ino:x}-{made.st_mtime_ns:x}"
        path = Path(tempfile.gettempdir(), f"reshuffle-reads-{worker}-{self.lease:x}-{occasion}")
        with path.open("a+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            print(self.ranks.local_rank, reads, file=file, flush=True)
            file.seek(0)
            if len(by_rank := dict(line.split(maxsplit=1) for line in file)) == self.ranks.local_ranks:
                path.unlink(missing_ok=True)
                _check_reads(by_rank.values(), len(by_rank))


def only_a_share(ranks: int) -> Exception:
    return current_framework().divided_twice(
        f"a whole pass reads half of this rank's samples or fewer: the last has read only 1 in {ranks}",
        "If the pass is meant to end early, shuffle alike on all ranks, or stop it in the training loop. ",
    )


def _reads(seen: Summary, *, is_odd: bool = False) -> str:
    """The order counts only for a shuffled pass that has ended by itself."""
    return json.dumps([seen.lowest_indices, seen.order if is_odd else None])


def _check_reads(reads: Iterable[str | bytes], ranks: int) -> None:
    lowest, orders = zip(*map(json.loads, reads), strict=True)
    indices = [index for of_rank in lowest for index in of_rank]
    if len(set(indices)) == len(indices) or (None not in orders and len(set(orders)) > 1):
        raise only_a_share(ranks)
