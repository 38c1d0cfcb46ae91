"""One rank's samples of one epoch. They stay readable after the machine has given up its slice."""

import math
import os
import pickle
import tempfile
import threading
import weakref
import zlib
from array import array
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import chain, filterfalse
from operator import itemgetter
from pathlib import Path
from typing import BinaryIO

from reshuffle import SampleDropped, Slice, Unreadable
from reshuffle.torch._discards import Discards, may_gather
from reshuffle.torch._stream.coming import Coming, Sample
from reshuffle.torch._stream.elastic import Cells, fingerprint, unpacked
from reshuffle.torch._stream.state import Rest

# A chunk is what is read in one go, and sent to a loader process in one message.
CHUNK_SAMPLES = 64
CHUNK_BYTES = 2**20
# How much of a machine's memory its ranks may fill with the rests of epochs.
MEMORY_FRACTION = 0.25


class Room:
    """Where one rank keeps the rests of its epochs. It uses no disk unless the program has named a folder."""

    def __init__(self, folder: str | None, rank: str, local_ranks: int) -> None:
        self.folder, self._rank = folder, rank
        self.spills: weakref.WeakSet[_Spill] = weakref.WeakSet()
        self.most_bytes = math.inf if folder else MEMORY_FRACTION * _memory_bytes() / local_ranks

    def new_file(self) -> BinaryIO:
        """It has no name, so a crash leaves nothing."""
        if self.folder:
            return tempfile.TemporaryFile(dir=self.folder, buffering=0)
        return open(os.memfd_create("reshuffle-rest"), "r+b", buffering=0)

    def kept_bytes(self) -> int:
        return sum(it.size for it in self.spills)

    def failure(self, cause: object) -> Unreadable:
        return Unreadable(
            f"rank {self._rank} cannot keep the rest of its epoch in {self.folder or 'memory'} while others "
            f"go on to the next ({cause}); save the state, and resume with a Stream whose spill_dir= is on a "
            "sound disk with room. If it is slower for good, give all machines equal ranks and batches"
        )


