"""Disks that lose what was not synced, for real processes, with no privilege and no special file system.

The real files stand for the page cache. A preloaded library (crates/test-disk) hands each sync to `Disks`,
which copies the file or the folder's listing as it is when the sync begins, and takes the copy for durable
when it ends. A power cut rewrites the folder from those copies. So a buffered, a mapped and a direct write
are all lost, or torn, unless a sync began after them. An asynchronous write counts as made only once the
program has taken its completion. A process that finds another way to sync dies of SIGSYS.
"""

import contextlib
import os
import random
import shutil
import socketserver
import stat
import threading
import uuid
from collections import Counter
from pathlib import Path

LIBRARY = "libreshuffle_test_disk.so"
SECTOR_BYTES = 512


class Inode:
    """A file or a folder. It is held open, so that its number is not given to another."""

    def __init__(self, descriptor):
        self.descriptor = descriptor
        self.path = Path(f"/proc/self/fd/{descriptor}")
        self.is_folder = self.path.is_dir()
        self.durable = {} if self.is_folder else b""
        """{name: Inode}, or the bytes."""
        self.syncs_begun = self.durable_as_of = 0

    def __del__(self):
        os.close(self.descriptor)


class Disks:
    """Holds the disks of all processes that are started with `environment`. Each folder is one machine's."""

    def __init__(self):
        library = Path(shutil.which("reshuffle")).with_name(LIBRARY)
        assert library.exists(), f"{library} is missing; run `make develop`"
        name = f"reshuffle-test-disk-{uuid.uuid4()}"
        self.environment = {"LD_PRELOAD": str(library), "TEST_DISK_SOCKET": name}
        self._lock = threading.Lock()
        self._inodes, self._sync_hooks, self._cuts, self._unpowered = {}, {}, Counter(), set()
        self._read_hooks = {}
        self._server = _Server(f"\0{name}", _Handler)
        self._server.calls = {b"sync": self._sync, b"read": self._finish_read}

    def __enter__(self):
        threading.Thread(target=self._server.serve_forever, args=[0.05]).start()
        return self

    def __exit__(self, *exception):
        self._server.shutdown()
        self._server.server_close()
        self._inodes.clear()

    def intercepting_syncs(self, folder, during_sync):
        """Each sync there calls `during_sync`, which may take its time, and may return an errno."""
        return _hooked(self._sync_hooks, folder, during_sync)

    def intercepting_async_reads(self, folder, during_read):
        """As `intercepting_syncs`, for each asynchronous read there that the kernel has carried out."""
        return _hooked(self._read_hooks, folder, during_read)

    @contextlib.contextmanager
    def failing_writes(self, folder, errno):
        """Every write there fails with `errno`. The preloaded library looks for the marker file."""
        marker = Path(f"{folder}.failing")
        marker.write_text(str(errno))
        try:
            yield
        finally:
            marker.unlink()

    def set_capacity(self, folder, capacity_bytes):
        """From now on the folder is a file system of that size, which all processes share."""
        temporary = Path(f"{folder}.capacity.next")
        temporary.write_text(str(capacity_bytes))
        temporary.rename(f"{folder}.capacity")

    @contextlib.contextmanager
    def power_cut(self, folders, rng=None):
        """No sync there ends from now on. Kill the folders' processes inside; the files change on leaving.

        With no `rng`, all that was not synced is lost. With one, each file keeps some of its sectors.
        """
        with self._lock:
            self._cuts.update(folders)
            self._unpowered.update(folders)
        yield
        with self._lock:
            for folder in folders:
                self._restore_durable_state(folder, rng)
            self._unpowered.difference_update(folders)

    def make_durable(self, folder):
        """Makes durable what the test itself has done to a folder."""
        with self._lock:
            self._make_durable(folder)

    def _finish_read(self, pid, descriptor):
        folder = Path(os.readlink(f"/proc/{pid}/fd/{descriptor}")).parent
        return self._read_hooks.get(folder, lambda: 0)() or 0

    def _sync(self, pid, descriptor, *in_flight):
        """Returns an errno, 0, or None for a sync that never ends.

        `in_flight` has the start and the end of each write that the sync does not cover.
        """
        with self._lock:
            inode = self._inode(f"/proc/{pid}/fd/{descriptor}")
            folder = inode.path.resolve() if inode.is_folder else inode.path.resolve().parent
            inode.syncs_begun += 1
            number, cuts, content = inode.syncs_begun, self._cuts[folder], self._read(inode)
            if folder in self._unpowered:
                return None
        errno = self._sync_hooks.get(folder, lambda: 0)() or 0
        with self._lock:
            if self._cuts[folder] != cuts:
                return None
            for start, end in zip(in_flight[::2], in_flight[1::2], strict=True):
                old = inode.durable[start:end].ljust(end - start, b"\0")
                content = (content[:start] + old + content[end:])[: len(content)]
            if errno and not inode.is_folder:
                _forget_dirty_sectors(inode, content)
            elif not errno and number > inode.durable_as_of:
                inode.durable, inode.durable_as_of = content, number
            if inode.is_folder:
                self._inodes = {key: it for key, it in self._inodes.items() if it.path.stat().st_nlink}
        return errno

    def _inode(self, path):
        opened = Inode(os.open(path, os.O_RDONLY))
        found = os.fstat(opened.descriptor)
        return self._inodes.setdefault((found.st_dev, found.st_ino), opened)

    def _read(self, inode):
        if not inode.is_folder:
            return inode.path.read_bytes()
        listing = {}
        for path in inode.path.iterdir():
            with contextlib.suppress(FileNotFoundError):  # renamed meanwhile
                if not stat.S_ISSOCK(path.stat().st_mode):
                    listing[path.name] = self._inode(path)
        return listing

    def _restore_durable_state(self, folder, rng):
        """Rewrites a folder as a power cut leaves it.

        Its listing is the one last synced or else the latest, since names reach the disk in order.
        """
        if not folder.exists():
            return
        inode, keeps_names = self._inode(folder), rng and rng.random() < 0.5
        is_listed = keeps_names or self._inode(folder.parent).durable.get(folder.name) is inode
        listing = self._read(inode) if keeps_names else inode.durable
        contents = {name: self._surviving_bytes(file, rng) for name, file in listing.items()}
        shutil.rmtree(folder)
        if is_listed:
            folder.mkdir()
            for name, content in contents.items():
                (folder / name).write_bytes(content)
            self._make_durable(folder)

    def _surviving_bytes(self, file, rng):
        """A file's durable bytes, with some of its unsynced sectors if there is an `rng`."""
        cached, kept = self._read(file), bytearray(file.durable)
        survival_rate = rng.choice([0, 0.5, 0.95]) if rng else 0
        rng = rng or random.Random(0)
        if rng.random() < survival_rate:
            kept = kept[: len(cached)].ljust(len(cached), b"\0")
        for sector in _differing_sectors(kept, cached[: len(kept)]):
            if rng.random() < survival_rate:
                kept[sector] = cached[sector]
        return kept

    def _make_durable(self, folder):
        inode, parent = self._inode(folder), self._inode(folder.parent)
        parent.durable = {**parent.durable, folder.name: inode}
        inode.durable = self._read(inode)
        for file in inode.durable.values():
            file.durable = self._read(file)


