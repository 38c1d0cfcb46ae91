"""Finds the DataLoader that is reading the dataset, and describes it.

PyTorch tells a dataset nothing of its loader, and the indices alone cannot tell a DistributedSampler from a
shuffled pass that stops early. So this module looks up the call stack. It is the only one that uses the
private names of PyTorch's loaders.
"""

import gc
import math
import os
import sys
import threading
import traceback
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence, Sized
from dataclasses import dataclass
from itertools import islice
from types import FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple

import torch
from torch._utils import ExceptionWrapper
from torch.utils.data import IterableDataset, RandomSampler, Sampler, Subset
from torch.utils.data._utils.fetch import _IterableDatasetFetcher, _MapDatasetFetcher
from torch.utils.data.dataloader import _BaseDataLoaderIter

from reshuffle.torch._checks.advice import Framework, framework_of

FETCH_CODE = (_MapDatasetFetcher.fetch.__code__, _IterableDatasetFetcher.fetch.__code__)
LOADER_MODULES = ("torch.utils.data.", "torchdata.", "accelerate.data_loader")
LIGHTNING_LOOPS = tuple(
    f"{it}.loops.training_epoch_loop" for it in ("lightning.pytorch", "pytorch_lightning")
)
LIGHTNING_FIT_LOOPS = tuple(it.replace("training_epoch_loop", "fit_loop") for it in LIGHTNING_LOOPS)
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


class Fetch(NamedTuple):
    """A call in which a loader reads one batch."""

    fetcher: Any
    """A loader makes a new one for each pass and process."""
    request: object
    """The batch's indices into the loader's own dataset, which may be a wrapper."""
    frame: FrameType
    loader: Loader
    is_on_this_thread: bool

    def collate_fn_after(self, dataset: object, indices: object) -> object:
        """The function that gets this read's items, if the loader itself has asked the dataset for them."""
        is_direct = self.fetcher.dataset is dataset and self.request is indices
        return self.fetcher.collate_fn if is_direct else None


class FetchFinder:
    """Finds the fetch that a read of one dataset serves, in any process."""

    def __init__(self, spawned_by: Loader | None = None) -> None:
        self._spawned_by = spawned_by
        self._loaders: weakref.WeakKeyDictionary[object, Loader | None] = weakref.WeakKeyDictionary()
        self._reads_ours: weakref.WeakKeyDictionary[object, bool] = weakref.WeakKeyDictionary()

    def __reduce__(self) -> tuple[Any, ...]:
        """Describes the loader now, since a process that it spawns will not have it on the stack."""
        return FetchFinder, (current_loader(),)

    def current_fetch(self) -> Fetch | None:
        """The one on this thread's stack, or else on another's, since a wrapper may read on threads."""
        frame = own = next(_fetch_frames(_stack()), None)
        if own is None and threading.current_thread() is not threading.main_thread():
            frame = next(filter(self._is_ours, _fetch_frames_of_all_threads()), None)
        if frame is None:
            return None
        fetcher, request = frame.f_locals["self"], frame.f_locals["possibly_batched_index"]
        if fetcher not in self._loaders:
            self._loaders[fetcher] = current_loader(frame) or self._spawned_by
        loader = self._loaders[fetcher]
        return Fetch(fetcher, request, frame, loader, own is not None) if loader else None

    def _is_ours(self, fetch: FrameType) -> bool:
        """Whether a fetch reads the dataset that holds this finder, and not some other."""
        if (fetcher := fetch.f_locals["self"]) not in self._reads_ours:
            self._reads_ours[fetcher] = any(part is self for part in parts_of(fetcher.dataset))
        return self._reads_ours[fetcher]


def watch(iterator: Any, on_taken: Callable[[bool], None]) -> None:
    """Calls back as the trainer gets a batch, or with True as it finds none left. Datasets see neither."""
    # Weakly, or a cycle would keep the loader's processes alive.
    reference, wrapped = weakref.ref(iterator), vars(iterator).get("_next_data")

    def next_data() -> Any:
        it: Any = reference()
        try:
            batch = wrapped() if wrapped else type(it)._next_data(it)
        except StopIteration:
            on_taken(True)
            raise
        on_taken(False)
        return batch

    iterator._next_data = next_data


def current_iterator(top: FrameType | None = None) -> Any:
    """The DataLoader's iterator on the call stack, if there is one. See `current_loader`."""
    return next((it for it in _loader_objects(top) if isinstance(it, _BaseDataLoaderIter)), None)


def starting_iterator() -> Any:
    """The same, if that is starting its first process."""
    iterator = current_iterator()
    return iterator if getattr(iterator, "_workers", None) == [] else None


def dataset_of(iterator: Any) -> Any:
    return iterator._dataset


def fetcher_in_mid_pass() -> Any:
    """That of a loader on the stack that reads in this process, if it has handed out a batch, but not all."""
    it = current_iterator()
    is_in_mid_pass = it is not None and it._num_yielded and not getattr(it, "_finished", False)
    return getattr(it, "_dataset_fetcher", None) if is_in_mid_pass else None


def is_asked_by_its_reader(dataset: object) -> bool:
    """Whether the dataset's method that calls this was called by PyTorch's reader of that very dataset."""
    asker = sys._getframe(2).f_locals.get("self")
    return isinstance(asker, _MapDatasetFetcher | Subset) and asker.dataset is dataset


def is_asked_by_its_override(dataset: object) -> bool:
    """Whether the dataset's method that calls this was called by a subclass's method of the same name."""
    code = (asker := sys._getframe(2)).f_code
    has_same_name = code.co_name == sys._getframe(1).f_code.co_name
    return has_same_name and any(asker.f_locals.get(it) is dataset for it in code.co_varnames[:1])


