"""Training with Accelerate: see docs/accelerate.md. Needs the `accelerate` extra."""

from collections.abc import Iterator
from typing import Any

import torch
from accelerate import Accelerator
from accelerate.data_loader import DataLoaderStateMixin
from accelerate.utils import recursively_apply, send_to_device
from torch.utils.data import DataLoader

from reshuffle.torch import EpochLoader, ValidationLoader

__all__ = ["data_parallel_rank", "gather_uneven", "prepare", "prepare_validation"]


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


def prepare_validation(accelerator: Accelerator, loader: DataLoader[Any]) -> ValidationLoader:
    """The same for the loader of a `reshuffle.torch.ValidationDataset`. A collective call.

    Ranks' batches may differ in size, so use `gather_uneven` in place of `gather_for_metrics`.
    """
    return _PreparedValidationLoader(loader, accelerator)


def gather_uneven(accelerator: Accelerator, tensors: Any) -> Any:
    """Joins every rank's tensors, which may be nested and may differ in their first dimension."""

    def gather(tensor: torch.Tensor) -> torch.Tensor:
        tensor = torch.atleast_1d(tensor)
        lengths = accelerator.gather(torch.tensor([len(tensor)], device=tensor.device)).tolist()
        padded = tensor.new_zeros((max(lengths), *tensor.shape[1:]))
        padded[: len(tensor)] = tensor
        by_rank = accelerator.gather(padded).unflatten(0, (len(lengths), max(lengths)))
        return torch.cat([own[:length] for own, length in zip(by_rank, lengths, strict=True)])

    return recursively_apply(gather, tensors, error_on_other_type=True)


def data_parallel_rank(accelerator: Accelerator) -> int:
    """Which share of the data Accelerate would give this rank. Ranks that split one model get the same."""
    if accelerator.split_batches or accelerator.dispatch_batches:
        raise ValueError(
            "each rank reads its own batches from reshuffle; turn off split_batches and dispatch_batches"
        )
    # It follows from the backend and its device mesh, and shows only in a loader that has been prepared.
    probe = accelerator.prepare_data_loader(DataLoader(range(accelerator.num_processes)))  # type: ignore[arg-type]
    return int(getattr(probe.batch_sampler, "process_index", 0))


class _OnDevice(DataLoaderStateMixin):  # type: ignore[misc]
    """Moves a loader's batches to the device, and tells Accelerate which is the last."""

    # Keeps the mixin from counting padding that `gather_for_metrics` would cut off: there is none.
    _drop_last = True

    def _attach(self, accelerator: Accelerator) -> None:
        self.gradient_state = accelerator.gradient_state
        self._device = accelerator.device if accelerator.device_placement else None
        self._non_blocking = accelerator.non_blocking

    def _on_device(self, batches: Iterator[Any], length: int) -> Iterator[Any]:
        self.begin()
        try:
            for number, batch in enumerate(batches, 1):
                self.end_of_dataloader = number == length
                yield send_to_device(batch, self._device, self._non_blocking) if self._device else batch
        finally:
            self.end()


class _PreparedLoader(EpochLoader, _OnDevice):
    def __init__(self, loader: DataLoader[Any], accelerator: Accelerator) -> None:
        super().__init__(loader, dp_rank=data_parallel_rank(accelerator))
        self._attach(accelerator)

    def __iter__(self) -> Iterator[Any]:
        yield from self._on_device(super().__iter__(), self.next_pass_length())


class _PreparedValidationLoader(ValidationLoader, _OnDevice):
    def __init__(self, loader: DataLoader[Any], accelerator: Accelerator) -> None:
        super().__init__(loader, dp_rank=data_parallel_rank(accelerator))
        self._attach(accelerator)

    def __iter__(self) -> Iterator[Any]:
        return self._on_device(super().__iter__(), len(self))