@contextlib.contextmanager
def _hooked(hooks, folder, hook):
    hooks[folder] = hook
    try:
        yield
    finally:
        del hooks[folder]


def _differing_sectors(old, new):
    sectors = (slice(at, min(at + SECTOR_BYTES, len(new))) for at in range(0, len(new), SECTOR_BYTES))
    return [sector for sector in sectors if old[sector] != new[sector]]


def _forget_dirty_sectors(file, content):
    """Undoes the writes that a failed sync was to save.

    Linux takes those pages for clean, so they never reach the disk, and may be dropped. A sector that has
    been written again since the sync began is dirty anew, and stays.
    """
    with file.path.open("r+b", buffering=0) as cache:
        for sector in _differing_sectors(file.durable, content):
            length = sector.stop - sector.start
            if os.pread(cache.fileno(), length, sector.start) == content[sector]:
                os.pwrite(cache.fileno(), file.durable[sector].ljust(length, b"\0"), sector.start)


class _Server(socketserver.ThreadingUnixStreamServer):
    request_queue_size = 256


class _Handler(socketserver.StreamRequestHandler):
    def handle(self):
        # Ignore these errors, each of which means that the process was killed meanwhile.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError, ConnectionError):
            if not (request := self.rfile.readline().split()):
                return
            errno = self.server.calls[request[0]](*map(int, request[1:]))
            if errno is None:
                self.rfile.read()
            else:
                self.wfile.write(bytes([errno]))
