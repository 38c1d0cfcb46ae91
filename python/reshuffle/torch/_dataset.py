"""One rank's samples of its machine's slice, as a map-style dataset."""

import copy
import json
import logging
import operator
import os
import warnings
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence, Sized
from contextlib import AbstractContextManager, nullcontext, suppress
from dataclasses import replace
from functools import partial
from operator import itemgetter
from typing import Any, TypeVar, cast, get_args

import torch.distributed as dist
from torch.utils.data import get_worker_info

from reshuffle import (
    DividedTwice,
    Error,
    PositionUnknown,
    Progress,
    Slice,
    SliceExpired,
    StateMismatch,
    Worker,
)
from reshuffle._changes import ChangeWatch, mixes_in
from reshuffle._checkpoint import MAX_COUNT, at_step
from reshuffle._corpus_flags import Corpus
from reshuffle._mixes import EmptyEpochs, Schedule
from reshuffle._position import Saved
from reshuffle.torch import _counts, _mending, _state, _survivors
from reshuffle.torch._bad_samples import BadSamples, OnError, Seat
from reshuffle.torch._base import WorkerDataset
from reshuffle.torch._batch_keys import Departures
from reshuffle.torch._buffers import pins_buffers
from reshuffle.torch._by_steps import BatchShare, FilledBatchShare, GlobalBatches, in_parts
from reshuffle.torch._checks.reads import ReadChecks
from reshuffle.torch._checks.shares import Peers
from reshuffle.torch._checks.stack import Fetch, is_asked_by_a_stateful_loader
from reshuffle.torch._discards import Discards, may_gather
from reshuffle.torch._group import from_all_ranks
from reshuffle.torch._layout import Layout, Meaning, has_drops_of
from reshuffle.torch._losses import waits_for_members
from reshuffle.torch._peeks import Peeks, Request
from reshuffle.torch._positions import Tail, samples_per_rank
from reshuffle.torch._private import check_is_only_rank, start_private_job
from reshuffle.torch._ranks import MembershipWatch, Ranks, check_launcher_was_seen, check_ranks_agree
from reshuffle.torch._read_ahead import ReadAhead, checked_threads
from reshuffle.torch._replicas import Replica
from reshuffle.torch._rest_or_whole import AskAgain, RestOrWhole
from reshuffle.torch._shared import Cursor, Shared, SharedText
from reshuffle.torch._view import GlobalBatchSampler, View, counted_in

T = TypeVar("T")
A = TypeVar("A")

log = logging.getLogger("reshuffle")

# By socket, the lease of the slice that any of this process's datasets has asked for last.
last_leases: dict[str, int] = {}


