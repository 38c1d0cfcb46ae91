"""Ties a saved state to the changes that its job's corpus had had. See journal/what-a-count-means.md.

On machines that are all new, with neither etcd nor `--manifest`, the same flags found a job with the same id
and none of its `corpus add` and `drop`. So a state names its job as "ID+STAMP". The worker makes the stamp:
crates/plan/src/grid/stamp.rs has its form. In a state of 0.3.0 it is the number of changed samples.
A fourth part, if there is one, lists the dropped samples as DIGEST:CODE for each drop.
Under `--mix` the job's `Schedule` follows, after a "|".
"""

import zlib
from base64 import b64decode, b64encode
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import islice, pairwise
from pathlib import Path
from typing import Any, NamedTuple

from reshuffle._as_saved import require_as_saved
from reshuffle._mixes import Schedule
from reshuffle._slice import Slice
from reshuffle.errors import StateMismatch

# Among a job's first so many drops, others may lie between those of a state.
MOST_REORDERED_DROPS = 16
# A state lists more dropped samples than these only if some were dropped in its epoch, or in the one before.
MOST_LISTED_BYTES = 12_000

# For each drop: the digest of all dropped samples after it, and the code of its own in base64.
ListedDrops = Sequence[tuple[int, str]]


class Addition(NamedTuple):
    source: int
    samples: int
    epoch: int
    digest: int
    # Its slot, which keys its order: the sources and samples that were added before it, here or in the trunk.
    sources_before: int
    samples_before: int

    @property
    def content(self) -> tuple[int, int, int, int]:
        return self.source, self.samples, self.epoch, self.digest


class Changes(NamedTuple):
    """What a stamp says."""

    samples: int
    """How many have been added or dropped."""
    additions: tuple[Addition, ...] = ()
    dropped: int = 0
    digest: int = 0
    witnesses: tuple[int, ...] = ()

    @classmethod
    def parse(cls, stamp: str) -> "Changes":
        stamp = without_mixes(stamp)
        try:
            if ";" not in stamp:
                return cls(int(stamp or 0))
            added, (drops,), witnesses = (filter(None, it.split(",")) for it in stamp.split(";")[:3])
            additions: tuple[Addition, ...] = ()
            for fields in ([*map(int, it.split(":"))] for it in added):
                slot = fields[4:] or (len(additions), sum(it.samples for it in additions))
                additions += (Addition(*fields[:4], *slot),)
            dropped, digest = map(int, drops.split(":"))
            samples = dropped + sum(it.samples for it in additions)
            return cls(samples, additions, dropped, digest, tuple(map(int, witnesses)))
        except (TypeError, ValueError) as error:
            raise StateMismatch(f"the state is damaged ({error!r}); load an earlier one") from error

    def read_within(self, epochs: int) -> "Changes":
        """Without the additions that none of the first so many epochs reads."""
        read = tuple(it for it in self.additions if it.epoch < epochs)
        return self._replace(samples=self.dropped + sum(it.samples for it in read), additions=read)

    def by_source(self) -> Counter[int]:
        return sum((Counter({it.source: it.samples}) for it in self.additions), Counter[int]())


class ChangeWatch:
    """Gives one dataset's states their stamp, and holds its slices to the stamp of a loaded state."""

    schedule = Schedule()
    """The launch's mixes, as last heard."""
    # The mixes that the next slice must go on from, and how many epochs have been begun under them.
    _followed, _begun = Schedule(), 0
    # How many epochs a loaded state with mixes had begun. Only the launch says what later ones read.
    _loaded_epochs: int | None = None

    def __init__(self) -> None:
        self.loaded = ""
        """The stamp of the state that was loaded last."""
        self._unchecked = self._of_slice = ""
        self._lease_file: Path | None = None
        # The stamp's fourth part, and the stamp that can do without it.
        self._listed = self._settled = ""

    def expect(self, stamp: str, begun: int) -> None:
        """Every slice is refused from now on, until one is of a job that has these changes and mixes.

        Args:
            begun: How many epochs the state has begun.
        """
        Changes.parse(stamp)
        self._followed, self._begun = mixes_in(stamp), begun
        self._loaded_epochs = begun if self._followed.mixes else None
        self.loaded = self._unchecked = without_mixes(stamp)

    def check(self, part: Slice) -> None:
        native = part._native
        saved, own = Changes.parse(self._unchecked), Changes.parse(native.stamp)
        if self._loaded_epochs is not None:
            saved = saved.read_within(self._loaded_epochs)
            _check_begun_sources(saved, own)
        may_have_drops = saved.dropped < own.dropped and native.has_dropped_all(list(saved.witnesses))
        has_drops = _make_up(native.drops, saved) or (
            may_have_drops
            and (len(saved.witnesses) == saved.dropped or _has_listed(part, self._unchecked, saved))
        )
        if may_have_drops and not has_drops:
            require_as_saved(
                f"all of the {saved.dropped} samples that had been dropped, and this job has dropped some of "
                "those together with others",
                "each of them has been dropped from this job too, or taken down",
                "repeat the state's drops first",
            )
            has_drops = True
        if not (has_drops and saved.samples <= own.samples and saved.by_source() <= own.by_source()):
            known = own.samples if own.samples < saved.samples else "other changes"
            raise StateMismatch(
                f"the state was saved after {saved.samples} samples had been added or dropped, and this job "
                f"knows of {known}: it has lost its record, as on machines that are all new. Launch with one "
                "of its earlier machines. Or repeat each `reshuffle corpus add` and `drop`, in their order, "
                "before training begins; after an addition, resume from a state that was saved between epochs"
            )
        self._unchecked = ""
        self.note(part)

    def follow_mixes(self, part: Slice) -> None:
        """For each slice that is put to use, since a trainer may outlive the launch that it began in."""
        self._followed.check_launch(schedule := Schedule.of_slice(part), self._begun)
        self._followed, self._begun = schedule, max(self._begun, part.epoch + 1)

    def note(self, part: Slice) -> None:
        self._of_slice, self._lease_file = part._native.stamp, part._native.lease_file
        self.schedule = Schedule.of_slice(part)

    def list_drops(self, part: Slice, first: ListedDrops) -> None:
        """A count may depend on only some of the drops, which a job that repeats all as one cannot tell."""
        native = part._native
        own = zip(
            (it for _, it in native.drops), (b64encode(it).decode() for it in native.drop_codes), strict=True
        )
        self._listed = ",".join(f"{digest}:{code}" for digest, code in (*first, *own))
        is_settled = not first and all(it < part.epoch for it in native.drop_epochs)
        self._settled = native.stamp if is_settled and len(self._listed) > MOST_LISTED_BYTES else ""

    def stamp(self) -> str:
        return f"{self._changes()}|{self.schedule}" if self.schedule.mixes else self._changes()

    def _changes(self) -> str:
        """It never waits. The corpus may have changed since the slice came, which the lease file tells."""
        if self._unchecked or not self._lease_file:
            return self._unchecked
        with suppress(OSError, ValueError, StateMismatch):
            said = self._lease_file.read_bytes()
            while said != (again := self._lease_file.read_bytes()):  # the worker was writing it
                said = again
            latest, is_whole, _ = said[8:].decode().partition("\n")
            if is_whole and Changes.parse(latest).samples > Changes.parse(self._of_slice).samples:
                self._of_slice = latest  # a worker that restarts empties the file for a while
        is_listed = self._listed and self._of_slice != self._settled
        return f"{self._of_slice};{self._listed}" if is_listed else self._of_slice


