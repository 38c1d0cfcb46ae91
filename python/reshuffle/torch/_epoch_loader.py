"""A DataLoader's batches, epoch after epoch, with a position that a checkpoint can hold."""

import copy
import json
import pickle
import weakref
from collections.abc import Callable, Generator, Iterator, Mapping
from contextlib import suppress
from dataclasses import asdict, dataclass
from itertools import islice
from typing import Any

from torch.utils.data import DataLoader, SequentialSampler
from torch.utils.weak import WeakIdKeyDictionary

from reshuffle import Error, StateMismatch
from reshuffle.torch import _state
from reshuffle.torch._checks import epoch_repeated
from reshuffle.torch._dataset import Dataset
from reshuffle.torch._extent import Extent, current_extent
from reshuffle.torch._failures import Batches, Failure, attempts
from reshuffle.torch._frameworks import EPOCH_LOADER
from reshuffle.torch._loader import Consumer, current_consumer
from reshuffle.torch._passes import PEEK_BATCHES
from reshuffle.torch._private import uncompiled
from reshuffle.torch._readers import Pass, Position, Reader, Readers
from reshuffle.torch._source import is_start_of_a_loop
from reshuffle.torch._steps import last_optimizer
from reshuffle.torch._stock_lightning import Resume, current_resume

# The optimizer that has trained on each dataset's epoch 0, while no later epoch has been read.
_trained_on_first_epoch: Any = WeakIdKeyDictionary()
# The same for any dataset of one job, worker and local rank, once that is most of the epoch and so no trial.
_trained_on_most_of_it: dict[tuple[str, str, int], Any] = {}


