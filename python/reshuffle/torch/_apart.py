"""Resuming an `EpochLoader` whose ranks may have stood at different batches."""

import json
from contextlib import suppress
from dataclasses import asdict, replace
from typing import Any

import torch.distributed as dist

from reshuffle import PositionUnknown, Timeout
from reshuffle._position import Position, Saved
from reshuffle.torch._dataset import Dataset
from reshuffle.torch._group import has_process_group, key_prefix
from reshuffle.torch._layout import Meaning
from reshuffle.torch._store import group_store
from reshuffle.torch._waits import wait_until

# How long a rank waits for the others to load their own states, if it needs their positions.
PATIENCE_S = 120.0


def settled(saved: Saved, dataset: Dataset[Any], rank: str, *, were_level: bool) -> Saved:
    """The state to resume from. Raises if its positions would stand for other samples on these ranks.

    Args:
        were_level: Whether the program has said that all ranks stood at the state's only position.
    """
    is_same = _has_same_batches(saved, dataset)
    if len(saved.by_rank()) == 1:
        if were_level:
            return saved.with_ranks({rank: saved.position}) if is_same else replace(saved, ranks=None)
        own = saved.by_rank().get(rank)
        # A rank at an epoch's edge cannot tell whether others are still within it.
        everyone = _exchange(dataset, rank, own, waits=bool(own and not (own.is_mid_epoch and is_same)))
        if len(set(everyone.values())) > 1:
            saved = saved.with_ranks(everyone)
        elif everyone and not is_same and saved.ranks_per_worker == dataset._ranks.per_worker:
            return replace(saved, ranks=None)
    saved.position_of(rank)
    if not _has_same_batches(saved, dataset):
        raise PositionUnknown(
            "the ranks may have stood at different batches when this state was saved, so finish its epoch "
            "with the same global batch, and the same number of machines and ranks"
        )
    return saved


def for_any_rank(saved: Saved, dataset: Dataset[Any]) -> Saved:
    """A state of the epoch in which all ranks go on, for a loader that does not yet know which rank it is."""
    if len(positions := saved.by_rank()) == 1:
        ((rank, own),) = positions.items()
        saved = saved.with_ranks(_exchange(dataset, rank, own, waits=not own.is_mid_epoch) or positions)
    return replace(saved, ranks=None)


def _has_same_batches(saved: Saved, dataset: Dataset[Any]) -> bool:
    """Whether a batch sampler gives each rank the samples that it had. The dataset checks other loaders."""
    positions, ranks = saved.by_rank(), dataset._ranks
    state = next((it.dataset_state for it in positions.values() if it.is_mid_epoch), None)
    if not (state and dataset._batches):
        return True
    return (
        Meaning.parse(state["tail"]).batch_steps in (None, dataset._batches.steps)
        and saved.ranks_per_worker in (None, ranks.per_worker)
        and len(positions) in (1, ranks.total(len(state["members"])))
    )


def _exchange(dataset: Dataset[Any], rank: str, own: Position | None, *, waits: bool) -> dict[str, Position]:
    """Tells the other ranks of this one's position, and if it `waits`, returns all that were loaded.

    Loading is no collective call, so they meet in the process group's store.
    """
    if not ((dataset._ranks.by_worker or dataset._guesses_rank()) and has_process_group()):
        return {}
    with suppress(RuntimeError, Timeout):
        store, everyone = group_store(key_prefix("loads", dataset._group)), dataset._group or dist.group.WORLD
        load = store.add(f"of/{dist.get_rank()}", 1)
        store.set(f"{load}/{dist.get_rank()}", json.dumps([rank, own and asdict(own)]))
        keys = [f"{load}/{it}" for it in dist.get_process_group_ranks(everyone)]
        if waits and wait_until(lambda: store.check(keys), PATIENCE_S):
            told = dict(map(json.loads, store.multi_get(keys)))
            return {name: Position(**it) for name, it in told.items()} if all(told.values()) else {}
    return {}
