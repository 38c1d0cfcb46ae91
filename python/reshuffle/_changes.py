"""Ties a saved state to the changes that its job's corpus had had.

On machines that are all new, with neither etcd nor `--manifest`, the same flags found a job with the same id
and none of its `corpus add` and `drop`. So a state names its job as "ID+N", after N changed samples.
"""

from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

from reshuffle.errors import StateMismatch

# By job: the count and the lease file of this process's last slice, and the count of a state loaded since.
_of_slice: dict[str, tuple[int, Path]] = {}
_of_state: dict[str, int] = {}


def stamped(state: Mapping[str, Any]) -> dict[str, Any]:
    job = state.get("job", "")
    changed = max(_of_state.get(job, 0), _changed_by_now(job))
    return {**state, "job": f"{job}+{changed}"} if changed else dict(state)


def _changed_by_now(job: str) -> int:
    """The corpus may have changed since the slice was handed over. The worker notes that after the lease."""
    if job not in _of_slice:
        return 0
    changed, lease_file = _of_slice[job]
    with suppress(OSError):
        return max(changed, int.from_bytes(lease_file.read_bytes()[8:16], "little"))
    return changed


def unstamped(state: Mapping[str, Any]) -> dict[str, Any]:
    """The next slice of that job is then held to the stamp."""
    job, _, changed = str(state.get("job")).partition("+")
    if not changed:
        return dict(state)
    _of_state[job] = int(changed)
    return {**state, "job": job}


def check_steps(epoch: int, saved: int, now: int) -> None:
    """Raises if the epoch has gained or lost samples since a state was saved within it."""
    if saved != now:
        raise StateMismatch(
            f"the state was saved within epoch {epoch}, which then had {saved} steps and now has {now}: "
            "`reshuffle corpus add` has changed that epoch since, as when the job had gone back to an "
            "earlier one. Resume from a later state, or from one that was saved at an epoch's end"
        )


def check_slice(job: str, changed: int, lease_file: Path) -> None:
    _of_slice[job] = changed, lease_file
    if changed < (saved := _of_state.pop(job, 0)):
        raise StateMismatch(
            f"the state was saved after {saved} samples had been added or dropped, and this job knows of "
            f"{changed}: it has lost its record, as on machines that are all new. Launch with one of its "
            "earlier machines. Or repeat `reshuffle corpus add` and `drop` before training begins; after an "
            "addition, resume from an epoch's start"
        )