def mixes_in(stamp: str) -> Schedule:
    return Schedule.parse(stamp.partition("|")[2])


def without_mixes(stamp: str) -> str:
    return stamp.partition("|")[0]


def listed_in(stamp: str) -> ListedDrops:
    drops = (it.split(":") for part in without_mixes(stamp).split(";")[3:] for it in part.split(","))
    return [(int(digest), code) for digest, code in drops]


def _check_begun_sources(saved: Changes, own: Changes) -> None:
    """Under mixes a source goes on where it left off, so it must have the same samples in the same order."""
    namesakes = {it.source: it for it in own.additions}
    for begun in saved.additions:
        # The mixes decide the epoch, and a source that is missing is the caller's to report.
        if (now := namesakes.get(begun.source, begun)._replace(epoch=begun.epoch)) == begun:
            continue
        if now.content != begun.content:
            raise StateMismatch(
                f"the state has begun to read an added source of {begun.samples} samples, and this job has "
                f"{now.samples} others under its name. In a new job, add just the files that it had then, "
                "and add newer ones under another name"
            )
        raise StateMismatch(
            "the state has begun to read an added source that this job reads in another order. In a new "
            "job, repeat every `reshuffle corpus add` of the state's job, in their order"
        )


def _has_listed(part: Slice, stamp: str, saved: Changes) -> bool:
    """Whether the stamp lists all of its dropped samples, and the job has dropped those."""
    listed = listed_in(stamp)
    is_whole = bool(listed) and listed[-1][0] == saved.digest
    return is_whole and all(part._native.holes_of(b64decode(code)) is not None for _, code in listed)


def _make_up(totals: Sequence[tuple[int, int]], saved: Changes) -> bool:
    """Whether some of a job's drops are just the saved ones. `totals` has the count and digest after each."""
    totals, wanted = [(0, 0), *totals], (saved.dropped, saved.digest)

    def plus(one: tuple[int, int], other: tuple[int, int]) -> tuple[int, int]:
        return one[0] + other[0], (one[1] + other[1]) % 2**64

    if not set(totals).isdisjoint(plus(it, wanted) for it in totals):
        return True
    sums = {(0, 0)}
    for before, after in islice(pairwise(totals), MOST_REORDERED_DROPS):
        sums |= {plus(it, (after[0] - before[0], after[1] - before[1])) for it in sums}
    return wanted in sums


def stamped(state: Mapping[str, Any], stamp: str) -> dict[str, Any]:
    return {**state, "job": f"{state['job']}+{stamp}"} if stamp and state.get("job") else dict(state)


def unstamped(state: Mapping[str, Any]) -> tuple[dict[str, Any], str]:
    job, _, stamp = str(state.get("job")).partition("+")
    return {**state, "job": job} if stamp else dict(state), stamp


def order_of(part: Slice) -> int:
    """A digest of the additions that an epoch has. A source's order depends on the epoch that it joined."""
    additions = sorted(Changes.parse(part._native.stamp).additions, key=lambda it: it.sources_before)
    return zlib.crc32(repr([it.content for it in additions if it.epoch <= part.epoch]).encode())


def check_order(part: Slice, steps: int | None, order: int | None) -> None:
    """Raises if the epoch's samples have moved since a state was saved within it. Old states know less."""
    if part._table and not (steps in (None, part._table.steps.stop) and order in (None, order_of(part))):
        raise StateMismatch(
            f"the state was saved within epoch {part.epoch}, which then had {steps} steps and now has "
            f"{part._table.steps.stop} in another order: `reshuffle corpus add` has changed that epoch "
            "since, as when it is repeated on new machines. Launch with one of its earlier machines, "
            "or resume from a state that was saved between epochs"
        )
