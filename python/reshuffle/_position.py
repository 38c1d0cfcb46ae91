"""A place in a job's order of samples, and the state in which a loader saves it. Imports no framework."""

import json
from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass, field, fields, replace
from typing import Any

from reshuffle._changes import stamped, unstamped
from reshuffle._checkpoint import MAX_COUNT
from reshuffle.errors import PositionUnknown


@dataclass(frozen=True)
class Position:
    """A place between two batches. It is flat and always has every field, as sharded checkpoints need."""

    epoch: int
    is_over: bool = False
    dataset: str = ""
    """The dataset's state in JSON. At either end of an epoch it has only the job, or is empty."""
    turn: int = 0
    """How many batches a replica on several machines has trained on beyond the dataset's state."""
    layout: str = ""
    """The batch size and every replica's readers, which fix what those batches are."""

    @classmethod
    def edge(cls, job: str, epoch: int, *, is_over: bool = False) -> "Position":
        """The start of an epoch, or its end."""
        return cls(epoch, is_over, json.dumps({"job": job}))

    @property
    def dataset_state(self) -> dict[str, Any]:
        return dict(json.loads(self.dataset or "{}"))

    @property
    def is_mid_epoch(self) -> bool:
        return "epoch" in self.dataset_state

    @property
    def next_epoch(self) -> int:
        """The epoch of the batch that follows."""
        return self.epoch + self.is_over

    @property
    def epochs_begun(self) -> int:
        return self.epoch + (self.is_over or self.is_mid_epoch)

    def at_sample(self, count: int) -> "Position":
        """The place after so many of the rank's samples, in the slice that this mid-epoch place is in."""
        state = self.dataset_state | {"start": count, "trained": count}
        return Position(self.epoch, False, json.dumps(state))

    def with_nothing_left(self) -> "Position":
        """The end of that slice. A rank that resumes from there still asks its worker for the epoch."""
        return Position(self.epoch, False, json.dumps(self.dataset_state | {"trained": MAX_COUNT}))


def is_loader_state(state: object) -> bool:
    """Whether a part of a framework's checkpoint is the state of an `EpochLoader`."""
    return isinstance(state, dict) and state.keys() == {it.name for it in fields(Position)}


@dataclass(frozen=True)
class Span:
    """The batches that a pass has of one epoch: all of them, or those that a resume has left."""

    dataset: str
    """The dataset's state before the first, in JSON."""
    first_turn: int
    batches: int
    batch_size: int
    machines: int
    """How many machines take turns to give the replica a batch."""
    layout: str
    epoch: int
    first_layout: str = ""
    """That of the first round of turns, if other replicas began it."""

    def __len__(self) -> int:
        return self.batches

    def position_after(self, batches: int) -> Position:
        origin = Position(self.epoch, False, self.dataset)
        state = origin.dataset_state
        if batches == self.batches:
            return Position.edge(state["job"], self.epoch, is_over=True)
        # The dataset's state has one count for all machines, so it covers whole rounds of turns.
        rounds, turn = divmod(self.first_turn + batches, self.machines)
        samples = state["start"] + rounds * self.batch_size
        if not (turn or samples or state["checkpoint"]):
            return Position.edge(state["job"], self.epoch)
        layout = self.layout if rounds else self.first_layout or self.layout
        return replace(origin.at_sample(samples), turn=turn, layout=layout if turn else "")


