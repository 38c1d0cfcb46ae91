"""Ties a saved state to the changes that its job's corpus had had.

Only a job's record holds `corpus add` and `drop`. On machines that are all new, with no etcd, the same flags
found a job with the same id and none of them. So a state names its job as "ID+N", after N changed samples.
"""

from collections.abc import Mapping
from typing import Any

from reshuffle.errors import StateMismatch

# By job: the count of this process's last slice, and that of a state which has been loaded since.
_of_slice: dict[str, int] = {}
_of_state: dict[str, int] = {}


def stamped(state: Mapping[str, Any]) -> dict[str, Any]:
    job = state.get("job", "")
    changed = _of_state.get(job) or _of_slice.get(job)
    return {**state, "job": f"{job}+{changed}"} if changed else dict(state)


def unstamped(state: Mapping[str, Any]) -> dict[str, Any]:
    """The next slice of that job is then held to the stamp."""
    job, _, changed = str(state.get("job")).partition("+")
    if not changed:
        return dict(state)
    _of_state[job] = int(changed)
    return {**state, "job": job}


def check_slice(job: str, changed: int) -> None:
    _of_slice[job] = changed
    if changed < (saved := _of_state.pop(job, 0)):
        raise StateMismatch(
            f"the state was saved after {saved} samples had been added or dropped, and this job knows of "
            f"{changed}: it has lost its record, as on machines that are all new. Launch with one of its "
            "earlier machines. Or repeat `reshuffle corpus add` and `drop` before training begins; after an "
            "addition, resume from an epoch's start"
        )
