"""What happens when one rank needs an epoch while another has not finished the last but one."""

import time
from bisect import bisect_right
from dataclasses import dataclass

from reshuffle import FellBehind, StateMismatch
from reshuffle.torch._stream.board import Board, Wait

# A rank that takes no batch for so long, while another waits for it, is taken to wait in a collective call.
IDLE_S = 20.0
# Under "skip", ranks compare epochs after as many batches as a share has of these samples, within limits.
SAMPLES_PER_BATCH_APART = 4096
MOST_BATCHES_APART = 32


@dataclass
class Pace:
    """How far this rank's iterator has come. The trainer writes it, and the thread of `Epochs` reads it."""

    epoch: int
    batches: int
    idle_since: float | None = None
    """None while it makes a batch."""


class Alarm:
    """`laggards="raise"`. The epoch is released all the same, so that every rank raises at one batch."""

    def __init__(self, board: Board, rank: str, pace: Pace) -> None:
        self._board, self._rank, self._pace = board, rank, pace
        self._raised: tuple[int, str] | None = None

    def is_behind(self, epoch: int, batch: int, wanted_since: float) -> bool | None:
        """Whether this rank is, now that another needs the epoch for that batch. None if it may catch up."""
        # In this order, since the trainer may make a batch in between.
        batches, idle_since, own_epoch = self._pace.batches, self._pace.idle_since, self._pace.epoch
        if own_epoch >= epoch - 1:
            return False
        is_stuck = idle_since is not None and time.monotonic() > max(idle_since, wanted_since) + IDLE_S
        if batches < batch and not is_stuck and not (self._raised and batches >= self._raised[0]):
            return None
        message = (
            f"rank {self._rank} has fallen a whole epoch behind: after {batches} batches it is in epoch "
            f"{own_epoch}, and another rank needs epoch {epoch} for its batch {batch}. Every machine gets "
            "equally many samples, so give them equal numbers of ranks and equal batches; or pass "
            'laggards="skip" to Stream, which lets slow ranks leave samples out'
        )
        self._board.put("behind", [batch if batches >= batch else 0, message])
        return True

    def listen(self) -> None:
        if note := self._board.get("behind"):
            self._raised = note

    def check(self) -> None:
        if self._raised and self._pace.batches >= self._raised[0]:
            raise FellBehind(self._raised[1])


class Meetings:
    """`laggards="skip"`. Ranks compare epochs after fixed numbers of batches, so timing has no say."""

    def __init__(self, board: Board, share_samples: int, timeout_s: float | None) -> None:
        self._board, self._timeout_s = board, timeout_s
        self._batches_apart = min(max(share_samples // SAMPLES_PER_BATCH_APART, 1), MOST_BATCHES_APART)
        self._told = self._heard = -1
        # (batches, epoch) for each rise of the leading epoch, since a new iterator repeats some meetings.
        self._leads = [(-1, 0)]

    def tell(self, batches: int, epoch: int) -> None:
        if batches % self._batches_apart == 0 and batches > self._told:
            self._board.contribute(f"lead/{batches}", epoch, replaces=f"lead/{self._told}")
            self._told = batches

    def leading_epoch(self, batches: int) -> int:
        """The furthest rank's after so many batches. It is 0 if they do not meet then."""
        if batches % self._batches_apart:
            return 0
        if batches > self._heard:
            wait = Wait(self._timeout_s)
            whom = (
                f'every rank to take {batches} batches. Under laggards="skip" all must take equally many, so '
                "give any filter to Stream as a stage"
            )
            _, lead = self._board.await_note(f"lead/{batches}", lambda: wait.go_on(whom))
            self._heard = batches
            if lead > self._leads[-1][1]:
                self._leads.append((batches, lead))
        return self._leads[bisect_right(self._leads, batches, key=lambda it: it[0]) - 1][1]


def check_meetings_agree(least: int, most: int) -> None:
    """Takes the ranks' counts of batches under "skip", with -1 for a rank under "raise"."""
    if least != most:
        raise StateMismatch(
            "give every rank's Stream the same laggards="
            if least < 0
            else f"the ranks resume after {least} to {most} batches; load states that were saved together"
        )
