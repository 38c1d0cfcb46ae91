"""Whether ranks with no process group resume in the rest of their slice, or in all of it.

With rounds, the rest spares the link the earlier ones. But all must ask for the same, and they may have
loaded different counts, or be reading on while one restarts. Only their workers can tell them.
"""

from contextlib import suppress

from reshuffle import Job, Progress, Timeout, Worker
from reshuffle.torch._ranks import POLL_S

# As in crates/wire/src/local.rs.
TO_ASK_ALIKE = "all trainers to resume from one checkpoint"


class AskAgain(Exception):
    """The choice has changed during the wait."""


class RestOrWhole:
    """The choice of one `set_epoch`."""

    def __init__(self, worker: Worker, epoch: int) -> None:
        self._worker, self._epoch = worker, epoch
        self._step: int | None = None
        self._is_rest = self._ranks_differ = False
        self._polled_s = 0.0

    def is_rest(self, job: Job, step: int) -> bool:
        self._is_rest = job.first_step == step if job.epoch == self._epoch else not self._ranks_differ
        self._step, self._polled_s = step, 0.0
        return self._is_rest

    def check_wait(self, progress: Progress) -> None:
        if self._step is None or progress.waited_s < self._polled_s + POLL_S:
            return
        self._ranks_differ |= TO_ASK_ALIKE in progress.waiting_for
        was_rest = self._is_rest
        with suppress(Timeout):
            if (job := self._worker.job(timeout=0)) and self.is_rest(job, self._step) != was_rest:
                raise AskAgain
        self._polled_s = progress.waited_s
