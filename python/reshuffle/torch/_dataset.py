"""One rank's samples of its machine's slice, as a map-style dataset."""

import copy
import logging
import operator
import os
import sys
import warnings
import weakref
from bisect import bisect_left
from collections.abc import Callable, Iterable, Mapping, Sequence, Sized
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar, get_args

import torch.distributed as dist
import torch.utils.data

from reshuffle import (
    DividedTwice,
    EpochRepeated,
    Error,
    PositionUnknown,
    Progress,
    Slice,
    StateMismatch,
    Worker,
)
from reshuffle._changes import stamped
from reshuffle._position import Saved
from reshuffle.torch import _counts, _state, _survivors
from reshuffle.torch._base import WorkerDataset, waits_for_members
from reshuffle.torch._batch_sampler import GlobalBatchSampler
from reshuffle.torch._by_steps import BatchShare, EqualShare, GlobalBatches, UnevenShare
from reshuffle.torch._checks import ReadChecks, Turn, only_a_share
from reshuffle.torch._discards import Discards
from reshuffle.torch._group import from_all_ranks, has_process_group
from reshuffle.torch._loader import is_accelerates_own_count
from reshuffle.torch._positions import RankPositions, Tail, as_run, samples_per_rank
from reshuffle.torch._ranks import MembershipWatch, check_ranks_agree
from reshuffle.torch._replicas import Replica
from reshuffle.torch._shared import Shared
from reshuffle.torch._state import Division

T = TypeVar("T")
A = TypeVar("A")
Positions = RankPositions | EqualShare | UnevenShare | BatchShare

log = logging.getLogger("reshuffle")


class Cursor(NamedTuple):
    """Where reading starts. It is shared, so that `set_epoch` reaches persistent loader processes."""

    later_drops: int
    release: int
    """With `later_drops`, the two halves of the slice's lease. It is 0 before the first epoch."""
    start: int
    """How many of this rank's samples were trained on before a resume. It is beyond the last if other ranks
    have gone on for longer, so that this rank's next state still serves for them. With a batch sampler it
    counts the slice's steps."""
    generation: int
    """Goes up with each `set_epoch` and resume, either of which allows one more pass."""

    @property
    def has_epoch(self) -> bool:
        return self.release != 0

    @property
    def lease(self) -> int:
        return self.later_drops << 64 | self.release


