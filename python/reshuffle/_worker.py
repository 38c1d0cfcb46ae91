"""This machine's worker, as a trainer sees it."""

import operator
import os
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from reshuffle import _native
from reshuffle._checkpoint import (
    at_step,
    check_epoch,
    check_is_named,
    check_workers_job,
    remember_worker,
    split,
)
from reshuffle._progress import Progress, ProgressDisplay, StallHint
from reshuffle._slice import Slice
from reshuffle._validation import ValidationPart
from reshuffle.errors import Refused, Timeout

SOCKET_VARIABLE = "RESHUFFLE_SOCKET"
MAX_EPOCH = 2**64 - 1
MAX_POSITION = 2**32 - 1
MAX_LOCAL_RANKS = 2**16 - 1
# A worker that has missed an epoch may be about to hear of a later release, or of a new launch.
MISSED_EPOCH_GRACE_S = 5.0


@dataclass(frozen=True)
class Job:
    """What a worker last heard from the master."""

    id: str
    corpus_samples: int
    members: list[str]
    """The membership of epochs not yet released."""
    epoch: int | None
    """The last epoch released."""
    has_slice: bool
    """Whether this worker has a slice in it. One that joined since starts at the next epoch."""
    classes: list[str]
    """The top folders of a corpus of plain files, sorted as torchvision's ImageFolder sorts them."""
    class_depths: tuple[int, int]
    """How many folders come before the class's in a training sample's key, and in a validation sample's."""
    readers: int | None = None
    """The job's `--readers`."""
    most_steps: int | None = None
    """With readers, the steps of an epoch. Some have a few less, if a source's weight is not whole."""
    rounds: int = 1
    """The job's `--rounds`."""
    first_step: int = 0
    """With readers, the step from which the last epoch was released. It is 0 unless that was resumed."""
    mixes: list[tuple[int, str, dict[str, int]]] = field(default_factory=list)
    """For each `--mix`, in order: its first epoch, its value, and a reader's samples an epoch by source."""


