"""The training data for anything but training.

See journal/bugs/trainers/lightning-evaluated-on-the-training-loader.md.
"""

import copy
import json
import weakref
from collections.abc import Generator, Iterator
from contextlib import closing, suppress
from itertools import islice
from operator import itemgetter
from types import SimpleNamespace
from typing import Any

from lightning.fabric.utilities.data import sized_len
from lightning.pytorch import Trainer
from lightning.pytorch.trainer.connectors import data_connector
from torch.utils.data import BatchSampler, DataLoader, SequentialSampler

from reshuffle import EpochRepeated, Error, Slice, SliceExpired
from reshuffle._course import Course
from reshuffle._marks import PEEK_BATCHES, Mark, Stage, Staged
from reshuffle._position import Span
from reshuffle.lightning._loader import TrainerLoader
from reshuffle.lightning._steps import epochs_done
from reshuffle.torch import Dataset
from reshuffle.torch._batch_keys import Departures
from reshuffle.torch._checks.reads import ReadChecks
from reshuffle.torch._checks.stack import fetching_trainer
from reshuffle.torch._dataset import last_leases
from reshuffle.torch._discards import Discards
from reshuffle.torch._failures import Batches, Failure, attempts
from reshuffle.torch._group import has_process_group
from reshuffle.torch._lightning_length import limited
from reshuffle.torch._shared import Shared
from reshuffle.torch._spans import SpanReader
from reshuffle.torch._view import GlobalBatchSampler

NOT_FOR_TRAINING = (
    "train_dataloader() was called outside training, so this loader has no position and stays in one epoch. "
    "To train, call trainer.fit(model, datamodule=data). To evaluate, give any wrapper to loader.through()"
)

# The Trainers that have set up an evaluation. A wrapper may keep them from telling its loader.
_evaluators: weakref.WeakKeyDictionary[Trainer, None] = weakref.WeakKeyDictionary()


class EvaluationLoader:
    """Each pass reads the epoch that the job is in, from its start. It has no position."""

    batch_sampler = None  # Lightning expects one beside a `sampler`

    def __init__(
        self, loader: DataLoader[Any], trainer: Trainer | None, training: TrainerLoader | None
    ) -> None:
        self._loader, self.trainer, self._training = loader, trainer, training
        self.dataset: Any = loader.dataset
        self.batch_size = loader.batch_size
        self.sampler = SimpleNamespace(set_epoch=self._hear_of_pass)
        self._course = Course("")  # only to issue marks
        # Otherwise a wrapper's thread may be reading it for training.
        self._may_repeat, self._was_read = trainer is not None and trainer.state.stage is not None, False
        self._grouped_reader: SpanReader | None = None

    def __len__(self) -> int:
        reader = self._reader() if self._training is None else self._training._reader
        if self._held_slice() is None:
            return reader.epoch_batches
        return len(_from_the_start(self._loader)) * reader._machines

    def __iter__(self) -> Iterator[Any]:
        return map(itemgetter(0), self.marked())

    def marked(self) -> Iterator[tuple[Any, Mark]]:
        if fetching_trainer():
            raise Error(NOT_FOR_TRAINING)
        return Batches(self._read_pass())

    def through(self, *stages: Stage) -> Staged:
        return Staged(self, stages)

    def peek(self, batches: int = 1) -> list[Any]:
        return list(islice(self, batches))

    def _read_pass(self) -> Generator[Any, None, None]:
        reader = self._open()
        loader, view = _from_the_start(self._loader), self.dataset._view()
        turns, state = range(len(loader) * reader._machines), json.dumps(view.state(0))
        span = Span(state, 0, len(turns), reader.batch_size, reader._machines, reader.layout, view.part.epoch)
        replica = reader._replica
        with closing(
            replica.broadcast(loader, turns, reader.loop) if replica else attempts(loader)
        ) as batches:
            for number, batch in enumerate(batches, 1):
                if number == min(PEEK_BATCHES + 1, len(turns)) and not (self._may_repeat or _evaluator()):
                    if self._was_read and self.dataset._checks.is_on:
                        raise EpochRepeated(NOT_FOR_TRAINING)
                    self._was_read = True
                yield batch if isinstance(batch, Failure) else (batch, self._course.mark(span, number))

    def _reader(self) -> SpanReader:
        """A split model's has a process group of its own, since a thread may be reading in training's."""
        if self._training is not None and not self._training._reader._replica:
            return self._training._reader
        if self._grouped_reader is None:
            trainer = _evaluator() or self.trainer
            if not (trainer and has_process_group() and _is_split(trainer)):
                return SpanReader(self._loader, None)
            self._grouped_reader = SpanReader(self._loader, data_parallel_rank(trainer))
        return self._grouped_reader if has_process_group() else SpanReader(self._loader, None)

    def _fitter(self) -> Trainer | None:
        trainers = self.trainer, None if self._training is None else self._training.trainer, *_running()
        return next((it for it in trainers if it and is_fitting(it)), None)

    def _held_slice(self) -> Slice | None:
        """Once a fit trains, that is training's, whichever dataset has asked for it."""
        dataset, fitter = self.dataset, self._fitter()
        cursor = dataset._cursor.get()
        lease = last_leases.get(dataset._socket, cursor.lease)
        if not fitter or fitter.sanity_checking or lease % 2**64 == cursor.release:
            lease = cursor.lease
        if lease:
            with suppress(SliceExpired):
                part = Slice.reopen(dataset._socket, lease)
                if lease != cursor.lease:
                    dataset._part_from_other_ranks()
                    dataset._has_rounds = dataset._await_job().rounds > 1
                    dataset._resume(part, None, is_same_slice=False)
                return part
        return None

    def _open(self) -> SpanReader:
        """Asks for a whole epoch, unless the dataset holds one, or a fit is reading the rest of one."""
        reader, dataset, part, fitter = self._reader(), self.dataset, self._held_slice(), self._fitter()
        if part is None or (part.checkpoint and not fitter):
            job, loaded = dataset._await_job(), (dataset._loaded_state, dataset._loader_resumes)
            epoch = job.epoch or 0
            # A Trainer that goes on with no checkpoint may have counted an open epoch as done.
            if fitter and fitter.sanity_checking and (fitter.ckpt_path or not fitter.global_step):
                epoch = epochs_done(fitter)
            # The job's last epoch may have had other members.
            members = job.members if set(job.members) == set(dataset._ranks.by_worker or ()) else None
            dataset._loaded_state = dataset._resumed_from = None
            try:
                dataset._begin(epoch, None, False, members)
            finally:
                dataset._loaded_state, dataset._loader_resumes = loaded
        return reader

    def _hear_of_pass(self, _epoch: int) -> None:
        """A fit asks for its validation's length only once, but epochs may differ."""
        self._open()
        if self.trainer is None or not is_fitting(self.trainer):
            return
        loop, limit = self.trainer.fit_loop.epoch_loop.val_loop, self.trainer.limit_val_batches
        for index, loader in enumerate(
            loop._combined_loader.flattened if loop._combined_loader is not None else ()
        ):
            if getattr(loader, "sampler", None) is self.sampler and (length := sized_len(loader)) is not None:
                loop._max_batches[index] = limited(length, limit)