class Dataset(WorkerDataset[T]):
    """This rank's samples for the epoch last given to `set_epoch`, already shuffled and already divided.

    Give it to a DataLoader with no sampler. If a process group exists, making a dataset is a collective
    call.

    Args:
        socket: This machine's worker; by default $RESHUFFLE_SOCKET.
        tail: What to do when the corpus does not divide evenly among the ranks. "drop" leaves a few
            samples out and "pad" repeats a few, so that all ranks take the same number of steps;
            `dropped_keys` and `repeated_keys` say which. "uneven" reads every sample exactly once.
        transform: Turns `(key, sample_bytes)` into an item. Without one, the item is that pair.
        discard: Gives each sample's disk space to the next epoch some time after it is read, so that
            the next epoch arrives during training. Turn it off if you read each epoch several times.
        elastic: Lets a state resume on other machines or ranks than it was saved on: the rest of its epoch is
            divided among them. Each `set_epoch` is then a collective call, and names `group_workers`.
        early_start: Lets a first epoch, or one that is resumed or jumped to, begin while its samples still
            arrive. A read then waits for its own sample. Every rank of the job must ask for it.
        timeout: Seconds that `set_epoch` waits before raising `reshuffle.Timeout`.
        group: The ranks that divide the corpus, if not the default process group.
        local: `(local_rank, local_ranks)`, to set them by hand and ignore any process group.
        check_reads: Raises `DividedTwice` if a sampler or a framework divides the dataset again, and
            `EpochRepeated` on a second pass with no new `set_epoch`. Turn it off if you mean to do either.
            `state_dict` still refuses a count of samples that were read out of order.
    """

    def __init__(
        self,
        socket: str | os.PathLike[str] | None = None,
        *,
        tail: Tail,
        transform: Callable[[str, bytes], T] | None = None,
        discard: bool = True,
        # Going from 32 machines to 31 half-way, the rest of the epoch took 0.99 slices of the link, where a
        # redo took 9.8 and trained on half of the samples twice. Off, since it makes `set_epoch` collective.
        # Turn it on if a run may resume on other machines or ranks. See journal/elastic-resume.md.
        elastic: bool = False,
        # The first 64 samples came after 5.54 s in place of 63.8 (docs/benchmarks.md). Off, since reads then
        # wait for the link. Turn it on, in every rank, if the wait for a first epoch or a jump matters.
        # `Worker.epoch` has the conditions. See journal/an-early-start.md.
        early_start: bool = False,
        timeout: float | None = None,
        group: "dist.ProcessGroup | None" = None,
        local: tuple[int, int] | None = None,
        check_reads: bool = True,
    ) -> None:
        if tail not in get_args(Tail):
            raise ValueError(f'tail is "drop", "pad" or "uneven", not {tail!r}')
        super().__init__(socket, transform, timeout, local)
        self._tail = tail
        self._discards = Discards() if discard else None
        self._elastic = elastic
        self._early_start = early_start
        self._cursor = Shared(Cursor(0, 0, 0, 0))
        self._checks = ReadChecks(is_on=check_reads)
        self._trainer_pid = os.getpid()
        self._slice: Slice | None = None
        self._batches: GlobalBatches | None = None
        # In a job with readers: the positions last worked out, and what they depend on.
        self._listed: tuple[object, Positions] | None = None
        self._checked_for: object = None
        self._loaded_state: dict[str, Any] | None = None
        # The state that the present epoch was resumed from.
        self._resumed_from: dict[str, Any] | None = None
        # The epoch and the start at which this process last read.
        self._last_read: object = None
        self._was_read_as_a_batch = False
        # The generation in which the length was last asked for.
        self._measured_at = 0
        # The epoch that the program last asked for, until a loader with a count of its own has heard of it.
        self._asked_epoch: int | None = None
        self._is_beginning = False
        # The state that an `EpochLoader` has loaded, until its epoch is set.
        self._loader_resumes: Saved | None = None
        # Whether this epoch was resumed from a count that other ranks may not share.
        self._may_differ = False
        self._epoch_with_members: int | None = None
        # The epoch that the program last asked for, until a stock Accelerate loader begins a pass.
        self._told_epoch: int | None = None
        self._group = group
        if elastic:
            waits_for_members[id(self)] = self
        self._learn_ranks(group)
        weakref.finalize(self, self._checks.report_last_epoch, os.getpid())

    def set_epoch(self, epoch: int, *, members: Iterable[str] | None = None) -> None:
        """Waits until every machine holds its slice of this epoch. Every rank calls it before iterating.

        After `load_state_dict`, the saved epoch goes on from the saved sample.

        Args:
            members: The workers to divide the epoch among, usually `group_workers`. Waits until that is
                the job's membership. An epoch begun under another membership starts anew, unless the
                dataset is elastic.
        """
        if is_accelerates_own_count():
            self._check_accelerates_count(epoch)
        else:
            self._told_epoch = epoch
        self._set_epoch(epoch, members)
        self._asked_epoch = None if self._is_beginning else epoch

    def _set_epoch(self, epoch: int, members: Iterable[str] | None) -> None:
        self._part_from_other_ranks()
        self._learn_ranks(None)
        ranks = self._ranks
        saved = self._state_to_resume(epoch)
        try:
            suspicion = self._checks.check_finished_epoch()
        except DividedTwice:
            self._start_at(*self._current())  # ranks compare their reads by generation, so every call counts
            raise
        late = self._latecomer(epoch, saved) if members is None else None
        if members is None and self._elastic:
            members = [self._await(Worker.name)] if late and late.takes_all else ranks.by_worker
        if members is not None:
            members, self._epoch_with_members = sorted(members), None if late else epoch
            ranks.check_membership(epoch, members)
        checkpoint, state = self._resume_point(saved, epoch, members)
        if self._elastic and ranks.by_worker:
            is_common = state and self._tail != "uneven" and not _state.is_by_rank(state)
            check_ranks_agree((epoch, checkpoint, state["start"] if state and is_common else 0), self._group)
        if len(set(ranks.per_worker)) > 1 and not self._job_in_time().readers:
            ranks.check_equal(self._tail)
        worker = self._worker()
        watch = MembershipWatch(worker, ranks, is_named=members is not None)

        def on_wait(progress: Progress) -> None:
            watch(progress)
            if late:
                late.check_wait(progress, self._timeout)

        part = worker.epoch(
            epoch,
            self._timeout,
            members=members,
            checkpoint=checkpoint,
            early_start=self._early_start,
            first_position=int(state["start"]) * ranks.local_ranks if state else 0,
            progress=ranks.local_rank == 0,
            on_wait=on_wait,
        )
        ranks.check_membership(epoch, part.members)
        if late:
            late.check_slice(part)
        _survivors.note_slice(self._socket, part)

        if saved:
            _state.check_epoch(saved, part)
        start = self._start_in(state, part)
        self._loader_resumes = None
        self._loaded_state, self._resumed_from = None, saved
        self._report_tail(part, start)
        self._slice = part
        self._start_at(part, start)
        if suspicion and suspicion.is_confirmed(self._group):
            raise only_a_share(suspicion.ranks)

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
        )

    def _start_in(self, state: _state.State | None, part: Slice) -> int:
        self._may_differ = bool(state and _state.is_by_rank(state))
        if not state:
            return 0
        start = _state.start_in(state, self._division(part), self._rank_name(part.worker))
        if part._table and isinstance(own := self._positions(part, 0), UnevenShare):
            earlier = part._table.as_of(_state.drops_in(state))
            self._may_differ |= earlier is not part._table
            return own.count_after(UnevenShare(earlier, self._ranks), start)
        return start

    def batch_sampler(self, global_batch: int) -> GlobalBatchSampler:
        """In a job with readers, a DataLoader's `batch_sampler`: this rank's part of each global batch.

        The global batches are the same on any machines and ranks. The parts differ in size, so weigh the
        loss by `global_batch`, as docs/readers.md shows. `tail` only decides about a last global batch that
        is short. From now on, read the dataset only through this sampler.

        Args:
            global_batch: The samples of all ranks together. A multiple of the job's readers.
        """
        if not (readers := self._await_job().readers):
            raise Error("batch_sampler() needs a job with readers; start one with --readers")
        steps, beyond = divmod(operator.index(global_batch), readers)
        if steps < 1 or beyond:
            raise ValueError(f"global_batch must be a multiple of the {readers} readers, not {global_batch}")
        batches, cursor = GlobalBatches(steps, self._tail), self._cursor.get()
        if cursor.start and not self._batches:
            raise Error("this epoch was resumed at a count of samples; call batch_sampler() before that")
        if batches != self._batches:
            self._batches = batches
            if cursor.has_epoch:
                self._start_at(*self._current())
        return GlobalBatchSampler(self, global_batch, batches)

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
        return self._current()[0]

    @property
    def dropped_keys(self) -> list[str]:
        """The samples that this rank leaves out of this epoch."""
        part, start = self._current()
        return [part.keys[position] for position in self._positions(part, start).dropped()]

    @property
    def repeated_keys(self) -> list[str]:
        """The samples that this rank reads as padding in this epoch."""
        part, start = self._current()
        return [part.keys[position] for position in self._positions(part, start).repeated()]

    def __len__(self) -> int:
        """This rank's samples in the epoch, less those before the point where it was resumed."""
        self._checks.check_length()
        self._measured_at = self._generation
        if not self._cursor.get().has_epoch and self._tail != "uneven" and not self._batches:
            return self._whole_length()
        part, start = self._current()
        return max(0, len(self._positions_to_read(part, start)) - start)

    def __getitem__(self, index: int) -> T:
        self._was_read_as_a_batch = False
        return self._read([index])[0]

    def __getitems__(self, indices: Sequence[int]) -> list[T]:
        # Call a subclass's own __getitem__, which DataLoader would bypass since it prefers this method.
        is_overridden = type(self).__getitem__ is not Dataset.__getitem__
        items = [self[index] for index in indices] if is_overridden else self._read(indices)
        self._was_read_as_a_batch = True
        return items

    def state_dict(self, consumed: int | None = None, *, alone: bool = False) -> dict[str, Any]:
        """Where training stands. Call it on all ranks at once, and any rank's state serves for all.

        The ranks compare their counts, for which a call may wait some seconds. On one rank alone, a whole
        number of the DataLoader's batches says that every rank has taken as many. Any other count then gives
        a state that only this rank can load.

        Its "resume_at" is the first epoch with anything left to read. Asking again for one that is over
        would fetch a slice for nobody.

        Args:
            consumed: The samples this rank has trained on since `set_epoch`. A DataLoader reads ahead,
                so only the training loop knows. StatefulDataLoader keeps that count itself.
            alone: Says that no other rank is saving, as on rank 0 only or on a signal. It then never waits.
        """
        if consumed is None and "torchdata.stateful_dataloader" not in sys.modules:
            warnings.warn(
                "this state resumes from where set_epoch() began; pass state_dict(consumed=N) "
                "with the number of samples that this rank has trained on since",
                stacklevel=2,
            )
        if not self._cursor.get().has_epoch:
            return stamped(self._loaded_state or _state.before_any_epoch())
        part, start = self._current()
        if consumed is not None and consumed < 0:
            raise ValueError(f"consumed counts samples, so it cannot be {consumed}")
        division, length = self._division(part), len(self._positions(part, start))
        if self._batches and part._table:
            return stamped(self._state_by_steps(division, start, consumed, len(part._table.steps)))
        if consumed is None:
            return stamped(_state.saved(division, start, 0 if self._is_unread(part, start) else None, length))
        if consumed:
            self._checks.check_resumable(consumed, length - start, self._generation)
        if not (self._ranks.by_worker and sum(self._ranks.per_worker) > 1 and has_process_group()):
            return stamped(_state.saved(division, start, consumed, length))
        is_whole = consumed >= length - start or self._checks.is_whole_batches(consumed, self._generation)
        rank, is_by_steps = self._rank_name(part.worker), bool(is_whole) and not self._may_differ
        own = _counts.Count(rank, part.job, part.epoch, int(start + consumed), length, is_by_steps)
        return stamped(_counts.state_of_group(division, own, self._group, alone=alone))

    def _state_by_steps(
        self, division: Division, start: int, consumed: int | None, steps: int
    ) -> dict[str, Any]:
        """A count of global batches holds for every rank, so none is asked."""
        assert self._batches
        if not consumed:
            is_known = consumed == 0 or self._is_unread(self.part, start)
            return _state.saved(division, start, 0 if is_known else None, steps)
        own = self._batch_share()
        self._checks.check_resumable(consumed, len(own) - start, self._generation)
        if consumed >= len(own) - start:
            return _state.saved(division, start, steps, steps)
        batches = bisect_left(range(own.batches), consumed, key=own.samples_before)
        if own.samples_before(batches) != consumed:
            raise ValueError(
                f"none of this rank's batches ends after {consumed} samples. They differ in size, so add up "
                "their lengths, or let an EpochLoader count"
            )
        return _state.saved(division, start, batches * self._batches.steps, steps)

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Makes `set_epoch(state["epoch"])` resume at the saved sample; the two may come in either order.

        Never changes the epoch itself: StatefulDataLoader also loads the state of an epoch that is over.
        """
        self._part_from_other_ranks()
        state = self._loaded_state = _state.loaded(state)
        self._last_read = None
        if not self._cursor.get().has_epoch:
            self._asked_epoch = self._told_epoch = state.get("resume_at", state.get("epoch"))
            return
        if not state or (part := self.part).epoch != state["epoch"]:
            return
        # A loader process must not ask for an epoch, so there another division can only raise.
        may_ask = (self._elastic or part._table) and torch.utils.data.get_worker_info() is None
        if may_ask and Division.saved_in(state) != self._division(part):
            self._set_epoch(part.epoch, part.members)
            self._loaded_state = state
        else:
            _state.check_epoch(state, part)
            self._start_at(part, self._start_in(state, part))

    def __getstate__(self) -> dict[str, Any]:
        """Leaves out the process group, and the open slice, which the copy reopens when it first reads."""
        return self.__dict__ | {"_slice": None, "_group": None, "_last_read": None, "_listed": None}

    @property
    def _generation(self) -> int:
        return self._cursor.get().generation

    def _part_from_other_ranks(self) -> None:
        """Ranks that are spawned with one dataset inherit memory that is meant for one rank's loaders."""
        if self._trainer_pid != os.getpid() and torch.utils.data.get_worker_info() is None:
            self._trainer_pid = os.getpid()
            self._cursor, self._checks = copy.deepcopy((self._cursor, self._checks))

    def _whole_length(self, part: Slice | None = None) -> int:
        """This rank's samples in an epoch that is not resumed, or with a batch sampler its steps.

        Not for "uneven" without one. Epochs of a job with readers may differ, unless a slice names one.
        """
        members: Sized
        readers: int | None
        if part is not None and (table := part._table):
            members, readers = part.members, table.job_readers
            steps = table.steps.stop - table.most_holes * (self._tail == "drop" and not self._batches)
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

    def _take_asked_epoch(self) -> int | None:
        epoch, self._asked_epoch = self._asked_epoch, None
        return epoch

    def _begin(self, epoch: int, state: _state.State | None, is_own: bool) -> dict[str, Any]:
        """Sets the epoch for an `EpochLoader`, and returns the state before its first sample."""
        if state:
            own = _state.for_ranks(state, {self._rank_name(): state["trained"]}) if is_own else state
            self._loaded_state = _state.loaded(own)
        self._is_beginning = True
        try:
            self.set_epoch(epoch)
        finally:
            self._is_beginning = False
        self._resumed_from = None
        part, start = self._current()
        counted = part._table.steps if self._batches and part._table else self._positions(part, start)
        return _state.saved(self._division(part), start, 0, len(counted))

    def _rank_name(self, worker: str | None = None) -> str:
        """Names this rank by the samples that it gets, which its number in a process group does not fix."""
        return f"{worker or self._await(Worker.name)}/{self._ranks.local_rank}"

    def _from_all_ranks(self, own: A) -> list[A] | None:
        """Every rank's `own`, in a collective call. None if there is no process group to ask."""
        return from_all_ranks(own, self._group) if self._ranks.by_worker and has_process_group() else None

    def _check_accelerates_count(self, count: int) -> None:
        """Accelerate's loader sets its count of whole passes as the epoch. Raises unless that is meant."""
        meant = self._told_epoch
        if meant is None and self._cursor.get().has_epoch:
            meant = self.part.epoch + (count > self.part.epoch or self._checks.has_been_read())
        if meant is not None and count != meant:
            raise EpochRepeated(
                f"the loader from accelerator.prepare() counts its own passes, and would read epoch {count} "
                f"in place of epoch {meant}. To fix it, call set_epoch(epoch) on that loader before each "
                "pass, or use reshuffle.accelerate.prepare(accelerator, loader)"
            )
        self._told_epoch = None

    def _state_to_resume(self, epoch: int) -> dict[str, Any] | None:
        """The state that was loaded for this epoch. It holds until another epoch or state is given."""
        if state := self._loaded_state:
            _state.check_job(state, self._await_job().id)
        elif state is None:
            state = self._resumed_from
        return state if state and state["epoch"] == epoch else None

    def _is_unread(self, part: Slice, start: int) -> bool:
        """Whether this process has read an earlier epoch, and nothing of this one.

        A StatefulDataLoader still has that epoch's count then, which the dataset's state must overrule.
        """
        last, place = self._last_read, (part.epoch, part.checkpoint, start)
        if last is None or torch.utils.data.get_worker_info():
            return False
        is_unread = last != place and not self._checks.is_read_in_batches(self._generation)
        # A wrapper reads single samples, and may begin a pass with others' samples. It first asks the length.
        is_unread &= self._was_read_as_a_batch or self._measured_at != self._generation
        self._checks.check_loaders_count(place, is_overruled=is_unread)
        return is_unread

    def _start_at(self, part: Slice, start: int) -> None:
        self._cursor.set(Cursor(*divmod(part.lease, 2**64), start, self._generation + 1))
        ranks, length = self._ranks, len(self._positions(part, start)) - start
        counts = ranks.total(len(part.members)), ranks.local_ranks
        others = self._group, bool(ranks.by_worker), self._socket, part.lease, ranks.local_rank
        self._checks.start(Turn(self._generation, part.epoch, length, counts, *others))
        if self._discards:
            self._discards.begin(part, self._positions(part, start).never_read_from(start))

    def _current(self) -> tuple[Slice, int]:
        """This epoch's slice, and how many of the rank's samples a resume skips."""
        cursor = self._cursor.get()
        if not cursor.has_epoch:
            epoch = self._loaded_state["epoch"] if self._loaded_state else "epoch"
            raise Error(f"this dataset has no epoch yet; call set_epoch({epoch}) first")
        if self._slice is None or self._slice.lease != cursor.lease:
            self._slice = Slice.reopen(self._socket, cursor.lease)
        return self._slice, cursor.start

    def _batch_share(self) -> BatchShare:
        own = self._positions(*self._current())
        assert isinstance(own, BatchShare)
        return own

    def _positions_to_read(self, part: Slice, start: int) -> Positions:
        """Checks only now, since a batch sampler may be made after `set_epoch`."""
        if part._table and not self._batches and self._checked_for != (ranks := (part.lease, self._ranks)):
            self._ranks.check_divide(self._tail, part._table.job_readers, len(part.members))
            self._checked_for = ranks
        return self._positions(part, start)

    def _positions(self, part: Slice, start: int) -> Positions:
        ranks, length, batches = self._ranks, None, self._batches
        if (table := part._table) and (batches or self._tail != "uneven" or table.drops):
            inputs, listed = (part.lease, start, ranks, batches), self._listed
            if listed is None or listed[0] != inputs:
                own: Positions
                if batches:
                    own = BatchShare(table, ranks, batches, start)
                elif self._tail == "uneven":
                    own = UnevenShare(table, ranks)
                else:
                    own = EqualShare(table, ranks, self._tail)
                listed = self._listed = inputs, own
            return listed[1]
        if self._tail != "uneven":
            length = samples_per_rank(self._tail, part.divided_samples, len(part.members), ranks.per_worker)
        return RankPositions(ranks.local_rank, ranks.local_ranks, len(part), length, part.is_padding)

    def _read(self, indices: Sequence[int]) -> list[T]:
        fetch = self._checks.current_fetch()
        # Check this before whether there is an epoch, since a framework that divides may not have set one.
        self._checks.check_division(fetch, indices)
        part, start = self._current()
        place = part.epoch, part.checkpoint, start
        self._checks.check_one_epoch(fetch, place)
        self._last_read = place
        own = self._positions_to_read(part, start)
        remaining = range(start, len(own))
        if run := as_run(indices, len(remaining)):
            indices, positions = run, own.positions(remaining[run.start : run.stop])
        else:
            positions = [own.position(remaining[index]) for index in indices]
        self._checks.check_pass(fetch, indices, part.epoch, len(remaining), self._generation)
        # Transform each run before reading the next, which then reuses its memory. A whole batch's bytes
        # would go back to the kernel when freed, and faulting them in again costs more than reading them.
        items: list[T] = []
        for pairs in part._read_in_runs(positions):
            items += self._checked_items(pairs)
            if self._discards:  # at once, since with rounds a batch may be larger than the disk
                self._discards.add(part, own.read_once(positions[len(items) - len(pairs) : len(items)]))
        return items

    def _division(self, part: Slice) -> Division:
        return Division.of(part, *self._counted)

    @property
    def _counted(self) -> tuple[list[int], str]:
        """The ranks and the tail of a state. A count of steps depends on neither."""
        return ([1], "steps") if self._batches else (self._ranks.per_worker, self._tail)

    def _resume_point(
        self, state: _state.State | None, epoch: int, members: list[str] | None
    ) -> tuple[str | None, _state.State | None]:
        """The checkpoint whose rest to ask for, if any; and the state, if it is of that very slice."""
        if not state:
            return None, None
        job = self._job_in_time()
        if self._elastic or job.readers:
            among = members or sorted(self._ranks.by_worker or job.members)
            here = Division(job.id, epoch, state["checkpoint"], among, *self._counted)
            if here != Division.saved_in(state)._replace(tail=state["tail"].split()[0]):
                return _state.checkpoint_for(state, here, job.readers), None
            # Spare the link the earlier rounds, unless other machines may be reading on in the same slices.
            if job.rounds > 1 and (self._ranks.by_worker or job.epoch != epoch) and here.tail != "uneven":
                with suppress(StateMismatch, PositionUnknown):
                    return _state.checkpoint_for(state, here, job.readers), None
        return (state["checkpoint"], state) if members in (None, state["members"]) else (None, None)

    def _report_tail(self, part: Slice, start: int) -> None:
        """Logs what this rank drops or repeats."""
        own = self._positions(part, start)
        if len(own) and not (len(part) or part._table):
            raise Error('the corpus has fewer samples than the job has workers; use tail="uneven"')
        if dropped := len(own.dropped()):
            log.info("epoch %d: this rank drops %d of its samples", part.epoch, dropped)
        if repeated := len(own.repeated()):
            log.info("epoch %d: this rank repeats %d samples as padding", part.epoch, repeated)
