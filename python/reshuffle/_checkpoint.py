"""How far training has come in an epoch, in a form from which another membership can go on."""

from collections.abc import Iterable, Mapping

from reshuffle import _native

MAX_COUNT = 2**32 - 1


def checkpoint(
    members: Iterable[str], trained: int | Mapping[str, int], *, after: str | None = None, pad: bool = False
) -> str:
    """A short text to save, and to pass to `Worker.epoch` for the rest of the epoch.

    Args:
        members: The slice's `members`.
        trained: On how many samples each of them has trained, from the start of its slice. One number
            stands for all. A count beyond the end of a slice means all of it.
        after: The slice's own `checkpoint`, which is None unless the epoch has been resumed before.
        pad: If fewer samples are left than there are members, gives each of the others one to repeat.
    """
    names = sorted(members)
    counts = [trained[name] for name in names] if isinstance(trained, Mapping) else [trained]
    return _native.checkpoint(after, names, [min(count, MAX_COUNT) for count in counts], pad)
