"""Holds what ranks have trained on to the model.

`reshuffle show` only proposes an order. That must pass the model, and stay as it is under every later line.
"""

import math
from collections import Counter
from typing import NamedTuple

from .model import EPOCH_STEPS, READERS, Line, Steps, check_order
from .plan import BUFFER, Plan, is_bad, shape_of, tokens_of


class Batch(NamedTuple):
    """What all ranks have trained on at once."""

    parts: list[list[str]]
    """Each rank's keys, or under `pack` its tokens as KEY+N."""
    at: float
    """When the first rank had its part."""
    epochs: list[int]
    """Under a stream, each rank's."""
    skipped: int


class Past(NamedTuple):
    """What has reached a model's weights."""

    line: Line
    optimizer_steps: int = 0
    begun: int = 0
    steps: int = 0
    """Of the readers. A stream has `batches` instead."""
    batches: tuple[Batch, ...] = ()


class Takedown(NamedTuple):
    keys: list[str]
    confirmed_at: float


class Judge:
    def __init__(self, sources: dict[str, list[str]], *, has_bad_samples: bool) -> None:
        self.sources = sources
        """With any that may be added."""
        self.bad = {key for keys in sources.values() for key in keys if has_bad_samples and is_bad(key)}
        self.takedowns: list[Takedown] = []
        self._epochs: dict[str, Steps] = {}
        self._order: Steps = []

    def accept_order(self, line: Line, order: Steps) -> None:
        check_order(line, order, self.sources)
        for epoch in range(len(order) // EPOCH_STEPS):
            steps = order[epoch * EPOCH_STEPS :][:EPOCH_STEPS]
            way = repr([sorted(it.items()) for it in line.rows_through(epoch)])
            assert self._epochs.setdefault(way, steps) == steps, f"a later mix has changed epoch {epoch}"
        self._order = order

    def check_refusal(self, saved: Past, line: Line, refusals: list[str | None]) -> bool:
        """Whether the ranks were right to refuse the checkpoint. Each has its message, or None."""
        if line.loads(saved.line, saved.begun):
            assert not any(refusals), f"a sound line was refused: {refusals}"
            return False
        for refusal in refusals:
            assert refusal, f"a checkpoint that has begun {saved.begun} epochs of {saved.line} was loaded"
            named = Line.of_flags(refusal.split("`")[1])
            assert named.as_rows() == saved.line.as_rows(), f"it names other mixes: {refusal}"
            assert f"at @{max(saved.begun, 1)}ep" in refusal, refusal
        return True

    def pasts(self, start: Past, plan: Plan, batches: list[Batch], launched_at: float) -> list[Past]:
        """Judges a launch's batches, and returns the past after each."""
        pasts, asked_after = [start], {}
        for number, batch in enumerate(batches):
            past = pasts[-1]
            epoch = max(batch.epochs) if plan.is_stream else past.steps // EPOCH_STEPS
            for it in range(epoch + 1):
                asked_after.setdefault(it, batches[number - 1].at if number else launched_at)
            past = past._replace(begun=max(past.begun, epoch + 1))
            if plan.is_stream:
                past = past._replace(batches=(*past.batches, batch))
                self._check_stream(past, plan, asked_after, launched_at)
            else:
                end = min(past.steps + plan.batch_steps, (epoch + 1) * EPOCH_STEPS)
                self._check_global_batch(range(past.steps, end), plan, batch, asked_after[epoch])
                past = past._replace(steps=end)
            pasts.append(past)
        return pasts[1:]

    def _gone_by(self, time: float) -> set[str]:
        return self.bad.union(*(it.keys for it in self.takedowns if it.confirmed_at < time))

    def _may_be_gone(self) -> set[str]:
        return self._gone_by(math.inf)

    def _check_global_batch(self, steps: range, plan: Plan, batch: Batch, asked_after: float) -> None:
        due = Counter(key for it in steps for key in self._order[it])
        got, where = Counter(key for part in batch.parts for key in part), f"in steps {steps}"
        assert not (back := got.keys() & self._gone_by(asked_after)), f"{back} must not come {where}"
        assert not (lost := (due - got).keys() - self._may_be_gone()), f"{lost} are missing {where}"
        empty = len(steps) * READERS - (due & got).total()
        replaced = sum(due[it] for it in self.bad) * (plan.on_error == "replace")
        repeats = got - due
        assert repeats.total() <= (replaced if plan.has_sampler else empty), f"{repeats} are extra {where}"
        assert repeats.keys() <= self._due(steps.start // EPOCH_STEPS + 1, steps.start // EPOCH_STEPS).keys()
        if not (plan.has_sampler or plan.on_error == "skip"):
            assert got.total() == len(steps) * READERS, f"the batch is short {where}"

    def _check_stream(
        self, past: Past, plan: Plan, asked_after: dict[int, float], launched_at: float
    ) -> None:
        batch, packs = past.batches[-1], plan.way == "pack"
        uses = Counter(piece for it in past.batches for part in it.parts for piece in part)
        due = self._due(past.begun)
        for piece in (piece for part in batch.parts for piece in part):
            key = piece.partition("+")[0]
            assert uses[piece] <= due[key], f"{piece} comes once too often by epoch {past.begun - 1}"
            assert key not in self._gone_by(launched_at), f"{key} must not come"
            if bound := [epoch for epoch, at in asked_after.items() if key in self._gone_by(at)]:
                assert uses[piece] <= self._due(min(bound))[key], f"{key} must not come in epoch {min(bound)}"
        assert packs or all(len({*map(shape_of, it)}) == 1 for it in batch.parts), "a group has two shapes"
        # Each batch takes the oldest sample that a rank holds, and a resume may give one rank all of those.
        if len(past.batches) > (delay := 2 if packs else BUFFER):
            through = min(epoch for it in past.batches[-delay - 1 :] for epoch in it.epochs)
            pieces_of = tokens_of if packs else lambda key: [key]
            owed = self._due(through).items()
            lost = Counter({key: times - min(uses[it] for it in pieces_of(key)) for key, times in owed})
            lost = Counter({key: it for key, it in (+lost).items() if key not in self._may_be_gone()})
            assert lost.total() <= batch.skipped, f"{lost} are missing from the epochs before {through}"

    def _due(self, end_epoch: int, first_epoch: int = 0) -> Counter[str]:
        steps = self._order[first_epoch * EPOCH_STEPS : end_epoch * EPOCH_STEPS]
        return Counter(key for step in steps for key in step)
