"""Whether ranks with no process group resume in the rest of their slice, or in all of it.

With rounds, the rest spares the link the earlier ones. But all must ask for the same, and they may have
loaded different counts, or be reading on while one restarts. Only their workers can tell them.
"""

from contextlib import suppress

from reshuffle import Job, Progress, Timeout, Worker
from reshuffle.torch._losses import POLL_S

# As in crates/wire/src/local.rs.
TO_ASK_ALIKE = "all trainers to resume from one checkpoint"


class AskAgain(Exception):
    """The choice has changed during the wait."""


class RestOrWhole:
    """The choice of one `set_epoch`."""

    def __init__(self, worker: Worker, epoch: int) -> None:
        self._worker, self._epoch = worker, epoch
        self._steps: tuple[int, ...] = ()
        self._chosen, self._ranks_differ = 0, False
        self._polled_s = 0.0

    def first_step(self, job: Job, *steps: int) -> int:
        """The step to ask from: one of these, of which the first is best; or else 0, which suits any rank."""
        if job.epoch == self._epoch:
            self._chosen = job.first_step if job.first_step in steps else 0
        else:
            self._chosen = 0 if self._ranks_differ else steps[0]
        self._steps, self._polled_s = steps, 0.0
        return self._chosen

    def check_wait(self, progress: Progress) -> None:
        if not self._steps or progress.waited_s < self._polled_s + POLL_S:
            return
        self._ranks_differ |= TO_ASK_ALIKE in progress.waiting_for
        chosen = self._chosen
        with suppress(Timeout):
            if (job := self._worker.job(timeout=0)) and self.first_step(job, *self._steps) != chosen:
                raise AskAgain
        self._polled_s = progress.waited_s
