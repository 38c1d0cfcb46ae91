"""Training with Accelerate: see docs/accelerate.md. Needs the `accelerate` extra."""

import weakref
from collections.abc import Generator, Iterator, Mapping
from pathlib import Path
from typing import Any

import torch
from accelerate import Accelerator, DistributedType
from accelerate.data_loader import DataLoaderStateMixin
from accelerate.utils import recursively_apply, send_to_device
from torch.utils.data import DataLoader

from reshuffle.torch import EpochLoader, ValidationLoader
from reshuffle.torch._failures import Batches
from reshuffle.torch._loader import callers
from reshuffle.torch._variables import variables_of

__all__ = ["data_parallel_rank", "gather_uneven", "prepare", "prepare_validation"]

# These may change the weights with no step of a PyTorch optimizer.
OWN_OPTIMIZERS = (DistributedType.DEEPSPEED, DistributedType.MEGATRON_LM)

# Known once a loader has been prepared.
_data_parallel_ranks: weakref.WeakKeyDictionary[Accelerator, int] = weakref.WeakKeyDictionary()


def prepare(accelerator: Accelerator, loader: DataLoader[Any]) -> EpochLoader:
    """What `accelerator.prepare(loader)` is to other datasets. A collective call.

    Batches arrive on the device, gradients are synchronised at the end of each epoch, and `save_state` and
    `load_state` include the position.

    Args:
        loader: Of a `reshuffle.torch.Dataset`, with a `batch_size`, and no sampler or `shuffle`.
    """
    prepared = _PreparedLoader(loader, accelerator)
    prepared.replace_failed_tries()
    accelerator.register_for_checkpointing(prepared)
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


class _PassState(DataLoaderStateMixin):  # type: ignore[misc]
    """Tells Accelerate which batch is the last. Each iterator has its own, so that a peek changes none."""

    # Keeps the mixin from counting padding that `gather_for_metrics` would cut off: there is none.
    _drop_last = True

    def __init__(self, accelerator: Accelerator) -> None:
        self.gradient_state = accelerator.gradient_state


def _on_device(accelerator: Accelerator, batches: Iterator[Any], length: int) -> Generator[Any, None, None]:
    state = _PassState(accelerator)
    try:
        for number, batch in enumerate(batches, 1):
            # Accelerate asks the iterator that began last, which may be a peek's that is still open.
            state.end()
            state.begin()
            state.end_of_dataloader = number == length
            if accelerator.device_placement:
                batch = send_to_device(batch, accelerator.device, accelerator.non_blocking)
            yield batch
    finally:
        state.end()


def _current_try() -> tuple[object, object]:
    """A token of the running call of `find_executable_batch_size`, and the size that it tries, if any."""
    for frame in callers():
        if frame.f_globals.get("__name__") == "accelerate.utils.memory":
            # To keep the frame itself would keep the call's arguments.
            call = frame.f_locals.setdefault("_reshuffle_call", object())
            return call, variables_of(frame).get("batch_size")
    return None, None


class _MarkedList(list[Any]):
    def __init__(self, items: list[Any]) -> None:
        super().__init__(items)
        self.mark = object()


def _until_free_memory(accelerator: Accelerator) -> object:
    """A token that `free_memory` changes. That makes a new list of stock loaders, which we must not keep."""
    if not isinstance(accelerator._dataloaders, _MarkedList):
        accelerator._dataloaders = _MarkedList(accelerator._dataloaders)
    return accelerator._dataloaders.mark


class _PreparedLoader(EpochLoader):
    def __init__(self, loader: DataLoader[Any], accelerator: Accelerator) -> None:
        super().__init__(loader, dp_rank=data_parallel_rank(accelerator))
        self._accelerator = accelerator
        self._call, self._tried_size = _current_try()
        self._memory = self._call and _until_free_memory(accelerator)
        # The loaders of failed tries, with the index that each had, in the order in which they were dropped.
        self._replaced: list[tuple[int, _PreparedLoader]] = []

    def replace_failed_tries(self) -> None:
        """`free_memory` keeps what is registered, and a checkpoint loads only into as many objects."""
        registered = self._accelerator._custom_objects
        for it in list(registered):
            if isinstance(it, _PreparedLoader):
                self._replaced, it._replaced = it._replaced + self._replaced, []
                if self._is_retry_of(it):
                    self._replaced.append((index := registered.index(it), it))
                    del registered[index]
        if self._replaced:
            self._accelerator.register_load_state_pre_hook(self._make_room)

    def _is_retry_of(self, other: "_PreparedLoader") -> bool:
        """Within one call only a failure leads to another size. Another call's loader may be in use."""
        is_same_search = other._call is self._call and other._job == self._job
        return is_same_search and other._tried_size != self._tried_size and other._memory is not self._memory

    def _make_room(self, _models: object, folder: str) -> None:
        """A checkpoint of 0.1.0 has a state for each try."""
        registered = self._accelerator._custom_objects
        saved = len(list(Path(folder).glob("custom_checkpoint_*.pkl")))
        while self._replaced and len(registered) < saved:
            registered.insert(*self._replaced.pop())

    def _rest_of_epoch(self) -> Iterator[Any]:
        accelerator = self._accelerator
        steps_by_itself = accelerator.distributed_type in OWN_OPTIMIZERS or accelerator.has_lomo_optimizer
        if accelerator._optimizers and not steps_by_itself:
            self._readers.expect_steps()
        yield from _on_device(accelerator, super()._rest_of_epoch(), len(self._open().turns))

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        super().load_state_dict(state)
        # Accelerate has restored its count of the accumulated batches, but their gradients are gone.
        self._accelerator.step -= self._accumulating()

    def _accumulating(self) -> int:
        return int(self._accelerator.step % self._accelerator.gradient_accumulation_steps)


class _PreparedValidationLoader(ValidationLoader):
    def __init__(self, loader: DataLoader[Any], accelerator: Accelerator) -> None:
        super().__init__(loader, dp_rank=data_parallel_rank(accelerator))
        self._accelerator = accelerator

    def __iter__(self) -> Iterator[Any]:
        return Batches(_on_device(self._accelerator, self._attempts(), len(self)))
