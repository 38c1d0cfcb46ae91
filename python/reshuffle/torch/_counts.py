"""Finds out whether one rank's count of samples holds for the others, as a state is saved.

`state_dict` is no collective call, since many programs save on one rank alone. So the ranks meet in the
process group's store, and give up after a while. See journal/the-position-is-committed.md.
"""

import json
import warnings
import weakref
from typing import Any, NamedTuple

import torch.distributed as dist

from reshuffle import PositionUnknown, Timeout
from reshuffle.torch import _state
from reshuffle.torch._group import key_prefix
from reshuffle.torch._store import group_store
from reshuffle.torch._waits import wait_until

# How long a rank waits for the others if they came to its last save, and if they may never come.
PATIENCE_S = 10.0
GLANCE_S = 2.0

# For each process group, whether all ranks came to the last save.
_all_came: "weakref.WeakKeyDictionary[object, bool]" = weakref.WeakKeyDictionary()


class Count(NamedTuple):
    rank: str
    job: str
    epoch: int
    trained: int
    length: int
    is_by_steps: bool
    """Whether it is a whole number of a DataLoader's batches, of which every rank takes one for each step."""


def state_of_group(
    division: _state.Division, own: Count, group: "dist.ProcessGroup | None", *, alone: bool
) -> dict[str, Any]:
    """A state that serves every rank whose count is known."""
    counts = None if alone else _exchange(own, group)
    if counts or own.is_by_steps:
        if (common := _common_count(counts or [own])) is not None:
            return _state.saved(division, 0, common, own.length)
    else:
        warnings.warn(
            "only this rank can load this state, since the others have not given their counts; "
            "call state_dict(consumed=N) on all ranks at once",
            stacklevel=5,
        )
    state = _state.saved(division, 0, own.trained, own.length)
    return _state.for_ranks(state, {it.rank: it.trained for it in counts or [own]})


def _exchange(own: Count, group: "dist.ProcessGroup | None") -> list[Count] | None:
    """Every rank's count, if all are saving now and have saved equally often. Otherwise None."""
    members: Any = group or dist.group.WORLD
    ranks, came = dist.get_process_group_ranks(members), _all_came.get(members)
    patience_s = PATIENCE_S if came else GLANCE_S * (came is None)
    if not own.is_by_steps:
        patience_s = GLANCE_S if came is False else PATIENCE_S
    try:
        counts = _meet(group_store(key_prefix("counts", group), is_saving=True), own, len(ranks), patience_s)
    except (RuntimeError, Timeout):  # the store has gone with its rank, and this one saves what it can
        counts = None
    _all_came[members] = counts is not None
    if counts and all((it.job, it.epoch) == (own.job, own.epoch) for it in counts):
        return counts
    return None


def _meet(store: Any, own: Count, ranks: int, patience_s: float) -> list[Count] | None:
    save = store.add(f"saves/{dist.get_rank()}", 1)
    store.append(f"{save}/counts", json.dumps(own) + "\n")
    proposal: dict[str, Any] = {"alone": dist.get_rank(), "counts": [own]}
    if store.add(f"{save}/arrived", 1) == ranks:
        proposal = {"counts": [json.loads(it) for it in store.get(f"{save}/counts").splitlines()]}
        store.set(f"{save}/counts", "-")
    else:
        wait_until(lambda: store.check([f"{save}/result"]), patience_s)
    # The first proposal stands, so all ranks get the same result.
    result = json.loads(store.compare_set(f"{save}/result", "", json.dumps(proposal)))
    counts = [Count(*it) for it in result["counts"]]
    if "alone" not in result:
        if "alone" not in proposal:
            store.set(f"{save - 1}/result", "-")  # every rank has read it
        return counts
    first = counts[0]
    differs = (first.job, first.epoch) == (own.job, own.epoch) and _common_count([first, own]) is None
    # A rank that has saved more often than this one was at an earlier step, and so proves nothing.
    saves = f"saves/{result['alone']}"
    if differs and first.is_by_steps and not wait_until(lambda: store.add(saves, 0) > save, PATIENCE_S):
        raise PositionUnknown(
            f"rank {result['alone']} has saved {first.trained} samples as every rank's count, but this "
            f"rank has trained on {own.trained}, so do not resume from that state. To fix it, call "
            "state_dict() on all ranks at once, after a barrier if need be"
        )
    return None


def _common_count(counts: list[Count]) -> int | None:
    """The one count that is true of all these ranks. A rank that has run out agrees with any higher one."""
    most = max(it.trained for it in counts)
    return most if all(it.trained == most or it.trained >= it.length for it in counts) else None
