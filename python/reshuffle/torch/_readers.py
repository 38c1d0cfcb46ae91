"""Which of an `EpochLoader`'s iterators training reads from, and how far it has come."""

import json
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from typing import Any

from reshuffle.torch._passes import PEEK_BATCHES, is_repeat
from reshuffle.torch._steps import FirstStep


@dataclass(frozen=True)
class Position:
    """A loader's state. It is flat and always has every field, as torch.distributed.checkpoint needs."""

    epoch: int
    is_over: bool = False
    dataset: str = ""
    """The dataset's state in JSON. At either end of an epoch it has only the job, or is empty."""
    turn: int = 0
    """How many batches a replica on several machines has trained on beyond the dataset's state."""
    layout: str = ""
    """What fixes which batches those are."""

    @property
    def dataset_state(self) -> dict[str, Any]:
        return dict(json.loads(self.dataset or "{}"))

    @property
    def is_mid_epoch(self) -> bool:
        return "epoch" in self.dataset_state

    @property
    def is_at_step(self) -> bool:
        """Whether an optimizer's step led here, so that the loop which resumes will take steps too."""
        return "at_step" in self.dataset_state

    def at_step(self) -> "Position":
        return replace(self, dataset=json.dumps(self.dataset_state | {"at_step": True}))

    def with_loop_epoch(self, epoch: int) -> "Position":
        """Notes the epoch that the loop has come to, if batches of an earlier one have had no step."""
        if epoch <= self.epoch + self.is_over:
            return self
        return replace(self, dataset=json.dumps(self.dataset_state | {"loop_epoch": epoch}))

    def split_loop_epoch(self) -> tuple["Position", int]:
        """The position without that note, and the note's epoch or 0."""
        state = self.dataset_state
        epoch = state.pop("loop_epoch", 0)
        return replace(self, dataset=json.dumps(state)) if epoch else self, epoch


@dataclass(eq=False)
class Pass:
    """What there is to read of an epoch that the dataset has been set to."""

    turns: range
    """Numbers the batches from where the dataset starts. Only a replica on several machines skips any."""
    position_after: Callable[[int], Position]
    """Takes a number of those batches. It still holds when the dataset has moved on."""
    generation: int
    """The dataset's, which any later `set_epoch` changes."""


@dataclass(eq=False)
class Reader:
    """One iterator over a pass."""

    over: Pass
    taken: int = 0
    trained: int = 0
    """How many batches it had given at the last optimizer step that was put down to it."""
    has_read_since_step: bool = False
    is_open: bool = True
    has_run_out: bool = False

    @property
    def is_long(self) -> bool:
        """Whether it is known to be more than a peek."""
        return self.trained > 0 or self.taken > PEEK_BATCHES or self.has_run_out