class Dataset(WorkerDataset[T]):
    """This rank's samples for the epoch last given to `set_epoch`, already shuffled and already divided.

    Give it to a DataLoader with no sampler. If a process group exists, making a dataset is a collective
    call.

    Args:
        socket: This machine's worker; by default $RESHUFFLE_SOCKET.
        corpus: In place of a socket, for a notebook or a test: starts a private job on this path or URL,
            which lasts as long as the dataset. A dict from names to places is a mixture. Only for one rank.
        flags: That job's flags, such as `["--readers", "8"]`.
        tail: What to do when the corpus does not divide evenly among the ranks. "drop" leaves a few
            samples out and "pad" repeats a few, so that all ranks take the same number of steps;
            `dropped_keys` and `repeated_keys` say which. "uneven" reads every sample exactly once.
        transform: Turns `(key, sample_bytes)` into an item. Without one, the item is that pair.
        on_error: What to do when the transform raises on a sample. "skip" leaves its batch one short, and
            "replace" repeats a good one in its place. Steps and states stay as they would be.
        max_errors: How many of this rank's samples may fail in an epoch, before `TooManyErrors` is raised.
        threads: How many threads read and verify the coming samples, without the GIL. With about 4, a quick
            transform needs no `num_workers`. The transform itself still runs in the thread that asks.
        discard: Gives each sample's disk space to the next epoch some time after it is read, so that
            the next epoch arrives during training. Turn it off if you read each epoch several times.
        elastic: Lets a state resume on other machines or ranks than it was saved on: the rest of its epoch is
            divided among them. Each `set_epoch` is then a collective call, and names `group_workers`.
        early_start: Lets a first epoch, or one that is resumed or jumped to, begin while its samples still
            arrive. A read then waits for its own sample. Every rank of the job must ask for it. By default
            only an epoch that has begun, and that a loaded state resumes, starts early.
        timeout: Seconds that `set_epoch` waits before raising `reshuffle.Timeout`.
        group: The ranks that divide the corpus, if not the default process group.
        local: `(local_rank, local_ranks)`, to set them by hand and ignore any process group.
        check_reads: Raises `DividedTwice` if a sampler or a framework divides the dataset again, and
            `EpochRepeated` on a second pass with no new `set_epoch`. Turn it off if you mean to do either.
            `state_dict` still refuses a count of samples that were read out of order.
    """

    # How often the program itself has called `set_epoch`, which gives up an `EpochLoader`'s open pass.
    _times_named = 0
    # The epoch that a loaded state is within, until any epoch has been read for more than a look.
    _epoch_to_resume: int | None = None
    _threads = 0
    _read_ahead: ReadAhead | None = None
    # Other machines' samples, which may stand in for bad ones. None until the ranks have exchanged them.
    _spares: Sequence[tuple[str, bytes]] | None = ()

    def __init__(
        self,
        socket: str | os.PathLike[str] | None = None,
        *,
        corpus: Corpus | None = None,
        flags: Sequence[str | os.PathLike[str]] = (),
        tail: Tail,
        transform: Callable[[str, bytes], T] | None = None,
        # Lets training go on past a sample that cannot be decoded. Off, since that sample is then not trained
        # on. Turn it on if the corpus is not known to be clean. See journal/bad-samples.md.
        on_error: OnError = "raise",
        max_errors: int = 100,
        # Makes a loader with no processes up to four times as fast. Off, since it takes cores and
        # memory, and gains little beside a slow transform. See journal/reading-on-threads.md.
        threads: int = 0,
        discard: bool = True,
        # Going from 32 machines to 31 half-way, the rest of the epoch took 0.99 slices of the link, where a
        # redo took 9.8 and trained on half of the samples twice. Off, since it makes `set_epoch` collective.
        # Turn it on if a run may resume on other machines or ranks. See journal/elastic-resume.md.
        elastic: bool = False,
        # The first 64 samples came after 5.54 s in place of 63.8. Off except on a
        # resume, since reads then wait for the link. Turn it on, in every rank, if the wait for a first epoch
        # or a jump matters. `Worker.epoch` has the conditions. See journal/an-early-start.md.
        early_start: bool | None = None,
        timeout: float | None = None,
        group: "dist.ProcessGroup | None" = None,
        local: tuple[int, int] | None = None,
        check_reads: bool = True,
    ) -> None:
        if tail not in get_args(Tail):
            raise ValueError(f'tail is "drop", "pad" or "uneven", not {tail!r}')
        bad = BadSamples(on_error, max_errors)
        self._threads = checked_threads(threads)
        is_private = corpus is not None or bool(flags)
        self._private_job = start_private_job(socket, corpus, flags, local) if is_private else None
        super().__init__(
            self._private_job.socket if self._private_job else socket, transform, timeout, local, bad
        )
        self._tail, self._elastic, self._early_start, self._group = tail, elastic, early_start, group
        self._discards = Discards() if discard else None
        self._cursor = Shared(Cursor())
        # The cursor's `View.kept_layout`, in JSON. Reads look at it only when the cursor has moved.
        self._layout = SharedText()
        self._changes, self._departures = ChangeWatch(), Departures()
        self._empty_epochs = EmptyEpochs()
        self._checks = ReadChecks(self._cursor, check_reads)
        self._trainer_pid = os.getpid()
        self._batches: GlobalBatches | None = None
        self._last_view: View | None = None
        self._viewed_at = 0
        self._has_rounds = False
        self._loaded_state: dict[str, Any] | None = None
        # The state that the present epoch was resumed from, and whether other ranks may not share its count.
        self._resumed_from: dict[str, Any] | None = None
        self._may_differ = False
        self._epoch_with_members: int | None = None
        # Where this process last read, whether that was a batch, and when the length was last asked for.
        self._last_read: object = None
        self._was_read_as_a_batch, self._measured_at = False, 0
        # For an `EpochLoader`: the epoch that the program has asked for, until that has heard of it; and the
        # state that it has loaded, until its epoch is set.
        self._asked_epoch: int | None = None
        self._is_beginning = False
        self._loader_resumes: Saved | None = None
        # For its peeks, which one rank may make alone: the exchange with the other ranks, whether this is a
        # peek, and the point to resume from that the ranks have yet to compare.
        self._peeks: Peeks | None = None
        self._is_peeking = False
        self._to_compare: tuple[int, str | None, int] | None = None
        if elastic:
            waits_for_members[id(self)] = self
        self._learn_ranks(group)
        weakref.finalize(self, self._checks.report_last_epoch, os.getpid())

    def set_epoch(self, epoch: int, *, members: Iterable[str] | None = None) -> None:
        """Waits until every machine holds its slice of this epoch or, in an early start, has asked for it.

        Every rank calls it before iterating. After `load_state_dict`, the saved epoch goes on from the saved
        sample.

        Args:
            members: The workers to divide the epoch among, usually `group_workers`. Waits until that is
                the job's membership. An epoch begun under another membership starts anew, unless the
                dataset is elastic.
        """
        self._part_from_other_ranks()
        self._checks.check_epoch(epoch)
        self._check_no_look_dropped_the_state(epoch)
        self._times_named += not self._is_beginning
        self._set_epoch(epoch, members)
        self._asked_epoch = None if self._is_beginning else epoch

    def batch_sampler(self, global_batch: int) -> GlobalBatchSampler:
        """In a job with readers, a DataLoader's `batch_sampler`: this rank's part of each global batch.

        The global batches are the same on any machines and ranks. The parts differ in size, so weigh the
        loss by `global_batch`, as docs/readers.md shows. `tail` only decides about a last global batch that
        is short, and under `--mix` "drop" pads it too. From now on, read the dataset only through this
        sampler.

        Args:
            global_batch: The samples of all ranks together. A multiple of the job's readers.
        """
        if not (readers := self._await_job().readers):
            raise Error("batch_sampler() needs a job with readers; start one with --readers")
        steps, beyond = divmod(operator.index(global_batch), readers)
        if steps < 1 or beyond:
            raise ValueError(f"global_batch must be a multiple of the {readers} readers, not {global_batch}")
        (schedule := self._schedule()).check_global_batch(global_batch)
        # Under mixes a last batch is short only after a change of size, and the next epoch lacks its samples.
        tail = "pad" if schedule.mixes and self._tail == "drop" else self._tail
        batches, cursor = GlobalBatches(steps, tail), self._cursor.get()
        if cursor.start and not self._batches:
            raise Error("this epoch was resumed at a count of samples; call batch_sampler() before that")
        if batches != self._batches:
            self._batches = batches
            if cursor.has_epoch:
                self._start_at(self._view())
        share, length = partial(self._batch_share, batches), partial(self._batch_count, batches)
        return GlobalBatchSampler(self, global_batch, steps, share, length)

    def join_group(self, dp_rank: int | None = None) -> Replica | None:
        """Learns the ranks from a process group made after the dataset. `EpochLoader` calls it on every rank.

        Returns the ranks that share this one's `dp_rank`, if any do. They all get the same samples.
        """
        self._learn_ranks(None)
        return self._join_replica(dp_rank)

    @property
    def tail(self) -> Tail:
        return self._tail

    @property
    def group_workers(self) -> list[str]:
        """The workers that the process group reads from."""
        if self._ranks.by_worker is None:
            raise Error("this dataset has no process group; call init_process_group() before making it")
        return sorted(self._ranks.by_worker)

    @property
    def part(self) -> Slice:
        """The whole machine's slice in this epoch."""
        return self._view().part

    @property
    def dropped_keys(self) -> list[str]:
        """The samples that this rank leaves out of this epoch."""
        return [self.part.keys[position] for position in self._view().positions.dropped()]

    @property
    def repeated_keys(self) -> list[str]:
        """The samples that this rank reads as padding in this epoch."""
        return [self.part.keys[position] for position in self._view().positions.repeated()]

    @property
    def failed_keys(self) -> list[str]:
        """This rank's samples that `on_error` has passed over since launch, also in loader processes."""
        return self._bad.keys(self._ranks.local_rank)

    def __len__(self) -> int:
        """This rank's samples in the epoch, less those before the point where it was resumed."""
        self._checks.check_length()
        self._measured_at = self._generation
        if not self._cursor.get().has_epoch and self._tail != "uneven" and not self._batches:
            self._schedule().check_batch_size(self._tail)
            return self._whole_length()
        return len(self._view().remaining)

    def __getitem__(self, index: int) -> T:
        self._was_read_as_a_batch = False
        return self._read([index])[0]

    def __getitems__(self, indices: Sequence[int]) -> list[T]:
        # Call a subclass's own __getitem__, which DataLoader would bypass since it prefers this method.
        if type(self).__getitem__ is Dataset.__getitem__:
            items = self._read(indices)
        else:
            cursor, (items, seats) = self._cursor.get(), _mending.read_singly(self, indices)
            if seats:
                items = self._note_departure(cursor, indices, seats)
            else:
                self._note_as_planned(cursor, indices)
        self._was_read_as_a_batch = True
        return items

    def state_dict(
        self, consumed: int | None = None, *, batches: int | None = None, alone: bool = False
    ) -> dict[str, Any]:
        """Where training stands. Call it on all ranks at once, and any rank's state serves for all.

        The ranks compare their counts, for which a call may wait some seconds. On one rank alone, a whole
        number of the DataLoader's batches says that every rank has taken as many. Any other count then gives
        a state that only this rank can load.

        Its "resume_at" is the first epoch with anything left to read. Asking again for one that is over
        would fetch a slice for nobody.

        Args:
            consumed: The samples this rank has trained on since `set_epoch`. A DataLoader reads ahead,
                so only the training loop knows. StatefulDataLoader keeps that count itself. With a
                `batch_size`, give steps times that, even if bad files have left some batches short.
            batches: In place of `consumed`, how many of the DataLoader's batches this rank has trained on
                since `set_epoch`. Use it under `on_error="skip"`, where a count of samples may be refused.
            alone: Says that no other rank is saving, as on rank 0 only or on a signal. It then never waits.
        """
        if batches is not None:
            if consumed is not None:
                raise ValueError("give consumed or batches, not both")
            if operator.index(batches) < 0:
                raise ValueError(f"batches is a count, so it cannot be {batches}")
        elif consumed is None and not is_asked_by_a_stateful_loader():
            warnings.warn(
                "this state resumes from where set_epoch() began; pass state_dict(consumed=N) "
                "with the number of samples that this rank has trained on since",
                stacklevel=2,
            )
        return _state.to_save(self._state_after(consumed, batches, alone=alone), self._changes.stamp())

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Makes `set_epoch(state["epoch"])` resume at the saved sample; the two may come in either order.

        Never changes the epoch itself: StatefulDataLoader also loads the state of an epoch that is over.
        """
        state, has_epoch = _state.loaded(state), self._cursor.get().has_epoch
        if state and Meaning.parse(state["tail"]).is_count_stale:
            raise StateMismatch(
                f"the loader's count in this state is of the epoch before {state['epoch']}, so its own "
                f"load_state_dict() would skip samples. {_state.TO_TELL_FIRST}"
            )
        if not (state and has_epoch and state["trained"] is None):
            return self._load(state)
        # A StatefulDataLoader has drawn its indices by the time that it passes on the state.
        before = self._view()
        is_laid_out = Meaning.parse(state["tail"]).layout == Meaning.parse(before.division.tail).layout
        self._load(state | {"may_shorten_batches": is_laid_out})
        if len(self._view().positions) != len(before.positions) and self._view().layout != before.layout:
            raise StateMismatch(
                f"samples have been dropped since the state was saved. {_state.TO_TELL_FIRST}"
            )

    def __getstate__(self) -> dict[str, Any]:
        """Leaves out the process group, and the open slice, which the copy reopens when it first reads."""
        return self.__dict__ | dict.fromkeys(["_last_view", "_group", "_last_read", "_peeks", "_read_ahead"])

    def _learn_ranks(self, group: "dist.ProcessGroup | None") -> None:
        if self._private_job:
            check_is_only_rank()
        super()._learn_ranks(group)

    def _take_ranks(self, ranks: Ranks) -> None:
        super()._take_ranks(ranks)
        self._checks.guessed_ranks = None

    def __setstate__(self, state: dict[str, Any]) -> None:
        """Adds what a dataset that 0.4.0 has pickled lacks, as in a checkpoint's hyperparameters."""
        super().__setstate__({"_empty_epochs": EmptyEpochs()} | state)
        if "_bad" not in state:
            self._bad, self._departures = BadSamples("raise", 0), Departures()
            self._known_group = self._private_job = self._peeks = self._to_compare = None
            self._is_peeking = False
            self.__dict__.pop("_skips", None)

    # States.

    def _state_after(self, consumed: int | None, batches: int | None, *, alone: bool) -> _state.State:
        if not self._cursor.get().has_epoch:
            return self._loaded_state or _state.before_any_epoch()
        view = self._view()
        if batches is not None and (consumed := self._indices_in(view, batches)) is None:
            raise Error(
                "state_dict(batches=) needs a DataLoader that has read this dataset since set_epoch(), with "
                "no wrapper, and with a batch_size or the dataset's batch_sampler. Any other loader that has "
                "read it since, as for a look, must have the same batch_size. Otherwise pass consumed=, "
                'with on_error="replace" in place of "skip"'
            )
        if consumed is None:
            return self._state_for_a_loader(view)
        if consumed < 0:
            raise ValueError(f"consumed counts samples, so it cannot be {consumed}")
        left = len(view.positions) - view.start
        if consumed:
            indices = consumed if batches else self._indices_of_samples(view, consumed, left)
            consumed = self._checks.indices_done(consumed, indices, left)
        state = self._state_of_ranks(view, consumed, alone=alone)
        if (
            self._tail != "uneven"
            and not _state.is_by_rank(state)
            and self._checks.ends_epoch(consumed, left)
        ):
            state["resume_at"] += 1
        return state

    def _indices_in(self, view: View, batches: int) -> int | None:
        """How many indices the pass's first batches have, or None unless all loaders say the same."""
        if self._batches:
            return view.batch_share.samples_before(min(batches, view.batch_share.batches))
        if not batches:
            return 0
        left, sizes = len(view.remaining), set()
        for loader in self._checks.all_loaders():
            if not (loader and (size := loader.batch_size)):
                return None
            if loader.planned_batches != (left // size if loader.drops_last else -(-left // size)):
                return None
            sizes.add(size)
        return batches * sizes.pop() if len(sizes) == 1 else None

    def _indices_of_samples(self, view: View, consumed: int, left: int) -> int:
        """Under "skip", the count may be a sum of lengths, or take each batch for full. It never guesses."""
        short = self._departures.short_batches(self._cursor.get())
        if not (self._bad.are_skipped and short):
            for end, lacked in short:
                consumed += lacked * (end <= consumed + lacked)
            return consumed
        # No sum of lengths is as high as these, unless it means the same.
        if consumed >= left or consumed == self._indices_in(view, self._checks.batches_taken()):
            return consumed
        raise PositionUnknown(
            f'on_error="skip" has left batches short, so consumed={consumed} does not say how many were '
            "trained on. To fix it, call state_dict(batches=N), with the number of batches that this rank "
            'has trained on since set_epoch(); or use on_error="replace", which keeps batches full'
        )

    def _state_of_ranks(self, view: View, consumed: int, *, alone: bool) -> dict[str, Any]:
        length, loader = len(view.positions), self._checks.latest_loader()
        # A count of global batches holds for every rank, so none is asked.
        has_others = self._ranks.by_worker and sum(self._ranks.per_worker) > 1
        if self._batches or not has_others:
            return view.state(consumed)
        size = loader.batch_size if loader and not loader.is_iterable else None
        is_whole = not 0 < consumed < length - view.start or bool(size and consumed % size == 0)
        part, is_by_steps = view.part, is_whole and not self._may_differ
        trained, length = int(view.start + consumed) - view.origin, max(length - view.origin, 0)
        own = _counts.Count(self._rank_name(part.worker), part.job, part.epoch, trained, length, is_by_steps)
        return _counts.state_of_group(
            view.division, own, self._group, alone=alone or not self._has_its_group()
        )

    def _state_for_a_loader(self, view: View) -> _state.State:
        """A StatefulDataLoader keeps the count. But if it has read nothing of this epoch, that is stale."""
        last, place = self._last_read, self._cursor.get().place
        if last is None or get_worker_info():
            return view.state(None)
        is_unread = last != place and not self._checks.latest_loader()
        # A wrapper reads single samples, and may begin a pass with others' samples. It first asks the length.
        is_unread &= self._was_read_as_a_batch or self._measured_at != self._generation
        is_stale = self._checks.check_loaders_count(place, is_overruled=is_unread)
        state = view.state(0 if is_unread else None)
        return state | {"tail": str(Meaning.parse(state["tail"])._replace(is_count_stale=is_stale))}

    def _load(self, state: dict[str, Any]) -> None:
        self._check_group()
        self._part_from_other_ranks()
        stamp, begun = state.get("stamp", ""), _state.epochs_begun(state)
        self._check_mixes(stamp, begun)
        self._loaded_state, self._last_read = state, None
        self._epoch_to_resume = state["epoch"] if _state.is_within_its_epoch(state) else None
        if state and self._cursor.get().has_epoch and self._cursor.get().epoch == state["epoch"]:
            _state.check_job(state, self.part.job)
        self._expect(stamp, begun)
        if not self._cursor.get().has_epoch:
            self._asked_epoch = self._checks.told_epoch = state.get("resume_at", state.get("epoch"))
            return
        if not state or (part := self.part).epoch != state["epoch"]:
            return
        is_other = _state.Division.saved_in(state).in_outline != self._view().division.in_outline
        lacks_drops = part._table and not has_drops_of(Meaning.parse(state["tail"]), part)
        # A loader process must not ask for an epoch, so there another division can only raise.
        if (self._elastic or part._table) and get_worker_info() is None and (is_other or lacks_drops):
            self._set_epoch(part.epoch, part.members)
            self._loaded_state = state
        else:
            self._resume(part, state, is_same_slice=True)

    def _schedule(self) -> Schedule:
        """The launch's mixes. States name them from now on, also before any epoch."""
        self._changes.schedule = Schedule.of_job(self._await_job())
        return self._changes.schedule

    def _check_batches(self, batch_size: int | None, members: int, *, drops_last: bool) -> None:
        """Under mixes. An elastic job cannot choose its ranks, so its epochs may end in a short batch."""
        size, ranks = None if self._elastic else batch_size, self._ranks.total(members)
        self._changes.schedule.check_batch_size(self._tail, size, ranks, drops_last=drops_last)

    def _check_mixes(self, stamp: str, begun: int) -> None:
        """Raises if a state that has begun so many epochs cannot go on under this launch's mixes."""
        if (saved := mixes_in(stamp)).mixes:
            saved.check_launch(self._schedule(), begun)

    def _expect(self, stamp: str, begun: int) -> None:
        """Holds the job to the changes that a loaded state names: at once, if a slice is in hand."""
        self._changes.expect(stamp, begun)
        if stamp and (cursor := self._cursor.get()).has_epoch:
            with suppress(SliceExpired):
                try:
                    self._changes.check(self.part)
                except StateMismatch:  # the changes may have come after the slice
                    self._changes.check(Slice.reopen(self._socket, cursor.lease))

    # Moving to an epoch.

    def _set_epoch(self, epoch: int, members: Iterable[str] | None) -> None:
        self._learn_ranks(None)
        ranks, saved = self._ranks, self._state_to_resume(epoch)
        try:
            suspicion = self._checks.check_finished_epoch()
        except DividedTwice:  # ranks compare their reads by generation, so every call counts
            self._start_at(self._view())
            raise
        late = self._latecomer(epoch, saved) if members is None else None
        if members is None and self._elastic:
            members = [self._await(Worker.name)] if late and late.takes_all else ranks.by_worker
        if members is not None:
            members, self._epoch_with_members = sorted(members), None if late else epoch
            ranks.check_membership(epoch, members)
        choice, part = RestOrWhole(self._worker(), epoch), None
        is_early = self._starts_early(epoch, is_resumed=bool(saved))

        def on_wait(progress: Progress) -> None:
            choice.check_wait(progress)
            if late:
                late.check_wait(progress)
            if self._peeks:
                self._peeks.check_wait(progress)

        while part is None:
            checkpoint, state = self._resume_point(saved, epoch, members, choice) if saved else (None, None)
            start = int(state["start"]) if state else 0
            if self._elastic and ranks.by_worker:
                is_common = (
                    state and (self._batches or self._tail != "uneven") and not _state.is_by_rank(state)
                )
                self._to_compare = epoch, checkpoint, start if is_common else 0
                self._compare_with_other_ranks()
            if len(set(ranks.per_worker)) > 1 and not self._job_in_time().readers:
                ranks.check_equal(self._tail)
            request = Request(epoch, members, checkpoint, is_early)
            with suppress(AskAgain), self._asking(request):
                part = self._ask(self._worker(), request, self._timeout, start, on_wait)
        if late:
            late.check_slice(part)
        _survivors.note_slice(self._socket, part)
        last_leases[self._socket] = part.lease
        if part._table and not self._cursor.get().has_epoch:
            self._has_rounds = self._job_in_time().rounds > 1
        self._resume(part, state or (saved if checkpoint else None), is_same_slice=bool(state))
        self._loaded_state, self._loader_resumes, self._resumed_from = None, None, saved
        self._spares = None if self._elastic and ranks.by_worker and self._bad.are_allowed else ()
        self._exchange_spares()
        own = self._view().positions
        if dropped := len(own.dropped()):
            log.info("epoch %d: this rank drops %d of its samples", epoch, dropped)
        if repeated := len(own.repeated()):
            log.info("epoch %d: this rank repeats %d samples as padding", epoch, repeated)
        if suspicion:
            suspicion.check()

    def _compare_with_other_ranks(self) -> None:
        """A collective call, so a peek leaves it to the pass."""
        if self._to_compare and not self._is_peeking:
            point, self._to_compare = self._to_compare, None
            check_ranks_agree(point, self._group)

    def _exchange_spares(self) -> None:
        """Likewise."""
        if self._spares is None and not self._is_peeking:
            self._spares = _mending.spare_samples(self.part, self._ranks, self._group)

    def _starts_early(self, epoch: int, *, is_resumed: bool) -> bool:
        if self._early_start is not None:
            return self._early_start
        return is_resumed and self._job_in_time().epoch == epoch

    def _asking(self, request: Request) -> AbstractContextManager[None]:
        if self._peeks is None:
            return nullcontext()
        return self._peeks.asking(request, is_peek=self._is_peeking)

    def _ask(
        self,
        worker: Worker,
        request: Request,
        timeout: float | None,
        start: int,
        on_wait: Callable[[Progress], None] | None,
    ) -> Slice:
        """Waits for the slice, unless the job's members are not the process group's workers."""
        if self._needs_group:
            check_launcher_was_seen()
        ranks, (epoch, members, checkpoint, is_early) = self._ranks, request
        part = worker.epoch(
            epoch,
            timeout,
            members=members,
            checkpoint=checkpoint,
            early_start=is_early,
            first_position=min(start * ranks.local_ranks, MAX_COUNT),
            progress=ranks.local_rank == 0,
            on_wait=MembershipWatch(worker, ranks, is_named=members is not None, then=on_wait),
        )
        self._changes.follow_mixes(part)
        self._changes.check(part)
        self._empty_epochs.note(part)
        ranks.check_membership(epoch, part.members)
        return part

    def _state_to_resume(self, epoch: int) -> dict[str, Any] | None:
        """The state that was loaded for this epoch. It holds until another epoch or state is given."""
        if state := self._loaded_state:
            _state.check_job(state, self._await_job().id)
        elif state is None:
            state = self._resumed_from
        return state if state and state["epoch"] == epoch else None

    def _check_no_look_dropped_the_state(self, epoch: int) -> None:
        """A look at another epoch cannot be told from starting over with very short epochs."""
        if self._is_beginning or (self._cursor.get().has_epoch and not self._checks.has_only_looked()):
            self._epoch_to_resume = None
        if epoch == self._epoch_to_resume and not self._state_to_resume(epoch):
            raise PositionUnknown(
                f"a state from within epoch {epoch} was loaded, and then another epoch was set and hardly "
                "read, so it is not known whether the state still holds. To resume, load it again before "
                "this call; to read the whole epoch, call load_state_dict({})"
            )

    def _latecomer(self, epoch: int, saved: _state.State | None) -> _survivors.Latecomer | None:
        """None unless the epoch has begun, and nothing says who else trains on it."""
        state, loaders = saved or self._loaded_state or {}, self._loader_resumes
        is_told = self._ranks.by_worker or epoch == self._epoch_with_members
        if is_told or not (self._elastic or state or loaders) or (self._cursor.get().has_epoch and not saved):
            return None
        if (job := self._job_in_time()).epoch != epoch:
            return None
        had_group = len(state.get("local_ranks", ())) > 1 or bool(loaders and loaders.had_group)
        return _survivors.Latecomer(
            is_elastic=self._elastic,
            resumes=bool(state or loaders),
            had_group=had_group and self._needs_group,
            is_only_member=self._is_only_member(job),
            trained_with=_survivors.training_members(self._socket, job),
            timeout=self._timeout,
        )

    def _resume_point(
        self, state: _state.State, epoch: int, members: list[str] | None, choice: RestOrWhole
    ) -> tuple[str | None, _state.State | None]:
        """The checkpoint whose rest to ask for, if any; and the state, if it is of that very slice."""
        job, ranks = self._job_in_time(), self._ranks
        if self._elastic or job.readers:
            among = members or sorted(ranks.by_worker or job.members)
            counted = counted_in(ranks, self._tail, self._batches)
            here = _state.Division(job.id, epoch, state["checkpoint"], among, *counted)
            if here != _state.Division.saved_in(state).in_outline:
                return _state.checkpoint_for(state, here, job.readers), None
            if job.readers and job.rounds > 1 and here.tail != "uneven":  # spare the link the earlier rounds
                begun_at, reached = int(state["checkpoint"] or 0), []
                with suppress(StateMismatch):
                    reached = [int(_state.checkpoint_for(state, here, job.readers) or 0)]
                steps = *reached, begun_at
                first = steps[0] if ranks.by_worker else choice.first_step(job, *steps)
                if first and first in reached:
                    return at_step(first), None
                if first != begun_at:
                    state = _state.in_whole_epoch(state, job.readers)
        return (state["checkpoint"], state) if members in (None, state["members"]) else (None, None)

    def _resume(self, part: Slice, state: _state.State | None, *, is_same_slice: bool) -> None:
        view = View(part, 0, self._ranks, self._tail, self._batches, has_rounds=self._has_rounds)
        if state:
            _state.check_epoch(state, part)
            view = view.resumed(state, is_same_slice=is_same_slice)
        self._may_differ = bool(state and _state.is_by_rank(state))
        self._start_at(view)

    def _start_at(self, view: View) -> None:
        part, start = view.part, view.start
        if len(view.positions) and not (len(part) or part._table):
            raise Error('the corpus has fewer samples than the job has workers; use tail="uneven"')
        self._changes.follow_mixes(part)
        self._last_view, self._viewed_at, self._read_ahead = view, self._generation + 1, None
        self._layout.set(json.dumps(view.kept_layout).encode())
        self._changes.list_drops(part, view.layout.listed)
        self._cursor.set(Cursor(*divmod(part.lease, 2**64), start, part.epoch, self._generation + 1))
        peers = Peers(self._ranks, len(part.members), self._group, self._socket, part.lease)
        self._checks.begin_epoch(peers, view.count_note, self._known_group)
        self._checks.guessed_ranks = len(part.members) if self._guesses_rank() else None
        if self._discards:
            self._discards.begin(part, view.positions.never_read_from(start))

    def _part_from_other_ranks(self) -> None:
        """Ranks that are spawned with one dataset inherit memory that is meant for one rank's loaders."""
        if self._trainer_pid != os.getpid() and get_worker_info() is None:
            self._trainer_pid, self._departures = os.getpid(), Departures()
            self._cursor, self._layout, self._checks = copy.deepcopy(
                (self._cursor, self._layout, self._checks)
            )

    # Reading.

    @property
    def _generation(self) -> int:
        return self._cursor.get().generation

    def _view(self, cursor: Cursor | None = None) -> View:
        """Follows the cursor, which another process may have moved."""
        cursor, view = cursor or self._cursor.get(), self._last_view
        if not cursor.has_epoch:
            epoch = self._loaded_state["epoch"] if self._loaded_state else "epoch"
            raise Error(f"this dataset has no epoch yet; call set_epoch({epoch}) first")
        if view is None or self._viewed_at != cursor.generation:
            is_open = view and view.part.lease == cursor.lease
            part = view.part if view and is_open else Slice.reopen(self._socket, cursor.lease)
            layout = json.loads(self._layout.get())
            kept = layout and Layout(*layout)
            view = View(part, cursor.start, self._ranks, self._tail, self._batches, kept, self._has_rounds)
            self._changes.note(part)
            self._changes.list_drops(part, view.layout.listed)
            self._last_view, self._viewed_at = view, cursor.generation
        self._follow_trainer()
        if (view.ranks, view.batches) != (self._ranks, self._batches):
            view = self._last_view = replace(view, ranks=self._ranks, batches=self._batches)
        return view

    def _read(self, indices: Sequence[int]) -> list[T]:
        self._check_group()
        # Check this before whether there is an epoch, since a framework that divides may not have set one.
        fetch, cursor = self._checks.checked_fetch(indices), self._cursor.get()
        view, pins = self._view(cursor), self._pins_buffers(fetch, indices)
        if fetch and self._checks.is_on and not self._batches and self._changes.schedule.mixes:
            loader = fetch.loader
            self._check_batches(loader.batch_size, len(view.part.members), drops_last=loader.drops_last)
        indices, positions = view.locate(indices)
        self._last_read, length = cursor.place, len(view.remaining)
        self._checks.add_read(fetch, indices, cursor, length)
        # Transform each run before reading the next, which then reuses its memory. A whole batch's bytes
        # would go back to the kernel when freed, and faulting them in again costs more than reading them.
        items: list[T] = []
        may_wait = isinstance(indices, range) and may_gather(indices.stop, length, self._has_rounds)
        done, dropped = 0, set()
        view.announce_fillers(positions)
        if pins is not None and (joined := self._ahead_in(view).joined(indices, positions, pins)):
            if self._discards:
                size = joined.batch.data.numel() if may_wait else None
                self._discards.add(view.part, view.positions.read_once(positions), size)
            self._note_as_planned(cursor, indices)
            return cast("list[T]", joined)
        threads = self._ahead_in(view).reader(indices, positions) if self._threads else None
        for pairs in view.part._read_in_runs(positions, threads):
            items += self._checked_items(pairs)
            first, done = done, done + max(len(pairs), 1)
            if not pairs:
                dropped.add(first)
            if self._discards:  # after each run, since with rounds a batch may be larger than the disk
                read = view.positions.read_once(positions[first:done])
                size = sum(map(len, map(itemgetter(1), pairs))) if may_wait else None
                self._discards.add(view.part, read, size)
        if len(items) == len(indices) and not self._bad.any_among(items):
            self._note_as_planned(cursor, indices)
            return items
        # Samples that were dropped while the read waited leave the batch as holes would.
        least = min(1, len(indices)) if self._batches or self._tail == "uneven" else len(indices)
        seats, make_item = _mending.seats_of(items, len(positions), dropped), self._checked_item
        seats += _mending.stand_ins(view.part, next(iter(positions), 0), least - len(items), make_item)
        rank, of_same_reader = self._ranks.local_rank, partial(_mending.of_same_reader, view.part, positions)
        seats = self._bad.replaced(rank, cursor.epoch, seats, partial(of_same_reader, make_item))
        is_bad = self._bad.any_among(_mending.items_in(seats))
        others = _mending.neighbours(view, int(indices[-1]), make_item, self._spares or ())
        seats = self._bad.mended(rank, cursor.epoch, seats, others)
        if _mending.tell_batch(self, indices, seats, is_bad=is_bad):
            return _mending.items_in(seats)
        return self._note_departure(cursor, indices, seats)

    def _pins_buffers(self, fetch: Fetch | None, indices: Sequence[int]) -> bool | None:
        """None unless the samples go unchanged to `collate_buffer`, in the trainer's process."""
        if self.transform is not None or fetch is None or get_worker_info():
            return None
        is_stock = type(self).__getitems__ is Dataset.__getitems__ and type(self)._item is Dataset._item
        return pins_buffers(fetch.collate_fn_after(self, indices)) if is_stock else None

    def _ahead_in(self, view: View) -> ReadAhead:
        if not ((ahead := self._read_ahead) and ahead.serves(view)):
            ahead = self._read_ahead = ReadAhead(view, self._threads)
        return ahead

    def _note_as_planned(self, cursor: Cursor, indices: Sequence[int]) -> None:
        """A transform that fails only now and then may have failed in an earlier read of this batch."""
        if self._bad.are_allowed and len(indices):
            self._departures.withdraw(self._ranks.local_rank, cursor, indices)

    def _note_departure(self, cursor: Cursor, indices: Sequence[int], seats: list[Seat | None]) -> list[T]:
        """Tells the trainer's process what a batch has in place of its planned samples. Returns its items."""
        self._departures.add(self._ranks.local_rank, cursor, indices, seats)
        return _mending.items_in(seats)

    def _whole_length(self, epochs_on: int | None = None) -> int:
        """This rank's samples in an epoch that is not resumed, or with a batch sampler its steps.

        Not for "uneven" without one. Epochs of a job with readers may differ, so `epochs_on` can name
        the present one, by 0, or the next, by 1.
        """
        members: Sized
        readers: int | None
        if epochs_on is not None and (table := (view := self._view()).part._table):
            members, readers = view.part.members, table.job_readers
            steps = table.steps.stop - view.layout.filled_steps
            if epochs_on and (coming := view.part._native.next_epoch):
                steps = coming[0] - coming[1] * (self._tail == "drop" and not self._batches)
            samples = steps * readers
        else:
            job = self._await_job()
            members, readers, steps = self._ranks.by_worker or job.members, job.readers, job.most_steps or 0
            samples = steps * readers if readers else job.corpus_samples
        if self._batches:
            return steps
        if readers:
            self._ranks.check_divide(self._tail, readers, len(members))
        per_worker = self._ranks.per_worker
        if self._lacks_ranks():
            per_worker = [max(dist.get_world_size() // len(members), 1)]
        return samples_per_rank(self._tail, samples, len(members), per_worker)

    def _batch_share(self, batches: GlobalBatches) -> BatchShare | FilledBatchShare:
        if batches != self._batches:
            raise Error("a batch_sampler with another global_batch has taken this one's place")
        return self._view().batch_share

    def _batch_count(self, batches: GlobalBatches) -> int:
        if self._cursor.get().has_epoch:
            return self._batch_share(batches).batches
        return in_parts(self._whole_length(), batches.steps, self._tail)

    # For an `EpochLoader`.

    def _take_asked_epoch(self) -> int | None:
        epoch, self._asked_epoch = self._asked_epoch, None
        return epoch

    def _begin(
        self, epoch: int, state: _state.State | None, is_own: bool, members: list[str] | None = None
    ) -> dict[str, Any]:
        """Sets the epoch, and returns the state before its first sample."""
        if state:
            own = _state.for_ranks(state, {self._rank_name(): state["trained"]}) if is_own else state
            self._loaded_state = _state.loaded(own) | {"stamp": self._changes.loaded}
        self._is_beginning = True
        try:
            self.set_epoch(epoch, **{"members": members} if members else {})  # a subclass may take none
        finally:
            self._is_beginning = False
        self._resumed_from = None
        return self._view().state(0)

    def _rank_name(self, worker: str | None = None) -> str:
        """Names this rank by the samples that it gets, which its number in a process group does not fix."""
        return f"{worker or self._await(Worker.name)}/{self._ranks.local_rank}"

    def _from_all_ranks(self, own: A) -> list[A] | None:
        """Every rank's `own`, in a collective call. None if there is no process group to ask."""
        return from_all_ranks(own, self._group) if self._has_its_group() else None
