"""Training with Accelerate: see docs/accelerate.md. Needs the `accelerate` extra."""

from collections.abc import Iterator
from typing import Any

from accelerate import Accelerator
from accelerate.data_loader import DataLoaderStateMixin
from accelerate.utils import send_to_device
from torch.utils.data import DataLoader

from reshuffle.torch import EpochLoader

__all__ = ["data_parallel_rank", "prepare"]


def prepare(accelerator: Accelerator, loader: DataLoader[Any]) -> EpochLoader:
    """What `accelerator.prepare(loader)` is to other datasets. A collective call.

    Batches arrive on the device, gradients are synchronised at the end of each epoch, and `save_state` and
    `load_state` include the position.

    Args:
        loader: Of a `reshuffle.torch.Dataset`, with a `batch_size`, and no sampler or `shuffle`.
    """
    prepared = _PreparedLoader(loader, accelerator)
    accelerator.register_for_checkpointing(prepared)
    return prepared


def data_parallel_rank(accelerator: Accelerator) -> int:
    """Which share of the data Accelerate would give this rank. Ranks that split one model get the same."""
    if accelerator.split_batches or accelerator.dispatch_batches:
        raise ValueError(
            "each rank reads its own batches from reshuffle; turn off split_batches and dispatch_batches"
        )
    # It follows from the backend and its device mesh, and shows only in a loader that has been prepared.
    probe = accelerator.prepare_data_loader(DataLoader(range(accelerator.num_processes)))  # type: ignore[arg-type]
    return int(getattr(probe.batch_sampler, "process_index", 0))


class _PreparedLoader(EpochLoader, DataLoaderStateMixin):  # type: ignore[misc]
    # Keeps the mixin from counting padding that `gather_for_metrics` would cut off: there is none.
    _drop_last = True

    def __init__(self, loader: DataLoader[Any], accelerator: Accelerator) -> None:
        super().__init__(loader, dp_rank=data_parallel_rank(accelerator))
        self.gradient_state = accelerator.gradient_state
        self._device = accelerator.device if accelerator.device_placement else None
        self._non_blocking = accelerator.non_blocking

    def __iter__(self) -> Iterator[Any]:
        length = self.next_pass_length()
        self.begin()
        try:
            for number, batch in enumerate(super().__iter__(), 1):
                self.end_of_dataloader = number == length
                yield send_to_device(batch, self._device, self._non_blocking) if self._device else batch
        finally:
            self.end()
