"""What the guides say that a slice must lack, and which launches they promise. It runs no command."""

from collections import Counter
from dataclasses import dataclass, field

from .rows import Row


class Breach(AssertionError):
    def __init__(self, kind, detail):
        super().__init__(f"{kind}: {detail}")
        self.kind = kind


@dataclass(frozen=True)
class Takedown:
    """Of one row, as the manifest of the rows `among` has it."""

    row: Row
    among: frozenset

    def binds(self, row):
        """A row that has changed both its key and its bytes is a new one."""
        return row.id == self.row.id and (row.content == self.row.content or row.key == self.row.key)


@dataclass(frozen=True)
class Change:
    """A drop or an addition of the job of this name that began with the rows `base`."""

    job: str
    base: frozenset
    dropped: frozenset = frozenset()
    added: frozenset = frozenset()


@dataclass
class Known:
    """The takedowns and changes that a place or a job's disks have for sure, and those that they may have."""

    sure: set = field(default_factory=set)
    maybe: set = field(default_factory=set)

    def __or__(self, other):
        return Known(self.sure | other.sure, self.maybe | other.maybe)

    def copy(self):
        return self | Known()

    def all(self):
        return self.sure | self.maybe

    def of(self, job, base):
        def is_its(fact):
            return isinstance(fact, Takedown) or (fact.job, fact.base) == (job, base)

        return Known(set(filter(is_its, self.sure)), set(filter(is_its, self.maybe)))


def takedowns(facts):
    return {fact for fact in facts if isinstance(fact, Takedown)}


def changes(facts):
    return {fact for fact in facts if isinstance(fact, Change)}


def with_added(base, facts):
    return base.union(*(change.added for change in changes(facts)))


def dropped(facts):
    return {it for change in changes(facts) for it in change.dropped}


def down_among(rows, facts):
    return {row for row in rows if any(it.binds(row) for it in takedowns(facts))}


def in_doubt(rows, facts):
    """The rows that have a taken-down key and new bytes. Each may stop a job until the user has decided."""
    down = {it.row.content for it in takedowns(facts)}
    return {
        row
        for it in takedowns(facts)
        for row in rows
        if row.key == it.row.key and row.content not in down | {other.content for other in it.among}
    }


def judge_slice(ids, base, known):
    """`known` is of this job alone."""
    rows = with_added(base, known.sure)
    if wrong := set(ids) & {row.id for row in down_among(rows, known.sure)}:
        raise Breach("a takedown was missed", f"the slice has the rows {sorted(wrong)}")
    if wrong := set(ids) & dropped(known.sure):
        raise Breach("a drop was missed", f"the slice has the rows {sorted(wrong)}")
    excused = dropped(known.all()) | {it.row.id for it in takedowns(known.all())}
    if wrong := {row.id for row in rows} - excused - set(ids):
        raise Breach("a row was lost", f"the slice lacks the rows {sorted(wrong)}")
    if wrong := Counter(ids) - Counter({row.id for row in with_added(base, known.all())}):
        raise Breach("a row is not the job's", f"the slice has the rows {sorted(wrong)} too often")
