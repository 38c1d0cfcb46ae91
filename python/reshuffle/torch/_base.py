"""What the training and the validation dataset share: the local worker, and this rank's place at it."""

import logging
import multiprocessing
import os
import time
import uuid
import weakref
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any, TypeVar, cast

import torch.distributed as dist
import torch.utils.data

from reshuffle import Error, Job, Timeout, Unreachable, Worker, connect
from reshuffle._worker import socket_path
from reshuffle.torch._bad_samples import BadSamples, attempt_each
from reshuffle.torch._group import KnownGroup, has_process_group
from reshuffle.torch._later_ranks import LaterRanks
from reshuffle.torch._losses import note_earlier_losses, note_workers
from reshuffle.torch._newcomers import watch_for_newcomers
from reshuffle.torch._ranks import Ranks
from reshuffle.torch._replicas import EarlyRank, Replica
from reshuffle.torch._waits import wait_for

T = TypeVar("T")
A = TypeVar("A")

log = logging.getLogger("reshuffle")

# How long a socket may take to appear. A worker that is there is waited for, with a warning this often.
STARTUP_TIMEOUT_S = 60.0

# A loop over the loader, or over the dataset, would take these for its end if a transform raised them.
_LIKE_AN_END = StopIteration, IndexError

# What any dataset has learnt from the default process group, by its worker's socket.
_learnt: "weakref.WeakKeyDictionary[object, dict[str, Ranks]]" = weakref.WeakKeyDictionary()
# The sockets that any dataset has reached.
_reached: set[str] = set()


