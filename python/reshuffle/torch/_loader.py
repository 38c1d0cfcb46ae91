"""Finds the DataLoader that is reading the dataset, and describes it.

PyTorch tells a dataset nothing of its loader, and the indices alone cannot tell a DistributedSampler from a
shuffled pass that stops early. So this module looks up the call stack. It is the only one that uses PyTorch's
private names. See journal/catching-a-second-division.md.
"""

import inspect
from collections.abc import Iterator, Sequence, Sized
from dataclasses import dataclass
from types import FrameType
from typing import Any

from torch.utils.data import RandomSampler, Subset
from torch.utils.data._utils.fetch import _IterableDatasetFetcher, _MapDatasetFetcher
from torch.utils.data.dataloader import _BaseDataLoaderIter

from reshuffle.torch._frameworks import Framework, framework_of

FETCH_CODE = (_MapDatasetFetcher.fetch.__code__, _IterableDatasetFetcher.fetch.__code__)
LOADER_MODULES = ("torch.utils.data.", "torchdata.", "accelerate.data_loader")
# What the samplers of PyTorch, Accelerate and others call the number of ranks among which they divide.
RANK_COUNT_NAMES = ("num_replicas", "num_processes", "world_size", "dp_size")


@dataclass(frozen=True)
class Loader:
    """What the checks need to know of a DataLoader. Plain data, so that it can be sent to its processes."""

    framework: Framework
    divider: str | None
    """The class that divides the samples among several ranks, if one does."""
    selected: int | None
    """How many samples a sampler or a Subset selects, if that is at most half of them."""
    batch_size: int | None
    """None if a batch sampler does not say."""
    processes: int
    """How many processes take turns to read batches. 1 also if the trainer reads them itself."""
    batches_ahead: int
    """How many batches those read, all together, before the trainer asks for them."""


def current_fetcher() -> object | None:
    """The object that is fetching a batch, if any. A loader makes a new one for each pass and process."""
    return next((frame.f_locals["self"] for frame in _stack() if frame.f_code in FETCH_CODE), None)


def current_framework() -> Framework:
    return framework_of({_module(frame) for frame in _stack()})


def current_loader() -> Loader | None:
    """Describes the DataLoader on the call stack, if there is one.

    There is while a loader reads in the trainer's process, in any process that it forked, which inherits the
    stack, and while it pickles the dataset for a process that it spawns.
    """
    # Look only at the loaders' frames, since reading a frame's locals keeps them alive.
    owners = [frame.f_locals.get("self") for frame in _stack() if _module(frame).startswith(LOADER_MODULES)]
    iterator = next((owner for owner in owners if isinstance(owner, _BaseDataLoaderIter)), None)
    if iterator is None:
        return None
    samplers = list(_nested_samplers(iterator._index_sampler))
    dividers = [*filter(_divides, samplers), *filter(_is_accelerates_divider, [iterator._dataset, *owners])]
    batch_sizes = filter(None, (getattr(sampler, "batch_size", None) for sampler in samplers))
    yields_batches = iterator._auto_collation and len(samplers) == 1
    return Loader(
        framework=current_framework(),
        divider=type(dividers[0]).__name__ if dividers else None,
        selected=_selected(iterator._dataset, samplers[-1], yields_batches),
        batch_size=next(batch_sizes, None),
        processes=max(iterator._num_workers, 1),
        batches_ahead=iterator._num_workers * (getattr(iterator, "_prefetch_factor", None) or 0),
    )


def _stack() -> Iterator[FrameType]:
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        yield frame


def _module(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def _nested_samplers(sampler: Any) -> Iterator[Any]:
    """A sampler and those that it wraps, outermost first."""
    while sampler is not None:
        yield sampler
        sampler = getattr(sampler, "batch_sampler", getattr(sampler, "sampler", None))


def _divides(sampler: Any) -> bool:
    """Whether a sampler gives each of several ranks only some of the samples."""
    counts = (getattr(sampler, name, None) for name in RANK_COUNT_NAMES)
    return any(isinstance(count, int) and count > 1 for count in counts)


def _is_accelerates_divider(part: Any) -> bool:
    """Whether this is one of the two classes with which Accelerate divides batches after reading them."""
    match type(part).__name__:
        case "DataLoaderDispatcher":
            return _divides(part.state)
        case "IterableDatasetShard":
            return _divides(part)
    return False


def _selected(dataset: Any, sampler: Any, yields_batches: bool) -> int | None:
    """See `Loader.selected`. Never iterates a sampler, since that could use it up or change its seed."""
    if isinstance(sampler, RandomSampler):
        selected = len(dataset)  # its `num_samples` only stops the pass early
    elif yields_batches and isinstance(sampler, Sequence):
        selected = sum(map(len, sampler))
    elif not yields_batches and isinstance(sampler, Sized):
        selected = len(sampler)
    else:
        return None
    while isinstance(dataset, Subset):
        dataset = dataset.dataset
    return selected if isinstance(dataset, Sized) and 2 * selected <= len(dataset) + 1 else None
