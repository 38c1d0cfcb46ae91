"""How far training has come in an epoch, in a form from which another membership can go on."""

from collections.abc import Iterable, Mapping

from reshuffle import _native
from reshuffle.errors import StateMismatch

MAX_COUNT = 2**32 - 1

# Counts of samples mean nothing in another shuffle, so a checkpoint names its job. It learns that from the
# names in a slice's `members`: from the very objects, which outlast `list` and `sorted`. They stay plain
# strings in a plain list, since programs save them with their models.
_handed_out: dict[tuple[str, str], str] = {}


def remember_job(members: list[str], job: str) -> list[str]:
    # Python has only one object for each string of one letter, so that could have come from anywhere.
    return [_handed_out.setdefault((job, name), name) if len(name) > 1 else name for name in members]


def _job_of(names: list[str]) -> str | None:
    objects = set(map(id, names))
    return next((job for (job, _), name in _handed_out.copy().items() if id(name) in objects), None)


def checkpoint(
    members: Iterable[str],
    trained: int | Mapping[str, int],
    *,
    after: str | None = None,
    pad: bool = False,
    job: str | None = None,
) -> str:
    """A short text to save, and to pass to `Worker.epoch` for the rest of the epoch.

    Args:
        members: The slice's `members`.
        trained: On how many samples each of them has trained, from the start of its slice. One number
            stands for all. A count beyond the end of a slice means all of it.
        after: The slice's own `checkpoint`, which is None unless the epoch has been resumed before.
        pad: If fewer samples are left than there are members, gives each of the others one to repeat.
        job: The slice's `job`. Any other job refuses the checkpoint. It is known without this if the
            names in `members` come straight from the slice, and one has more than one letter.
    """
    earlier, earlier_job = split(after)
    names = sorted(members)
    if job := job or _job_of(names) or earlier_job:
        check_job(after, job)
    counts = [trained[name] for name in names] if isinstance(trained, Mapping) else [trained]
    stages = _native.checkpoint(earlier, names, [min(count, MAX_COUNT) for count in counts], pad)
    return f"{stages}@{job}" if job else stages


def split(text: str | None) -> tuple[str | None, str | None]:
    """What a worker is told of a checkpoint, and its job if it names one. None of 0.1.0 does."""
    if not isinstance(text, str):
        return text, None
    stages, _, job = text.partition("@")
    return stages, job or None


def check_job(text: str | None, job: str) -> None:
    if (saved_in := split(text)[1]) not in (None, job):
        raise StateMismatch(
            f"the checkpoint is of job {saved_in}, and this is job {job}, which shuffles differently; start "
            "it with the same corpus, --seed, --scheme and --spare, or redo the epoch without the checkpoint"
        )
