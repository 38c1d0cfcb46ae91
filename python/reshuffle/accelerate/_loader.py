"""The loader that `reshuffle.accelerate.prepare` returns, and its place in the accelerator's checkpoints."""

from collections.abc import Callable, Generator, Iterator, Mapping
from contextlib import closing
from dataclasses import replace
from functools import cached_property, wraps
from pathlib import Path
from types import MethodType
from typing import Any, NoReturn

from accelerate import Accelerator, DistributedType
from accelerate.data_loader import DataLoaderStateMixin
from accelerate.utils import load, send_to_device
from torch.utils.data import DataLoader

from reshuffle import Error, PositionUnknown, StateMismatch
from reshuffle._as_saved import require_as_saved
from reshuffle._iterators import Guarded
from reshuffle._marks import PEEK_BATCHES, Mark, Stage, Staged, Tally
from reshuffle._pass import Event, Pass, Reading
from reshuffle._position import Position, Saved, Span, is_loader_state
from reshuffle.accelerate._weights import checksums
from reshuffle.torch._framework_loader import FrameworkLoader, has_gradients, lost_counts

# In a checkpoint: the loaders whose loop had yet to show that one step is all that a batch has.
AT_FIRST_STEP = "reshuffle_at_first_step"


class _PassState(DataLoaderStateMixin):  # type: ignore[misc]
    # Keeps the mixin from counting padding that `gather_for_metrics` would cut off: there is none.
    _drop_last = True


class _NeedsNoSkip(Error, AttributeError):
    """An `AttributeError`, so that `getattr` with a default still finds nothing."""


def announced(
    accelerator: Accelerator, batches: Iterator[Any], is_last: Callable[[int], bool]
) -> Generator[Any, None, None]:
    """Tells Accelerate which batch is the last. Each iterator has its own state, so a peek changes none."""
    state = _PassState()
    state.gradient_state = accelerator.gradient_state
    try:
        for number, batch in enumerate(batches, 1):
            # Accelerate asks the iterator that began last, which may be a peek's that is still open.
            state.end()
            state.begin()
            state.end_of_dataloader = is_last(number)
            yield batch
    finally:
        state.end()


def on_device(accelerator: Accelerator, batches: Iterator[Any]) -> Generator[Any, None, None]:
    for batch in batches:
        if accelerator.device_placement:
            batch = send_to_device(batch, accelerator.device, accelerator.non_blocking)
        yield batch


def _call_after(
    owner: Any, name: str, then: Callable[[Any], None], first: Callable[[], None] | None = None
) -> None:
    """Wraps a method of one object. It stays a bound method, as schedulers and pickle need."""
    own = vars(owner).get(name)

    @wraps(getattr(owner, name))
    def method(self: Any, *arguments: Any, **options: Any) -> Any:
        if first:
            first()
        result = (own or MethodType(getattr(type(self), name), self))(*arguments, **options)
        then(self)
        return result

    setattr(owner, name, MethodType(method, owner))


