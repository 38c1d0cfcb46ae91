"""A real ext4 on a device whose sectors can go bad. Needs root, /dev/fuse, loop devices and mkfs.ext4.

As on a real drive, a bad sector fails every read until it is written, which heals it. The device is a loop
device over the one file of a tiny FUSE file system, so the kernel's page cache and ext4 behave as they do on
hardware.
"""

import contextlib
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
LOOKUP, FORGET, GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC = 1, 2, 3, 14, 15, 16, 18, 20
FLUSH, INIT, INTERRUPT, BATCH_FORGET = 25, 26, 36, 42
FIBMAP, DIRECT_IO, BIG_WRITES, PR_SET_PDEATHSIG = 1, 1, 32, 1


@contextlib.contextmanager
def mounted(image, folder, *mkfs, options="defaults"):
    """Makes a file system in `image` with the command `mkfs`, and mounts it on `folder`, which is made."""
    subprocess.run([*mkfs, image], check=True, capture_output=True)
    folder.mkdir()
    subprocess.run(["mount", "-o", f"loop,{options}", image, folder], check=True)
    try:
        with contextlib.suppress(FileNotFoundError):
            (folder / "lost+found").rmdir()
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


class Device(contextlib.ExitStack):
    """While it is entered, `folder` is on it. The file system is ext4, unless `mkfs` makes another."""

    def __init__(self, folder, size=96 << 20, mkfs=("mkfs.ext4", "-qF", "-b", str(BLOCK), "-E", "nodiscard")):
        super().__init__()
        self.image, self.bad = mmap.mmap(-1, size), mmap.mmap(-1, size // BLOCK)
        self.unwritable = mmap.mmap(-1, size // BLOCK)
        (backing := folder.with_suffix(".device")).mkdir()
        fuse = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={fuse},rootmode=40000,user_id=0,group_id=0".encode()
        assert LIBC.mount(b"device", bytes(backing), b"fuse", 0, options) == 0, "cannot mount FUSE"
        if (server := os.fork()) == 0:
            try:
                LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
                self._serve(fuse)
            finally:
                os._exit(0)
        os.close(fuse)
        self.callback(os.waitpid, server, 0)
        self.callback(os.kill, server, signal.SIGKILL)
        self.callback(subprocess.run, ["umount", "--lazy", backing], check=True)
        try:
            self.enter_context(mounted(backing / "image", folder, *mkfs))
        except subprocess.CalledProcessError:
            self.close()
            raise

    def spoil(self, path, offset):
        """The sector under this byte of the file goes bad, and the page cache lets go of the file.

        Returns the number of its block.
        """
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            unit = os.fstatvfs(file.fileno()).f_bsize
            (place,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", offset // unit)))
            assert place > 0
            block = (place * unit + offset % unit) // BLOCK
            self.bad[block] = 1
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return block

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
                if operation == WRITE and any(self.unwritable[blocks]):
                    error = errno.EIO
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
