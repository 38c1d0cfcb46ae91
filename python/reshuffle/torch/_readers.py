"""Which of an `EpochLoader`'s iterators training reads from, and how far it has come."""

import json
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from typing import Any

import torch

from reshuffle.torch._extent import Extent
from reshuffle.torch._lead import Lead
from reshuffle.torch._loader import Consumer, current_consumer, current_place
from reshuffle.torch._pace import Pace
from reshuffle.torch._passes import IDLE_PASSES, PEEK_BATCHES, is_repeat
from reshuffle.torch._steps import (
    WORK_LOCK,
    FirstStep,
    Work,
    has_other_ranks,
    have_overflowed,
    last_gradients,
    step_watch,
)
from reshuffle.torch._threads import Handover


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
    is_counted: bool = False
    """Whether the program has asked for its length."""

    @property
    def epoch(self) -> int:
        return self.position_after(0).epoch


@dataclass(eq=False)
class Reader:
    """One iterator over a pass."""

    over: Pass
    consumer: Consumer
    pace: Pace
    extent: Extent
    """Known only of a pass that is no longer than a peek."""
    before: "Reader | None" = None
    """The last epoch's, if a wrapper went on from it while it held batches. They share a pace."""
    offset: int = 0
    """How many batches the pace had counted before this iterator's first."""
    taken: int = 0
    failed: list[int] = field(default_factory=list)
    """The numbers of those that raised. The loop has passed over them, and the pace never saw them."""
    trained: int = 0
    """How many of its batches the loop had worked on at the last optimizer step that was put down to it."""
    steps: int = 0
    """How often that number has risen. One update may be several steps, of optimizers or of their groups."""
    has_read_since_step: bool = False
    is_open: bool = True
    has_run_out: bool = False
    has_worked_since_end: bool = False
    has_left_gradients: bool = False
    """Whether the optimizer showed any as it ran out, or behind a thread while they accumulated."""
    place: int | None = None
    """Where the program read it, unless that was under `no_grad`."""
    thread: threading.Thread = field(default_factory=threading.current_thread)
    handover: Handover = field(default_factory=Handover)

    @property
    def is_long(self) -> bool:
        """Whether it is known to be more than a peek."""
        return self.trained > 0 or self.taken > PEEK_BATCHES or self.has_run_out or self._is_worked_through

    @property
    def has_read_on(self) -> bool:
        """Whether it has read more than a warm-up does, or has worked in a loop that would have."""
        return self.taken > PEEK_BATCHES or (self.extent is Extent.WHOLE and self.pace.has_worked)

    @property
    def _is_worked_through(self) -> bool:
        """Whether each batch of the pass has had a backward pass. A single one may have been a warm-up's."""
        has_all = self.taken == len(self.over.turns) and (self.taken > 1 or self.over.is_counted)
        return has_all and self.pace.passes >= self.taken - len(self.failed)

    @property
    def has_left_its_loop(self) -> bool:
        """Whether it has run out in a `for` statement of the loop's own, which then holds no more batches."""
        return self.has_run_out and self.consumer.is_loop and not self.has_worked_since_end

    @property
    def may_hold_batches(self) -> bool:
        return self.pace.may_hold_batches and not self.has_left_its_loop and self.trained < self.taken

    def was_cut_short(self) -> bool:
        """Whether it was dropped by an exception, or before the backward pass of its latest batch."""
        return sys.exc_info()[0] is not None or (self.pace.passes > 0 and self.pace.has_new_batches)

    def in_use(self) -> tuple["Reader", int]:
        """The iterator whose batches the loop has come to, and how many of them it has worked on."""
        reader = self
        while reader.before and self.pace.used <= reader.offset:
            reader = reader.before
        batches = self.pace.used - reader.offset
        for number in reader.failed:
            batches += number <= batches
        return reader, min(batches, reader.taken)

    def without_last(self, batches: int, last: int) -> int:
        """How many of so many batches come before the `last` ones that did not raise.

        Leaves out one that has only just raised, since its error may be ending the run.
        """
        if self.failed[-1:] == [batches - 1] and batches == self.taken and not self.has_run_out:
            batches -= 1
        before = batches - last
        for number in reversed(self.failed):
            before -= before <= number < batches
        return max(before, 0)


