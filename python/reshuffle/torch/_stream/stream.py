"""Batches without end, with a position that the training loop commits."""

import operator
import os
import threading
import time
import warnings
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from contextlib import ExitStack, closing
from dataclasses import replace
from functools import partial
from typing import Any, Literal

from torch.utils.data import get_worker_info

from reshuffle import DividedTwice, EpochRepeated, Error, PositionUnknown, StateMismatch, StreamMark, Worker
from reshuffle._iterators import Guarded
from reshuffle._marks import checked_pair
from reshuffle._stages import through
from reshuffle.torch._checks.advice import OPT_OUT
from reshuffle.torch._checks.stack import current_loader
from reshuffle.torch._dataset import Dataset
from reshuffle.torch._state import check_job
from reshuffle.torch._stream.board import Group
from reshuffle.torch._stream.elastic import Fingerprints, rests_of
from reshuffle.torch._stream.epochs import Epochs, Start
from reshuffle.torch._stream.laggards import Meetings, StandIns
from reshuffle.torch._stream.ledger import TO_COMMIT, After, Ledger
from reshuffle.torch._stream.source import Source, Transforms
from reshuffle.torch._stream.stand_in import StandIn
from reshuffle.torch._stream.state import Drawn, EpochOrder, Position, Rest, State, rank_name

AFTER_AN_ERROR = (
    "make a new iterator, which begins at the last commit. To pass over samples on which the transform "
    'raises, make the dataset with on_error="skip"'
)