class WorkerDataset(torch.utils.data.Dataset[T]):
    """A dataset that reads from this machine's worker. `Dataset` explains the arguments."""

    def __init__(
        self,
        socket: str | os.PathLike[str] | None,
        transform: Callable[[str, bytes], T] | None,
        timeout: float | None,
        local: tuple[int, int] | None,
        bad: BadSamples,
    ) -> None:
        self.transform, self._bad = transform, bad
        self._timeout = timeout
        self._socket = _reach(socket_path(socket))
        self._ranks = Ranks(*local) if local else Ranks.from_environment()
        self._needs_group = local is None
        self._known_group: KnownGroup | None = None
        self._ranks_key, self._later_ranks = uuid.uuid4().hex, LaterRanks.of_this_process()
        watch_for_newcomers(self._socket)

    def __setstate__(self, state: dict[str, Any]) -> None:
        """Adds what a dataset that 0.5.0 has pickled lacks."""
        self.__dict__.update(state)
        if "_later_ranks" not in state:
            self._ranks_key, self._later_ranks = uuid.uuid4().hex, LaterRanks.of_this_process()

    def __copy__(self) -> "WorkerDataset[T]":
        """The copy may learn other ranks, which are not for the original's loader processes."""
        twin = object.__new__(type(self))
        twin.__setstate__(cast(Any, self).__getstate__())
        if torch.utils.data.get_worker_info() is None:
            twin._ranks_key = uuid.uuid4().hex
        return twin

    def _take_ranks(self, ranks: Ranks) -> None:
        """Also for the processes that its loaders have started already."""
        if ranks != self._ranks and torch.utils.data.get_worker_info() is None:
            self._later_ranks.tell(self._ranks_key, ranks)
        self._ranks = ranks

    def _follow_trainer(self) -> None:
        """In a loader's process, takes the ranks that the trainer has learnt since it started this one."""
        if torch.utils.data.get_worker_info() is not None:
            self._ranks = self._later_ranks.heard(self._ranks_key) or self._ranks

    def _worker(self) -> Worker:
        worker = Worker(self._socket, self._ranks.local_rank, self._ranks.local_ranks)
        worker._takes_bare_checkpoints = True
        return worker

    def _learn_ranks(self, group: "dist.ProcessGroup | None") -> None:
        """Learns the ranks from the process group, the first time that one exists. A collective call."""
        self._check_group()
        if self._needs_group and has_process_group():
            name, job = self._await(Worker.name), self._await_job()
            note_earlier_losses(self._socket)
            self._take_ranks(Ranks.from_group(name, job.id, group))
            self._needs_group, self._known_group = False, KnownGroup.agreed(group)
            note_workers(self._socket, self._ranks.by_worker or ())
            if group is None:
                _learnt.setdefault(dist.group.WORLD, {})[self._socket] = self._ranks

    def _check_group(self) -> None:
        """Raises if the ranks were learnt from a process group that has gone since."""
        if self._known_group:
            self._known_group.check()

    def _has_its_group(self) -> bool:
        """Whether the ranks among which it divides the samples can still be reached."""
        is_gone = self._known_group and self._known_group.is_gone
        return bool(self._ranks.by_worker) and has_process_group() and not is_gone

    def _guesses_rank(self) -> bool:
        """Whether it takes this for the machine's only rank, just because nothing has said otherwise yet."""
        return self._needs_group and not self._ranks.by_worker and not _is_rank_in_environment()

    def _lacks_ranks(self) -> bool:
        """Whether a process group has been made since the dataset, and nothing says where its ranks are.

        Takes them from another dataset if it can. It must not ask the group, since one rank alone may call.
        """
        if not (self._needs_group and has_process_group()):
            return False
        if self._known_group or self._ranks.by_worker:
            return False
        if ranks := _learnt.get(dist.group.WORLD, {}).get(self._socket):
            self._take_ranks(ranks)
            self._known_group = KnownGroup.present()
        return ranks is None and not _is_rank_in_environment()

    def _join_replica(self, dp_rank: int | None) -> Replica | None:
        """Finds the ranks that share this one's `dp_rank`, and counts them as one. A collective call."""
        if dp_rank is None or not has_process_group():
            return None
        note_earlier_losses(self._socket)
        if replica := Replica.gather(self._await(Worker.name), dp_rank):
            self._take_ranks(replica.ranks)
            self._known_group = self._known_group or KnownGroup.agreed()
            note_workers(self._socket, replica.ranks.by_worker or ())
        return replica

    def _early_rank(self, dp_rank: int | None) -> EarlyRank:
        """For a new loader. It checks nothing if the ranks are known, from a process group or by hand."""
        return EarlyRank(dp_rank if self._needs_group else None)

    def _await_job(self) -> Job:
        """The job, once the worker has heard of it."""
        return self._await(Worker.job)

    def _job_in_time(self) -> Job:
        return self._await(Worker.job, self._short_turn_s())

    def _is_only_member(self, job: Job) -> bool:
        return job.members == [self._await(Worker.name, self._short_turn_s())]

    def _short_turn_s(self) -> float:
        """Keeps a wait within the caller's timeout, but gives a worker a moment to answer."""
        return STARTUP_TIMEOUT_S if self._timeout is None else min(self._timeout + 1, STARTUP_TIMEOUT_S)

    def _await(self, ask: Callable[[Worker, float], A | None], turn_s: float | None = None) -> A:
        """Waits as long as for an epoch, since a worker may be paused or restart at any point of a run."""
        turn_s = turn_s or STARTUP_TIMEOUT_S
        started = warned = time.monotonic()

        def look() -> A | None:
            nonlocal warned
            problem = "does not answer"
            with suppress(Timeout):
                if (answer := ask(self._worker(), turn_s)) is not None:
                    return answer
                problem = "has not heard from a master; check that one runs"
            if (now := time.monotonic()) >= warned + turn_s:
                if self._timeout is not None and now >= started + self._timeout:
                    raise Timeout(f"the worker at {self._socket} {problem}")
                log.warning("still waiting: the worker at %s %s", self._socket, problem)
                warned = now
            return None

        return wait_for(look, pause_s=0.05)

    def _checked_items(self, pairs: Iterable[tuple[str, bytes]]) -> list[T]:
        """The items. If bad samples are allowed, some may be `Failed`, which the caller must take out."""
        make_item = self.transform if type(self)._item is WorkerDataset._item else self._item
        if make_item is None:
            return cast("list[T]", list(pairs))
        if self._bad.are_allowed:
            return attempt_each(make_item, pairs)
        items = []
        for key, sample in pairs:
            try:
                items.append(make_item(key, sample))
            except _LIKE_AN_END as error:
                raise _transform_error(error, key) from error
        return items

    def _checked_item(self, key: str, sample: bytes) -> T:
        """As `_checked_items`, for one sample."""
        if self._bad.are_allowed:
            item: T = attempt_each(self._item, [(key, sample)])[0]
            return item
        try:
            return self._item(key, sample)
        except _LIKE_AN_END as error:
            raise _transform_error(error, key) from error

    def _item(self, key: str, sample: bytes) -> T:
        return cast(T, (key, sample)) if self.transform is None else self.transform(key, sample)


def _is_rank_in_environment() -> bool:
    """A launcher's only process on a machine may spawn the real ranks, which inherit its variables."""
    if (local_ranks := os.environ.get("LOCAL_WORLD_SIZE")) != "1":
        return local_ranks is not None
    return multiprocessing.parent_process() is None or torch.utils.data.get_worker_info() is not None


def _transform_error(error: Exception, key: str) -> Error:
    return Error(f"the transform raised {error!r} on {key}")


def _reach(socket: str) -> str:
    """Raises unless a worker listens there, or has done so before and may be restarting."""
    try:
        connect(socket, timeout=STARTUP_TIMEOUT_S)
    except Unreachable:
        if socket not in _reached:
            raise
    _reached.add(socket)
    return socket
