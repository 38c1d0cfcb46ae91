"""What one pass over a dataset has read so far, and what follows from that.

Only a loader's first process keeps count. The processes take turns, so it can stand for all, with no lock.
"""

import bisect
import math
import operator
from collections.abc import Sequence, Sized
from typing import Any

from reshuffle._course import PEEK_BATCHES
from reshuffle.torch._loader import Loader
from reshuffle.torch._positions import as_run

# So many shuffled indices are all even, or all odd, by chance once in 10^14 passes.
STRIDE_SAMPLES = 48
# How many of its lowest indices stand for a pass, when ranks compare theirs.
LOWEST_INDICES = 32
# How many of its first indices stand for its order.
FIRST_INDICES = 4
# How many short passes may precede training, as for a normalisation's statistics.
SHORT_PASSES = 1
# What part of the samples a dataset may replace unread, as known to be bad, and still be in order.
REPLACED_FRACTION = 0.1


def is_repeat(earlier_passes: int, earlier_read: int, length: int) -> bool:
    """Whether one more pass repeats an epoch. Peeks don't count."""
    return earlier_passes > SHORT_PASSES or 2 * earlier_read > length


class Pass:
    """Reads of one epoch that belong together. All indices lie between 0 and `length`."""

    def __init__(self, length: int, generation: int, processes: int) -> None:
        self.length = length
        self.generation = generation
        self.processes = processes
        self.earlier: tuple[int, int] | None = None
        """The epoch's earlier passes, and their samples. None while this may be a peek."""
        self.samples = 0
        self.batch_size = 1
        self._has_gone_back = False
        self.first_indices: list[int] = []
        self.lowest_indices: list[int] = []
        self._stride = 0
        # Reads, counting several in a row of one sample once, since a wrapper may make views of it.
        self._visits = 0
        self._last_index: int | None = None
        self._highest_index = 0

    @property
    def samples_of_all_processes(self) -> int:
        """Too high by up to a batch for each of the other processes."""
        return self.samples * self.processes

    def is_scattered(self) -> bool:
        """Whether the reads leave wide gaps, unlike those of the first samples or of the last."""
        return 2 * (self._highest_index - self.lowest_indices[0]) > 3 * self.samples_of_all_processes

    def _add_run(self, run: range) -> None:
        """As `_add_index` for each. Once the first and the lowest are known, only the run's end matters."""
        for index in run:
            self._add_index(index)
            has_first = len(self.first_indices) == FIRST_INDICES
            if has_first and index > run.start and index > self.lowest_indices[-1]:
                break
        self._visits += run[-1] - index
        self.samples += run[-1] - index
        self._last_index, self._highest_index = run[-1], max(self._highest_index, run[-1])

    def _add_index(self, index: int) -> None:
        if self._last_index is not None:
            self._has_gone_back |= index < self._last_index
            self._stride = math.gcd(self._stride, index - self._last_index)
        if len(self.first_indices) < FIRST_INDICES and index != self._last_index:
            self.first_indices.append(index)
        self._visits += index != self._last_index
        self._last_index = index
        lowest = self.lowest_indices
        if (len(lowest) < LOWEST_INDICES or index < lowest[-1]) and index not in lowest:
            bisect.insort(lowest, index)
            del lowest[LOWEST_INDICES:]
        self._highest_index = max(self._highest_index, index)
        self.samples += 1