class EpochLoader:
    """Wraps the DataLoader of a `Dataset`. Each whole pass is the next epoch, and its state resumes exactly.

    It is no DataLoader itself, so frameworks do not divide it again. If a process group exists, making one is
    a collective call.

    Args:
        loader: With a `batch_size`, and no sampler or `shuffle`.
        dp_rank: This rank's data-parallel rank, under tensor or pipeline parallelism. Ranks with the same one
            get the same batches: one reads each batch, and broadcasts it.
    """

    def __init__(self, loader: DataLoader[Any], *, dp_rank: int | None = None) -> None:
        self.dataset, self.batch_size = _check_loader(loader)
        self._loader = loader
        self._replica = self.dataset.join_group(dp_rank)
        self._machines = len(self._replica.readers) if self._replica else 1
        self._job = self.dataset._await_job().id
        whole, short = divmod(self.dataset._whole_length(), self.batch_size)
        self._length = (whole + bool(short and not loader.drop_last)) * self._machines
        self._readers = Readers()
        self._samples = self._job, self.dataset._socket, self.dataset._ranks.local_rank
        earlier = _trained_on_most_of_it.get(self._samples)
        self._earlier_optimizer = _trained_on_first_epoch.pop(self.dataset, earlier)
        # Where a new iterator starts, and the position for as long as none has been trained on.
        self._start = self._settled = self._edge(0)
        self._pass: Pass | None = None
        self._loaded: Position | None = None
        # The epoch that a resumed loop had come to. Batches of an earlier one may still have had no step.
        self._loop_epoch = 0
        self._awaits_loop = False  # from a resume until a loop starts at `next_epoch`
        # Set if a framework's trainer leads. It tells that trainer's reads from a hook's.
        self._is_read_for_training: Callable[[], bool] | None = None
        self._first: _FirstBatches | None = None
        self._has_met_lightning = False

    @property
    def next_epoch(self) -> int:
        """The epoch that the next pass reads. After `load_state_dict`, where the training loop starts."""
        is_resuming = self._awaits_loop and (self._loop_epoch or self._position() == self._loaded)
        if is_resuming and is_start_of_a_loop("next_epoch"):
            has_only_peeked = self._readers.forget_peeks()
            self._undo_peek_beyond()
            at = self._position()
            if has_only_peeked and at == self._loaded and not at.is_over and at.epoch < self._start.epoch:
                self._move_to(at)
            # This loop has a pass to spare for batches that had no step, and may have no other.
            self._loop_epoch, self._awaits_loop = 0, False
        epoch = self._next_epoch()
        return max(epoch, self._loop_epoch)

    @next_epoch.setter
    def next_epoch(self, epoch: int) -> None:
        self.set_epoch(epoch)

    def __len__(self) -> int:
        """The batches in a whole epoch, also when a resume leaves fewer."""
        return self._length

    def set_epoch(self, epoch: int) -> None:
        """Makes the next pass read this epoch. Needed only to jump, or after a pass that stopped early.

        The dataset's `set_epoch` does the same. After `load_state_dict`, the saved epoch goes on from the
        saved batch.
        """
        self.dataset._take_asked_epoch()
        self._earlier_optimizer = None
        self._move_past_finished()
        if epoch == self._loop_epoch and (self._start.epoch < epoch or self._has_only_peeked_beyond()):
            return
        self._loop_epoch = 0
        if epoch == self._start.epoch:
            if self._pass and self._readers.has_begun(self._pass):
                self._move_to(self._start)
            elif self._is_led:
                self._settled = self._start  # a state may be from the end of the epoch before
        elif self._loaded and epoch == self._loaded.epoch and self._position() == self._loaded:
            self._move_to(self._loaded)
        else:
            self._move_to(self._edge(epoch))

    def next_pass_length(self) -> int:
        """How many batches the next pass has. Waits for its epoch, so every rank must call it."""
        self._undo_peek_beyond()
        current = self._open()
        current.is_counted = True
        self._provide_for_peeks(current)
        return self._length_from(current)

    def __iter__(self) -> Iterator[Any]:
        return Batches(self._next_pass())

    def _next_pass(self) -> Generator[Any, None, None]:
        # A generator, so that nothing waits for an epoch before its first batch is wanted.
        self._undo_peek_beyond()
        self._move_past_finished(current_consumer())
        if not (self._is_led or self._has_met_lightning) and (resume := current_resume(self._job)):
            self._meet(resume)
        epoch = self._next_epoch()
        yield from self._rest_of_epoch()
        # Batches that had had no step lead the pass of the epoch that the loop had come to.
        while epoch < self._loop_epoch:
            self._move_past_finished(current_consumer())
            if self._start.epoch != (epoch := epoch + 1):
                return
            yield from self._rest_of_epoch()

    def _meet(self, resume: Resume) -> None:
        """Lightning names no epoch to this loader, and loads its state only now and then."""
        is_untold = self._loaded is None and self._start == self._edge(0)
        if is_untold and not resume.batches and resume.epoch_batches <= self._length:
            if self.dataset._checks and resume.epoch_batches == self._length:
                resume.check_nothing_is_skipped()
            self.set_epoch(resume.epoch)
        rest = self._length_from(self._open())
        if self.dataset._checks:
            resume.check(self._start.epoch, rest, self._length)
        self._has_met_lightning = True

    def _rest_of_epoch(self) -> Iterator[Any]:
        current = self._open()
        if not current.turns:
            self._move_past()
            return
        batches = self._batches(current)
        is_short = len(current.turns) <= PEEK_BATCHES and not self._is_led
        extent = current_extent(self, len(current.turns)) if is_short else Extent.UNKNOWN
        with self._readers.open(current, extent) as reader:
            for _ in current.turns:
                self._check_may_go_on(reader)
                try:
                    batch = next(batches)
                except StopIteration as stop:
                    raise Error(
                        f"the DataLoader ended after {reader.taken} of {len(current.turns)} batches; "
                        "look for a StopIteration in its collate_fn or in the dataset's __getitem__"
                    ) from stop
                if isinstance(batch, Failure):
                    self._readers.count_failure(reader)
                else:
                    self._readers.count_batch(reader, batch)
                yield batch
            reader.has_run_out = True

    @uncompiled
    def state_dict(self) -> dict[str, Any]:
        """The position after the batches that have reached the weights. One rank's serves for all.

        Those are the ones that the loop had worked on by the last step of a PyTorch optimizer, and not any
        that a wrapper has fetched ahead. In a loop with no optimizer they are all that have been handed out.
        """
        self._catch_up()
        if self._is_led:
            return asdict(self._position())
        if self.dataset._checks and self._readers.is_fetched_by_a_thread():
            raise Error(
                "a thread fetches this loader's batches ahead of the loop, so the loader cannot know which "
                "have been trained on. To fix it, leave reading ahead to the DataLoader's num_workers, or "
                "save dataset.state_dict(consumed=N) in place of the loader's state"
            )
        return asdict(self._state())

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Makes the next pass go on from there. With `Dataset(elastic=True)`, also on other machines."""
        position, loop_epoch = Position(**state).split_loop_epoch()
        _state.check_job(position.dataset_state, self._job)
        if position.turn and position.layout != self._layout():
            raise StateMismatch(
                f"the state was saved when only {position.turn} of a replica's machines had had their turn, "
                "so it needs the same machines and batch size; resume from a step that is a multiple of a "
                "replica's machines, or set the state's \"turn\" to 0 to train on those batches again"
            )
        self.dataset._take_asked_epoch()
        self._load(position, loop_epoch)

    def _load(self, position: Position, loop_epoch: int) -> None:
        """Leaves the dataset alone, since in a pickle that began with it, it is still empty."""
        self._move_to(position)
        self._loaded, self._earlier_optimizer, self._loop_epoch = position, None, loop_epoch
        self._awaits_loop = True
        if position.is_at_step:
            self._readers.expect_steps()
        if position.is_over:
            self._start = self._edge(position.epoch + 1)

    def __getstate__(self) -> dict[str, Any]:
        """A copy has the position, and none of the iterators."""
        self._catch_up()
        state = None if self._is_led else self._state()
        self._move_past_finished()
        fresh = {"_readers": Readers(), "_pass": None, "_earlier_optimizer": None, "_first": None}
        return self.__dict__ | fresh | {"_settled": self._position(), "_to_load": state}

    def __setstate__(self, fields: dict[str, Any]) -> None:
        self.__dict__.update(fields)
        if (state := self.__dict__.pop("_to_load", None)) and state != self._edge(self._start.epoch):
            self._load(*state.split_loop_epoch())
            if fields["_start"].is_over:  # the loop has named that epoch, and has its empty pass to come
                self._start = fields["_start"]

    def _state(self) -> Position:
        if (epoch := self._readers.epoch_in_use()) is None:
            epoch = self._start.epoch + (self._pass is not None and self._readers.has_been_left(self._pass))
        return self._position().with_loop_epoch(max(epoch, self._loop_epoch))

    def _follow(self, count_own_steps: Callable[[], int], is_read_for_training: Callable[[], bool]) -> None:
        """Hands the epoch to a framework's trainer, which counts its own steps and calls `set_epoch`."""
        self._readers, self._is_read_for_training = Readers(count_own_steps), is_read_for_training

    @property
    def _is_led(self) -> bool:
        return self._is_read_for_training is not None

    def _accumulating(self) -> int:
        """How many of the latest batches are known to be waiting for a step."""
        return 0

    def _most_batches(self) -> int | None:
        """After how many batches a whole epoch ends, if that is early."""
        return None

    def _length_from(self, current: Pass) -> int:
        whole = self._most_batches() or self._length
        return len(current.turns) + max(self._loop_epoch - self._start.epoch, 0) * whole

    def _next_epoch(self) -> int:
        self._catch_up()
        return self._start.epoch + self._has_finished()

    def _has_only_peeked_beyond(self) -> bool:
        """Whether a peek has gone through the batches that lead a resumed pass, and into its own epoch."""
        if not (self._loaded and self._pass and self._loaded.epoch < self._start.epoch == self._loop_epoch):
            return False
        return (
            not self._is_led
            and self._position() == self._loaded
            and self._readers.has_only_peeked(self._pass)
        )

    def _undo_peek_beyond(self) -> None:
        self._catch_up()
        if self._loaded and self._has_only_peeked_beyond():
            self._move_to(self._loaded)

    def _position(self) -> Position:
        return self._readers.position(self._accumulating()) or self._settled

    def _edge(self, epoch: int, *, is_over: bool = False) -> Position:
        return Position(epoch, is_over, json.dumps({"job": self._job}))

    def _layout(self) -> str:
        return json.dumps({"batch_size": self.batch_size, "workers": self._replica and self._replica.layout})

    def _move_to(self, start: Position) -> None:
        self._readers.clear()
        self._start, self._settled, self._pass = start, start, None

    def _move_past(self) -> None:
        """Leaves the position as it is, since the last batches may still be waiting for their step."""
        self._settled = self._position()
        # A loaded state that no step has moved still holds for its epoch: the pass may have been a peek.
        if self._start.is_over or self._start != self._settled:
            self._loaded = None
        self._start, self._pass = self._edge(self._start.epoch + 1), None

    def _has_finished(self, consumer: Consumer | None = None) -> bool:
        return (
            not self._is_led and self._pass is not None and self._readers.has_finished(self._pass, consumer)
        )

    def _move_past_finished(self, consumer: Consumer | None = None) -> None:
        if self._has_finished(consumer):
            self._move_past()

    def _catch_up(self) -> None:
        """Takes in an epoch that the program has given to the dataset itself."""
        if self._is_led or (epoch := self.dataset._take_asked_epoch()) is None:
            return
        if self._loaded and epoch < self._loaded.epoch and self._position() == self._loaded:
            raise StateMismatch(
                f"the loader's state is in epoch {self._loaded.epoch}, but the dataset was then set to epoch "
                f"{epoch}; start the loop at loader.next_epoch, or call loader.set_epoch({epoch}) to go back"
            )
        self.set_epoch(epoch)

    def _open(self) -> Pass:
        """The next pass. One that stopped early is not left behind, so that a peek costs no epoch."""
        self._catch_up()
        self._move_past_finished()
        start = self._start
        if (asked := self.dataset._take_asked_epoch()) not in (None, start.epoch):
            raise Error(
                f"the trainer is in epoch {start.epoch}, but the dataset was set to epoch {asked}; "
                "remove that call of set_epoch(), since the trainer makes its own"
            )
        if self._pass and self._pass.generation == self.dataset._generation:
            return self._pass
        if start.is_over:
            self._pass = Pass(range(0), lambda _: start, self.dataset._generation)
            return self._pass
        state_after = self.dataset._begin(start.epoch, start.dataset_state if start.is_mid_epoch else None)
        turns = range(start.turn, len(self._loader) * self._machines)
        if (most := self._most_batches()) is not None:
            turns = turns[: max(most - (self._length - len(turns)), 0)]

        def position_after(batches: int) -> Position:
            if batches == len(turns):
                return self._edge(start.epoch, is_over=True)
            # The dataset's state has one count for all ranks, so it covers whole rounds of turns.
            rounds, turn = divmod(turns[batches], self._machines)
            state = state_after(rounds * self.batch_size)
            if not (turn or state["start"] or state["checkpoint"]):
                return self._edge(start.epoch)
            return Position(start.epoch, False, json.dumps(state), turn, self._layout() if turn else "")

        self._pass = Pass(turns, position_after, self.dataset._generation)
        # The dataset may have been given a state of its own.
        if not start.is_mid_epoch and (first := position_after(0)).is_mid_epoch:
            self._start = self._settled = first
        return self._pass

    def _provide_for_peeks(self, current: Pass) -> None:
        """Gives a replica's ranks the first batches beforehand, since a trainer's hook may peek on one."""
        if not (self._replica and self._is_led and current.turns) or self._first_of(current):
            return
        loader, rest = _apart(self._loader), None
        if not loader.num_workers:
            loader.collate_fn = _put_off
        first = list(self._replica.broadcast(loader, current.turns[:PEEK_BATCHES]))
        if any(isinstance(it, _Uncollated) and it.samples is None for it in first):
            # Only batches can be sent. Training goes on from these, so that no sample is collated twice.
            first = list(islice(rest := self._read(current), PEEK_BATCHES))
        pickled = [pickle.dumps(it) for it in first]
        self._first = _FirstBatches(current.position_after(0), pickled, rest, current.generation)

    def _first_of(self, current: Pass) -> "_FirstBatches | None":
        return self._first if self._first and self._first.start == current.position_after(0) else None

    def _batches(self, current: Pass) -> Iterator[Any]:
        if is_training := self._replica and self._is_read_for_training and self._is_read_for_training():
            self._provide_for_peeks(current)
        if (first := self._first_of(current)) and (first.rest or not is_training):
            return self._look(current, first)
        return self._read(current)

    def _look(self, current: Pass, first: "_FirstBatches") -> Iterator[Any]:
        """Needs no other rank for as long as it is a peek."""
        for it in map(pickle.loads, first.batches):
            yield self._loader.collate_fn(pickle.loads(it.samples)) if isinstance(it, _Uncollated) else it
        rest, first.rest = first.rest, None
        if rest is None or first.generation != current.generation:
            rest = islice(self._read(current), len(first.batches), None)
        yield from rest

    def _read(self, current: Pass) -> Iterator[Any]:
        loader = self._loader
        # Such a loader has one iterator, which a peek would send back to the start under training's feet.
        if loader.persistent_workers and self._readers.is_being_read(current):
            loader = _apart(loader)
        return self._replica.broadcast(loader, current.turns) if self._replica else attempts(loader)

    def _check_may_go_on(self, reader: Reader) -> None:
        if reader.over is not self._pass or reader.over.generation != self.dataset._generation:
            raise Error(
                "the epoch was set, or a state was loaded, in the middle of this pass; "
                "make a new iterator after that"
            )
        if not self.dataset._checks:
            return
        if self._readers.is_repeat(reader):
            raise epoch_repeated(self._start.epoch, EPOCH_LOADER.to_set_epoch)
        # A new loader starts at epoch 0. That is right for a new model, and a repeat for the same one.
        if self._start.epoch:
            _trained_on_first_epoch.pop(self.dataset, None)
            _trained_on_most_of_it.pop(self._samples, None)
        elif reader.trained and (optimizer := last_optimizer()):
            if self._earlier_optimizer and self._earlier_optimizer() is optimizer:
                raise epoch_repeated(
                    0, "keep one loader for all epochs, or call set_epoch(epoch) on each new one"
                )
            if reader.trained > PEEK_BATCHES:
                _trained_on_first_epoch[self.dataset] = weakref.ref(optimizer)
                if 2 * reader.trained > self._length:
                    _trained_on_most_of_it[self._samples] = weakref.ref(optimizer)


