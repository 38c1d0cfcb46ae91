"""Raises on the ways of reading that would train on the wrong samples with no other sign."""

import os
import warnings
import weakref
import zlib
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial
from types import FrameType
from typing import Any, NamedTuple

from torch.utils.data import ConcatDataset, IterableDataset, get_worker_info

from reshuffle import DividedTwice, EpochRepeated, Error, PositionUnknown
from reshuffle._course import PEEK_BATCHES
from reshuffle._exit import fail_at_exit
from reshuffle.torch._frameworks import EPOCH_LOADER, Framework
from reshuffle.torch._group import has_process_group
from reshuffle.torch._loader import (
    Fetch,
    FetchFinder,
    Loader,
    current_divider,
    current_framework,
    current_iterator,
    current_loader,
    parts_of,
    watch,
)
from reshuffle.torch._passes import LOWEST_INDICES, DirectPass, LoaderPass, is_repeat
from reshuffle.torch._shared import Shared
from reshuffle.torch._shares import Suspicion

OPT_OUT = "If this is what you want, pass Dataset(check_reads=False)."


class Count(NamedTuple):
    number: int
    generation: int
    """The cursor's, when the number was written. A write that `set_epoch` overtook is thus ignored."""

    def at(self, generation: int) -> int:
        return self.number if generation == self.generation else 0


class Order(NamedTuple):
    """How the latest loader reads."""

    is_shuffled: int
    last_batch: int
    """The size under which it leaves out a last batch."""
    batch_size: int
    """0 if its batches may take any number of samples."""
    generation: int


class Share(NamedTuple):
    """The longest pass that would be a division if it has run out, and not if it was stopped early."""

    samples: int
    margin: int
    """By how much read-ahead or a dropped last batch may have changed `samples`."""
    length: int
    generation: int
    is_scattered: int
    is_watched: int
    """Whether it is known if it ran out."""
    order: int
    """A digest of its first indices."""


NO_SHARE = Share(0, 0, 0, 0, 0, 0, 0)


class Split(NamedTuple):
    """Two Subsets: the first `head` samples, and those from `rest` on, which was first read in `epoch`."""

    head: int
    rest: int
    epoch: int


@dataclass
class Turn:
    """What the trainer's process knows of the passes since `set_epoch`, or since a state was loaded."""

    generation: int
    epoch: int
    length: int
    rank_counts: tuple[int, int]
    """In the job, and on this machine."""
    group: Any
    has_other_ranks: bool
    socket: str
    lease: int
    local_rank: int
    is_read_through: bool = False
    """Whether a pass over most of the samples has run out."""
    long_passes: int = 0
    """How many passes have gone beyond a peek."""


class Watched(NamedTuple):
    """A loader's iterator, of which the trainer's process sees what is taken."""

    framework: Framework
    batch_size: Shared[Count]
    """0 until it has read the dataset. It may only hold it."""