class Worker:
    """A handle on the local worker, made by `connect`.

    Blocking calls give up the GIL, obey Ctrl-C, and wait for a worker that is restarting.
    """

    def __init__(self, socket: str, local_rank: int, local_ranks: int) -> None:
        if not 0 <= local_rank < local_ranks <= MAX_LOCAL_RANKS:
            raise ValueError(f"there is no local rank {local_rank} of {local_ranks}; count from 0")
        self.socket = socket
        self._rank = local_rank, local_ranks
        self._closed = False
        self._explains_stalls = True
        # A dataset's state names its job and epoch itself, and has checked them, so its texts need not.
        self._takes_bare_checkpoints = False
        # The epoch last resumed, and its checkpoint's very objects: an equal text may be a later epoch's own.
        self._resumed: tuple[int, object, object] | None = None

    def epoch(
        self,
        epoch: int,
        timeout: float | None = None,
        *,
        members: Iterable[str] | None = None,
        checkpoint: str | None = None,
        from_step: int | None = None,
        # With a pass of 60 s over relays, all trainers had 64 samples after 5.54 s in place of 63.8, for
        # 0.03% more bytes. Off, since the slice is then not whole when this returns, and
        # reads wait for the link. Turn it on, in every trainer, if the wait for a first epoch or a jump
        # matters. See journal/an-early-start.md.
        early_start: bool = False,
        first_position: int = 0,
        progress: bool = True,
        on_wait: Callable[[Progress], None] | None = None,
    ) -> Slice:
        """Returns this machine's slice once every member has asked for the epoch and holds its own.

        Asking again for the current epoch returns at once. If it was released without this machine, and you
        name no `members`, that raises `Refused` after 5 s.

        Args:
            timeout: Seconds after which to raise `Timeout`, which names whom the epoch waits for.
                Finding that out can stretch a very short timeout to a second and a half. Once the
                slice is there, it does not cut short the seconds that listing millions of samples takes.
            members: Redoes the epoch under this membership. Every one of them must ask the same.
            checkpoint: Asks only for the samples that are left after this `reshuffle.checkpoint`, divided
                among the members. Every one of them must ask the same. It raises `StateMismatch` if it is of
                another job or epoch, or does not name them.
            from_step: Takes the place of `checkpoint` in a job with readers: asks only for the steps from
                this one on. It means nothing under another `--order-seed` or `--epoch-offset`.
            early_start: Returns once every member has asked, if this is a first epoch or a jump and
                all of them ask for an early start. The slice then arrives in order, and reading a sample
                or its key waits for that sample.
            first_position: Where in the slice an early start should begin, as when resuming. It is only
                a hint: the stream goes to wherever reads wait.
            progress: Whether to show a long wait, on a terminal or else in the `reshuffle` log.
            on_wait: Called many times a second while waiting. What it raises ends the wait.
        """
        epoch = operator.index(epoch)
        if not 0 <= epoch <= MAX_EPOCH:
            raise ValueError(f"epochs run from 0 to {MAX_EPOCH}, not {epoch}")
        first_position = operator.index(first_position)
        if not 0 <= first_position <= MAX_POSITION:
            raise ValueError(f"no slice has a position {first_position}")
        if from_step is not None:
            if checkpoint is not None or (step := operator.index(from_step)) < 0:
                raise ValueError("from_step counts steps from 0, and takes the place of checkpoint")
            checkpoint = at_step(step)
        if isinstance(members, str):
            raise TypeError(f"members is a list of worker names, such as [{members!r}]")
        started, display, hint = time.monotonic(), ProgressDisplay(), StallHint(self.socket)

        def observe(held_samples: int, slice_samples: int, waiting_for: str) -> None:
            now = Progress(epoch, time.monotonic() - started, held_samples, slice_samples, waiting_for)
            if (
                names is None
                and now.waited_s > MISSED_EPOCH_GRACE_S
                and "was released without" in waiting_for
            ):
                self._refuse_if_missed(epoch)
            if progress:
                display.show(now)
            if self._explains_stalls:
                hint.observe(now)
            if on_wait:
                on_wait(now)

        names = None if members is None else list(members)
        early_from = first_position if early_start else None
        stages, saved_in, own_epoch = split(checkpoint)
        if (last := self._resumed) and any(checkpoint is it for it in last[1:]):
            own_epoch = str(last[0])
        check_epoch(own_epoch, epoch)
        # Asking gives up the present slice, so refuse before that if the worker knows its job already.
        if saved_in and (job := self.job(timeout)):
            check_workers_job(checkpoint, self.socket, job.id)
        if from_step is None and not self._takes_bare_checkpoints:
            check_is_named(checkpoint, epoch)
        try:
            with hint:
                native = self._native_worker().epoch(epoch, stages, names, early_from, timeout, observe)
        finally:
            display.clear()
        check_workers_job(checkpoint, self.socket, native.job)
        tie = f"{native.job}@{epoch}"
        if self._takes_bare_checkpoints:
            tie = (checkpoint or "").partition("@")[2]
        part = Slice(self.socket, native, tie)
        self._resumed = (
            (epoch, checkpoint, part.checkpoint) if from_step is None and part.checkpoint else None
        )
        return part

    def validation(
        self, timeout: float | None = None, *, members: Iterable[str] | None = None
    ) -> ValidationPart:
        """Returns this machine's part of the validation split, once its worker holds that.

        Call it at any time and as often as you like. It waits for no other trainer, and the epoch goes on.

        Args:
            timeout: Seconds after which to raise `Timeout`.
            members: Those who divide the split: the released epoch's members, which is the default, or the
                job's, if these have changed since. Any others raise `MembershipMismatch`.
        """
        names = None if members is None else list(members)
        return ValidationPart(self.socket, self._native_worker().validation(names, timeout, None))

    def name(self, timeout: float | None = None) -> str:
        """The worker's name in the job."""
        return self._native_worker().identify(timeout)[0]

    def job(self, timeout: float | None = None) -> Job | None:
        """The job as it stands, or None if the worker has yet to hear from a master and catch up."""
        job = self._native_worker().identify(timeout)[1]
        return Job(*job) if job else None

    def close(self) -> None:
        """Ends the use of this handle. The worker runs on, and its slice stays readable."""
        self._closed = True

    def __enter__(self) -> "Worker":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _refuse_if_missed(self, epoch: int) -> None:
        """Such a request is never passed on, and the others would wait for this trainer for ever."""
        with suppress(Timeout):
            if (job := self.job(0)) and job.epoch == epoch and not job.has_slice:
                raise Refused(
                    f"epoch {epoch} was released without this machine, so the others train on all of it; ask "
                    f"for epoch {epoch + 1}, or to redo this one give members= on every member"
                )

    def _native_worker(self) -> _native.Worker:
        if self._closed:
            raise ValueError("this connection is closed; call reshuffle.connect() again")
        return _native.Worker(self.socket, *self._rank)


def connect(
    socket: str | os.PathLike[str] | None = None,
    *,
    local_rank: int = 0,
    local_ranks: int = 1,
    timeout: float | None = 10.0,
) -> Worker:
    """Connects to the worker on this machine.

    Args:
        socket: The worker's socket; by default $RESHUFFLE_SOCKET.
        local_rank: Which of this machine's trainers is connecting.
        local_ranks: How many there are. The worker moves to an epoch once all have asked for it.
        timeout: Seconds to wait for the socket to appear before raising `Unreachable`.
    """
    worker = Worker(socket_path(socket), local_rank, local_ranks)
    worker._native_worker().reach(timeout)
    remember_worker(worker.socket)
    return worker


def socket_path(socket: str | os.PathLike[str] | None) -> str:
    """Absolute, since the trainer may change directory later."""
    socket = socket or os.environ.get(SOCKET_VARIABLE)
    if not socket:
        raise ValueError(
            "this script has no worker to read from; start it with `reshuffle run --job NAME --corpus DATA "
            "-- COMMAND`, "
            f"or name the socket of a worker that is running in ${SOCKET_VARIABLE}"
        )
    # Other datasets take the data's path first. Waiting for a socket to appear there would be in vain.
    if "://" in os.fspath(socket) or os.path.isdir(socket) or os.path.isfile(socket):
        raise ValueError(
            f"{socket} is not a worker's socket; if it is your data, leave it out here, "
            f"and start this script with `reshuffle run --job NAME --corpus {socket} -- COMMAND`"
        )
    return os.path.join(os.getcwd(), socket)