@dataclass(frozen=True)
class Saved:
    """A loader's state: a position, and notes that travel inside its `dataset` field."""

    position: Position
    loop_epoch: int = 0
    """The epoch that the loop had named, if batches of an earlier one are owed."""
    read_epoch: int | None = None
    """The last epoch of which every batch had been handed out, if some of those are owed."""
    has_left: bool = False
    """Whether the loop may have counted that epoch as done."""
    step_batches: int = 0
    """How many batches a commit covers, if the loop accumulates."""
    steps_at_end: bool | None = None
    """Whether such a loop was seen to take a short step at the end of a whole pass, or not to."""
    had_group: bool = False
    """Whether a process group on several machines saved it. In mid-epoch the dataset's state says so."""
    untold: dict[str, Any] | None = None
    """What had been handed out, if nothing was committed. The position then means nothing."""
    ranks: list[dict[str, Any]] | None = None
    """Each position with the ranks that it is of, unless one position serves for all."""
    ranks_per_worker: list[int] | None = None
    """With a batch sampler, those among which these positions divide each global batch."""
    stamp: str = field(default="", compare=False)
    """The changes of the corpus, and the job's mixes. See `_changes`."""

    @property
    def epochs_begun(self) -> int:
        """By the commits of any rank that it knows."""
        return max(it.epochs_begun for it in (self.position, *self.by_rank().values()))

    @property
    def may_name_no_real_epoch(self) -> bool:
        """Whether `loop_epoch` is as 0.2.0 saved it: the epoch after owed batches, even after the last."""
        is_of_0_2_0 = self.read_epoch is None and not (self.ranks or self.untold or self.step_batches)
        return is_of_0_2_0 and self.loop_epoch > self.position.next_epoch

    @classmethod
    def parse(cls, state: Mapping[str, Any]) -> "Saved":
        position = Position(**state)
        inner, stamp = unstamped(position.dataset_state)
        inner.pop("at_step", None)  # a note of 0.2.0
        notes = {it.name: inner.pop(it.name) for it in fields(cls) if it.name in inner}
        return cls(replace(position, dataset=json.dumps(inner) if inner else ""), stamp=stamp, **notes)

    def as_dict(self) -> dict[str, Any]:
        values = ((it, getattr(self, it.name)) for it in fields(self) if it.name not in ("position", "stamp"))
        notes = {it.name: value for it, value in values if value != it.default}
        inner = stamped(self.position.dataset_state, self.stamp) | notes
        return asdict(replace(self.position, dataset=json.dumps(inner) if inner else ""))

    @classmethod
    def of_untold(cls, spans: Sequence[Span], batches: int) -> "Saved":
        """The state of a loader that has handed out so many batches of the last span, with no commit."""
        return cls(spans[-1].position_after(0), untold={"batches": batches, "spans": [*map(asdict, spans)]})

    def told(self, untrained: int) -> "Saved":
        """The state in which all that was handed out is committed, but for the last `untrained` batches."""
        assert self.untold, "a committed state needs no telling"
        spans = [Span(**it) for it in self.untold["spans"]]
        known = sum(map(len, spans[:-1])) + self.untold["batches"]
        if not 0 <= untrained <= known:
            raise ValueError(f"untrained must be from 0 to {known} for this state, not {untrained}")
        read_epoch = spans[-1].epoch - (self.untold["batches"] < len(spans[-1]))
        trained = known - untrained
        while trained > len(spans[0]):
            trained -= len(spans.pop(0))
        position = spans[0].position_after(trained)
        has_left = read_epoch >= position.next_epoch
        return Saved(position, read_epoch=read_epoch, has_left=has_left, stamp=self.stamp)

    def by_rank(self) -> dict[str, Position]:
        return {rank: Position(**it["position"]) for it in self.ranks or () for rank in it["of"]}

    def with_ranks(self, positions: Mapping[str, Position]) -> "Saved":
        """The state that serves just these ranks, each from its own position."""
        ranks: dict[Position, list[str]] = {}
        for rank in sorted(positions):
            ranks.setdefault(positions[rank], []).append(rank)
        first = min(ranks, key=lambda it: it.next_epoch)
        notes = [{"position": asdict(position), "of": names} for position, names in ranks.items()]
        return replace(self, position=first, ranks=notes)

    def position_of(self, rank: str) -> Position:
        if self.ranks is None:
            return self.position
        if (position := self.by_rank().get(rank)) is None:
            raise PositionUnknown(
                f"this state has the position of rank {self.ranks[0]['of'][0]} but not of rank {rank}, and "
                "marks or a batch that raised may have set them apart. Load each rank's own state, on the "
                "same machines and ranks. To save one state for all, first call loader.gather() on "
                "every rank. If all ranks stood at the same batch, load this one with untrained=0"
            )
        return position
