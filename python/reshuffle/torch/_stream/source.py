"""One iterator's items, epoch after epoch, and the position that each of its marks stands for."""

import logging
import pickle
import threading
import uuid
import zlib
from bisect import bisect_right
from collections.abc import Callable, Generator, Iterator
from typing import Any, NamedTuple

import torch
from torch.utils.data import DataLoader

from reshuffle._cuts import Cut
from reshuffle._stream_mark import StreamMark
from reshuffle.torch._bad_samples import Failed, too_many
from reshuffle.torch._stream.coming import Sample
from reshuffle.torch._stream.epochs import Epochs
from reshuffle.torch._stream.share import Share
from reshuffle.torch._stream.state import Position

log = logging.getLogger("reshuffle")


class _Run(NamedTuple):
    """From this draw on, each is the next index of the epoch."""

    draw: int
    epoch: int
    first_index: int


class Source:
    """Draws the samples that a position owes, and then all that follow it."""

    def __init__(
        self, epochs: Epochs, start: Position, cut: Cut, record: Callable[[int, Failed], None]
    ) -> None:
        self.issuer = uuid.uuid4().int
        self.drawn = 0
        self.batching_thread, self.has_prefetcher = 0, False
        """The thread that makes the present batch, and whether any other has drawn a sample."""
        self.skipped, self.skipped_to = start.skipped, 0
        self.epoch, self._index = start.epoch, start.index
        self._epochs, self._start = epochs, start
        self._owed = [(epoch, index) for epoch, indices in start.owed.items() for index in indices]
        self._runs: list[_Run] = []
        self._cut, self._samples = cut, 0
        # The count of good samples at the latest failure, and the epoch in which that count was first seen.
        self._record, self._failing_since = record, (-1, 0)
        epochs.pace.epoch, epochs.pace.batches = start.epoch, start.batches

    def pairs(self, transforms: "Transforms") -> Generator[tuple[Any, StreamMark], None, None]:
        draws = {place: draw for draw, place in enumerate(self._owed)}
        for epoch, indices in self._start.owed.items():
            share = self._epochs.share(epoch)
            for index, key, item in transforms(self._epochs.chunks(share, share.not_done(indices))):
                if type(item) is Failed:
                    self._pass_over(epoch, item)
                    continue
                self._note_losses_before(draws[epoch, index])
                self.drawn = draws[epoch, index] + 1
                used = self._start.used_tokens.get(epoch, {}).get(index) or share.used_tokens.get(index, 0)
                yield item, self._mark(key, used)
        self._note_losses_before(len(self._owed))
        while True:
            share = self._epochs.share(self.epoch)
            yield from self._rest_of(share, transforms)
            if self.epoch == share.epoch:
                self._go_to(share.epoch + 1)

    def skip_to(self, epoch: int) -> None:
        """Leaves out all that has not been drawn of earlier epochs."""
        while self.epoch < epoch:
            left_out = sum(1 for _ in self._epochs.share(self.epoch).indices_from(self._index))
            if left_out:
                log.warning("epoch %d: this rank is behind, and skips %d samples", self.epoch, left_out)
            self.skipped, self.skipped_to = self.skipped + left_out, epoch
            self._go_to(self.epoch + 1)

    def position(self, mark: StreamMark) -> Position:
        start, last = self._start, mark._drawn - 1
        draws = [draw for draws in mark._owed or () for draw in draws]
        owed: dict[int, list[int]] = {}
        used_tokens: dict[int, dict[int, int]] = {}
        for draw in [*draws, *range(mark._drawn, max(mark._drawn + mark._ahead, len(self._owed)))]:
            epoch, index = self._place(draw)
            owed.setdefault(epoch, []).append(index)
            is_passed = draw < self._cut.draws and mark._drawn >= (self._cut.found_at or self._cut.draws)
            earlier = 0 if is_passed else start.used_tokens.get(epoch, {}).get(index)
            if used := (draw == last and mark._used_tokens) or earlier:
                used_tokens.setdefault(epoch, {})[index] = used
        epoch, index = self._place(last + mark._ahead)
        epoch, index = max((epoch, index + 1), (start.epoch, start.index), (mark._skipped_to, 0))
        digests = self._epochs.digests
        members = {it: digests[it] for it in {*owed, epoch} if it in digests and (it in owed or index)}
        counts, is_merged = (mark._batch, mark._skipped), mark._is_merged and mark._used_tokens > 0
        position = Position(
            epoch,
            index,
            owed,
            used_tokens,
            members,
            *counts,
            cuts_merged_item=is_merged,
            cut_digest=mark._cut_digest,
            cut_place=list(mark._cut_place),
        )
        return self._epochs.with_steps(position)

    def _mark(self, key: str, used_tokens: int) -> StreamMark:
        cut, self._samples = self._cut, self._samples + 1
        self.has_prefetcher |= threading.get_ident() != self.batching_thread
        if used_tokens:
            cut.divided.add(self.drawn - 1)
        mark = StreamMark(self.issuer, self.drawn, key, used_tokens)  # keywords would double the cost
        mark._resumed_cut, mark._samples = cut, self._samples
        return mark

    def _pass_over(self, epoch: int, failed: Failed) -> None:
        """A bad sample keeps its draw, as a dropped one does. A stream of only such would never yield."""
        self._record(epoch, failed)
        if self._failing_since[0] != self._samples:
            self._failing_since = self._samples, epoch
        elif epoch > self._failing_since[1] + 1:
            raise too_many(f"every sample of this rank has failed in epoch {epoch - 1}", failed)

    def _note_losses_before(self, draw: int) -> None:
        missing = range(self.drawn, min(draw, self._cut.draws))
        self._cut.lost.update(it + 1 for it in missing if self._owed[it] not in self._epochs.never_read)

    def _rest_of(self, share: Share, transforms: "Transforms") -> Iterator[tuple[Any, StreamMark]]:
        run = _Run(max(self.drawn, len(self._owed)), share.epoch, self._index)
        self._runs.append(run)
        for index, key, item in transforms(self._epochs.chunks(share, share.indices_from(self._index))):
            if type(item) is Failed:
                self._pass_over(share.epoch, item)
                continue
            self._index = index + 1
            self.drawn = run.draw + self._index - run.first_index
            used = share.used_tokens.get(index, 0)
            yield item, self._mark(key, used)
            if self.epoch != share.epoch:
                return

    def _go_to(self, epoch: int) -> None:
        self.epoch, self._index, self._epochs.pace.epoch = epoch, 0, epoch

    def _place(self, draw: int) -> tuple[int, int]:
        if draw < len(self._owed):
            return self._owed[draw]
        run = self._runs[bisect_right(self._runs, draw, key=lambda it: it.draw) - 1]
        return run.epoch, run.first_index + draw - run.draw


