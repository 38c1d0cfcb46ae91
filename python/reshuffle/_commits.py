"""What a program has said is done. Nothing else moves a position. Imports no framework."""

import uuid

from reshuffle._marks import Mark
from reshuffle._position import Position
from reshuffle.errors import EpochRepeated, Error


class Commits:
    """The commits since a loader was made, was loaded, or jumped."""

    def __init__(self, origin: Position) -> None:
        self.issuer = uuid.uuid4().int
        """Goes into each mark that these commits may name."""
        self.latest: Mark | None = None
        self._origin = origin

    @property
    def position(self) -> Position:
        latest = self.latest
        return latest.position if latest else self._origin

    def add(self, mark: Mark) -> None:
        latest = self.latest
        if mark.issuer != self.issuer:
            raise Error(
                "this mark is another loader's, or is from before load_state_dict() or a jump by set_epoch()"
            )
        if latest and mark < latest:
            raise EpochRepeated(
                f"this commit goes back to batch {mark.batches} of epoch {mark.epoch}, from batch "
                f"{latest.batches} of epoch {latest.epoch}, so batches are trained on again or out of order. "
                "To fix it, commit in order, and call loader.set_epoch(epoch) after a pass that stops early"
            )
        self.latest = mark
