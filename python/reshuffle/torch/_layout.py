"""What a state's count is of, and how a resumed epoch is laid out so that it still holds.

See journal/what-a-count-means.md.
"""

import json
import re
from base64 import b64decode
from bisect import bisect_right
from collections.abc import Sequence
from itertools import takewhile
from typing import NamedTuple

from reshuffle import Slice, StateMismatch
from reshuffle._as_saved import require_as_saved
from reshuffle._changes import Changes, ListedDrops, listed_in
from reshuffle._step_table import StepTable


class Layout(NamedTuple):
    """What becomes of the holes of one epoch, in a job with readers."""

    drops: int
    """How many of the job's drops have moved other samples. Later ones leave each sample in its place."""
    filled_steps: int = 0
    """How many steps early the epoch ends, since its last samples fill the holes."""
    legs: Sequence[Sequence[int]] = ()
    """Under "uneven", the way to where counts begin: after how many drops each rank took how many samples.
    A drop takes different numbers of samples from the ranks, so no single count would hold for all."""
    listed: ListedDrops = ()
    """A state's drops, which the job has repeated in other groups. They count as drops before the job's."""

    def table_of(self, part: Slice) -> StepTable | None:
        if not (part._table and self.listed):
            return part._table
        return part._table.led_by([part._native.holes_of(b64decode(code)) or () for _, code in self.listed])


class Meaning(NamedTuple):
    """A state's "tail" field. Only jobs with readers need more than `kind`. None is what old states lack."""

    kind: str
    """The dataset's tail, or "steps" with a batch sampler."""
    steps: int | None = None
    """Of the whole epoch."""
    order: int | None = None
    batch_steps: int | None = None
    passes_holes: bool = False
    """Whether ranks are at different steps after equal counts."""
    layout: Layout | None = None
    """With a digest of the dropped samples in place of each number of drops."""
    numbered_drops: int = 0
    """All that 0.3.0 noted of the layout, and only under "uneven"."""
    is_count_stale: bool = False
    """Whether the StatefulDataLoader that saved it still had its count of the epoch before."""

    @classmethod
    def parse(cls, tail: str) -> "Meaning":
        kind, _, notes = tail.partition(" ")
        if notes.startswith("{"):
            meaning = cls(kind, **json.loads(notes))
            return meaning._replace(layout=meaning.layout and Layout(*meaning.layout))
        if old := re.fullmatch(r"(?:past holes and (\d+) drops )?in (\d+)", notes):
            return cls(kind, int(old[2]), passes_holes=bool(old[1]), numbered_drops=int(old[1] or 0))
        return cls(kind)

    def __str__(self) -> str:
        notes = {name: getattr(self, name) for name in self._field_defaults}
        notes = {name: value for name, value in notes.items() if value != self._field_defaults[name]}
        return f"{self.kind} {json.dumps(notes, separators=(',', ':'))}" if notes else self.kind


def by_digests(layout: Layout, part: Slice) -> Layout:
    """The form in which a state has it, which holds even if the drops are repeated as one."""
    digests = _digests(part, layout.listed)
    return Layout(digests[layout.drops], layout.filled_steps, [(digests[at], it) for at, it in layout.legs])


def has_drops_of(meaning: Meaning, part: Slice, listed: ListedDrops = ()) -> bool:
    """Whether the slice can tell the drops that a state's count was made with from any others."""
    layout = meaning.layout
    return not layout or {layout.drops, *(it for it, _ in layout.legs)} <= set(_digests(part, listed))


def saved_layout(meaning: Meaning, stamp: str, part: Slice) -> Layout:
    """The layout that a state's count was made in."""
    if not meaning.layout:
        return _old_layout(meaning, stamp, part)
    listed: ListedDrops = ()
    if not has_drops_of(meaning, part):
        listed = listed_in(stamp)
        lacks_some = any(part._native.holes_of(b64decode(code)) is None for _, code in listed)
        if lacks_some or not has_drops_of(meaning, part, listed):
            raise StateMismatch(
                f"the state's count in epoch {part.epoch} depends on which samples had been dropped by then, "
                "and this job has dropped those together with others. Launch with one of its earlier "
                "machines, or on empty disks repeat each `reshuffle corpus drop` by itself, in their order. "
                "Or resume from a state that was saved between epochs"
            )
    number = {digest: at for at, digest in enumerate(_digests(part, listed))}
    drops, filled_steps, legs, _ = meaning.layout
    return Layout(number[drops], filled_steps, [(number[digest], it) for digest, it in legs], listed)


def _old_layout(meaning: Meaning, stamp: str, part: Slice) -> Layout:
    """A state of 0.3.0 says only how many samples had changed. Drops beyond those came after it."""
    assert part._table, "only jobs with readers have layouts"
    if meaning.kind == "uneven":
        return Layout(min(meaning.numbered_drops, len(part._table.drops)))
    native, released = part._native, part._table.released
    added = sum(it.samples for it in Changes.parse(native.stamp).additions if it.epoch <= part.epoch)
    known = bisect_right([count for count, _ in native.drops], Changes.parse(stamp).samples - added)
    # A job that has gone back releases the epoch with those that were made within it too.
    before_epoch = len(list(takewhile(lambda it: it <= part.epoch, native.drop_epochs)))
    drops = min(known, len(released.drops), before_epoch)
    if meaning.kind == "drop" and drops < min(known, len(released.drops)):
        require_as_saved(
            f"whether its pass over epoch {part.epoch} began before a drop or after it",
            "the job had not been relaunched or gone back between the drop and the save",
            "do not load the state, and begin the epoch from its start",
        )
    return Layout(drops, [*native.most_holes_before, released.most_holes][drops] * (meaning.kind == "drop"))


def _digests(part: Slice, listed: ListedDrops = ()) -> list[int]:
    """Of the dropped samples after none of the drops, after the first, and so on."""
    assert part._table, "only jobs with readers have layouts"
    own = part._native.drops[: len(part._table.drops)]
    return [0, *(digest for digest, _ in listed), *(digest for _, digest in own)]