class Readers:
    """Puts each optimizer step down to an iterator. The others are peeks, which move nothing.

    Until a step has been seen, or gradients wait for one, there is nothing to go by, so every batch
    counts that is no evident peek.

    Args:
        count_steps: Gives a number that changes with each step, or None if steps cannot be seen.
    """

    def __init__(self, count_steps: Callable[[], int | None]) -> None:
        self._sees_steps = False
        self._first_step: FirstStep | None = None
        self._count_steps = count_steps
        self._steps = count_steps()
        self._readers: list[Reader] = []  # the one that read last comes first
        self._trainer: Reader | None = None

    def expect_steps(self) -> None:
        """Counts no batch before the first step either."""
        self._look()
        self._sees_steps, self._first_step = self._steps is not None, None

    def clear(self) -> None:
        self._look()
        self._readers, self._trainer = [], None

    @contextmanager
    def open(self, over: Pass) -> Iterator[Reader]:
        self._look()
        self._look_for_first_step()
        if not self._sees_steps and not self.is_being_read(over):
            self._first_step = FirstStep()
        # Of an earlier pass, keep only what a step or a checkpoint may yet be about.
        self._readers = [it for it in self._readers if it.over is over or it is self._guess_trainer()]
        reader = Reader(over)
        try:
            yield reader
        finally:
            self._look()
            reader.is_open = False
            if reader in self._readers and not self._may_be_training(reader):
                self._readers.remove(reader)

    def count_batch(self, reader: Reader) -> None:
        self._look()
        reader.taken += 1
        reader.has_read_since_step = True
        self._readers = [reader, *(it for it in self._readers if it is not reader)]

    def position(self, accumulating: int) -> Position | None:
        """None if nothing has been trained on. `accumulating` batches are known not to have been."""
        self._look()
        self._look_for_first_step()
        if self._sees_steps:
            trainer = self._trainer
            return trainer.over.position_after(trainer.trained).at_step() if trainer else None
        reader = self._guess_trainer()
        return reader.over.position_after(max(reader.taken - accumulating, 0)) if reader else None

    def is_being_read(self, over: Pass) -> bool:
        return any(it.is_open and it.taken < len(over.turns) for it in self._of(over))

    def has_been_left(self, over: Pass) -> bool:
        """Whether the loop has finished the pass, and is not still at its last batch."""
        is_at_last_batch = any(it.is_open and it.taken == len(over.turns) for it in self._of(over))
        return self.has_finished(over) and not is_at_last_batch

    def has_begun(self, over: Pass) -> bool:
        return any(it.is_long for it in self._of(over))

    def has_finished(self, over: Pass) -> bool:
        readers, is_finished = self._of(over), False
        if any(it.trained and it.taken == len(over.turns) for it in readers):
            return True
        for reader in reversed(readers):
            if reader.taken == len(over.turns):
                is_finished |= reader.is_long or (not self._sees_steps and reader.taken > 1)
            elif reader.is_open and (reader.trained or is_finished):
                return False  # training's own pass goes on, around a look that reached the end
        return is_finished

    def is_repeat(self, reader: Reader) -> bool:
        """Whether training takes batches from this iterator that it has had from others."""
        others = [it for it in self._of(reader.over) if it is not reader]
        if self._sees_steps:
            # Allow a few trial steps, as to warm up a compiled model.
            return reader.trained > 0 and sum(it.trained for it in others) > PEEK_BATCHES
        earlier = [it.taken for it in others if it.is_long]
        return reader.taken >= PEEK_BATCHES and is_repeat(len(earlier), sum(earlier), len(reader.over.turns))

    def _of(self, over: Pass) -> list[Reader]:
        self._look()
        return [it for it in self._readers if it.over is over]

    def _may_be_training(self, reader: Reader) -> bool:
        return reader.is_open or reader.is_long or (not self._sees_steps and reader.taken > 1)

    def _guess_trainer(self) -> Reader | None:
        latest = (it for it in self._readers if it.over is self._readers[0].over)
        return max(latest, key=lambda it: (it.is_long and it.taken, it.is_open), default=None)

    def _look_for_first_step(self) -> None:
        if self._first_step and self._first_step.has_been_bypassed():
            self._sees_steps, self._first_step = False, None
        elif self._first_step and self._first_step.is_under_way():
            self._sees_steps = self._steps is not None

    def _look(self) -> None:
        """Takes in the steps since the last look. Comes before every change, so that their order is known."""
        steps, before = self._count_steps(), self._steps
        if steps == before:
            return
        candidates = [it for it in self._readers if it.has_read_since_step and (it.is_open or it.is_long)]
        # A step on none of these batches says nothing of the loop that reads them.
        self._steps, self._sees_steps = steps, steps is not None and (self._sees_steps or bool(candidates))
        if candidates:
            latest = (it for it in candidates if it.over is candidates[0].over)
            self._trainer = max(latest, key=lambda it: (it.trained > 0, it.is_open))
            self._trainer.trained, self._first_step = self._trainer.taken, None
        elif self._first_step:
            self._first_step.note_weights()
        for reader in self._readers:
            reader.has_read_since_step = False
