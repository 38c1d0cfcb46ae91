"""One pass of a loader: its iterators, and the states that it goes through. Imports no framework."""

from dataclasses import dataclass, field
from enum import Enum, auto
from typing import NamedTuple

from reshuffle._marks import PEEK_BATCHES, Mark, Tally
from reshuffle._position import Position, Span


class Reading(Tally[Mark]):
    """One iterator's way through a pass."""

    def __init__(self, *, is_marked: bool = False) -> None:
        super().__init__()
        self.is_marked, self.is_open = is_marked, True
        self.attempts = 0
        """Its batches, with those that raised."""
        self.spans: list[Span] = []


class State(Enum):
    READING = auto()
    """No iterator has handed out the last batch."""
    READ = auto()
    MAYBE_A_LOOK = auto()
    """As `READ`, but it is a resumed rest, which a look at the first batches may have read through."""
    FAILED = auto()
    """An error stands, since a prefetcher may have taken it for the pass's end."""


class Event(Enum):
    LAST_BATCH = auto()
    LAST_BATCH_OF_A_REST = auto()
    RUN_OUT = auto()
    """An iterator has been asked for a batch after the last."""
    NO_LOOK = auto()
    """Its batches are known to be in training, or a later commit may still cover them."""
    SEEN_ERROR = auto()
    """An iterator has ended in an error on the loop's thread."""
    UNSEEN_ERROR = auto()
    """An error that the program may never get, or must not pass over."""
    GO_ON = auto()
    """The program has got past the batch that an error had kept from it."""


# Any other event leaves the state as it is.
TRANSITIONS = {
    (State.READING, Event.LAST_BATCH): State.READ,
    (State.READING, Event.LAST_BATCH_OF_A_REST): State.MAYBE_A_LOOK,
    (State.READING, Event.RUN_OUT): State.READ,
    (State.READING, Event.SEEN_ERROR): State.FAILED,
    (State.READING, Event.UNSEEN_ERROR): State.FAILED,
    (State.READ, Event.LAST_BATCH_OF_A_REST): State.MAYBE_A_LOOK,
    (State.READ, Event.UNSEEN_ERROR): State.FAILED,
    (State.MAYBE_A_LOOK, Event.LAST_BATCH): State.READ,
    (State.MAYBE_A_LOOK, Event.NO_LOOK): State.READ,
    (State.MAYBE_A_LOOK, Event.UNSEEN_ERROR): State.FAILED,
    (State.FAILED, Event.GO_ON): State.READING,
}


class Setback(NamedTuple):
    """The error of a pass that has failed."""

    problem: str = ""
    batch: int = 0
    """The first that it has kept from the loop, counting from 1."""
    is_unseen: bool = False
    """Whether it was raised on another thread than the loop's."""


@dataclass(eq=False)
class Pass:
    """The batches from `start` to the end of `epoch`, which is a later one if owed batches lead it.

    Every iterator begins at `start`, until one of them has handed out the last batch.
    """

    start: Position
    epoch: int
    is_named: bool = False
    """Whether the program has asked for it with `set_epoch`."""
    state: State = State.READING
    setback: Setback = Setback()  # noqa: RUF009 (it is immutable, and an old pickle needs the class's default)
    readings: list[Reading] = field(default_factory=list)
    ran_out_after: int = 0
    """Its batches, once an iterator has been asked for one more."""
    is_ended: bool = False
    """Whether `end_epoch` has been called for it."""

    def meet(self, event: Event) -> None:
        if after := TRANSITIONS.get((self.state, event)):
            self.state = after

    @property
    def is_read_through(self) -> bool:
        return self.state in (State.READ, State.MAYBE_A_LOOK)

    @property
    def may_be_a_look(self) -> bool:
        return self.state is State.MAYBE_A_LOOK

    @property
    def has_failed(self) -> bool:
        return self.state is State.FAILED

    @property
    def furthest(self) -> Reading:
        return max(self.readings, key=lambda it: it.attempts, default=None) or Reading()

    def add(self, reading: Reading) -> None:
        """Forgets finished peeks, of which there may be one for each step."""
        furthest = self.furthest
        kept = [it for it in self.readings if it.is_open or it.attempts > PEEK_BATCHES or it is furthest]
        self.readings = [*kept, reading]

    def reading_with(self, count: int, *, ahead: bool) -> Reading | None:
        readings = [self.furthest] if ahead else reversed(self.readings)
        return max(
            (it for it in readings if it.fits(count, ahead=ahead)), key=lambda it: it.is_open, default=None
        )
