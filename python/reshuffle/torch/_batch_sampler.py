"""A rank's parts of the global batches, as a DataLoader's `batch_sampler`."""

from collections.abc import Iterator
from itertools import pairwise
from typing import TYPE_CHECKING, Any

from torch.utils.data import Sampler

from reshuffle import Error
from reshuffle.torch._by_steps import BatchShare, GlobalBatches, in_parts

if TYPE_CHECKING:
    from reshuffle.torch._dataset import Dataset


class GlobalBatchSampler(Sampler[list[int]]):
    """Made by `Dataset.batch_sampler`. It follows the dataset's epoch."""

    def __init__(self, dataset: "Dataset[Any]", global_batch: int, batches: GlobalBatches) -> None:
        self.dataset, self.global_batch, self.steps = dataset, global_batch, batches.steps
        self._batches = batches

    def __iter__(self) -> Iterator[list[int]]:
        own = self._share()
        for first, end in pairwise(map(own.samples_before, range(own.batches + 1))):
            yield list(range(first, end))

    def __len__(self) -> int:
        if self.dataset._cursor.get().has_epoch:
            return self._share().batches
        return in_parts(self.dataset._whole_length(), self.steps, self.dataset.tail)

    def _share(self) -> BatchShare:
        if self.dataset._batches != self._batches:
            raise Error("a batch_sampler with another global_batch has taken this one's place")
        return self.dataset._batch_share()
