"""How far training has come in an epoch, in a form from which another membership can go on."""

import operator
import os
import weakref
from collections.abc import Iterable, Mapping
from typing import Any

from reshuffle import _native
from reshuffle._as_saved import require_as_saved
from reshuffle.errors import Error, StateMismatch, Unreachable

MAX_COUNT = 2**32 - 1
JOB_VARIABLE = "RESHUFFLE_JOB_ID"

# Counts of samples mean nothing in another shuffle, so a checkpoint names its job. Names do not tell that, so
# it is the job that this process trains in. These are its slices, and the sockets of its workers, each with
# the job of the last slice from there.
_slices: weakref.WeakSet[Any] = weakref.WeakSet()
_jobs: dict[str, str] = {}
# Nor do they in another epoch. By socket, the latest one and the list of members that its slices share.
_epochs: dict[str, tuple[int, list[str]]] = {}


def remember_job(socket: str, job: str, part: Any) -> None:
    _slices.add(part)
    if _jobs.get(socket) == job and _epochs.get(socket) == (part.epoch, part.members):
        part.members = _epochs[socket][1]
    _jobs[socket], _epochs[socket] = job, (part.epoch, part.members)


def remember_worker(socket: str) -> None:
    _jobs.setdefault(socket, "")


def check_workers_job(text: str | None, socket: str, job: str) -> None:
    """A worker that refuses its first checkpoint is no longer taken for one that this process trains on."""
    try:
        check_job(text, job)
    except StateMismatch:
        if not _jobs.get(socket):
            _jobs.pop(socket, None)
        raise


def _job_of(members: Iterable[str]) -> str:
    """For a process that trains in several, all of them with commas, unless `members` is a slice's own."""
    if owner := next((part for part in list(_slices) if vars(part).get("members") is members), None):
        return str(owner.job)
    running = {_job_at(socket, last) for socket, last in _jobs.copy().items()}
    return ",".join(sorted((running | {os.environ.get(JOB_VARIABLE, "")}) - {""}))


def _job_at(socket: str, last: str) -> str:
    """Empty if no worker listens there. One that cannot say is taken to be in its `last` job still."""
    worker = _native.Worker(socket, 0, 1)
    try:
        worker.reach(0)
        job = worker.identify(0)[1]
    except Unreachable:
        return ""
    except Error:
        return last
    return job[0] if job else last


def checkpoint(
    members: Iterable[str],
    trained: int | Mapping[str, int],
    *,
    after: str | None = None,
    # Keeps DDP from hanging on a rank with no sample left; the gain was not measured. Off, since it repeats
    # samples. Turn it on if every rank must take each step, as `tail="pad"` does. See "Padding" in
    # journal/elastic-resume.md.
    pad: bool = False,
    job: str | None = None,
    epoch: int | None = None,
) -> str:
    """A short text to save, and to pass to `Worker.epoch` for the rest of the epoch.

    Args:
        members: The slice's `members`.
        trained: On how many samples each of them has trained, from the start of its slice. One number
            stands for all. A count beyond the end of a slice means all of it.
        after: The slice's own `checkpoint`, which is None unless the epoch has been resumed before.
        pad: If fewer samples are left than there are members, gives each of the others one to repeat.
        job: The slice's `job`. Any other job refuses the checkpoint. By default it is the job that
            this process runs in under `reshuffle run`, or whose worker it has connected to.
        epoch: The slice's `epoch`. Any other epoch refuses the checkpoint. You may leave it out if `members`
            is the very list of a slice of the latest epoch, or if `after` names it. A text that names no
            epoch or no job is refused, unless RESHUFFLE_AS_SAVED=1 is set.
    """
    earlier, earlier_job, own_epoch = split(after)
    names = sorted(members)
    if job:
        check_job(after, job)
    job = job or earlier_job or _job_of(members)
    if epoch is not None:
        if (epoch := operator.index(epoch)) < 0:
            raise ValueError(f"epochs count from 0, so there is no epoch {epoch}")
        if not _is_one_job(job):
            raise ValueError("this process does not read from exactly one job; pass job=part.job too")
        check_epoch(own_epoch, epoch)
        own_epoch = str(epoch)
    counts = [trained[name] for name in names] if isinstance(trained, Mapping) else [trained]
    stages = _native.checkpoint(earlier, names, [min(count, MAX_COUNT) for count in counts], pad)
    if not own_epoch and _leaves_out_samples(stages):
        own_epoch = next((str(at) for at, own in _epochs.copy().values() if own is members), None)
    return "@".join(filter(None, (stages, job, job and own_epoch)))


def at_step(step: int) -> str | None:
    """The checkpoint of a job with readers after so many steps. None stands for the whole epoch."""
    return str(min(step, MAX_COUNT)) if step else None


def split(text: str | None) -> tuple[str | None, str | None, str | None]:
    """What a worker is told of a checkpoint, and its job and its epoch if it names them."""
    if not isinstance(text, str):
        return text, None, None
    stages, _, tie = text.partition("@")
    job, _, epoch = tie.partition("@")
    return stages, job or None, epoch or None


def check_is_named(text: str | None, epoch: int) -> None:
    """Raises if a text leaves out samples, but does not name the one job and epoch that they are of."""
    stages, job, own_epoch = split(text)
    lacks = [name for name, has in (("job", _is_one_job(job)), ("epoch", own_epoch)) if not has]
    if lacks and isinstance(stages, str) and _leaves_out_samples(stages):
        require_as_saved(
            f"which {' and '.join(lacks)} it is of",
            f"it was saved in epoch {epoch} of this job",
            "leave out checkpoint= to begin the epoch from its start. For later checkpoints, give "
            "reshuffle.checkpoint() job=part.job and epoch=part.epoch",
        )


def _is_one_job(job: str | None) -> bool:
    return bool(job and "," not in job)


def _leaves_out_samples(stages: str) -> bool:
    """Whether any count is above 0. Stages look like `w0,w1:500/w1:7,9/pad`, or with readers like `120`."""
    counts = (count for stage in stages.split("/") for count in stage.rpartition(":")[2].split(","))
    return any(count.isdecimal() and int(count) for count in counts)


def check_epoch(own_epoch: str | None, epoch: int) -> None:
    if own_epoch not in (None, str(epoch)):
        raise StateMismatch(
            f"this checkpoint is of epoch {own_epoch}, so in epoch {epoch} it would leave out "
            f"samples that were never trained on; pass it only for epoch {own_epoch}"
        )


def check_job(text: str | None, job: str) -> None:
    if (saved_in := split(text)[1]) and job not in saved_in.split(","):
        raise StateMismatch(
            f"the checkpoint is of job {saved_in}, and this is job {job}, which shuffles differently; start "
            "it with the same corpus, --seed, --scheme and --spare, or redo the epoch without the checkpoint"
        )
