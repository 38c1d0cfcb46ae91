"""Finds the DataLoader that is reading the dataset, and describes it.

PyTorch tells a dataset nothing of its loader, and the indices alone cannot tell a DistributedSampler from a
shuffled pass that stops early. So this module looks up the call stack. It is the only one that uses the
private names of PyTorch's loaders. See journal/catching-a-second-division.md.
"""

import gc
import itertools
import math
import operator
import os
import sys
import threading
import traceback
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence, Sized
from contextlib import contextmanager
from dataclasses import dataclass
from types import FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple

import torch
from torch._utils import ExceptionWrapper
from torch.utils.data import BatchSampler, IterableDataset, RandomSampler, Sampler, Subset
from torch.utils.data._utils.fetch import _IterableDatasetFetcher, _MapDatasetFetcher
from torch.utils.data.dataloader import _BaseDataLoaderIter

from reshuffle.torch._frameworks import Framework, framework_of
from reshuffle.torch._shared import Shared

FETCH_CODE = (_MapDatasetFetcher.fetch.__code__, _IterableDatasetFetcher.fetch.__code__)
RERAISE_CODE = ExceptionWrapper.reraise.__code__
LOADER_MODULES = ("torch.utils.data.", "torchdata.", "accelerate.data_loader")
PASSED_THROUGH = ("reshuffle.", "contextlib", "tqdm.", "torch._compile", "torch._dynamo.")
# What the samplers of PyTorch, Accelerate and others call the number of ranks among which they divide.
RANK_COUNT_NAMES = ("num_replicas", "num_processes", "world_size", "dp_size")
# How many objects to look through for a dataset within its wrappers.
WRAPPER_OBJECTS = 10_000


@dataclass(frozen=True)
class Loader:
    """What the checks need to know of a DataLoader. Plain data, so that it can be sent to its processes."""

    framework: Framework
    divider: str | None
    """The class that divides the samples among several ranks, if one does."""
    selected: int | None
    """How many samples a sampler or a Subset selects, if that is at most half of them."""
    subset: tuple[int, int] | None
    """The lowest and the highest index of a Subset, if the loader reads one."""
    is_random: bool
    """Whether the order is that of PyTorch's own shuffle."""
    batch_size: int | None
    """None if a batch sampler does not say."""
    planned_batches: int | None
    """How many batches a whole pass has. None if the sampler does not say, or the dataset is iterable."""
    drops_last: bool
    is_iterable: bool
    processes: int
    """How many processes read batches. 1 also if the trainer reads them itself."""
    takes_turns: bool
    """Whether those read equally many batches. With `in_order=False` the faster ones read more."""
    batches_ahead: int
    """How many batches those read, all together, before the trainer asks for them."""
    shared_batch_size: Shared[Any] | None = None
    """Where to tell the trainer's process of reads, if that watches the iterator."""


class Fetch(NamedTuple):
    """A call in which a loader reads one batch."""

    fetcher: Any
    """A loader makes a new one for each pass and process."""
    request: object
    """The batch's indices into the loader's own dataset, which may be a wrapper."""
    frame: FrameType
    is_on_this_thread: bool = True


class FetchFinder:
    """Finds the fetch that a read of one dataset serves."""

    def __init__(self) -> None:
        self._reads_ours: weakref.WeakKeyDictionary[object, bool] = weakref.WeakKeyDictionary()

    def current_fetch(self) -> Fetch | None:
        """The one on this thread's stack, or else on another's, since a wrapper may read on threads."""
        fetch = next(_fetches(_stack()), None)
        if fetch or threading.current_thread() is threading.main_thread():
            return fetch
        fetch = next(filter(self._is_ours, _fetches_on_all_threads()), None)
        return fetch and fetch._replace(is_on_this_thread=False)

    def _is_ours(self, fetch: Fetch) -> bool:
        """Whether a fetch reads the dataset that holds this finder, and not some other."""
        if fetch.fetcher not in self._reads_ours:
            self._reads_ours[fetch.fetcher] = any(part is self for part in parts_of(fetch.fetcher.dataset))
        return self._reads_ours[fetch.fetcher]


def current_iterator(top: FrameType | None = None) -> Any:
    """The DataLoader's iterator on the call stack, if there is one. See `current_loader`."""
    return next((it for it in _loader_objects(top) if isinstance(it, _BaseDataLoaderIter)), None)


