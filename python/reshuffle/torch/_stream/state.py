"""Where each rank of a stream stands, and how that is saved."""

import json
import zlib
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from typing import Any

from reshuffle import StateMismatch
from reshuffle._changes import stamped, unstamped
from reshuffle._checkpoint import MAX_COUNT
from reshuffle._cuts import Cut

VERSION = 1
# An index beyond the end of any share.
END = MAX_COUNT


@dataclass(frozen=True)
class Position:
    """What one rank has still to use. An index counts in the rank's share of an epoch."""

    epoch: int = 0
    index: int = 0
    """With `epoch`, the first sample that has not been drawn."""
    owed: dict[int, list[int]] = field(default_factory=dict)
    """By epoch, the samples that were drawn and lay in a stage's buffer. Both are in order."""
    used_tokens: dict[int, dict[int, int]] = field(default_factory=dict)
    """By epoch and index, how much of an owed sample is done with."""
    members: dict[int, int] = field(default_factory=dict)
    """By epoch, the `digest` of the membership that those indices belong to."""
    batches: int = 0
    skipped: int = 0
    steps: dict[int, int] = field(default_factory=dict)
    """In a job with readers, for the epochs of `members`: the step of the first sample that is needed."""
    cuts_merged_item: bool = False
    """Whether `used_tokens` counts in an item that was made of several samples."""
    cut_digest: int | None = None
    """See `Cut.digest`."""
    cut_place: list[int] = field(default_factory=list)
    """See `Cut.place`."""

    @property
    def first_epoch(self) -> int:
        return min(self.owed, default=self.epoch)

    @property
    def has_old_cut(self) -> bool:
        """Whether 0.3.0 saved it within an item of several draws, which may be a merged one."""
        return bool(self.used_tokens) and self.cut_digest is None and sum(map(len, self.owed.values())) > 1

    def cut(self) -> Cut:
        owed = ((epoch, index) for epoch, indices in self.owed.items() for index in indices)
        for draws, (epoch, index) in enumerate(owed, 1):
            if used := self.used_tokens.get(epoch, {}).get(index):
                return Cut(
                    draws, used, self.cut_digest, self.cuts_merged_item or self.has_old_cut, self.cut_place
                )
        return Cut()

    def at_items_start(self) -> "Position":
        """The same, unless it may be within a merged item."""
        return replace(self, used_tokens={}, cuts_merged_item=False) if self.cut().may_be_merged else self

    def first_needed(self, epoch: int) -> int:
        return self.owed[epoch][0] if epoch in self.owed else self.first_undrawn(epoch)

    def first_step(self, epoch: int) -> int:
        return self.steps.get(epoch, END if epoch < self.epoch else 0)

    def first_undrawn(self, epoch: int) -> int:
        return END if epoch < self.epoch else self.index if epoch == self.epoch else 0


@dataclass(frozen=True)
class Rest:
    """What is left of an epoch that other machines or ranks began."""

    checkpoint: str | None = None
    done: str = ""
    """The packed fingerprints of samples that the checkpoint leaves, but that were trained on."""
    used_tokens: dict[int, int] = field(default_factory=dict)
    """By fingerprint, how much of a sample is done with."""


# An epoch's steps, and the digest of its order, which 0.3.0 did not save.
EpochOrder = tuple[int, int | None]
# By epoch: an index, and the packed fingerprints of the samples that a rank has drawn from there on.
Drawn = dict[int, tuple[int, str]]


@dataclass(frozen=True)
class State:
    job: str
    layout: list[tuple[str, int]]
    """Each worker and its number of ranks, sorted."""
    positions: dict[str, Position]
    """By `rank_name`. It has all ranks only after a gather."""
    rests: dict[int, Rest]
    drawn: dict[str, Drawn | None] = field(default_factory=dict)
    """What an elastic resume needs of each rank."""
    uncommitted: int = 0
    """If the program never committed, the batches handed out. The position is then after those."""
    epoch_steps: dict[int, EpochOrder] = field(default_factory=dict)
    """In a job with readers, for each epoch that a rank has begun. Adding samples changes it."""

    def with_epoch_steps(self, known: Mapping[int, EpochOrder]) -> "State":
        positions, epochs = self.positions.values(), self.open_epochs
        begun = {at for at in epochs if any(it.first_undrawn(at) for it in positions)}
        begun.update(at for at in self.rests if at >= epochs.start)
        return replace(self, epoch_steps={at: known[at] for at in sorted(begun) if at in known})

    @property
    def is_complete(self) -> bool:
        return len(self.positions) == sum(ranks for _, ranks in self.layout)

    @property
    def open_epochs(self) -> range:
        """From the first that any rank needs to the last that any has begun."""
        positions = self.positions.values()
        return range(min(it.first_epoch for it in positions), max(it.epoch for it in positions) + 1)

    @property
    def epochs_begun(self) -> int:
        """By the commits of any rank that it knows. What lay in a stage counts: it has shaped batches."""
        drawn = (it.epoch + bool(it.index) for it in self.positions.values())
        return max([*drawn, *(epoch + 1 for epoch, it in self.rests.items() if it != Rest())])

    def as_dict(self, stamp: str) -> dict[str, Any]:
        """It is one text, since torch.distributed.checkpoint may take each field from another rank."""
        return {
            "stream_version": VERSION,
            "stream": json.dumps(stamped(vars(self), stamp), default=vars, separators=(",", ":")),
        }

    @classmethod
    def parse(cls, saved: Mapping[str, Any]) -> tuple["State", str]:
        """The state and its stamp."""
        if "stream" not in saved:
            raise StateMismatch("this is not a Stream's state; load it into the kind of object that saved it")
        if (version := saved.get("stream_version")) != VERSION:
            raise StateMismatch(
                f"the stream's state has version {version}, and this reshuffle reads only version {VERSION}; "
                "install the reshuffle that saved it"
            )
        try:
            fields, stamp = unstamped(json.loads(saved["stream"], object_hook=_with_numbers_as_keys))
            fields["layout"] = [(worker, ranks) for worker, ranks in fields["layout"]]
            fields["positions"] = {rank: Position(**it) for rank, it in fields["positions"].items()}
            fields["rests"] = {epoch: Rest(**it) for epoch, it in fields["rests"].items()}
            orders = fields.get("epoch_steps", {}).items()
            fields["epoch_steps"] = {
                at: (it, None) if isinstance(it, int) else tuple(it) for at, it in orders
            }
            return cls(**fields), stamp
        except (KeyError, TypeError, ValueError) as error:
            raise StateMismatch(f"the stream's state is damaged ({error!r}); load an earlier one") from error


def rank_name(worker: str, local_rank: int) -> str:
    return f"{worker}/{local_rank}"


def digest(members: Iterable[str]) -> int:
    return zlib.crc32(",".join(sorted(members)).encode())


def _with_numbers_as_keys(fields: dict[str, Any]) -> dict[Any, Any]:
    return {int(name) if name.isdigit() else name: value for name, value in fields.items()}
