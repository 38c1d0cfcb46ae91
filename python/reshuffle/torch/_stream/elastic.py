"""Resumes a stream on other machines or ranks.

A checkpoint has one count for each machine: the start of its slice that is wholly done with. The samples that
its ranks have used beyond that point get new positions, so they are known by a fingerprint of their keys.

With readers the checkpoint is the first step that any rank needs. A sample may then be twice in an epoch, so
its fingerprint is made of its step and its reader.
"""

import base64
import hashlib
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from reshuffle import PositionUnknown, checkpoint
from reshuffle._checkpoint import at_step
from reshuffle._step_table import StepTable
from reshuffle.torch._stream.state import END, Drawn, Position, Rest, State, digest, rank_name

# Fingerprints are kept for the last few epochs, and for more if those are so short that a buffer spans many.
KEPT_EPOCHS = 4
KEPT_SAMPLES = 2**20


def fingerprint(key: str) -> int:
    """Never 0, which stands for a sample that was left out."""
    hashed = hashlib.blake2b(key.encode("utf-8", "surrogateescape"), digest_size=8)
    return int.from_bytes(hashed.digest(), "little") or 1


class Cells(NamedTuple):
    """A rank's share of the step table. Holes have an index too, so a dropped sample changes no other's."""

    table: StepTable
    cells: range

    def holes(self) -> set[int]:
        return {self.cells.index(it) for it in self.table.holes if it in self.cells}

    def step(self, index: int) -> int:
        return self.cells[index] // len(self.table.readers) if index < len(self.cells) else END

    def fingerprint(self, index: int) -> int:
        step, column = divmod(self.cells[index], len(self.table.readers))
        return step * self.table.job_readers + self.table.readers[column] + 1


def unpacked(text: str) -> list[int]:
    return list(map(int, np.frombuffer(base64.b64decode(text), "<u8")))


def _packed(fingerprints: Sequence[int] | NDArray[np.uint64]) -> str:
    return base64.b64encode(np.asarray(fingerprints, "<u8").tobytes()).decode()


class Fingerprints:
    """Those of the samples that one rank has read, by epoch and index."""

    def __init__(self, start: Position, earlier: Drawn | None, readers: int | None) -> None:
        self._readers = readers
        self._by_epoch: dict[int, NDArray[np.uint64]] = {}
        self._known_from = (start.epoch, start.index) if earlier is None else (0, 0)
        self._first_loaded = {epoch: first for epoch, (first, _) in (earlier or {}).items()}
        for epoch, (first, text) in (earlier or {}).items():
            if fingerprints := unpacked(text):
                self.add(epoch, range(first, first + len(fingerprints)), fingerprints)

    def add(self, epoch: int, indices: Sequence[int], fingerprints: Iterable[int]) -> None:
        known = self._by_epoch.get(epoch, np.zeros(0, np.uint64))
        if indices[-1] >= len(known):
            known = self._by_epoch[epoch] = np.concatenate([known, np.zeros(indices[-1] + 1, np.uint64)])
            self._forget_old_epochs()
        known[indices] = np.fromiter(fingerprints, np.uint64)

    def drawn(self, state: State, worker: str, local_rank: int) -> Drawn | None:
        """What this rank has drawn beyond its machine's counts. None if some of that is not known."""
        own, ranks, drawn = state.positions[rank_name(worker, local_rank)], dict(state.layout)[worker], {}
        for epoch in range(state.open_epochs.start, own.epoch + 1):
            known, end = self._by_epoch.get(epoch, np.zeros(0, np.uint64)), own.first_undrawn(epoch)
            if self._readers:
                count = _common_step(state, epoch)
                covered = np.flatnonzero((known > 0) & (known <= count * self._readers))
                first = max([*(covered[-1:] + 1).tolist(), self._first_loaded.get(epoch, 0)])
            else:
                count = _machines_count(state, worker, ranks, epoch)
                first = len(range(local_rank, count, ranks))
            if count < END and first < end:
                if (epoch, first) < self._known_from:
                    return None
                drawn[epoch] = first, _packed(np.trim_zeros(known[first:end], "b"))
        return drawn

    def _forget_old_epochs(self) -> None:
        while len(self._by_epoch) > KEPT_EPOCHS and sum(map(len, self._by_epoch.values())) > KEPT_SAMPLES:
            oldest = min(self._by_epoch)
            self._known_from = max(self._known_from, (oldest + 1, 0))
            del self._by_epoch[oldest]


def rests_of(state: State, readers: int | None) -> dict[int, Rest]:
    """What is left of each epoch that the state's ranks have begun."""
    members = digest(worker for worker, _ in state.layout)
    if (
        not state.is_complete
        or any(state.drawn.get(rank) is None for rank in state.positions)
        or any(it != members for position in state.positions.values() for it in position.members.values())
    ):
        raise PositionUnknown(
            "this state does not say which samples every rank has used, so it resumes only on the machines "
            "and ranks that saved it. To save one for any, give the dataset elastic=True from the start, "
            "and call stream.gather() on all ranks before each state_dict()"
        )
    if any(it.cuts_merged_item for it in state.positions.values()):
        raise PositionUnknown(
            "pack() had used a part of an item that a stage may have merged from several samples, and other "
            "ranks cannot divide its rest. Resume on the same number of machines and ranks, or pass "
            "untrained=1 to load_state_dict() to train on that item from its start. To save states for any "
            "ranks, merge nothing before pack(), and filter and change items in separate stages"
        )
    return state.rests | {epoch: _rest(state, epoch, readers) for epoch in state.open_epochs}


def _rest(state: State, epoch: int, readers: int | None) -> Rest:
    before = state.rests.get(epoch, Rest())
    done, used_tokens = set(unpacked(before.done)), dict(before.used_tokens)
    for rank, position in state.positions.items():
        first, text = (state.drawn[rank] or {}).get(epoch, (0, ""))
        owed, cuts = set(position.owed.get(epoch, ())), position.used_tokens.get(epoch, {})
        for index, sample in enumerate(unpacked(text), first):
            if index not in owed:
                done.add(sample)
            elif index in cuts:
                used_tokens[sample] = cuts[index]
    counts = {worker: _machines_count(state, worker, ranks, epoch) for worker, ranks in state.layout}
    stages = before.checkpoint
    if readers:
        stages = at_step(_common_step(state, epoch))
    elif any(counts.values()):
        stages = checkpoint(counts, counts, after=stages, job=state.job)
    return Rest(stages, _packed(sorted(done - {0})), used_tokens)


def _common_step(state: State, epoch: int) -> int:
    """The first step that any rank needs."""
    begun_at = int(state.rests.get(epoch, Rest()).checkpoint or 0)
    return max(begun_at, min(it.first_step(epoch) for it in state.positions.values()))


def _machines_count(state: State, worker: str, ranks: int, epoch: int) -> int:
    """The first position in the worker's slice that any of its ranks needs."""
    return min(it + ranks * state.positions[rank_name(worker, it)].first_needed(epoch) for it in range(ranks))
