"""A real ext4 on a device whose sectors can go bad. Needs root, /dev/fuse, loop devices and mkfs.ext4.

As on a real drive, a bad sector fails every read until it is written, which heals it. The device is a loop
device over the one file of a tiny FUSE file system, so the kernel's page cache and ext4 behave as they do on
hardware.
"""

import ctypes
import errno
import fcntl
import mmap
import os
import signal
import struct
import subprocess

BLOCK = 4096
LIBC = ctypes.CDLL(None, use_errno=True)
LOOKUP, FORGET, GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT, INTERRUPT, BATCH_FORGET = (
    1,
    2,
    3,
    14,
    15,
    16,
    18,
    20,
    25,
    26,
    36,
    42,
)
CLONE_NEWNS, FIBMAP, DIRECT_IO, BIG_WRITES = 0x20000, 1, 1, 32


class Device:
    """Make it before any thread or node: it moves this process into a mount namespace of its own."""

    def __init__(self, job, size=96 << 20):
        assert LIBC.unshare(CLONE_NEWNS) == 0, "needs root"
        subprocess.check_call(["mount", "--make-rprivate", "/"])
        self.image, self.bad, self.refused = (
            mmap.mmap(-1, size),
            mmap.mmap(-1, size // BLOCK),
            mmap.mmap(-1, 16),
        )
        backing, self.folder = job.root / "backing", job.root / "device"
        backing.mkdir()
        self.folder.mkdir()
        fuse = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={fuse},rootmode=40000,user_id=0,group_id=0".encode()
        assert LIBC.mount(b"device", bytes(backing), b"fuse", 0, options) == 0, "cannot mount FUSE"
        if (server := os.fork()) == 0:
            try:
                LIBC.prctl(1, signal.SIGKILL)  # ends with its parent
                self._serve(fuse)
            finally:
                os._exit(0)
        os.close(fuse)
        job.callback(
            lambda: (
                subprocess.call(["umount", "-l", backing]),
                os.kill(server, signal.SIGKILL),
                os.waitpid(server, 0),
            )
        )
        subprocess.check_call(
            ["mkfs.ext4", "-qF", "-b", str(BLOCK), "-E", "nodiscard", backing / "image"],
            stderr=subprocess.DEVNULL,
        )
        self.mount = lambda: subprocess.check_call(["mount", "-o", "loop", backing / "image", self.folder])
        self.mount()
        job.callback(subprocess.call, ["umount", self.folder])

    def remount(self):
        """A clean shutdown and start: nothing is lost but the page cache."""
        subprocess.check_call(["umount", self.folder])
        self.mount()

    def refuse_once(self, content):
        """The next write that carries the first 16 of these bytes fails. All later ones succeed."""
        self.refused[:] = content[:16]

    def spoil(self, path, offset):
        """The sector under this byte of the file goes bad, and the page cache lets go of the file."""
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            (block,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", offset // BLOCK)))
            assert block > 0
            self.bad[block] = 1
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def _serve(self, fuse):
        def attributes(node):
            mode = 0o40755 if node == 1 else 0o100644
            return struct.pack(
                "6Q10I",
                node,
                len(self.image),
                len(self.image) // 512,
                0,
                0,
                0,
                0,
                0,
                0,
                mode,
                1,
                0,
                0,
                0,
                BLOCK,
                0,
            )

        while True:
            request = os.read(fuse, 2 << 20)
            _, operation, unique, node = struct.unpack_from("IIQQ", request)
            error, answer = 0, b""
            if operation in (FORGET, BATCH_FORGET, INTERRUPT):
                continue
            elif operation == INIT:
                answer = struct.pack("4I2H2I", 7, 26, 0, BIG_WRITES, 0, 0, 128 << 10, 1).ljust(64, b"\0")
            elif operation == LOOKUP:
                answer = struct.pack("4Q2I", 2, 0, 1000, 1000, 0, 0) + attributes(2)
            elif operation == GETATTR:
                answer = struct.pack("Q2I", 1000, 0, 0) + attributes(node)
            elif operation == OPEN:
                answer = struct.pack("Q2I", 0, DIRECT_IO, 0)
            elif operation in (READ, WRITE):
                _, offset, size = struct.unpack_from("QQI", request, 40)
                blocks = slice(offset // BLOCK, -(-(offset + size) // BLOCK))
                if operation == WRITE and any(self.refused[:]) and self.refused[:] in request:
                    self.refused[:], error = bytes(16), errno.EIO
                elif operation == WRITE:
                    self.image[offset : offset + size] = request[80 : 80 + size]
                    self.bad[blocks], answer = bytes(len(self.bad[blocks])), struct.pack("II", size, 0)
                elif any(self.bad[blocks]):
                    error = errno.EIO
                else:
                    answer = self.image[offset : offset + size]
            elif operation not in (RELEASE, FSYNC, FLUSH):
                error = errno.ENOSYS
            os.write(fuse, struct.pack("IiQ", 16 + len(answer), -error, unique) + answer)
