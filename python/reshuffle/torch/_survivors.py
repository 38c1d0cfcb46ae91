"""A trainer with no process group that comes to an epoch which has begun on several machines.

It may be the only one left, and need the whole epoch. Or it may have restarted while the others read on, and
need its old slice. The worker cannot tell which, so where the program has not said, this raises.
"""

from dataclasses import dataclass

from reshuffle import Job, MembershipMismatch, Progress, Slice

# How long a machine's ranks may lie apart when all of them resume.
RANKS_GRACE_S = 60.0

# By socket: the job, the epoch and the members of the slice that this process last trained on.
_trained_on: dict[str, tuple[str, int, list[str]]] = {}


def note_slice(socket: str, part: Slice) -> None:
    _trained_on[socket] = part.job, part.epoch, part.members


def training_members(socket: str, job: Job) -> list[str] | None:
    """Those with whom this process has trained on the released epoch, if it has."""
    last = _trained_on.get(socket)
    return last[2] if last and last[:2] == (job.id, job.epoch) else None


@dataclass(frozen=True)
class Latecomer:
    """What is known of such a trainer, if it has named no members."""

    is_elastic: bool
    resumes: bool
    """Whether it has loaded a state."""
    had_group: bool
    """Whether a process group on several machines saved that state."""
    is_only_member: bool
    trained_with: list[str] | None
    timeout: float | None

    @property
    def takes_all(self) -> bool:
        return self.is_elastic and self.resumes and self.is_only_member

    def check_wait(self, progress: Progress) -> None:
        """Raises if it waits for its machine's other ranks, which may be reading on in their old slice."""
        grace_s = RANKS_GRACE_S if self.timeout is None else min(RANKS_GRACE_S, max(0.8 * self.timeout, 3))
        if self.takes_all and progress.waited_s > grace_s and "local rank" in progress.waiting_for:
            raise MembershipMismatch(
                f"only this machine is left, and dividing the epoch anew waits for {progress.waiting_for}; "
                "restart all of its ranks from the checkpoint"
            )

    def check_slice(self, part: Slice) -> None:
        """Raises if the epoch's other slices may have lost their trainers."""
        may_mean_all = self.is_elastic and self.trained_with != part.members
        if len(part.members) > 1 and (
            may_mean_all or self.had_group or (self.resumes and self.is_only_member)
        ):
            raise MembershipMismatch(
                f"epoch {part.epoch} is divided among {', '.join(part.members)}, and with no process group "
                "this trainer cannot tell whether the others still train on their slices. If they do, call "
                f"dataset.set_epoch({part.epoch}, members={part.members}). If they are lost, run "
                "`reshuffle members RUN remove` for them, make the dataset with elastic=True, and pass the "
                "workers that are left as members"
            )