class ReadChecks:
    """Follows the passes over one dataset, in the trainer's process and in its loaders' processes."""

    def __init__(self, *, is_on: bool) -> None:
        self.is_on = is_on
        """If not, only the order of the reads is followed, for `check_resumable`."""
        self._samples_read = Shared(Count(0, 0))
        self._passes_read = Shared(Count(0, 0))
        self._order = Shared(Order(0, 0, 0, 0))
        self._share = Shared(NO_SHARE)
        self._has_run_out = Shared(Count(0, 0))
        # One more than each, so that 0 is none.
        self._share_lowest: Shared[tuple[int, ...]] = Shared((0,) * LOWEST_INDICES)
        # The dataset's length when a wrapper was last seen to have the same.
        self._fitted_length: Shared[tuple[int]] = Shared((0,))
        self._split = Shared(Split(0, 0, 0))
        self._generation: Shared[tuple[int]] = Shared((0,))
        self._spawned_by: Loader | None = None
        self._turn: Turn | None
        self._forget_passes()

    def start(self, turn: Turn) -> None:
        self._turn = turn
        self._generation.set((turn.generation,))

    def watch(self, iterator: Any) -> None:
        """Follows what the trainer takes from an iterator. An `EpochLoader` does so itself."""
        if not self.is_on or iterator is None or get_worker_info() or iterator in self._watched:
            return
        if (framework := current_framework()) != EPOCH_LOADER:
            watched = self._watched[iterator] = Watched(framework, Shared(Count(0, 0)))
            watch(iterator, partial(self._check_batch, watched), partial(self._check_end, watched))

    def check_finished_epoch(self) -> Suspicion | None:
        """Judges an epoch once, so that a caller who catches the error can go on."""
        turn = self._current_turn()
        try:
            return self._judge_share(turn) if turn else None
        finally:
            self._share.set(NO_SHARE)

    def report_last_epoch(self, pid: int) -> None:
        """Fails the process for a division that shows only now that the dataset is gone."""
        if self._turn and pid == os.getpid():
            self._turn.has_other_ranks = False
            try:
                self.check_finished_epoch()
            except DividedTwice as error:
                fail_at_exit(error)

    def current_fetch(self) -> Fetch | None:
        return self._finder.current_fetch()

    def check_length(self) -> None:
        """Raises if a sampler asks for the length in order to divide it, as DistributedSampler does."""
        if self.is_on and (divider := current_divider()):
            raise _divided_twice(f"a {divider} divides it again", current_framework())

    def check_division(self, fetch: Fetch | None, indices: Sequence[int]) -> None:
        """Raises if the loader that asks for these indices leaves part of the dataset to other ranks."""
        loader = self._loader(fetch)
        if loader is None or not self.is_on:
            return
        if loader.divider:
            raise _divided_twice(f"a {loader.divider} divides it again", loader.framework)
        # Allow a selection of only the first samples, which is a way to stop early.
        if loader.selected is not None and any(index >= loader.selected for index in indices):
            problem = f"its loader selects only {loader.selected} of this rank's samples"
            raise _divided_twice(problem, loader.framework)

    def check_one_epoch(self, fetch: Fetch | None, place: object) -> None:
        """Raises if a loader's process has read ahead at another `place`, which names an epoch and a start.

        PyTorch drops the errors of a pass that was abandoned, so this reaches only one that goes on.
        """
        has_moved = fetch and self._places.setdefault(fetch.fetcher, place) != place
        if has_moved and self.is_on and get_worker_info():
            raise EpochRepeated(
                "this pass began before set_epoch(), and its processes have read ahead in the epoch before, "
                "so those batches would be trained on in place of this one's. To fix it, make a new iterator "
                f"after each set_epoch(), over a sampler that ends. {OPT_OUT}"
            )

    def check_pass(
        self, fetch: Fetch | None, indices: Sequence[int], epoch: int, length: int, generation: int
    ) -> None:
        """Counts a read. Raises if what has been read by now shows a division, or a repeat."""
        if not len(indices) or ((process := get_worker_info()) and process.id > 0):
            return
        current = self._pass(fetch, length, generation)
        before = current.samples
        is_run = isinstance(indices, range) and indices.step == 1 and indices.start >= 0
        current.add(
            indices if is_run else [int(index) % length for index in indices], fetch and fetch.request
        )
        if isinstance(current, LoaderPass):
            self._record_order(current)
        if not self.is_on:
            return
        if fetch and isinstance(current, LoaderPass):
            if shared := current.loader.shared_batch_size:
                shared.set(Count(current.batch_size, generation))
            _check_coverage(current)
            if not before:
                self._check_split(current.loader, epoch)
                self._check_wrapper_length(fetch.fetcher.dataset, length)
            # An EpochLoader sees what the trainer takes, and so judges repeats itself.
            if current.loader.framework == EPOCH_LOADER:
                return
        elif isinstance(current, DirectPass) and not get_worker_info():
            self._check_direct_share(current, before)
        self._record_share(current)
        self._check_repeat(current, epoch)

    def has_been_read(self) -> bool:
        """Whether a pass since `set_epoch` has gone beyond a peek."""
        return bool(self._passes_read.get().at(*self._generation.get()))

    def is_read_in_batches(self, generation: int) -> bool:
        return self._order.get().generation == generation

    def is_whole_batches(self, consumed: int, generation: int) -> bool:
        size = self._order.get().batch_size if self.is_read_in_batches(generation) else 0
        return not consumed or bool(size and consumed % size == 0)

    def check_loaders_count(self, place: object, *, is_overruled: bool) -> None:
        """Raises if a StatefulDataLoader is saving, unless its count is overruled just if it is stale."""
        iterator = current_iterator()
        fetcher = getattr(iterator, "_dataset_fetcher", None)
        if fetcher is None or getattr(iterator, "_finished", False) or not iterator._num_yielded:
            return
        if is_overruled != (self._places.get(fetcher, place) != place):
            raise PositionUnknown(
                "the loader has not read this dataset since set_epoch(), so its state cannot say which epoch "
                "its count is of. To fix it, save before set_epoch(), or once the loader has read a sample"
            )

    def check_resumable(self, consumed: int, length: int, generation: int) -> None:
        """Raises unless the reads were from the front, since a count does not say which others remain."""
        order, direct = self._order.get(), self._passes.get(self)
        if order.generation == generation:
            is_false = bool(order.is_shuffled) and consumed <= length - order.last_batch
        else:
            is_false = isinstance(direct, DirectPass) and direct.belies(consumed, generation)
        if is_false:
            raise Error(
                "this dataset has been read out of order, so a count of samples would resume at the wrong "
                "ones. To fix it, read it from the front, with no shuffle=True, in_order=False or sampler "
                "of your own, since it is already shuffled; or save the state of a StatefulDataLoader "
                "instead; or save only between epochs, with consumed=len(dataset)"
            )
        if order.generation == generation and length - order.last_batch < consumed < length:
            warnings.warn(
                f"this state owes the {length - consumed} samples that drop_last leaves out, so a resume "
                "gives this epoch an empty pass and runs its end again. If that end has been run, such as "
                "the scheduler's step, save state_dict(consumed=len(dataset))",
                stacklevel=3,
            )

    def __getstate__(self) -> dict[str, Any]:
        """Describes the loader now, since a process that it spawns will not have it on the stack."""
        self.watch(current_iterator())
        shared = {name: value for name, value in vars(self).items() if isinstance(value, Shared)}
        return shared | {"is_on": self.is_on, "_spawned_by": self._describe_loader()}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self._forget_passes()

    def _forget_passes(self) -> None:
        self._finder = FetchFinder()
        self._turn = None
        self._watched: weakref.WeakKeyDictionary[object, Watched] = weakref.WeakKeyDictionary()
        self._places: weakref.WeakKeyDictionary[object, object] = weakref.WeakKeyDictionary()
        self._loaders: weakref.WeakKeyDictionary[object, Loader | None] = weakref.WeakKeyDictionary()
        self._passes: weakref.WeakKeyDictionary[object, DirectPass | LoaderPass] = weakref.WeakKeyDictionary()

    def _loader(self, fetch: Fetch | None) -> Loader | None:
        if fetch is None:
            return None
        if fetch.fetcher not in self._loaders:
            self.watch(current_iterator(fetch.frame))
            self._loaders[fetch.fetcher] = self._describe_loader(fetch.frame) or self._spawned_by
        return self._loaders[fetch.fetcher]

    def _describe_loader(self, top: FrameType | None = None) -> Loader | None:
        loader = current_loader(top)
        watched = self._watched.get(current_iterator(top)) if loader else None
        return replace(loader, shared_batch_size=watched.batch_size) if loader and watched else loader

    def _pass(self, fetch: Fetch | None, length: int, generation: int) -> DirectPass | LoaderPass:
        """The pass that the caller's read belongs to."""
        loader = self._loader(fetch)
        # An iterable's thread also reads between fetches, so keep all of its reads in one pass.
        if fetch and loader and loader.is_iterable and not fetch.is_on_this_thread:
            fetch, loader = None, None
        reader = fetch.fetcher if fetch else self
        current = self._passes.get(reader)
        # Compare the length too, since set_epoch may have come between the caller's two looks at the cursor.
        if current is None or (current.generation, current.length) != (generation, length):
            if loader:
                current = LoaderPass(length, generation, loader)
            else:
                process = get_worker_info()
                current = DirectPass(length, generation, process.num_workers if process else 1)
            self._passes[reader] = current
        return current

    def _current_turn(self) -> Turn | None:
        """A loader's process may have begun another, by loading a state."""
        (generation,) = self._generation.get()
        if self._turn and self._turn.generation != generation:
            self._turn = replace(self._turn, generation=generation, is_read_through=False, long_passes=0)
        return self._turn

    def _check_batch(self, watched: Watched, batches: int) -> None:
        """Raises on a repeat that shows only in the trainer's process, once a pass is more than a peek."""
        turn = self._current_turn() if batches == PEEK_BATCHES + 1 else None
        if not (turn and watched.batch_size.get().at(turn.generation)):
            return
        turn.long_passes += 1
        if turn.is_read_through or is_repeat(turn.long_passes - 1, 0, turn.length):
            raise epoch_repeated(turn.epoch, watched.framework.to_set_epoch)

    def _check_end(self, watched: Watched, batches: int) -> None:
        """Raises if a pass has run out with one rank's share. A job's last epoch has no later chance."""
        turn = self._current_turn()
        if not (turn and (batch_size := watched.batch_size.get().at(turn.generation))):
            return
        self._has_run_out.set(Count(1, turn.generation))
        has_read_half = self._samples_read.get().at(turn.generation) >= turn.length // 2
        if has_read_half and batches > PEEK_BATCHES and 2 * (batches - 1) * batch_size > turn.length:
            turn.is_read_through = True
        if (suspicion := self._judge_share(turn)) and suspicion.is_confirmed(turn.group, waits=True):
            self._share.set(NO_SHARE)
            raise only_a_share(suspicion.ranks)

    def _judge_share(self, turn: Turn) -> Suspicion | None:
        """Whether all that was read of an epoch is what a division among so many ranks leaves to one.

        This is for reads whose source is hidden. They differ from a pass that stops early only in what the
        other ranks read, so it tells them. If those cannot be asked, raises on reads that leave gaps.
        """
        share, generation = self._share.get(), turn.generation
        if share.generation != generation or self._samples_read.get().at(generation) > share.samples:
            return None
        has_stopped = share.is_watched and not self._has_run_out.get().at(generation)
        is_odd = share.is_scattered and not has_stopped
        for ranks in sorted(turn.rank_counts):
            if share.samples and ranks > 1 and abs(share.samples - share.length / ranks) < share.margin:
                if turn.has_other_ranks and has_process_group():
                    lowest = [it - 1 for it in self._share_lowest.get() if it]
                    suspicion = Suspicion(ranks, lowest, share.order if is_odd else None, str(generation))
                    suspicion.publish()
                    return suspicion
                if is_odd:
                    self._share.set(NO_SHARE)
                    raise only_a_share(ranks)
        return None

    def _check_direct_share(self, current: DirectPass, before: int) -> None:
        """Raises once a loop with no loader has read what no other rank has. Nothing shows where it ends."""
        turn = self._turn
        for ranks in set(turn.rank_counts) - {1} if turn else ():
            if not (turn and (point := current.has_just_read_a_share(ranks, before))):
                continue
            occasion = f"{turn.epoch}-{current.generation}-{point}"
            suspicion = Suspicion(ranks, current.lowest_indices, None, occasion)
            is_local = ranks == turn.rank_counts[1]
            if turn.has_other_ranks and has_process_group():
                suspicion.publish()
                is_divided = suspicion.is_confirmed(turn.group)
            else:
                is_divided = current.is_share_of(turn.local_rank * is_local, ranks)
                if is_local and not is_divided and current.is_scattered():
                    # Nothing keeps these ranks' generations in step: one may have called set_epoch again.
                    suspicion = suspicion._replace(occasion=f"{turn.epoch}-{point}")
                    is_divided = suspicion.is_confirmed_locally(turn.socket, turn.lease, turn.local_rank)
            if is_divided:
                self._share.set(NO_SHARE)
                raise only_a_share(ranks)

    def _record_order(self, current: LoaderPass) -> None:
        loader = current.loader
        is_shuffled = current.is_shuffled() or not (loader.takes_turns or current.processes == 1)
        last_batch = current.batch_size if loader.drops_last else 1
        batch_size = 0 if loader.is_iterable else loader.batch_size or 0
        self._order.set(Order(is_shuffled, last_batch, batch_size, current.generation))

    def _record_share(self, current: DirectPass | LoaderPass) -> None:
        samples, margin = current.samples_of_all_processes, current.batch_size * current.processes
        if samples > current.length / 2 + margin or not current.may_be_a_share():
            return
        longest, generation = self._share.get(), current.generation
        if longest.generation != generation or longest.samples < samples:
            is_watched = isinstance(current, LoaderPass) and current.loader.shared_batch_size is not None
            order = zlib.crc32(repr(current.first_indices).encode())
            self._share.set(
                Share(samples, margin, current.length, generation, current.is_scattered(), is_watched, order)
            )
            lowest = [index + 1 for index in current.lowest_indices]
            self._share_lowest.set((*lowest, *[0] * (LOWEST_INDICES - len(lowest))))

    def _check_wrapper_length(self, wrapper: Any, length: int) -> None:
        """Raises if a wrapper has noted the length of a short epoch, such as a resumed one."""
        if isinstance(wrapper, IterableDataset):
            return  # its length does not limit what it reads
        try:
            own = len(wrapper)
        except (TypeError, NotImplementedError):
            return
        if isinstance(wrapper, ConcatDataset):
            lacks = ConcatDataset.cumsum(wrapper.datasets)[-1] - own
        else:
            lacks = length - own if self._fitted_length.get() == (own,) else 0
        if own == length:
            self._fitted_length.set((length,))
        # Under "uneven", whole epochs differ by one.
        if lacks > 1:
            raise Error(
                f"the {type(wrapper).__name__} has kept its length from a shorter epoch, as after a resume, "
                f"so {lacks} samples would never be trained on. To fix it, make the wrapper and its loader "
                f"anew after each set_epoch(). {OPT_OUT}"
            )

    def _check_split(self, loader: Loader, epoch: int) -> None:
        """Raises if one Subset leaves another's samples out in a second epoch, as if to hold them out."""
        if loader.subset is None:
            return
        (lowest, highest), split = loader.subset, self._split.get()
        if lowest == 0:
            self._split.set(split._replace(head=highest + 1))
        elif lowest > 0 and lowest != split.rest:
            self._split.set(split._replace(rest=lowest, epoch=epoch))
        elif 0 < split.head <= lowest and epoch != split.epoch:
            raise DividedTwice(
                f"Subsets split this dataset at position {lowest}, but a position holds another sample in "
                "each epoch, so the part that is held out has been trained on. To fix it, hold out files "
                f"with --validation, as docs/validation.md shows. {OPT_OUT}"
            )

    def _check_repeat(self, current: DirectPass | LoaderPass, epoch: int) -> None:
        """Raises if a pass wraps round, or is more than a peek when earlier ones read over half the epoch."""
        if not (samples := current.samples_trained_on()):
            return
        generation = current.generation
        if current.earlier is None:
            current.earlier = self._passes_read.get().at(generation), self._samples_read.get().at(generation)
        passes, earlier_samples = current.earlier
        if is_repeat(passes, earlier_samples, current.length):
            raise epoch_repeated(epoch, _framework(current).to_set_epoch)
        if current.has_wrapped_round():
            fix = f"end each pass after len(dataset) samples, and {_framework(current).to_set_epoch}"
            raise epoch_repeated(epoch, fix)
        self._passes_read.set(Count(passes + 1, generation))
        self._samples_read.set(Count(earlier_samples + samples, generation))