class Readers:
    """Puts each optimizer step down to an iterator. The others are peeks, which move nothing.

    If the loop takes no steps there is nothing to go by, so every batch counts that is no evident peek.

    Args:
        count_own_steps: Gives a number that changes with each step of a framework's own loop.
    """

    def __init__(self, count_own_steps: Callable[[], int] | None = None) -> None:
        self._count_own_steps = count_own_steps
        self._sees_steps = count_own_steps is not None
        self._has_stepped = self._has_backward = False
        self._first_step: FirstStep | None = None
        self._work = self._see_work()
        self._readers: list[Reader] = []  # the one that read last comes first
        self._trainer: Reader | None = None
        self._last_stepped_on: Reader | None = None
        self._has_read_on = False  # further than a peek or a warm-up does, since `clear`
        # What a wrapper holds back from a framework's own loop, and the iterator that it reads.
        self._lead: Lead | None = None
        self._wrapped: Reader | None = None

    def expect_wrapper(self, lead: Lead) -> None:
        """A framework's loop is about to begin a pass, and will call `hand_over` with each batch of it."""
        with WORK_LOCK:
            self._look()
            self._lead, self._wrapped = lead, None

    def hand_over(self, batches: list[object]) -> None:
        with WORK_LOCK:
            self._look()
            if self._lead:
                self._lead.hand_over(batches)

    def is_lead_unknown(self) -> bool:
        """Whether the last step was in mid-pass, behind a thread whose batches cannot be followed."""
        self._look()
        if not (self._lead and (reader := self._wrapped) and reader is self._trainer):
            return False
        return self._lead.is_unknown

    def end_wrapper(self) -> None:
        """Batches that it has passed over wait for no step, unless one that it has handed over does."""
        with WORK_LOCK:
            self._look()
            if not (self._lead and (reader := self._wrapped)):
                return
            held = self._lead.held
            self._lead.end(has_run_out=reader.has_run_out)
            has_stepped = reader is self._trainer and reader.pace.used == reader.pace.taken - held
            if has_stepped and reader.has_run_out and not self._lead.is_early:
                reader.trained, reader.pace.used = reader.taken, reader.pace.taken

    def see_work(self, losses: Iterable[Any] | None) -> None:
        for reader in self._readers:
            pace = reader.pace
            pace.held.see_work(losses, is_open=reader.is_open, passes=pace.passes, steps=pace.rounds)
            if losses is not None:
                reader.handover.see_backward()
                if self._is_beside_the_loop(reader) and step_watch().is_accumulating:
                    reader.has_left_gradients = reader.has_left_gradients or bool(last_gradients())
        if self._first_step and losses is not None:
            self._first_step.note_backward(losses)

    def expect_steps(self) -> None:
        """Counts no batch before the first step either."""
        self._look()
        self._sees_steps = self._work.steps is not None

    def clear(self) -> None:
        self._look()
        self._readers, self._trainer, self._has_read_on = [], None, False

    def forget_peeks(self) -> bool:
        """Before the loop starts, a few batches with no step were a peek or a warm-up, also the last.

        Returns whether nothing else has been read, of any pass.
        """
        self._look()
        if not self._sees_steps or self._trainer:
            return False
        done = [it for it in self._readers if it.has_left_its_loop or it.pace.passes >= it.taken]
        self._readers = [it for it in self._readers if it not in done or it.has_read_on]
        return not (self._has_read_on or any(it.is_open or it.may_hold_batches for it in self._readers))

    @contextmanager
    def open(self, over: Pass, extent: Extent) -> Iterator[Reader]:
        self._look()
        self._look_for_first_step()
        if not self._count_own_steps:
            with WORK_LOCK:
                step_watch().observers.add(self)
        if not (self._has_stepped or self._count_own_steps or self._first_step_is_watched(over)):
            self._first_step = FirstStep()
        reader = Reader(over, current_consumer(), Pace(self._usual_pace()), extent)
        if self._readers and _goes_on(last := self._readers[0], reader):
            reader.pace, reader.before, reader.offset = last.pace, last, last.pace.taken
            last.in_use()[0].before = None
        self._note_if_wrapped(reader)
        # Of an earlier pass, keep only what a step or a checkpoint may yet be about.
        kept = (it for it in self._readers if it.over is over or it is self._guess_trainer())
        self._readers = [it for it in kept if not (it.over is over and self._is_peek_at_all(it))]
        try:
            yield reader
        finally:
            self._look()
            reader.is_open = False
            self._has_read_on |= reader in self._readers and reader.has_read_on
            if reader.has_run_out:
                reader.consumer = current_consumer()
                if not self._is_beside_the_loop(reader):
                    reader.pace.run_out()
                reader.has_left_gradients |= reader.trained < reader.taken and bool(last_gradients())
                if reader in self._readers and self._is_evaluation(reader):
                    self._trainer, reader.trained = reader, reader.taken
            if reader in self._readers and not self._may_be_training(reader):
                self._readers.remove(reader)

    def count_batch(self, reader: Reader, batch: object) -> None:
        with WORK_LOCK:
            self._look()
            reader.taken += 1
            reader.pace.taken += 1
            if not self._count_own_steps:
                reader.pace.held.add(batch)
            elif self._lead and reader is self._wrapped:
                self._lead.add(batch)
            if reader.taken == PEEK_BATCHES and torch.is_grad_enabled():
                reader.place = current_place()
            reader.has_read_since_step, reader.thread = True, threading.current_thread()
            if reader.taken >= len(reader.over.turns) - 1 and self._is_beside_the_loop(reader):
                reader.handover.add(batch)
            self._readers = [reader, *(it for it in self._readers if it is not reader)]

    def count_failure(self, reader: Reader) -> None:
        with WORK_LOCK:
            self._look()
            reader.failed.append(reader.taken)
            reader.taken += 1
            self._readers = [reader, *(it for it in self._readers if it is not reader)]

    def position(self, accumulating: int) -> Position | None:
        """None if nothing has been trained on. `accumulating` batches are known not to have been."""
        self._look()
        self._look_for_first_step()
        if self._sees_steps:
            trainer = self._trainer
            if trainer and (self._has_dropped_its_last(trainer) or self._has_had_all_of_a_threads(trainer)):
                trainer.trained = trainer.taken
            return trainer.over.position_after(self._stepped_on(trainer)).at_step() if trainer else None
        reader = self._guess_trainer()
        if reader is None or self._awaits_work(reader):
            return None
        if (
            self._is_paced()
            and not reader.has_run_out
            and self._first_step
            and self._first_step.may_step_on_copies()
        ):
            return None
        # Updates by hand follow their backward pass at once.
        reader, batches = reader.in_use() if self._is_paced() else (reader, reader.taken)
        return reader.over.position_after(reader.without_last(batches, accumulating))

    def epoch_in_use(self) -> int | None:
        """That of the batches which a wrapper still holds, if it may hold any."""
        self._look()
        reader = self._guess_trainer()
        if not (reader and reader.may_hold_batches):
            return None
        if self._sees_steps or self._is_paced() or self._awaits_work(reader):
            return reader.in_use()[0].over.epoch
        return None

    def is_fetched_by_a_thread(self) -> bool:
        """Whether one has run ahead of the loop, by a number of batches that nothing shows."""
        self._look()
        reader = self._guess_trainer()
        if reader is None or reader.thread in (threading.current_thread(), step_watch().last_thread):
            return False
        pace = reader.pace
        if self._count_own_steps or (pace.is_in_lockstep and (pace.has_worked or pace.taken == 1)):
            return False
        if self._sees_steps and (not self._trainer or self._has_had_all_of_a_threads(reader)):
            return False
        return not (reader.has_run_out and (pace.passes or pace.rounds) % max(pace.taken, 1) == 0)

    def is_being_read(self, over: Pass) -> bool:
        return any(it.is_open and it.taken < len(over.turns) for it in self._of(over))

    def has_been_left(self, over: Pass) -> bool:
        """Whether the loop has finished the pass, and is not still at its last batch."""
        at_last_batch = (it for it in self._of(over) if it.taken == len(over.turns) and not it.has_run_out)
        return self.has_finished(over) and not any(it.is_open or it.was_cut_short() for it in at_last_batch)

    def has_begun(self, over: Pass) -> bool:
        return any(it.is_long for it in self._of(over))

    def has_only_peeked(self, over: Pass) -> bool:
        """Whether the loop has worked on no batch, and taken only a few of this pass."""
        return not self.has_begun(over) and not any(it.pace.has_worked for it in self._readers)

    def has_finished(self, over: Pass, consumer: Consumer | None = None) -> bool:
        """`consumer` is the code that is about to begin another pass, if any is."""
        going_on = [it for it in self._of(over) if it.consumer == consumer and it.extent is not Extent.PEEK]
        readers = [it for it in self._of(over) if it in going_on or not self._is_peek_at_all(it)]
        if any(it.trained and it.taken == len(over.turns) for it in readers):
            return True
        is_finished = False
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
        earlier = [it for it in others if it.is_long]
        idle = [it for it in earlier if it.place == reader.place and not it.pace.has_worked]
        if (
            reader.place
            and not reader.pace.has_worked
            and len(idle) >= IDLE_PASSES
            and reader.taken > PEEK_BATCHES
        ):
            return True
        read = sum(it.taken for it in earlier)
        return reader.taken >= PEEK_BATCHES and is_repeat(len(earlier), read, len(reader.over.turns))

    def _note_if_wrapped(self, reader: Reader) -> None:
        """The wrapper's is the last that is opened before it hands over a batch, or goes on from that one."""
        with WORK_LOCK:
            last = self._wrapped
            if last and last.has_run_out and last.over is not reader.over:
                self._wrapped = reader
            elif self._lead and not self._lead.has_handed_over:
                self._lead.restart()
                self._wrapped = reader

    def _of(self, over: Pass) -> list[Reader]:
        self._look()
        return [it for it in self._readers if it.over is over]

    def _may_be_training(self, reader: Reader) -> bool:
        return reader.is_open or reader.is_long or (not self._sees_steps and reader.taken > 1)

    def _is_peek_at_all(self, reader: Reader) -> bool:
        """Whether a call such as `list` has taken the few batches of a pass, and no work has followed.

        Or a `for` statement that is written for no more, and no step has.
        """
        if reader.extent is Extent.PEEK and self._sees_steps and not (reader.is_open or reader.trained):
            return True
        consumer = reader.consumer
        is_idle = self._sees_steps and not reader.pace.has_worked and not self._count_own_steps
        is_call = not (consumer.is_for_statement or consumer.is_generator)
        return is_idle and is_call and reader.has_run_out and reader.taken <= PEEK_BATCHES

    def _is_evaluation(self, reader: Reader) -> bool:
        """Whether a pass has had no work, and was not merely fetched ahead."""
        if not self._has_backward or reader.pace.has_worked or reader.taken <= PEEK_BATCHES:
            return False
        if self.is_being_read(reader.over):
            return False
        last = self._last_stepped_on
        is_again = last is not None and last.has_run_out and last.over.epoch == reader.over.epoch
        return is_again or not torch.is_grad_enabled()

    def _has_dropped_its_last(self, reader: Reader) -> bool:
        """Whether a pass has just ended with batches that had no step, and that wait for none."""
        pace, is_latest = reader.pace, self._is_latest(reader)
        if not (reader.has_run_out and reader.trained < reader.taken and is_latest and pace.passes):
            return False
        if self._work.passes == self._work.passes_at_step:
            return pace.works_on_each_batch and not (has_other_ranks() and self._is_beside_the_loop(reader))
        if (gradients := last_gradients()) is None or reader.may_hold_batches or pace.has_new_batches:
            return False
        # Under ZeRO none show while they accumulate.
        steps_on_most = 2 * reader.steps > reader.taken
        if gradients:
            return steps_on_most and have_overflowed(gradients)
        return reader.has_left_gradients or steps_on_most

    def _is_latest(self, reader: Reader) -> bool:
        """Whether no other pass has been read since. The one before may still be listed."""
        return all(it.over is reader.over for it in self._readers[:1])

    def _is_beside_the_loop(self, reader: Reader) -> bool:
        """Whether it is read on another thread than that which works."""
        return not self._count_own_steps and reader.thread is not step_watch().working_thread

    def _has_had_all_of_a_threads(self, reader: Reader) -> bool:
        """Whether the loop has got the last batch that a thread fetched, and no gradients wait."""
        if has_other_ranks():
            return False
        is_latest = reader is self._trainer and self._is_latest(reader)
        has_stepped = self._work.passes == self._work.passes_at_step
        return reader.has_run_out and is_latest and has_stepped and reader.handover.is_complete()

    def _stepped_on(self, reader: Reader) -> int:
        """A thread's lead is unknown at a step. After its pass, the backward passes since then show it."""
        pace, waiting = reader.pace, self._work.passes - self._work.passes_at_step
        if not (reader.has_run_out and self._is_latest(reader) and self._is_beside_the_loop(reader)):
            return reader.trained
        if not (waiting and pace.passes) or pace.passes % max(pace.taken, 1) or last_gradients() == []:
            return reader.trained
        batches = waiting * pace.taken // pace.passes
        return min(reader.trained, reader.without_last(reader.taken, batches))

    def _guess_trainer(self) -> Reader | None:
        latest = (it for it in self._readers if it.over is self._readers[0].over)
        return max(latest, key=lambda it: (it.is_long and it.taken, it.is_open), default=None)

    def _first_step_is_watched(self, over: Pass) -> bool:
        return self._first_step is not None and (self._sees_steps or self.is_being_read(over))

    def _usual_pace(self) -> Pace | None:
        return self._last_stepped_on.pace if self._last_stepped_on else None

    def _is_paced(self) -> bool:
        return self._has_backward and self._work.steps is not None

    def _awaits_work(self, reader: Reader) -> bool:
        """Whether the first backward pass on this iterator's batches is yet to come."""
        if reader.pace.has_worked or not (reader.is_open or reader.may_hold_batches):
            return False
        # A loop that has an optimizer and goes through many batches with no work is not using it.
        is_held = reader.is_open and not reader.consumer.is_loop and reader.pace.held.may_hold()
        is_early = (reader.taken <= PEEK_BATCHES or is_held) and torch.is_grad_enabled()
        return self._is_paced() or bool(is_early and self._first_step and self._first_step.has_optimizer())

    def _look_for_first_step(self) -> None:
        if self._first_step and self._first_step.has_been_bypassed():
            self._sees_steps, self._first_step = False, None
        elif self._first_step and self._first_step.has_gradients():
            self._sees_steps = self._work.steps is not None

    def _see_work(self) -> Work:
        return Work(self._count_own_steps()) if self._count_own_steps else step_watch().work()

    def _look(self) -> None:
        """Takes in the work since the last look. Comes before every change, so that their order is known."""
        with WORK_LOCK:
            before, now = self._work, self._see_work()
            self._work, passes = now, before.passes
            if now.steps != before.steps:
                passes = max(now.passes_at_step, passes)
                is_bare = passes == before.passes == before.passes_at_step
                is_one_step = now.updates <= before.updates + 1
                self._add_work(passes - before.passes, now.rounds - before.rounds, is_bare, is_one_step)
                self._add_step()
            if now.passes > passes:
                self._add_work(now.passes - passes, 0)

    def _add_work(self, passes: int, rounds: int, is_bare: bool = False, is_one_step: bool = True) -> None:
        """A step that `is_bare` has had no backward pass, and is itself the work on the latest batches."""
        seen: list[Pace] = []
        for it in self._readers:
            it.has_worked_since_end = not it.is_open
            if it.pace in seen:
                continue
            seen.append(it.pace)
            self._has_backward |= passes > 0
            if self._count_own_steps:
                is_wrapped = self._wrapped is not None and it.pace is self._wrapped.pace
                it.pace.used = max(it.pace.taken - (self._lead.held if self._lead and is_wrapped else 0), 0)
            elif passes or is_bare or not (self._has_backward and it.pace.has_new_batches):
                is_at_end = it.taken == len(it.over.turns)
                it.pace.add_work(
                    passes, rounds, is_at_end=is_at_end, is_closed=not it.is_open, is_one_step=is_one_step
                )

    def _add_step(self) -> None:
        read = (it for it in self._readers if it.has_read_since_step or self._has_gone_on(it))
        candidates = [it for it in read if it.is_open or it.is_long]
        if self._wrapped and self._is_known_to_be_trained_on(self._wrapped):
            candidates = [self._wrapped]
        # A step on none of these batches says nothing of the loop that reads them.
        self._sees_steps = self._work.steps is not None and (self._sees_steps or bool(candidates))
        if candidates:
            latest = (it for it in candidates if it.over is candidates[0].over)
            reader = max(latest, key=lambda it: (it.trained > 0 or it.before is not None, it.is_open))
            self._trainer, trained = reader.in_use()
            self._trainer.steps += trained > self._trainer.trained
            self._trainer.trained, self._last_stepped_on = trained, reader
            self._has_stepped, self._first_step = True, None
        elif self._first_step:
            self._first_step.note_weights()
        for it in self._readers:
            it.has_read_since_step = False

    def _is_known_to_be_trained_on(self, wrapped: Reader) -> bool:
        """Otherwise a peek through the same wrapper might be taken for it, since that reads on as well."""
        has_more = wrapped.is_open or (wrapped.has_run_out and wrapped.trained < wrapped.taken)
        return has_more and wrapped in self._readers and bool(self._lead and self._lead.has_handed_over)

    def _has_gone_on(self, reader: Reader) -> bool:
        """Whether the loop has worked on more of its batches since the last step, as on a wrapper's last."""
        is_dropped = not reader.is_open and reader.taken < len(reader.over.turns)
        if is_dropped or reader.pace is not self._usual_pace():
            return False
        in_use, batches = reader.in_use()
        return batches > in_use.trained


def _goes_on(last: Reader, reader: Reader) -> bool:
    """Whether a wrapper has come to the end of one pass, and gone straight on to the next to fill up."""
    is_straight_on = last.has_run_out and not last.has_worked_since_end and last.over is not reader.over
    may_be_training = last.pace.has_worked or last.taken <= PEEK_BATCHES
    return is_straight_on and may_be_training and last.may_hold_batches and last.consumer == reader.consumer
