"""What a program has said is done. Nothing else moves a position. Imports no framework."""

import uuid

from reshuffle._marks import Mark
from reshuffle._position import Position
from reshuffle.errors import EpochRepeated, Error


class Commits:
    """The commits since a loader was made, was loaded, or jumped."""

    def __init__(self, origin: Position, step_batches: int = 0) -> None:
        self.issuer = uuid.uuid4().int
        """Goes into each mark that these commits may name."""
        self.latest: Mark | None = None
        self.step_batches = step_batches
        """The fewest batches between two commits within an epoch, or 0 if that is not known."""
        self._origin = origin
        self._has_measured = False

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
        if mark != latest and not mark.is_last:
            self._measure_step(mark)
        self.latest = mark

    def _measure_step(self, mark: Mark) -> None:
        if self.latest and self.latest.epoch == mark.epoch:
            batches = mark.batches - self.latest.batches
            self.step_batches = min(self.step_batches, batches) if self._has_measured else batches
            self._has_measured = True
        elif not self.step_batches:
            self.step_batches = mark.batches