@dataclass
class _FirstBatches:
    """What each rank of a replica keeps for peeks."""

    start: Position
    batches: list[bytes]
    rest: Iterator[Any] | None
    """Goes on after them, if the readers' own `collate_fn` has had their samples."""
    generation: int


@dataclass
class _Uncollated:
    samples: Any
    """Pickled, or None if they cannot be."""


def _put_off(samples: Any) -> _Uncollated:
    """Leaves collating to a peek that may never come, since a packer would carry samples on into training."""
    with suppress(Exception):
        return _Uncollated(pickle.dumps(samples))
    return _Uncollated(None)


def _apart(loader: DataLoader[Any]) -> DataLoader[Any]:
    """A copy that shares no persistent processes."""
    loader = copy.copy(loader)
    loader._iterator = None
    return loader


def _check_loader(loader: DataLoader[Any]) -> tuple[Dataset[Any], int]:
    """The loader's dataset and batch size. Raises unless a count of its batches says which samples remain."""
    dataset = loader.dataset
    if not isinstance(dataset, Dataset):
        raise TypeError(
            f"the loader must read a reshuffle.torch.Dataset, not a {type(dataset).__name__}; "
            "use its transform, or a subclass, in place of a wrapper"
        )
    if dataset.tail == "uneven":
        raise ValueError('all ranks must take the same number of steps, so use tail="pad" or "drop"')
    is_in_order = isinstance(loader.sampler, SequentialSampler) and getattr(loader, "in_order", True)
    if loader.batch_size is None or not is_in_order:
        raise ValueError(
            "give the DataLoader a batch_size, and no sampler, shuffle=True or in_order=False; "
            "the dataset is already shuffled and divided"
        )
    return dataset, loader.batch_size