def _watch_forking_loader() -> None:
    """A loader that forks makes no call to its dataset in the trainer's process."""
    iterator = current_iterator()
    if iterator is not None and not getattr(iterator, "_workers", None):
        for part in parts_of(iterator._dataset):
            if type(part) is ReadChecks:
                part.watch(iterator)


os.register_at_fork(before=_watch_forking_loader)


def epoch_repeated(epoch: int, fix: str) -> EpochRepeated:
    return EpochRepeated(
        f"epoch {epoch} is being read again with no new set_epoch(), so this rank would train on the "
        f"same samples again. To fix it, {fix}. {OPT_OUT}"
    )


def _check_coverage(current: LoaderPass) -> None:
    """Raises if the indices themselves show that a loader leaves samples out, however it came by them."""
    if stride := current.stride():
        raise _divided_twice(f"its loader reads only one sample in every {stride}", current.loader.framework)
    if current.ends_with_half():
        raise _divided_twice(
            "a whole pass reads half of this rank's samples or fewer", current.loader.framework
        )


def only_a_share(ranks: int) -> DividedTwice:
    problem = f"the last epoch read only 1 in {ranks} of this rank's samples"
    hint = "If the pass is meant to end early, shuffle alike on all ranks, or stop it in the training loop."
    return DividedTwice(f"{_divided_twice(problem, current_framework())} {hint}")


def _framework(current: DirectPass | LoaderPass) -> Framework:
    return current.loader.framework if isinstance(current, LoaderPass) else current_framework()


def _divided_twice(problem: str, framework: Framework) -> DividedTwice:
    return DividedTwice(
        f"this dataset is already divided among the ranks, but {problem}, so the rest would never be "
        f"trained on. To fix it, {framework.to_stop_dividing}. {OPT_OUT}"
    )