class DirectPass(Pass):
    """All reads with no loader. A sample counts once, so that one may be peeked at any number of times."""

    def __init__(self, length: int, generation: int, processes: int) -> None:
        super().__init__(length, generation, processes)
        self._times_read = bytearray(length)
        self._samples_read_again = 0
        self._last_read: int | None = None
        # The reads since the last whole round, such as one for the samples' lengths.
        self._in_round, self._round_samples = bytearray(length), 0

    def add(self, indices: Sequence[int], _request: object) -> None:
        for index in indices:
            previous, self._last_read = self._last_read, index
            if index == previous:
                continue
            if (times := self._times_read[index]) == 0:
                self._add_index(index)
            self._samples_read_again += times == 1
            self._times_read[index] = min(times + 1, 2)
            self._round_samples += not self._in_round[index]
            self._in_round[index] = 1
            if self._round_samples == self.length:
                self._in_round, self._round_samples = bytearray(self.length), 0

    def samples_trained_on(self) -> int:
        """0 for a peek, which is half of the samples or fewer."""
        samples = self.samples_of_all_processes
        return samples if samples > max(self.length // 2, 1) else 0

    def has_wrapped_round(self) -> bool:
        return self._samples_read_again * self.processes > max(self.length // 2, 1)

    def may_be_a_share(self) -> bool:
        """Whether these reads, if no more follow, could be one rank's share of the dataset."""
        return self.samples > 4 * PEEK_BATCHES

    def has_just_read_a_share(self, ranks: int, before: int) -> int:
        """How much of one rank's share the reads have come to since there were `before`, or 0.

        That is all of it, or in a long one also three quarters, since the loop may drop a last batch.
        """
        share = self.length // ranks
        points = (3 * share // 4, share) if share >= 3 * LOWEST_INDICES else (share,)
        return next((it for it in points if before < it <= self.samples and self.may_be_a_share()), 0)

    def is_share_of(self, rank: int, ranks: int) -> bool:
        """Whether the reads are that rank's by a stride or by blocks. A first block could be a whole pass."""
        if self._has_gone_back:
            return False
        is_block = self._stride == 1 and not self.is_scattered()
        starts_there = rank > 0 and abs(self.first_indices[0] - rank * self.length / ranks) <= rank
        return self._stride == ranks or (is_block and starts_there)

    def belies(self, consumed: int, generation: int) -> bool:
        """Whether so many samples have been read, but not the first so many."""
        has_read_as_many = generation == self.generation and consumed <= self._round_samples
        return has_read_as_many and 0 in self._in_round[:consumed]


class Asked:
    """The indices that a loader has asked for, and whether those were read. A wrapper may map them anew."""

    def __init__(self) -> None:
        self.has_gaps = False
        """Whether a batch has passed over samples, as one from a bucket or a filter does."""
        self._is_ascending = True
        self._last = -1
        self._requests = self._indices = self._missed = 0
        self._unread: set[int] = set()

    def add_request(self, request: Any) -> None:
        try:
            indices = list(map(operator.index, request if _is_batch(request) else [request]))
        except TypeError:
            self._is_ascending = False  # an iterable's, or a wrapper's own kind of index
            return
        self._is_ascending &= all(map(operator.lt, [self._last, *indices], indices))
        self._last = indices[-1] if indices else self._last
        self.has_gaps |= bool(indices) and max(indices) - min(indices) >= len(indices)
        self._requests += 1
        self._indices += len(indices)
        self._missed += len(self._unread)
        self._unread = set(indices)

    def add_read_run(self, run: range) -> None:
        """As `add_request` and then `add_reads`."""
        self._is_ascending &= run.start > self._last
        self._requests += 1
        self._indices += len(run)
        self._missed += len(self._unread)
        self._last, self._unread = run[-1], set()

    def add_reads(self, indices: Sequence[int]) -> None:
        if self._unread:
            self._unread.difference_update(indices)

    def is_read_in_order(self) -> bool:
        # The latest request may be under way in another process, unless the trainer has had no other batch.
        missed = self._missed if self._requests > 1 else len(self._unread)
        return self._is_ascending and missed <= max(REPLACED_FRACTION * self._indices, 1)


class LoaderPass(Pass):
    """One iteration of a DataLoader."""

    def __init__(self, length: int, generation: int, loader: Loader) -> None:
        super().__init__(length, generation, loader.processes)
        self.loader = loader
        self._request: object = None
        self._requests = 0
        self._items_requested = 0
        self._asked = Asked()
        # For an iterable: a bit for each sample, and the visits by the last one that was new.
        self._is_read = bytearray(length // 8 + 1 if loader.is_iterable else 0)
        self._visits_at_new = 0

    def add(self, indices: Sequence[int], request: object) -> None:
        """Counts a read. A wrapper dataset may make several for one `request` of the loader."""
        previous, self._request = self._request, request
        run = indices if isinstance(indices, range) else None
        if request is not previous:
            self._requests += 1
            if run and isinstance(request, list) and as_run(request, self.length) == run:
                self._asked.add_read_run(run)
            else:
                self._asked.add_request(request)
            self._items_requested += _count(request)
            self.batch_size = self.loader.batch_size or max(self.batch_size, _count(request))
        self._asked.add_reads(indices)
        if run and not self._is_read:
            self._add_run(run)
            return
        for index in indices:
            self._add_index(index)
            if self._is_read and not self._is_read[index // 8] & 1 << index % 8:
                self._is_read[index // 8] |= 1 << index % 8
                self._visits_at_new = self._visits

    def is_shuffled(self) -> bool:
        """Not if the loader asks in order, and the dataset only reads others besides, as for mixup."""
        return self._asked.has_gaps or (self._has_gone_back and not self._asked.is_read_in_order())

    def samples_trained_on(self) -> int:
        """0 for a peek. Half of the epoch for what could equally be a peek or a whole pass."""
        if not self._is_peek(self._batches()):
            return self.samples_of_all_processes
        if 2 * self.samples_of_all_processes <= self.length:
            return 0
        epoch_batches = math.ceil(self.length / self.batch_size)
        epoch_batches = min(epoch_batches, self.loader.planned_batches or epoch_batches)
        return self.length // 2 if self._is_peek(math.ceil(epoch_batches / self.processes)) else 0

    def has_wrapped_round(self) -> bool:
        """Whether the trainer has surely taken one and a half epochs from this pass."""
        # Count items where that is less, since a wrapper may mix several samples into each.
        items = min(self._visits, self._items_requested)
        # An iterable may also pack several into each, and then shows it by reading nothing new.
        if self.loader.is_iterable and 2 * self._visits >= 3 * self._visits_at_new:
            items = self._visits
        turns = self.processes if self.loader.takes_turns else 1
        taken = (items - self.batch_size) * turns - self.loader.batches_ahead * self.batch_size
        return 2 * taken > 3 * self.length

    def stride(self) -> int | None:
        """n, if the loader evidently reads only every n-th sample."""
        # The processes may themselves take turns sample by sample.
        own_stride = self.processes if self.loader.is_iterable or self.batch_size == 1 else 1
        return self._stride if self.samples >= STRIDE_SAMPLES and self._stride > own_stride else None

    def ends_with_half(self) -> bool:
        """Whether the sampler is running out, with about half of the samples or fewer read here and there."""
        planned = self.loader.planned_batches
        # With fewer requests, a short last one would weigh too much in the mean.
        if planned is None or self._requests <= PEEK_BATCHES or self._requests * self.processes < planned:
            return False
        mean_batch = max(self.samples, self._items_requested) / self._requests
        return mean_batch * (planned - 1) < self.length / 2 and self.is_scattered()

    def may_be_a_share(self) -> bool:
        """Whether this pass, if no more reads follow, could be one rank's share of the dataset.

        Not if it is scattered and the loader says how long it is: then it was stopped early, or
        `ends_with_half` has judged it.
        """
        is_judged = self.loader.planned_batches is not None and self.is_scattered()
        return not is_judged and not self._is_peek(self._batches())

    def _taken(self, batches: int) -> int:
        """The fewest batches that the trainer has taken when this process has begun so many."""
        # A loader asks for one more batch each time that the trainer takes one.
        return (batches - 1) * self.processes + 1 - self.loader.batches_ahead

    def _batches(self) -> int:
        return math.ceil(self.samples / self.batch_size)

    def _is_peek(self, batches: int) -> bool:
        """Whether the trainer may have taken only a few batches when this process has begun so many."""
        # Shorten the peek in a short epoch, where otherwise no pass would ever count.
        room = (self.length // self.batch_size - self.loader.batches_ahead) // 2
        return self._taken(batches) <= max(min(PEEK_BATCHES, room), 1)


def _count(request: Any) -> int:
    """How many items a loader asks for: a batch of indices, or one index, which may be a tensor."""
    return len(request) if _is_batch(request) else 1


def _is_batch(request: object) -> bool:
    return isinstance(request, Sized) and bool(getattr(request, "ndim", 1))