def for_evaluation(trainer: Trainer, function: Any, stage: Any, loader: object) -> object:
    """Takes the place of Lightning's `_process_dataloader`, which may be given `trainer.train_dataloader`."""
    _evaluators[trainer] = None
    inner = loader.loader if isinstance(loader, Staged) else loader
    if isinstance(inner, TrainerLoader | EvaluationLoader):
        own = EvaluationLoader(
            inner._loader, trainer, inner if isinstance(inner, TrainerLoader) else inner._training
        )
        loader = own.through(*loader._stages) if isinstance(loader, Staged) else own
    return data_connector._process_dataloader(trainer, function, stage, loader)


def _running() -> list[Trainer]:
    """A wrapper's thread may ask while one is added, so this goes through a copy."""
    return [it for ref in _evaluators.keyrefs() if (it := ref()) and not it.state.stopped]


def _evaluator() -> Trainer | None:
    return next((it for it in _running() if it.evaluating or it.sanity_checking or it.predicting), None)


def _is_split(trainer: Trainer) -> bool:
    ranks = trainer.world_size
    return bool((trainer.distributed_sampler_kwargs or {}).get("num_replicas", ranks) < ranks)


def is_fitting(trainer: Trainer) -> bool:
    return trainer.state.fn == "fit" and not trainer.state.stopped


def data_parallel_rank(trainer: Trainer) -> int | None:
    return (trainer.distributed_sampler_kwargs or {}).get("rank")


def _from_the_start(loader: DataLoader[Any]) -> DataLoader[Any]:
    """A copy that reads the same slice through a cursor of its own, so that training's indices stay."""
    assert isinstance(loader.dataset, Dataset), "a SpanReader has checked it"
    twin, dataset = copy.copy(loader), copy.copy(loader.dataset)
    dataset._cursor, dataset._departures = Shared(dataset._cursor.get()._replace(start=0)), Departures()
    dataset._checks = ReadChecks(dataset._cursor, is_on=False)
    # Training may yet need these samples. But only discards make room for the next round.
    dataset._discards = Discards() if dataset._discards and dataset._has_rounds else None
    sampler, batches = SequentialSampler(dataset), loader.batch_sampler
    if isinstance(batches, GlobalBatchSampler):
        batches = dataset.batch_sampler(batches.global_batch)
    else:
        batches = BatchSampler(sampler, loader.batch_size or 1, loader.drop_last)
    vars(twin).update(
        dataset=dataset, sampler=sampler, batch_sampler=batches, persistent_workers=False, _iterator=None
    )
    return twin
