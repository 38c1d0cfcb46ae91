"""Fails the process for a mistake that shows only as the program ends, when no caller is left to raise in."""

import ctypes
import logging

log = logging.getLogger("reshuffle")


def fail_at_exit(problem: object) -> None:
    """Logs the problem, and makes the exit status 1.

    Python's `atexit` cannot set the status, and `os._exit` would skip the program's own clean-up, such as a
    checkpoint's upload. The C library's handlers run after all of that.
    """
    log.error("this process will exit with status 1, since %s", problem)
    libc = ctypes.CDLL(None)
    libc["__cxa_atexit"](libc._exit, ctypes.c_void_p(1), None)
    libc["__cxa_atexit"](libc.fflush, None, None)  # handlers run in reverse
