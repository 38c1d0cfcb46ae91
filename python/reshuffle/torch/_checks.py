"""Raises on the ways of reading that would train on the wrong samples with no other sign."""

import weakref
from collections.abc import Collection, Sequence
from typing import Any, NamedTuple

from torch.utils.data import get_worker_info

from reshuffle import DividedTwice, EpochRepeated, Error
from reshuffle.torch._frameworks import EPOCH_LOADER, Framework
from reshuffle.torch._loader import (
    Fetch,
    FetchFinder,
    Loader,
    current_divider,
    current_framework,
    current_loader,
)
from reshuffle.torch._passes import DirectPass, LoaderPass, is_repeat
from reshuffle.torch._shared import Shared

OPT_OUT = "If this is what you want, pass Dataset(check_reads=False)."


class Count(NamedTuple):
    number: int
    generation: int
    """The cursor's, when the number was written. A write that `set_epoch` overtook is thus ignored."""

    def at(self, generation: int) -> int:
        return self.number if generation == self.generation else 0


class Share(NamedTuple):
    """The longest pass that would be a division if it has run out, and not if it was stopped early."""

    samples: int
    margin: int
    """By how much read-ahead or a dropped last batch may have changed `samples`."""
    length: int
    generation: int


class ReadChecks:
    """Follows the passes over one dataset, in the trainer's process and in its loaders' processes."""

    def __init__(self) -> None:
        self._samples_read = Shared(Count(0, 0))
        self._passes_read = Shared(Count(0, 0))
        # 0 while the latest loader reads in order.
        self._shuffled_batch_size = Shared(Count(0, 0))
        self._share = Shared(Share(0, 0, 0, 0))
        self._spawned_by: Loader | None = None
        self._forget_passes()

    def current_fetch(self) -> Fetch | None:
        return self._finder.current_fetch()

    def check_length(self) -> None:
        """Raises if a sampler asks for the length in order to divide it, as DistributedSampler does."""
        if divider := current_divider():
            raise _divided_twice(f"a {divider} divides it again", current_framework())

    def check_division(self, fetch: Fetch | None, indices: Sequence[int]) -> None:
        """Raises if the loader that asks for these indices leaves part of the dataset to other ranks."""
        loader = self._loader(fetch)
        if loader is None:
            return
        if loader.divider:
            raise _divided_twice(f"a {loader.divider} divides it again", loader.framework)
        # Allow a selection of only the first samples, which is a way to stop early.
        if loader.selected is not None and any(index >= loader.selected for index in indices):
            problem = f"its loader selects only {loader.selected} of this rank's samples"
            raise _divided_twice(problem, loader.framework)

    def check_pass(
        self, fetch: Fetch | None, indices: Sequence[int], epoch: int, length: int, generation: int
    ) -> None:
        """Counts a read. Raises if what has been read by now shows a division, or a repeat."""
        if (process := get_worker_info()) and process.id > 0:
            return
        current = self._pass(fetch, length, generation)
        current.add([int(index) % length for index in indices], fetch and fetch.request)
        if isinstance(current, LoaderPass):
            self._shuffled_batch_size.set(Count(current.batch_size if current.is_shuffled else 0, generation))
            _check_coverage(current)
        if current.may_be_a_share():
            self._record_share(current)
        # An EpochLoader sees what the trainer takes, and so judges repeats itself.
        if not (isinstance(current, LoaderPass) and current.loader.framework == EPOCH_LOADER):
            self._check_repeat(current, epoch)

    def has_been_read(self, generation: int) -> bool:
        """Whether there has been more than a peek."""
        return self._samples_read.get().at(generation) > 0

    def check_finished_epoch(self, rank_counts: Collection[int], generation: int) -> None:
        """Raises if all that was read of an epoch is what a division among so many ranks leaves to one.

        This is for shuffled reads whose source is hidden. They differ from a pass that stops early only in
        where they end. Raises only once, so that a caller who catches the error can go on.
        """
        share = self._share.get()
        self._share.set(Share(0, 0, 0, 0))
        if share.generation != generation or self._samples_read.get().at(generation) > share.samples:
            return
        for ranks in rank_counts:
            if share.samples and ranks > 1 and abs(share.samples - share.length / ranks) < share.margin:
                problem = f"the last epoch read only 1 in {ranks} of this rank's samples"
                raise _divided_twice(problem, current_framework())

    def check_resumable(self, consumed: int, length: int, generation: int) -> None:
        """Raises if a loader shuffles, since a count then does not say which samples remain."""
        batch_size = self._shuffled_batch_size.get().at(generation)
        # Allow a count in the last batch, since that is where a pass with drop_last ends.
        if batch_size and 0 < consumed <= length - batch_size:
            raise Error(
                "the DataLoader reads this dataset out of order, so a count of samples would resume at the "
                "wrong ones. To fix it, remove shuffle=True, since the dataset is already shuffled, or save "
                f"the state of a StatefulDataLoader instead. {OPT_OUT}"
            )

    def __getstate__(self) -> dict[str, Any]:
        """Describes the loader now, since a process that it spawns will not have it on the stack."""
        shared = {name: value for name, value in vars(self).items() if isinstance(value, Shared)}
        return shared | {"_spawned_by": current_loader()}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self._forget_passes()

    def _forget_passes(self) -> None:
        self._finder = FetchFinder()
        self._loaders: weakref.WeakKeyDictionary[object, Loader | None] = weakref.WeakKeyDictionary()
        self._passes: weakref.WeakKeyDictionary[object, DirectPass | LoaderPass] = weakref.WeakKeyDictionary()

    def _loader(self, fetch: Fetch | None) -> Loader | None:
        if fetch is None:
            return None
        if fetch.fetcher not in self._loaders:
            self._loaders[fetch.fetcher] = current_loader(fetch.frame) or self._spawned_by
        return self._loaders[fetch.fetcher]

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

    def _record_share(self, current: DirectPass | LoaderPass) -> None:
        samples, longest = current.samples_of_all_processes, self._share.get()
        if longest.generation != current.generation or longest.samples < samples:
            margin = current.batch_size * current.processes
            self._share.set(Share(samples, margin, current.length, current.generation))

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


def _framework(current: DirectPass | LoaderPass) -> Framework:
    return current.loader.framework if isinstance(current, LoaderPass) else current_framework()


def _divided_twice(problem: str, framework: Framework) -> DividedTwice:
    return DividedTwice(
        f"this dataset is already divided among the ranks, but {problem}, so the rest would never be "
        f"trained on. To fix it, {framework.to_stop_dividing}. {OPT_OUT}"
    )