class Slots:
    """The one object that an accelerator saves for all of our loaders. It tells them of its steps too."""

    def __init__(self, accelerator: Accelerator) -> None:
        self.accelerator = accelerator
        self.loaders: dict[str, PreparedLoader] = {}
        # While a checkpoint of 0.1.0 or 0.2.0 loads, its states. It has a file for each loader.
        self._unnamed: list[dict[str, Any]] = []
        accelerator.register_for_checkpointing(self)
        accelerator.register_load_state_pre_hook(self._before_load)
        _call_after(accelerator, "backward", self._on_backward, first=self._check_counts)

    @classmethod
    def of(cls, accelerator: Accelerator) -> "Slots":
        return next((it for it in accelerator._custom_objects if isinstance(it, cls)), None) or cls(
            accelerator
        )

    def state_dict(self) -> dict[str, Any]:
        states = {name: loader.state_dict() for name, loader in self.loaders.items()}
        unproven = [name for name, loader in self.loaders.items() if loader.rests_on_first_step()]
        return {"reshuffle": states, AT_FIRST_STEP: unproven}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._register_at([self.accelerator._custom_objects.index(self)])
        states = (
            self._name(self._unnamed or [state]) if is_loader_state(state) else state.get("reshuffle", {})
        )
        if states.keys() != self.loaders.keys():
            if len(states) == len(self.loaders) == 1:  # another first mix is another job, and so another name
                (loader,), (saved,) = self.loaders.values(), map(Saved.parse, states.values())
                loader.dataset._check_mixes(saved.stamp, saved.epochs_begun)
            raise StateMismatch(
                f"the checkpoint has the loaders {sorted(states)}, but {sorted(self.loaders)} are prepared. "
                "Prepare the same ones before load_state(). A loader's name is its job, unless you give one"
            )
        for name, loader in self.loaders.items():
            loader.load_state_dict(
                loader.at_last_step(states[name]) if is_loader_state(state) else states[name]
            )
        for name in states.keys() - state.get(AT_FIRST_STEP, states):
            self.loaders[name].resumes_first_step = False

    def watch_optimizers(self) -> None:
        for optimizer in self.accelerator._optimizers:
            if vars(optimizer).get("_reshuffle_slots") != id(self):
                optimizer._reshuffle_slots = id(self)
                _call_after(optimizer, "step", self._on_step)

    def _check_counts(self) -> None:
        """Also before a backward pass, since another rank may save as soon as this one has joined that."""
        has_new_batch = any(it._unworked() or it._strays for it in self.loaders.values())
        for loader in self.loaders.values():
            loader.check_count(has_new_batch=has_new_batch)

    def _on_backward(self, accelerator: Accelerator) -> None:
        self.watch_optimizers()
        self._check_counts()
        for loader in self.loaders.values():
            loader.on_backward()
        if accelerator.distributed_type == DistributedType.DEEPSPEED:  # which steps within `backward`
            for optimizer in accelerator._optimizers:
                self._on_step(optimizer)

    def _on_step(self, optimizer: Any) -> None:
        if self.accelerator.sync_gradients:
            for loader in self.loaders.values():
                loader.on_step(optimizer)

    def _before_load(self, _models: object, folder: str) -> None:
        """Accelerate loads a checkpoint only into as many objects as it has files."""
        self._unnamed, files = [], len(list(Path(folder).glob("custom_checkpoint_*.pkl")))
        if files != len(self.accelerator._custom_objects):
            paths = (Path(folder, f"custom_checkpoint_{index}.pkl") for index in range(files))
            states = (load(it, map_location="cpu", weights_only=False) for it in paths)
            if ours := {index: it for index, it in enumerate(states) if is_loader_state(it)}:
                self._unnamed = list(ours.values())
                self._register_at(list(ours))

    def _register_at(self, indices: list[int]) -> None:
        registered = [it for it in self.accelerator._custom_objects if it is not self]
        for index in indices:
            registered.insert(index, self)
        self.accelerator._custom_objects = registered

    def _name(self, states: list[dict[str, Any]]) -> dict[str, Any]:
        """Gives each job's loaders the last of its states. The earlier ones are those of failed tries."""
        named, left = {}, list(reversed(states))
        for name, loader in reversed(self.loaders.items()):
            jobs = [Position(**it).dataset_state.get("job", loader._job) for it in left]
            if loader._job in jobs:
                named[name] = left.pop(jobs.index(loader._job))
        return named


class _PreparedStages(Staged):
    def __iter__(self) -> Any:
        self.loader.stages = self
        return Guarded(self.loader.watched(super().__iter__(), self.tally))