def current_loader(top: FrameType | None = None) -> Loader | None:
    """Describes the DataLoader on the call stack, or on the one below `top`, if there is one.

    There is while a loader reads in the trainer's process, in any process that it forked, which inherits the
    stack, and while it pickles the dataset for a process that it spawns.
    """
    if (iterator := current_iterator(top)) is None:
        return None
    dataset, samplers = iterator._dataset, list(_nested_samplers(iterator._index_sampler))
    is_iterable = isinstance(dataset, IterableDataset)
    dividers = [
        *filter(_divides, [*samplers, *_held_samplers([*samplers, dataset] if is_iterable else samplers)]),
        *filter(_is_accelerates_divider, [dataset, *_loader_objects(top)]),
    ]
    batch_size = next(filter(None, (getattr(sampler, "batch_size", None) for sampler in samplers)), None)
    return Loader(
        framework=current_framework(top),
        divider=type(dividers[0]).__name__ if dividers else None,
        selected=_selected(dataset, samplers[-1], iterator._auto_collation and len(samplers) == 1),
        subset=_subset_bounds(dataset),
        is_random=isinstance(samplers[-1], RandomSampler),
        batch_size=batch_size,
        planned_batches=_planned_batches(samplers, batch_size),
        drops_last=any(getattr(sampler, "drop_last", False) for sampler in samplers),
        is_iterable=is_iterable,
        processes=max(iterator._num_workers, 1),
        takes_turns=getattr(iterator, "_in_order", True) or iterator._num_workers <= 1,
    )


def current_framework(top: FrameType | None = None) -> Framework:
    return framework_of(set(map(_module, _stack(top))))


def current_divider() -> str | None:
    """The class of a sampler that is dividing indices among ranks right now, with or without a loader."""
    owners = (frame.f_locals.get("self") for frame in _stack() if frame.f_code.co_name == "__iter__")
    return next((type(it).__name__ for it in owners if isinstance(it, Sampler) and _divides(it)), None)


def calling_fit_loop() -> Any:
    """The `fit_loop` of the Lightning Trainer that is calling, if one is."""
    frames = (it for it in _stack() if _module(it) in LIGHTNING_FIT_LOOPS)
    return next((it.f_locals.get("self") for it in frames), None)


def fetching_trainer() -> Any:
    """The Lightning Trainer whose training loop is asking for a batch, if one is."""
    is_fetching = False
    for frame in _stack():
        is_fetching |= _module(frame).endswith(".loops.fetchers")
        if _module(frame).endswith(".loops.evaluation_loop"):
            break
        if _module(frame) in LIGHTNING_LOOPS:
            return getattr(frame.f_locals.get("self"), "trainer", None) if is_fetching else None
    return None


def is_accelerates_own_count() -> bool:
    """Whether a loader that Accelerate has prepared is naming the epoch unasked, by its count of passes."""
    names = (it.f_code.co_name for it in _stack() if _module(it) == "accelerate.data_loader")
    return {"set_epoch", "__iter__"} <= set(names)


def is_asked_by_a_stateful_loader() -> bool:
    """Whether torchdata is calling, here or in a loader's process. It keeps the count of samples itself."""
    return any(_module(it).startswith("torchdata.") for it in _stack())


def is_in_a_progress_bar() -> bool:
    """Whether tqdm is being made, which asks for a length only to show it."""
    return any(it.f_code.co_name == "__init__" and _module(it).startswith("tqdm.") for it in _stack())


def is_error_of_one_batch(error: Exception) -> bool:
    """Whether it was raised in making a batch, here or in a loader's process. The loader then moves on."""
    codes = (frame.f_code for frame, _ in traceback.walk_tb(error.__traceback__))
    return any(it in (*FETCH_CODE, ExceptionWrapper.reraise.__code__) for it in codes)


def parts_of(wrapper: object) -> Iterator[object]:
    """The objects among which to look for a dataset that it wraps: nearest first, and not through globals."""
    found, seen = [wrapper], {id(wrapper)}
    for part in islice(found, WRAPPER_OBJECTS):
        yield part
        others = (part.__closure__ or ()) if isinstance(part, FunctionType) else gc.get_referents(part)
        for other in others[:WRAPPER_OBJECTS]:
            if gc.is_tracked(other) and id(other) not in seen and not isinstance(other, type | ModuleType):
                seen.add(id(other))
                found.append(other)


def _stack(top: FrameType | None = None) -> Iterator[FrameType]:
    """The frames from `top`, or from the caller, outwards."""
    frame: FrameType | None = top or sys._getframe(1)
    while frame:
        yield frame
        frame = frame.f_back


def _module(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def _loader_objects(top: FrameType | None) -> list[object]:
    # Look only at the loaders' frames, since reading a frame's locals keeps them alive.
    return [frame.f_locals.get("self") for frame in _stack(top) if _module(frame).startswith(LOADER_MODULES)]


def _fetch_frames(frames: Iterable[FrameType]) -> Iterator[FrameType]:
    return (frame for frame in frames if frame.f_code in FETCH_CODE)


_COLLECTOR_LOCK = threading.Lock()
os.register_at_fork(
    before=_COLLECTOR_LOCK.acquire,
    after_in_parent=_COLLECTOR_LOCK.release,
    after_in_child=_COLLECTOR_LOCK.release,
)


def _fetch_frames_of_all_threads() -> list[FrameType]:
    """Before Python 3.12 the collector can start inside `f_back`, and let another thread free the frame."""
    with _COLLECTOR_LOCK:
        was_enabled = gc.isenabled()
        gc.disable()
        try:
            return [frame for top in sys._current_frames().values() for frame in _fetch_frames(_stack(top))]
        finally:
            if was_enabled:
                gc.enable()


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
