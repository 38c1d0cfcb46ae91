"""Notices a sampler between the dataset and its loader, which would otherwise drop samples in silence."""

import os
import warnings
from collections.abc import Sequence

from torch.utils.data import get_worker_info


class OrderWatch:
    """Loader processes take batches in turn, so each can tell where its next one should begin."""

    def __init__(self) -> None:
        # By process, since a fork inherits this.
        self._next_index: dict[int, int] = {}

    def see(self, batch: Sequence[int]) -> None:
        if not len(batch):
            return
        first, loader = int(batch[0]), get_worker_info()
        # Going back is the start of another pass.
        skipped = first > self._next_index.get(os.getpid(), first)
        self._next_index[os.getpid()] = first + len(batch) * (loader.num_workers if loader else 1)
        if skipped or list(batch) != list(range(first, first + len(batch))):
            warnings.warn(
                "this dataset is already shuffled and divided among the ranks, but is read with gaps or out "
                "of order, so samples may be left out and a saved state would resume at the wrong one; give "
                "the DataLoader no sampler and no shuffle=True, and let no framework divide it again",
                stacklevel=1,
            )