class Stream:
    """This rank's samples, epoch after epoch without end, made into batches by stages.

    Ranks may use samples at different rates, and so be in neighbouring epochs. Each sample comes once an
    epoch, whatever the dataset's `tail`. Every iterator begins at the last `commit`. If a process group
    exists, making a stream is a collective call.

    Args:
        dataset: Do not call its `set_epoch`, or give it to a DataLoader too. Unless its `on_error` is
            "raise", bad samples are skipped.
        stages: Such as `reshuffle.pack`, `bucket` or `group`. One of your own maps an iterator of
            `(item, mark)` pairs to another: a filter drops pairs, and a merger keeps the last mark.
        num_workers: How many processes run the dataset's transform. The batches do not depend on it.
        laggards: What happens to a rank that falls a whole epoch behind. "raise" raises `FellBehind`.
            "skip" leaves out the rest of its epoch; every rank must then take equally many batches.
            The default is "raise", but under `--mix` you must choose.
        spill_dir: Where a rank keeps the rest of its epoch once another has begun the next. By default that
            is in memory, of which a machine's ranks use at most a quarter.
    """

    _gathered: State | None
    _epochs: Epochs | None
    _meetings: Meetings | None

    def __init__(
        self,
        dataset: Dataset[Any],
        *stages: Callable[[Iterator[tuple[Any, Any]]], Iterable[tuple[Any, Any]]],
        num_workers: int = 0,
        # Lets ranks whose rates differ for good train on. Off, since the slow ones then lose samples. Turn it
        # on if machines have unequal ranks or batches. See journal/ranks-in-neighbouring-epochs.md.
        laggards: Literal["raise", "skip"] | None = None,
        # Holds rests that are too large for memory. Off, since it takes disk beyond the worker's `--disk`.
        # Turn it on if a rank raises for want of room. See journal/ranks-in-neighbouring-epochs.md.
        spill_dir: str | os.PathLike[str] | None = None,
    ) -> None:
        _check_arguments(dataset, stages, num_workers, laggards, spill_dir)
        self.dataset = dataset
        self._stages, self._num_workers, self._skips = stages, num_workers, laggards == "skip"
        self._spill_dir = None if spill_dir is None else os.path.abspath(spill_dir)
        dataset._learn_ranks(None)
        self._job, self._worker = dataset._await_job(), dataset._await(Worker.name)
        if dataset._schedule().mixes and laggards is None:
            raise ValueError(
                "under --mix, epochs are short and cannot be lengthened later, so say what happens to a rank "
                'that falls a whole one behind: Stream(..., laggards="skip") lets it leave samples out, and '
                'suits packing; laggards="raise" stops training with FellBehind. See docs/mixes.md'
            )
        self._rank = rank_name(self._worker, dataset._ranks.local_rank)
        self._group = Group(dataset._group, self._worker, dataset._ranks)
        self._group.guessed_ranks = len(self._job.members) if dataset._guesses_rank() else None
        self._ledger, self._stand_ins = Ledger(Position(), is_told=False), StandIns()
        self._begin_at(Position(), {}, {})
        ranks = dict(self._layout()).values()
        if self._job.corpus_samples < len(ranks) * max(ranks):
            raise Error(f"the corpus has {self._job.corpus_samples} samples, too few to give each rank one")

    def __setstate__(self, state: dict[str, Any]) -> None:
        """Adds what a stream that 0.4.0 has pickled lacks."""
        self.__dict__.update({"_stand_ins": StandIns()} | state)

    def __iter__(self) -> Iterator[Any]:
        return Guarded((batch for batch, _ in self._pairs()), AFTER_AN_ERROR)

    def marked(self) -> Iterator[tuple[Any, StreamMark]]:
        """The batches as `(batch, mark)` pairs. A filter drops a pair, and a merger keeps the last mark."""
        return Guarded(self._pairs(), AFTER_AN_ERROR)

    def _pairs(self) -> Generator[tuple[Any, StreamMark], None, None]:
        self._group.check()
        if self.dataset._checks.is_on:
            _check_reader()
        epochs, start = self._open(), self._ledger.position
        cut = replace(start.cut(), may_repeat=self._may_repeat, rules_out_mergers=self._divides_old_cut)
        cut.has_pack = bool(cut.draws) or any(it.used_tokens for it in self._rests.values())
        source = Source(epochs, start, cut, partial(self.dataset._bad.record, self.dataset._ranks.local_rank))
        self._ledger.begin(source)
        transforms = Transforms(
            self.dataset._checked_item, self._num_workers, f"{self._rank} {start.batches}"
        )
        with ExitStack() as stack:
            samples = stack.enter_context(closing(source.pairs(transforms)))
            batches: Iterator[tuple[Any, StreamMark]]
            batches = through(samples, self._stages)
            batches = stack.enter_context(closing(self._batches(epochs, source, batches)))
            if self._meetings:
                batches = stack.enter_context(closing(stand_in := StandIn(batches, self._meetings)))
                epochs.on_idle = stand_in.look
            for batch, mark in batches:
                if source is not self._ledger.source:
                    raise _overtaken()
                self._ledger.handed_out.add(After(source, mark))
                if not self._ledger.is_told:
                    self._gathered = None
                yield batch, mark

    def commit(self, at: int | StreamMark, *, ahead: bool = False) -> None:
        """Says that a batch, and all before it, are wholly done with. Call it after the optimizer's step.

        Args:
            at: How many of the latest iterator's batches are done. Count from 1, also after a resume. 0 says
                that nothing new is. Or a mark from `marked`.
            ahead: Allows a count below what has been handed out, as behind a prefetcher.
        """
        if isinstance(at, StreamMark) or operator.index(at):
            mark = at if isinstance(at, StreamMark) else self._ledger.handed_out.mark(at, ahead=ahead).mark
            if self._ledger.commit(mark):
                self._gathered = None
        if not self._ledger.is_told:
            self._ledger.is_told, self._gathered = True, None

    def gather(self) -> None:
        """Makes any rank's state serve for all, until the next commit. A collective call."""
        own = self._own_state()
        if not (everyone := self._group.from_all((own.positions, own.uncommitted))):
            return
        positions = {rank: it for of_rank, _ in everyone for rank, it in of_rank.items()}
        state = self._completed(replace(own, positions=positions, uncommitted=max(it for _, it in everyone)))
        drawn = self._group.from_all(state.drawn) if self.dataset._elastic else None
        self._gathered = replace(state, drawn={rank: it for each in drawn or () for rank, it in each.items()})

    def state_dict(self) -> dict[str, Any]:
        """The position after the last commit, with what then lay in a stage. It never raises or waits.

        It serves only this rank, unless `gather` has been called since.
        """
        if not (state := self._gathered):
            state = self._own_state()
            state = self._completed(state) if state.is_complete else state
        if state.uncommitted:
            warnings.warn(
                "nothing has said which batches were trained on, so loading this state will raise "
                f"PositionUnknown. To fix it, {TO_COMMIT}",
                stacklevel=2,
            )
        return state.with_epoch_steps(self._epoch_steps).as_dict(self.dataset._changes.stamp())

    def load_state_dict(self, state: Mapping[str, Any], *, untrained: int | None = None) -> None:
        """Makes the next iterator go on from there. Call it on every rank.

        With `Dataset(elastic=True)`, a gathered state also resumes on other machines or ranks.

        Args:
            untrained: 0 loads a state that was saved with no commit, as if every batch that had been handed
                out was trained on. 1 begins a merged item again, if it cannot go on where `pack` cut it.
        """
        self._group.check()
        saved, stamp = State.parse(state)
        self._job = self.dataset._await_job()
        self.dataset._check_mixes(stamp, saved.epochs_begun)
        check_job({"job": saved.job}, self._job.id)
        self.dataset._changes.expect(stamp, saved.epochs_begun)
        if saved.uncommitted and untrained != 0:
            raise PositionUnknown(
                f"{saved.uncommitted} batches were handed out before this state was saved, and nothing said "
                f"which were trained on. To fix it, {TO_COMMIT}. To go on after all of them, pass untrained=0"
            )
        if saved.layout != (layout := self._layout()):
            if not self.dataset._elastic:
                raise StateMismatch(
                    f"the state was saved with these ranks on each worker: {dict(saved.layout)}, not "
                    f"{dict(layout)}; resume on the same, or make the dataset with elastic=True"
                )
            if untrained:
                saved = replace(
                    saved, positions={at: it.at_items_start() for at, it in saved.positions.items()}
                )
            first, rests = saved.open_epochs.start, rests_of(saved, self._job.readers)
            self._begin_at(Position(first), {at: it for at, it in rests.items() if at >= first}, {})
            self._divides_old_cut = any(it.has_old_cut for it in saved.positions.values())
        elif self._rank in saved.positions:
            self._begin_at(saved.positions[self._rank], saved.rests, saved.drawn.get(self._rank))
            self._gathered = replace(saved, uncommitted=0)
        else:
            raise PositionUnknown(
                f"this state has the position of rank {min(saved.positions)} but not of rank {self._rank}. "
                "Load each rank's own state, or call stream.gather() on all ranks before state_dict()"
            )
        self._epoch_steps.update(saved.epoch_steps)
        self._may_repeat = bool(untrained)

    @property
    def epoch(self) -> int:
        """The epoch that this rank reads. Ranks may differ, so end a loop by its count of steps."""
        return (self._ledger.source or self._ledger.position).epoch

    @property
    def skipped(self) -> int:
        """How many samples this rank has left out under `laggards="skip"`."""
        return (self._ledger.source or self._ledger.position).skipped

    def close(self) -> None:
        """Ends this rank's part in the stream, and frees what it has set aside. The state stays."""
        if self._epochs:
            self._epochs.stop()
        self._epochs = self._ledger.source = None

    def _begin_at(self, position: Position, rests: dict[int, Rest], drawn: Drawn | None) -> None:
        self._ledger = Ledger(position, is_told=self._ledger.is_told)
        self._rests, self._divides_old_cut, self._may_repeat = rests, False, False
        self._epoch_steps: dict[int, EpochOrder] = {}
        self._fingerprints = (
            Fingerprints(position, drawn, self._job.readers) if self.dataset._elastic else None
        )
        self._gathered = None
        self._epochs = None
        self._meetings = None

    def _open(self) -> Epochs:
        if self._epochs:
            return self._epochs
        dataset, board, members = self.dataset, self._group.new_board(), list(dict(self._layout()))
        if board and self._skips:
            epoch_samples = dataset._changes.schedule.epoch_samples or self._job.corpus_samples
            share_samples = epoch_samples // self._group.size
            self._meetings = Meetings(board, share_samples, dataset._timeout, self._stand_ins)
        is_named = dataset._elastic and bool(self._group.size or members == [self._worker])
        start = Start(
            self._rank,
            self._ledger.position,
            self._rests,
            self._fingerprints,
            members if is_named else None,
            self._epoch_steps,
        )
        dataset._has_rounds = self._job.rounds > 1
        self._epochs = Epochs(dataset, start, board, self._spill_dir, skips=self._skips)
        return self._epochs

    def _batches(
        self, epochs: Epochs, source: Source, pairs: Iterator[Any]
    ) -> Generator[tuple[Any, StreamMark], None, None]:
        pace, meetings = epochs.pace, self._meetings
        if meetings:
            epochs.await_start()
            meetings.tell(pace.batches, source.epoch)
        while source is self._ledger.source:
            self._group.check()
            pace.idle_since, source.batching_thread = None, threading.get_ident()
            try:
                # A batch counts as begun only once no other rank can hold it up.
                leading_epoch = meetings.leading_epoch(pace.batches, epochs.check_running) if meetings else 0
                epochs.begin_batch()
                source.skip_to(leading_epoch - 1)
                batch, mark = _checked_pair(next(pairs, None))
            finally:
                pace.idle_since = time.monotonic()
            if source is not self._ledger.source:  # a later iterator has set the pace back meanwhile
                break
            pace.batches += 1
            if meetings:
                _check_none_ahead(source, mark)
                meetings.tell(pace.batches, source.epoch)
            ahead = source.drawn - mark._drawn if meetings else 0
            yield batch, mark._leaving(pace.batches, source.skipped, source.skipped_to, ahead)
        raise _overtaken()

    def _layout(self, members: list[str] | None = None) -> list[tuple[str, int]]:
        """With no process group, every member is taken to have as many ranks as this one."""
        alike = dict.fromkeys(members or self._job.members, self.dataset._ranks.local_ranks)
        return sorted((self._group.by_worker or alike).items())

    def _own_state(self) -> State:
        position, uncommitted = self._ledger.to_save()
        layout = self._layout(self._epochs.members if self._epochs else None)
        return State(self._job.id, layout, {self._rank: position}, self._rests, uncommitted=uncommitted)

    def _completed(self, state: State) -> State:
        """Adds what an elastic resume needs of this rank, to a state that has every rank's position."""
        rests = {epoch: it for epoch, it in state.rests.items() if epoch >= state.open_epochs.start}
        drawn = {}
        if self._fingerprints and self._worker in dict(state.layout):
            drawn[self._rank] = self._fingerprints.drawn(state, self._worker, self.dataset._ranks.local_rank)
        return replace(state, rests=rests, drawn=drawn)


