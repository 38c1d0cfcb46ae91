"""Tells a Lightning Trainer that the epoch has a new length. It works for `pytorch_lightning` too.

Lightning asks for the length once, but the epochs of a job with readers may differ.
"""

import math
from typing import Any


def pass_on_length(trainer: Any) -> None:
    """Works out again all that Lightning's `setup_data` derives from the lengths of the training loaders."""
    loop = trainer.fit_loop
    combined, fetcher = loop._combined_loader, loop._data_fetcher
    # In place, since an iterator that exists already shares this list.
    combined.limits[:] = [limited(_length(it), trainer.limit_train_batches) for it in combined.flattened]
    if (batches := _length(combined)) == math.inf:
        return
    loop.max_batches = fetcher.length = batches
    if trainer.val_check_batch is None:  # it validates by the clock
        return
    if isinstance(interval := trainer.val_check_interval, float):
        trainer.val_check_batch = max(int(batches * interval), 1)
    elif trainer.check_val_every_n_epoch is not None:
        trainer.val_check_batch = max(min(interval, batches), 1)


def _length(loader: Any) -> float:
    try:
        return len(loader)
    except (TypeError, NotImplementedError):
        return math.inf


def limited(batches: float, limit: float) -> float:
    """An integer `limit` counts batches, and any other is a fraction."""
    if isinstance(limit, int):
        return min(batches, limit)
    return batches if batches in (0, math.inf) else max(int(batches * limit), 1)