class Transforms:
    """Turns chunks of samples into `(index, key, item)`, in order, here or in a DataLoader's processes.

    Those are sent the bytes, since the slice may have expired by the time they would read it.
    """

    def __init__(self, transform: Callable[[str, bytes], Any], num_workers: int, occasion: str) -> None:
        self._transform, self._chunks = transform, _Chunks()
        self._loader: DataLoader[bytes] | None = None
        if num_workers:
            # The loader would otherwise draw from the global generator, and a resume would change dropout.
            seed = zlib.crc32(f"{torch.initial_seed()} {occasion}".encode())
            self._loader = DataLoader(
                _Transformed(transform),
                batch_size=None,
                sampler=self._chunks,
                num_workers=num_workers,
                persistent_workers=True,
                generator=torch.Generator().manual_seed(seed),
            )

    def __call__(self, chunks: Iterator[list[Sample]]) -> Iterator[tuple[int, str, Any]]:
        if self._loader is None:
            return ((index, key, self._transform(key, it)) for chunk in chunks for index, key, it in chunk)
        self._chunks.current = chunks
        return (item for pickled in self._loader for item in pickle.loads(pickled))


class _Chunks:
    """A sampler whose indices are whole chunks."""

    def __init__(self) -> None:
        self.current: Iterator[list[Sample]] = iter(())

    def __iter__(self) -> Iterator[list[Sample]]:
        return self.current


class _Transformed(torch.utils.data.Dataset[bytes]):
    def __init__(self, transform: Callable[[str, bytes], Any]) -> None:
        self._transform = transform

    def __getitem__(self, chunk: list[Sample]) -> bytes:
        """Pickled here, or each tensor in a stage's buffer would hold a file of shared memory open."""
        return pickle.dumps([(index, key, self._transform(key, it)) for index, key, it in chunk], protocol=5)