def _memory_bytes() -> int:
    """The machine's, or its container's limit."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for name in ("memory.max", "memory/memory.limit_in_bytes"):
        with suppress(OSError, ValueError):
            limits.append(int(Path("/sys/fs/cgroup", name).read_text()))
    return min(limits)


class Share:
    """Every `local_ranks`-th sample of a slice. One thread may read it while another sets it aside."""

    def __init__(
        self,
        part: Slice,
        turns: slice,
        first_needed: int,
        rest: Rest,
        discards: Discards | None,
        *,
        threads: int,
        has_rounds: bool,
    ) -> None:
        self.epoch, self.threads = part.epoch, threads
        self.cells = Cells(part._table, part._table.cells[turns]) if part._table else None
        self.used_tokens: dict[int, int] = {}
        """By index, how much of a sample was trained on before an elastic resume."""
        self._done = self.cells.holes() if self.cells else set()
        self._part: Slice | None = part
        self._spill: _Spill | None = None
        self._places = self.cells.cells if self.cells else range(len(part))[turns]
        self._first_unread = first_needed
        self._discards, self._has_rounds = discards, has_rounds
        self._lock = threading.Lock()
        recognised = self._recognise(part, rest) if rest.done or rest.used_tokens else []
        if self._discards:
            passed = chain(self.not_done(range(min(first_needed, len(self._places)))), recognised)
            self._discards.begin(part, map(self._position, passed))
        self._done.update(recognised)

    def fingerprint(self, sample: Sample) -> int:
        return self.cells.fingerprint(sample[0]) if self.cells else fingerprint(sample[1])

    def indices_from(self, first: int) -> Iterator[int]:
        return self.not_done(range(first, len(self._places)))

    def not_done(self, indices: Iterable[int]) -> Iterator[int]:
        """Leaves out holes, also later ones, and samples that were trained on before an elastic resume."""
        return filterfalse(self._done.__contains__, indices)

    def read_chunk(self, coming: Coming) -> list[Sample | int]:
        """Reads the next few. A sample that is no longer kept appears as its bare index."""
        with self._lock:
            return self._read_chunk(coming)

    def set_aside(self, room: Room) -> None:
        """Copies the unread samples out of the slice, which may then be given up."""
        with self._lock:
            if self._part is not None and self._first_unread < len(self._places):
                unread = Coming(self.indices_from(self._first_unread), self.threads)
                self._spill = _Spill(room, self._first_unread)
                while chunk := self._read_chunk(unread):
                    self._spill.add([it for it in chunk if not isinstance(it, int)])
            self._part = None

    def close(self) -> None:
        with self._lock:
            if self._spill:
                self._spill.close()
            self._part = self._spill = None

    def _read_chunk(self, coming: Coming) -> list[Sample | int]:
        part = self._part
        if part is None:
            return self._spilled_chunk(coming)
        chunk: list[Sample | int] = []
        read: list[int] = []
        size = 0
        while len(chunk) < CHUNK_SAMPLES and size < CHUNK_BYTES and coming.look_ahead(part, self._position):
            try:
                samples = coming.read(part, CHUNK_SAMPLES - len(chunk), CHUNK_BYTES - size)
            except SampleDropped:
                samples = []
                self._done.add(coming.indices[0])
            chunk += samples
            size += sum(map(len, map(itemgetter(2), samples)))
            count = max(len(samples), 1)
            last = coming.indices[count - 1]
            read += coming.take(count)
        if read:
            self._first_unread = max(self._first_unread, last + 1)
            if self._discards:
                may_wait = may_gather(last + 1, len(self._places), self._has_rounds)
                self._discards.add(part, read, size if may_wait else None)
        return chunk

    def _spilled_chunk(self, coming: Coming) -> list[Sample | int]:
        chunk: list[Sample | int] = []
        size = 0
        for index in self.not_done(coming.without_slice()):
            sample = self._spill.read(index) if self._spill else None
            chunk.append(sample or index)
            size += len(sample[2]) if sample else 0
            if len(chunk) == CHUNK_SAMPLES or size >= CHUNK_BYTES:
                break
        return chunk

    def _recognise(self, part: Slice, rest: Rest) -> list[int]:
        """Returns the samples that are done with."""
        done, keys, cells, recognised = set(unpacked(rest.done)), part.keys, self.cells, []
        for index in self.indices_from(self._first_unread):
            sample = cells.fingerprint(index) if cells else fingerprint(keys[self._places[index]])
            if sample in done:
                recognised.append(index)
            elif sample in rest.used_tokens:
                self.used_tokens[index] = rest.used_tokens[sample]
        return recognised

    def _position(self, index: int) -> int:
        return self.cells.table.position(self._places[index]) if self.cells else self._places[index]


class _Spill:
    """Samples in a file of a `Room`. Each is checked when it is read."""

    def __init__(self, room: Room, first_index: int) -> None:
        self._room, self._first_index = room, first_index
        # A record is a pickled sample. An index that was left out has an empty one.
        self._offsets, self._checksums = array("Q", [0]), array("I")
        try:
            self._file = room.new_file()
        except OSError as error:
            raise room.failure(error) from error
        self.size = 0
        room.spills.add(self)

    def add(self, samples: list[Sample]) -> None:
        records: list[bytes] = []
        for sample in samples:
            records += [b""] * (sample[0] - self._first_index - len(self._checksums) - len(records))
            records.append(pickle.dumps(sample))
        room, unwritten = self._room, memoryview(b"".join(records))
        if room.kept_bytes() + len(unwritten) > room.most_bytes:
            raise room.failure(f"it would take over {room.most_bytes:,.0f} bytes")
        try:
            while unwritten:
                unwritten = unwritten[self._file.write(unwritten) :]
        except OSError as error:
            raise room.failure(error) from error
        for record in records:
            self._offsets.append(self._offsets[-1] + len(record))
            self._checksums.append(zlib.crc32(record))
        self.size = self._offsets[-1]

    def read(self, index: int) -> Sample | None:
        if (number := index - self._first_index) < 0:
            return None
        start, end = self._offsets[number : number + 2]
        record = os.pread(self._file.fileno(), end - start, start)
        if zlib.crc32(record) != self._checksums[number]:
            raise self._room.failure("a sample has changed there")
        sample: Sample = pickle.loads(record)
        return sample

    def close(self) -> None:
        # A loader process may have inherited the file, and would keep its room.
        self._file.truncate(0)
        self._file.close()
