"""Fails the process for a mistake that shows only as the program ends, when no caller is left to raise in."""

import atexit
import ctypes
import logging
import multiprocessing
import os
from collections.abc import Callable, Hashable
from functools import cache, partial

log = logging.getLogger("reshuffle")

# What to say of each thing that the program has yet to do. None once it is done.
_owed: dict[Hashable, str | None] = {}
os.register_at_fork(after_in_child=_owed.clear)


def owe(thing: Hashable, problem: str) -> None:
    """Fails the process with this problem, unless the thing is settled at some time."""
    _owed.setdefault(thing, problem)
    if multiprocessing.parent_process():
        _watch_bare_exit(os.getpid())


def settle(thing: Hashable) -> None:
    _owed[thing] = None


def forget(thing: Hashable) -> None:
    """As `settle`, but the thing may be owed again."""
    _owed.pop(thing, None)


@atexit.register
def _report_owed() -> None:
    for problem in filter(None, _owed.values()):
        fail_at_exit(problem)


@cache
def _watch_bare_exit(pid: int) -> None:
    """A process that `multiprocessing` has forked ends by `os._exit`, which runs no handler."""
    vars(os)["_exit"] = partial(_exit_barely, os._exit, pid)


def _exit_barely(bare_exit: Callable[[int], object], pid: int, status: int) -> None:
    if pid == os.getpid() and any(_owed.values()):
        _report_owed()
        status = status or 1
    bare_exit(status)


def fail_at_exit(problem: object) -> None:
    """Logs the problem, and makes the exit status 1.

    Python's `atexit` cannot set the status, and `os._exit` would skip the program's own clean-up, such as a
    checkpoint's upload. The C library's handlers run after all of that.
    """
    log.error("this process will exit with status 1, since %s", problem)
    libc = ctypes.CDLL(None)
    libc["__cxa_atexit"](libc._exit, ctypes.c_void_p(1), None)
    libc["__cxa_atexit"](libc.fflush, None, None)  # handlers run in reverse
