"""What a machine's network, disk and processor can do with no job: the hardware's limit.

All machines measure at once, as they will work at once. No loop encrypts, and the disk's bypass the page
cache, so each does less than a node must.
"""

import contextlib
import mmap
import os
import socket
import threading
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import usage

PIECE_BYTES = 1 << 20
CONNECTIONS = 8
DISK_THREADS = 4


def listen(args: Namespace) -> None:
    """Sends zeros to every caller, until it hangs up."""
    listener = socket.create_server(("", _port(args, args.me)), backlog=1024)

    def send(link: socket.socket) -> None:
        piece = bytes(PIECE_BYTES)
        with contextlib.suppress(OSError), link:
            while True:
                link.sendall(piece)

    def accept() -> None:
        while True:
            threading.Thread(target=send, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def measure(args: Namespace) -> dict[str, dict[str, float]]:
    """For each loop, its bytes a second and the machine's CPU seconds for a byte."""
    hosts, span_s, began = sorted(set(args.hosts)), args.bare_s, time.monotonic()
    if args.me not in hosts:
        return {}
    others = hosts[hosts.index(args.me) + 1 :] + hosts[: hosts.index(args.me)] or hosts
    feeders = sorted(set(args.relays or args.senders) - {args.me}) or [args.me]
    first = hosts.index(args.me) * CONNECTIONS
    spread = [others[it * len(others) // CONNECTIONS] for it in range(CONNECTIONS)]
    fed_by = [feeders[(first + it) % len(feeders)] for it in range(CONNECTIONS)]
    loops = {
        "exchange": _timed(lambda: _pull(args, spread, began + span_s)),
        "fill": _timed(lambda: _pull(args, fed_by, began + 2 * span_s)),
    }
    path, pieces = args.dir / args.me / "bare", int(span_s * 100) + DISK_THREADS
    # A file's first writes also allocate, which a worker's later epochs do not.
    _pass_over(path, pieces, os.pwritev)
    loops["write"] = _timed(lambda: _pass_over(path, pieces, os.pwritev))
    loops["read"] = _timed(lambda: _pass_over(path, pieces, os.preadv))
    path.unlink()
    loops["hash"] = _timed(lambda: _hash(pieces))
    return loops


def _port(args: Namespace, machine: str) -> int:
    return args.bare_port + sorted(args.machines).index(machine)


def _timed(loop: Callable[[], int]) -> dict[str, float]:
    before, began = usage.counters(), time.monotonic()
    moved = max(loop(), 1)
    took_s, after = time.monotonic() - began, usage.counters()
    return {
        "bytes_per_s": moved / took_s,
        "sent_bytes_per_s": (after["sent_bytes"] - before["sent_bytes"]) / took_s,
        "cpu_s_per_byte": (after["busy_s"] - before["busy_s"]) / moved,
    }


def _pull(args: Namespace, sources: list[str], until: float) -> int:
    def pull(source: str) -> int:
        buffer, received = bytearray(PIECE_BYTES), 0
        address = source, _port(args, source)
        with contextlib.suppress(TimeoutError), socket.create_connection(address, args.bare_s) as link:
            while time.monotonic() < until:
                received += link.recv_into(buffer)
        return received

    with ThreadPoolExecutor(len(sources)) as threads:
        return sum(threads.map(pull, sources))


def _pass_over(path: Path, pieces: int, move: Callable[..., int]) -> int:
    def stripe(first: int) -> int:
        # Direct I/O needs a buffer that begins on a page.
        buffer = mmap.mmap(-1, PIECE_BYTES)
        buffer.write(os.urandom(PIECE_BYTES))
        return sum(move(file, [buffer], it * PIECE_BYTES) for it in range(first, pieces, DISK_THREADS))

    file = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT, 0o600)
    try:
        with ThreadPoolExecutor(DISK_THREADS) as threads:
            moved = sum(threads.map(stripe, range(DISK_THREADS)))
        os.fdatasync(file)
        return moved
    finally:
        os.close(file)


def _hash(pieces: int) -> int:
    from blake3 import blake3

    piece = os.urandom(PIECE_BYTES)
    for _ in range(pieces):
        blake3(piece).digest()
    return pieces * PIECE_BYTES