def watch(iterator: Any, on_batch: Callable[[int], None], on_end: Callable[[int], None]) -> None:
    """Calls back as the trainer asks for a batch, and as it finds none left, with how many it has had.

    PyTorch tells a dataset of neither.
    """
    # Weakly, or a cycle would keep the loader's processes alive.
    reference, wrapped = weakref.ref(iterator), vars(iterator).get("_next_data")

    def next_data() -> Any:
        it: Any = reference()
        on_batch(it._num_yielded)
        try:
            return wrapped() if wrapped else type(it)._next_data(it)
        except StopIteration:
            on_end(it._num_yielded)
            raise

    iterator._next_data = next_data


def is_error_of_one_batch(error: Exception) -> bool:
    """Whether it was raised in making a batch, here or in a loader's process. The loader then moves on."""
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    return any(it.f_code in FETCH_CODE or it.f_code is RERAISE_CODE for it in frames)


def parts_of(wrapper: object) -> Iterator[object]:
    """The objects among which to look for a dataset that it wraps."""
    return itertools.islice(_held_by(wrapper), WRAPPER_OBJECTS)


def current_framework(frame: FrameType | None = None) -> Framework:
    return framework_of(set(map(_module, _stack(frame))))


def current_divider() -> str | None:
    """The class of a sampler that is dividing indices among ranks right now, with or without a loader."""
    owners = (frame.f_locals.get("self") for frame in _stack() if frame.f_code.co_name == "__iter__")
    return next(
        (type(owner).__name__ for owner in owners if isinstance(owner, Sampler) and _divides(owner)), None
    )


def is_accelerates_own_count() -> bool:
    """Whether a loader that Accelerate has prepared is naming the epoch unasked, by its count of passes."""
    names = (it.f_code.co_name for it in _stack() if _module(it) == "accelerate.data_loader")
    return {"set_epoch", "__iter__"} <= set(names)


def is_in_a_progress_bar() -> bool:
    """Whether tqdm is being made, which asks for a length only to show it."""
    return any(
        frame.f_code.co_name == "__init__" and _module(frame).startswith("tqdm.") for frame in _stack()
    )


def callers() -> Iterator[FrameType]:
    """The program's frames, innermost first. Looks through progress bars, which hold nothing back."""
    return (it for it in _stack() if not _module(it).startswith(PASSED_THROUGH))


def current_loader(top: FrameType | None = None) -> Loader | None:
    """Describes the DataLoader on the call stack, or on the one below `top`, if there is one.

    There is while a loader reads in the trainer's process, in any process that it forked, which inherits the
    stack, and while it pickles the dataset for a process that it spawns.
    """
    owners, iterator = _loader_objects(top), current_iterator(top)
    if iterator is None:
        return None
    samplers = list(_nested_samplers(iterator._index_sampler))
    is_iterable = isinstance(iterator._dataset, IterableDataset)
    held = _held_samplers([*samplers, iterator._dataset] if is_iterable else samplers)
    dividers = [
        *filter(_divides, [*samplers, *held]),
        *filter(_is_accelerates_divider, [iterator._dataset, *owners]),
    ]
    batch_size = next(filter(None, (getattr(sampler, "batch_size", None) for sampler in samplers)), None)
    yields_batches = iterator._auto_collation and len(samplers) == 1
    return Loader(
        framework=current_framework(top),
        divider=type(dividers[0]).__name__ if dividers else None,
        selected=_selected(iterator._dataset, samplers[-1], yields_batches),
        subset=_subset_bounds(iterator._dataset),
        is_random=isinstance(samplers[-1], RandomSampler),
        batch_size=batch_size,
        planned_batches=_planned_batches(samplers, batch_size) or _hinted_batches(iterator, batch_size),
        drops_last=any(getattr(sampler, "drop_last", False) for sampler in samplers),
        is_iterable=is_iterable,
        processes=max(iterator._num_workers, 1),
        takes_turns=getattr(iterator, "_in_order", True),
        batches_ahead=iterator._num_workers * (getattr(iterator, "_prefetch_factor", None) or 0),
    )


def _loader_objects(top: FrameType | None) -> list[object]:
    # Look only at the loaders' frames, since reading a frame's locals keeps them alive.
    return [frame.f_locals.get("self") for frame in _stack(top) if _module(frame).startswith(LOADER_MODULES)]


