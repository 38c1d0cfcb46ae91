"""Training with Accelerate: see docs/accelerate.md. Needs the `accelerate` extra."""

import weakref
from collections.abc import Iterator
from typing import Any

import torch
from accelerate import Accelerator
from accelerate.utils import recursively_apply
from torch.utils.data import DataLoader

from reshuffle.accelerate._loader import PreparedLoader, Slots, announced, on_device
from reshuffle.torch import EpochLoader, ValidationLoader
from reshuffle.torch._failures import Batches

__all__ = ["data_parallel_rank", "gather_uneven", "prepare", "prepare_validation"]

# Known once a loader has been prepared.
_data_parallel_ranks: weakref.WeakKeyDictionary[Accelerator, int] = weakref.WeakKeyDictionary()


def prepare(
    accelerator: Accelerator,
    loader: DataLoader[Any],
    *,
    name: str | None = None,
    untrained: int | None = None,
) -> EpochLoader:
    """What `accelerator.prepare(loader)` is to other datasets. A collective call.

    Batches arrive on the device, gradients are synchronised at the end of each epoch, the prepared
    optimizers' step commits, and `save_state` and `load_state` include the position.

    Args:
        loader: Of a `reshuffle.torch.Dataset`, as for `EpochLoader`.
        name: Its name in the checkpoints, by default its job. It replaces an earlier loader of that name.
        untrained: For a checkpoint that has no position. See `EpochLoader.load_state_dict`.
    """
    dp_rank, slots = data_parallel_rank(accelerator), Slots.of(accelerator)
    prepared = PreparedLoader(loader, slots, dp_rank, untrained)
    slots.loaders[prepared._job if name is None else name] = prepared
    return prepared


def prepare_validation(accelerator: Accelerator, loader: DataLoader[Any]) -> ValidationLoader:
    """The same for the loader of a `reshuffle.torch.ValidationDataset`. A collective call.

    Ranks' batches may differ in size, so use `gather_uneven` in place of `gather_for_metrics`.
    """
    return _PreparedValidationLoader(loader, accelerator)


def gather_uneven(accelerator: Accelerator, tensors: Any) -> Any:
    """Joins every rank's tensors, which may be nested and may differ in their first dimension.

    Of the ranks that split one model, and so have the same batches, only the first counts.
    """
    dp_rank = _data_parallel_ranks.get(accelerator, accelerator.process_index)

    def gather(tensor: torch.Tensor) -> torch.Tensor:
        tensor = torch.atleast_1d(tensor)
        own = torch.tensor([[len(tensor), dp_rank]], device=tensor.device)
        lengths, replicas = accelerator.gather(own).T.tolist()
        padded = tensor.new_zeros((max(lengths), *tensor.shape[1:]))
        padded[: len(tensor)] = tensor
        by_rank = accelerator.gather(padded).unflatten(0, (len(lengths), max(lengths)))
        firsts: dict[int, int] = {}
        for rank, replica in enumerate(replicas):
            firsts.setdefault(replica, rank)
        return torch.cat([by_rank[rank][: lengths[rank]] for rank in firsts.values()])

    return recursively_apply(gather, tensors, error_on_other_type=True)


def data_parallel_rank(accelerator: Accelerator) -> int:
    """Which share of the data Accelerate would give this rank. Ranks that split one model get the same."""
    if accelerator.split_batches or accelerator.dispatch_batches:
        raise ValueError(
            "each rank reads its own batches from reshuffle; turn off split_batches and dispatch_batches"
        )
    # It follows from the backend and its device mesh, and shows only in a loader that has been prepared.
    probe = accelerator.prepare_data_loader(DataLoader(range(accelerator.num_processes)))  # type: ignore[arg-type]
    _data_parallel_ranks[accelerator] = int(getattr(probe.batch_sampler, "process_index", 0))
    return _data_parallel_ranks[accelerator]


class _PreparedValidationLoader(ValidationLoader):
    def __init__(self, loader: DataLoader[Any], accelerator: Accelerator) -> None:
        super().__init__(loader, dp_rank=data_parallel_rank(accelerator))
        self._accelerator = accelerator

    def __iter__(self) -> Iterator[Any]:
        batches, length = on_device(self._accelerator, self._attempts()), len(self)
        return Batches(announced(self._accelerator, batches, lambda number: number == length))
