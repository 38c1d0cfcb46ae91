"""A page cache of a given size for some files, with no privileges. The oldest pages leave first."""

import ctypes
import mmap
import os
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np

LOOK_EVERY_S = 0.02
LIBC = ctypes.CDLL(None, use_errno=True)


def cached_pages(file: int, pages: int) -> np.ndarray:
    """Whether each of the file's first pages is in the page cache."""
    found = np.zeros(pages, np.uint8)
    # The whole file is mapped, since a length that was looked up before may be too long by now.
    with mmap.mmap(file, 0, access=mmap.ACCESS_READ) as mapping:
        length = min(len(mapping), pages * mmap.PAGESIZE)
        start = ctypes.c_void_p(np.frombuffer(mapping, np.uint8).ctypes.data)
        if LIBC.mincore(start, ctypes.c_size_t(length), ctypes.c_void_p(found.ctypes.data)):
            raise OSError(ctypes.get_errno(), "mincore failed")
    return found & 1 == 1


def evict(file: int, pages: np.ndarray) -> None:
    """`pages` is true for each that should go. A dirty page is written out, and goes on a later call."""
    edges = np.flatnonzero(np.diff(pages, prepend=False, append=False)) * mmap.PAGESIZE
    for start, end in edges.reshape(-1, 2).tolist():
        os.posix_fadvise(file, start, end - start, os.POSIX_FADV_DONTNEED)


def limit_cache(paths: Sequence[Path], cache_bytes: int) -> None:
    """Runs until the process is ended."""
    files = [os.open(path, os.O_RDONLY) for path in paths]
    most_pages = 2 * max(os.fstat(file).st_size for file in files) // mmap.PAGESIZE + 1
    ages, kept_pages = np.zeros((len(files), most_pages), np.int32), cache_bytes // mmap.PAGESIZE
    while True:
        is_cached = np.array([cached_pages(file, most_pages) for file in files])
        ages = (ages + 1) * is_cached
        if (cached := np.flatnonzero(is_cached)).size > kept_pages:
            goes = np.zeros_like(is_cached)
            goes.flat[cached[np.argsort(ages.flat[cached], kind="stable")[kept_pages:]]] = True
            for file, pages in zip(files, goes, strict=True):
                evict(file, pages)
        time.sleep(LOOK_EVERY_S)