def _stack(top: FrameType | None = None) -> Iterator[FrameType]:
    """The frames from `top`, or from the caller, outwards."""
    frame: FrameType | None = top or sys._getframe(1)
    while frame:
        yield frame
        frame = frame.f_back


def _fetches(frames: Iterable[FrameType]) -> Iterator[Fetch]:
    for frame in frames:
        if frame.f_code in FETCH_CODE:
            yield Fetch(frame.f_locals["self"], frame.f_locals["possibly_batched_index"], frame)


def _held_by(holder: object) -> Iterator[object]:
    """An object and those that it refers to, nearest first, but not by way of globals."""
    found, seen = [holder], {id(holder)}
    for part in found:
        yield part
        others = (part.__closure__ or ()) if isinstance(part, FunctionType) else gc.get_referents(part)
        for other in others[:WRAPPER_OBJECTS]:
            if gc.is_tracked(other) and id(other) not in seen and not isinstance(other, type | ModuleType):
                seen.add(id(other))
                found.append(other)


def _module(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def _nested_samplers(sampler: Any) -> Iterator[Any]:
    """A sampler and those that it wraps, outermost first."""
    while sampler is not None:
        yield sampler
        sampler = getattr(sampler, "batch_sampler", getattr(sampler, "sampler", None))


def _held_samplers(holders: Sequence[object]) -> list[object]:
    """The samplers that these keep under any name, also within other samplers and iterable datasets."""
    found = list(holders)
    for holder in found:
        for value in getattr(holder, "__dict__", {}).values():
            is_followed = isinstance(value, Sampler | IterableDataset)
            if is_followed and not any(value is known for known in found):
                found.append(value)
    return [part for part in found if isinstance(part, Sampler)]


def _planned_batches(samplers: Sequence[Any], batch_size: int | None) -> int | None:
    """See `Loader.planned_batches`."""
    if isinstance(samplers[-1], RandomSampler) and samplers[-1].num_samples < len(samplers[-1].data_source):
        return math.ceil(len(samplers[-1].data_source) / (batch_size or 1))  # it only stops the pass early
    try:
        # Count the batches that Accelerate skips in order to resume.
        return len(samplers[0]) + int(getattr(samplers[0], "skip_batches", 0))
    except (TypeError, NotImplementedError):
        return None


def _hinted_batches(iterator: Any, batch_size: int | None) -> int | None:
    """The same for a sampler with no length, if it has begun, and by iterating over a list."""
    frame = getattr(getattr(iterator, "_sampler_iter", None), "gi_frame", None)
    if frame is None or type(iterator._index_sampler) is not BatchSampler or iterator._num_workers:
        return None
    # PyTorch 2.4 may give the iterator no name. The frame holds it, or from Python 3.11 on the generator.
    held = (it for it in gc.get_referents(frame, iterator._sampler_iter) if isinstance(it, Iterator))
    unnamed = next((it for it in held if it is not iterator._sampler_iter), None)
    left = operator.length_hint(frame.f_locals.get("sampler_iter", unnamed), -1)
    return None if left < 0 else int(iterator._num_yielded) + 1 + math.ceil(left / (batch_size or 1))


def _subset_bounds(dataset: Any) -> tuple[int, int] | None:
    if not isinstance(dataset, Subset) or isinstance(dataset.dataset, Subset) or not len(dataset):
        return None
    try:
        indices = torch.as_tensor(dataset.indices)
    except (TypeError, ValueError, RuntimeError):
        return None  # a wrapper's own kind of index
    return int(indices.min()), int(indices.max())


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


_COLLECTOR_LOCK = threading.Lock()
os.register_at_fork(
    before=_COLLECTOR_LOCK.acquire,
    after_in_parent=_COLLECTOR_LOCK.release,
    after_in_child=_COLLECTOR_LOCK.release,
)


def _fetches_on_all_threads() -> list[Fetch]:
    with _collector_paused():
        return [fetch for top in sys._current_frames().values() for fetch in _fetches(_stack(top))]


@contextmanager
def _collector_paused() -> Iterator[None]:
    """Before Python 3.12 it can start inside `f_back` and let another thread run, which frees the frame."""
    with _COLLECTOR_LOCK:
        was_enabled = gc.isenabled()
        gc.disable()
        try:
            yield
        finally:
            if was_enabled:
                gc.enable()