class PreparedLoader(FrameworkLoader):
    """Commits the batch of the last `accelerator.backward`, once every prepared optimizer has stepped.

    It knows that batch for as long as the loop takes just one between two backward passes.
    """

    _to_commit = (
        "call loader.commit(n) after the optimizer's step, in `for n, batch in enumerate(loader, 1)`, with "
        "ahead=True behind a prefetcher. Only a loop that gives each batch to accelerator.backward() before "
        "it takes the next, and steps all prepared optimizers together, can do without"
    )
    _to_load = "pass prepare(accelerator, loader, untrained=k)"

    def __init__(self, loader: DataLoader[Any], slots: Slots, dp_rank: int, untrained: int | None) -> None:
        super().__init__(loader, dp_rank, untrained)
        self._slots, self._accelerator = slots, slots.accelerator
        self.stages: Staged | None = None
        """Those through which it was last read."""
        self._lost_counts, self._has_lost_count = lost_counts(self), False
        self._has_stepped = False
        self.resumes_first_step = False
        """Whether the loaded checkpoint may have been saved while `may_owe_steps` held."""
        # How many batches have had a step of all optimizers, since it was made or loaded.
        self._steps = 0
        self._forget_batches()

    @cached_property  # which a program may set
    def batch_sampler(self) -> NoReturn:
        raise _NeedsNoSkip(
            "this loader has no batch_sampler. If you call skip_first_batches(), remove that call, since "
            "load_state() has already moved the loader to the saved batch"
        )

    def _forget_batches(self) -> None:
        # Training's iterator, and its count and mark at the last backward pass.
        self._tally: Tally[Mark] | None = None
        self._count = 0
        self._mark: Mark | None = None
        # Since that pass: the iterators that have handed out batches, and the most that a dropped one had.
        self._moved: list[Tally[Mark]] = []
        self._strays = 0
        self._run_out: Tally[Mark] | None = None
        self._stepped: set[int] = set()
        self._has_gradients = self._is_step_due = False
        # Checksums of the weights from before the first batch, until an optimizer has stepped.
        self._first_weights: dict[int, int] = {}

    def load_state_dict(self, state: Mapping[str, Any], *, untrained: int | None = None) -> None:
        super().load_state_dict(state, untrained=untrained)
        self._forget_batches()
        # Only a note beside the state can say that it is from no first step. 0.3.0 saved no such note.
        saved = Saved.parse(state)
        has_begun = saved.position.is_mid_epoch or saved.position.is_over
        self._steps, self.resumes_first_step = 0, has_begun and not saved.untold
        # Accelerate has restored its count of the accumulated batches, but their gradients are gone.
        self._accelerator.step -= self._accelerator.step % self._accelerator.gradient_accumulation_steps

    def at_last_step(self, old: dict[str, Any]) -> dict[str, Any]:
        """0.1.0 saved all that had been read. Accelerate's count lacks how many batches a step then had."""
        position = Position(**old)
        counted, each = self._accelerator.step, self._accelerator.gradient_accumulation_steps
        if not (counted and position.is_mid_epoch) or "at_step" in position.dataset_state:
            return old
        if not (waiting := counted % each) and self._untrained is None:
            require_as_saved(
                f"how many of its last {counted} batches had had no step",
                f"it was saved with gradient_accumulation_steps={each} too",
                f"give that number as k: {self._to_load}",
                PositionUnknown,
            )
            return old
        if self._untrained is None:
            raise PositionUnknown(
                "an earlier version saved this checkpoint after all batches that had been read. Say how many "
                f"of those had had no step: {self._to_load}. With the same accumulation, k is {waiting}"
            )
        reader = self._reader
        read, beyond = divmod(position.dataset_state["start"], reader.batch_size)
        rounds, turn = divmod(
            max(read * reader._machines + position.turn - self._untrained, 0), reader._machines
        )
        earlier = position.at_sample(rounds * reader.batch_size + beyond)
        return Saved(replace(earlier, turn=turn, layout=reader.layout if turn else "")).as_dict()

    def through(self, *stages: Stage) -> Staged:
        return _PreparedStages(self, stages)

    def watched(self, batches: Iterator[Any], tally: Tally[Mark]) -> Generator[Any, None, None]:
        def is_last(_: int) -> bool:
            return bool(tally.last and tally.last.is_last)

        self._slots.watch_optimizers()
        if not (self._has_stepped or self._program_commits):
            self._first_weights = self._weights() | self._first_weights
        try:
            with closing(announced(self._accelerator, batches, is_last)) as source:
                for batch in source:
                    self._moved = [*(it for it in self._moved if it is not tally), tally]
                    yield batch
        except GeneratorExit:
            if tally is not self._tally and tally in self._moved:
                self._moved = [it for it in self._moved if it is not tally]
                self._strays = max(self._strays, tally.count)
            raise
        self._run_out = tally
        # The loop has caught the errors of the last batches, and has stepped on all before them.
        is_clean = not (self._unworked() or self._has_gradients or self._has_lost_count)
        has_failures = isinstance(tally, Reading) and tally.attempts > tally.count
        if is_clean and has_failures and self._course.is_told and (end := self._course.end_mark()):
            self._commit(end)

    def check_count(self, *, has_new_batch: bool) -> None:
        if moved := self._unworked():
            self._trainings_among(moved)
        elif not (has_new_batch or self._has_gradients) and self._tally not in (None, self._run_out):
            is_first_batch = self.may_owe_steps()
            self._lose_count()  # a batch has several steps, so the first does not cover it
            if self.resumes_first_step and is_first_batch and self._untrained != 0:
                raise PositionUnknown(
                    "this loop takes several steps on a batch, but the checkpoint may be from a run's very "
                    "first step, and counts that batch as done. If so, lose nothing by starting where that "
                    "run did, one step earlier, with loader.commit(0, ahead=True) before the loop and "
                    "loader.commit(n) after each batch's last step. To go on after that batch instead, pass "
                    "prepare(accelerator, loader, untrained=0)"
                )

    def may_owe_steps(self) -> bool:
        """Whether only this run's first step says that its batch is done. A second may yet follow."""
        return self._steps == 1 and not (self._program_commits or self._has_lost_count or self._unworked())

    def rests_on_first_step(self) -> bool:
        """Whether `may_owe_steps` holds, or did in the loaded checkpoint, which has had no step since."""
        return self.may_owe_steps() or (self.resumes_first_step and not self._course.commits.latest)

    def _trainings_among(self, moved: dict[Tally[Mark], int]) -> Tally[Mark]:
        """The other iterators are peeks that are still open. Loses count unless it has moved by one batch."""
        tally = self._tally if self._tally in moved else list(moved)[-1]
        assert tally, "it is one of those that have moved"
        if moved[tally] > 1 or len({it.first.epoch for it in moved if it.first}) > 1:
            self._lose_count()
        return tally

    def on_backward(self) -> None:
        if moved := self._unworked():
            tally = self._trainings_among(moved)
            if self._is_step_due and not (self._has_stepped or self._program_commits):
                self._doubt()
            self._tally, self._count, self._mark = tally, tally.count, tally.last
        elif self._strays:
            self._mark = None
        if moved or self._strays:
            self._stepped, self._has_gradients = set(), True
            self._is_step_due = self._accelerator.sync_gradients
        self._moved, self._strays = [], 0
        self._may_gather, self._program_has_committed_step = True, False

    def _lose_count(self) -> None:
        if not self._has_lost_count:
            self._has_lost_count = True
            self._lost_counts.add()

    def on_step(self, optimizer: Any) -> None:
        self._stepped.add(id(optimizer))
        is_whole = self._stepped >= set(map(id, self._accelerator._optimizers))
        self._has_stepped = True
        if self._has_gradients:
            self._see_step(self._mark if is_whole and not self._has_lost_count else None)
            self._has_gradients = not is_whole
            self._steps += is_whole
        elif self._unworked() or self._strays:
            self._see_step(None)

    def _unworked(self) -> dict[Tally[Mark], int]:
        """How many batches each iterator has handed out since the last backward pass or jump."""
        counts = {it: it.count - self._count * (it is self._tally) for it in self._moved}
        issuer = self._course.commits.issuer
        return {it: count for it, count in counts.items() if count and it.first and it.first.issuer == issuer}

    def _may_have_missed_steps(self) -> bool:
        """Whether batches have gone by that may have been trained on, or passed over, out of sight."""
        unworked, optimizers = self._unworked(), self._accelerator._optimizers
        if self._run_out in unworked or max(unworked.values(), default=0) > 1 or self._lost_counts.has():
            return True
        if self._has_stepped or not (unworked or self._strays or self._has_gradients):
            return False
        if not optimizers or self._strays > PEEK_BATCHES:
            return True
        # No step has yet shown that the prepared optimizers are what changes the weights.
        if any(self._first_weights.get(weight, now) != now for weight, now in self._weights().items()):
            return True
        if self._is_step_due:
            return bool(unworked) or not has_gradients(optimizers)
        return not self._has_gradients and has_gradients(optimizers)

    def _weights(self) -> dict[int, int]:
        groups = [group["params"] for it in self._accelerator._optimizers for group in it.param_groups]
        groups += [model.parameters() for model in self._accelerator._models]
        return checksums({weight for group in groups for weight in group})

    def _saved(self) -> Saved:
        untold = not self._program_commits and self._may_have_missed_steps() and self._course.untold()
        return untold or super()._saved()

    def end_epoch(self) -> None:
        super().end_epoch()
        self._forget_batches()

    def _as_given(self) -> Any:
        return self.stages or self

    def _mark_in_hand(self) -> Mark:
        return (self.stages.tally.last if self.stages else None) or super()._mark_in_hand()

    def _read_pass(self, reading: Reading) -> Generator[Any, None, None]:
        with closing(super()._read_pass(reading)) as batches:
            yield from batches if reading.is_marked and self.stages else self.watched(batches, reading)

    def _attempts(self, span: Span) -> Generator[Any, None, None]:
        with closing(super()._attempts(span)) as batches:
            for batch in on_device(self._accelerator, batches):
                self._check_has_slot()
                yield batch

    def _open_pass(self) -> Pass:
        self._check_has_slot()
        if self._has_gradients and not self._unworked() and has_gradients(self._accelerator._optimizers):
            self._course.current.meet(Event.NO_LOOK)  # its batches wait for a step
        return super()._open_pass()

    def _check_has_slot(self) -> None:
        if self not in self._slots.loaders.values():
            raise Error(
                "a later prepare() has taken this loader's place in the checkpoints. To keep both loaders, "
                'give each a name: prepare(accelerator, loader, name="...")'
            )