def _overtaken() -> Error:
    return Error("this iterator has been overtaken by a later one, by a load or by close(); make a new one")


def _check_arguments(
    dataset: object, stages: Iterable[object], num_workers: int, laggards: str | None, spill_dir: Any
) -> None:
    if not isinstance(dataset, Dataset) or type(dataset).__getitem__ is not Dataset.__getitem__:
        raise TypeError(
            "Stream takes a reshuffle.torch.Dataset itself, with no wrapper or __getitem__ of your own; "
            "make its items with transform="
        )
    if not all(map(callable, stages)):
        raise TypeError("each argument after the dataset must be a stage, such as reshuffle.pack(2048, 8)")
    if operator.index(num_workers) < 0:
        raise ValueError(f"num_workers cannot be {num_workers}")
    if laggards not in ("raise", "skip", None):
        raise ValueError(f'laggards is "raise" or "skip", not {laggards!r}')
    if spill_dir is not None and not (os.path.isdir(spill_dir) and os.access(spill_dir, os.W_OK)):
        raise ValueError(f"spill_dir must be a folder that this process may write to, and {spill_dir} is not")


def _check_reader() -> None:
    """Raises if a DataLoader around the stream would repeat its batches, or leave some to other ranks."""
    if get_worker_info():
        raise EpochRepeated(
            "a DataLoader's process has only a copy of this Stream, whose samples other copies and a resume "
            f"would repeat. To fix it, give num_workers to the Stream, and none to the DataLoader. {OPT_OUT}"
        )
    if (loader := current_loader()) and loader.divider:
        raise DividedTwice(
            f"this Stream is already divided among the ranks, but a {loader.divider} divides it again. To "
            f"fix it, iterate over it yourself, and do not let a framework prepare its DataLoader. {OPT_OUT}"
        )


def _checked_pair(pair: Any) -> tuple[Any, StreamMark]:
    if pair is None:
        raise Error("a stage has ended, but a stream is endless; leave the training loop with `break`")
    return checked_pair(pair, StreamMark)


def _check_none_ahead(source: Source, mark: StreamMark) -> None:
    if source.has_prefetcher and source.drawn != mark._drawn:
        raise Error(
            'a stage reads ahead, so under laggards="skip" its timing would decide which samples are left '
            "out; put the prefetcher around stream.marked() instead"
        )
