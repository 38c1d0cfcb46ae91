"""Trainers have the kernel read ahead on a cold disk, and iterate a slice in runs."""

import ctypes
import mmap
import multiprocessing
import os
import random
import time
from contextlib import suppress
from pathlib import Path

import pytest

import reshuffle
from cluster import PATIENCE_S, wait_until

SAMPLES, SAMPLE_BYTES = 2000, 16_384


def cached_share(path):
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as memory:
        pages = ctypes.create_string_buffer(-(-len(memory) // mmap.PAGESIZE))
        start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory)))
        assert ctypes.CDLL(None).mincore(start, ctypes.c_size_t(len(memory)), pages) == 0
    return sum(it & 1 for it in pages.raw) * mmap.PAGESIZE / (SAMPLES * SAMPLE_BYTES)


def open_files():
    names = []
    for link in Path("/proc/self/fd").iterdir():
        with suppress(FileNotFoundError):
            names.append(link.readlink().name)
    return names


def threads():
    return set(os.listdir("/proc/self/task"))


def read_in_turn_with_the_hints(part, positions):
    """Hints yield to a read that waits, and begin again only at a later read, which may be none."""
    others = threads()
    for position in positions:
        assert len(part[position : position + 1][0]) == SAMPLE_BYTES
        wait_until(lambda: threads() <= others, "the hints have ended")


@pytest.fixture
def cold(up):
    """A slice of which nothing is in the page cache, and its data file."""
    cluster = up(1, corpus=f"synthetic:samples={SAMPLES},size={SAMPLE_BYTES}")
    part, data = cluster.epoch(0)["w0"], Path(cluster.nodes["w0"]["dir"], "reshuffle.data")
    cluster.kill("w0")  # so that only the test reads the file
    with data.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    if cached_share(data) > 0.1:
        pytest.skip("this file system keeps its files in memory")
    return part, data


def test_reads_in_order_bring_the_coming_samples_into_the_cache(cold):
    part, data = cold
    read_in_turn_with_the_hints(part, range(30))
    assert cached_share(data) > 0.9


def test_reads_that_jump_about_read_nothing_ahead(cold):
    part, data = cold
    for position in random.Random(0).sample(range(SAMPLES), 40):
        assert len(part[position]) == SAMPLE_BYTES
    time.sleep(0.5)
    assert cached_share(data) < 0.5


def test_a_fork_during_hints_inherits_no_data_file_and_reads_ahead_itself(cold):
    part, data = cold

    def child():
        assert "reshuffle.data" not in open_files()
        assert hints_have_ended.wait(PATIENCE_S)
        with data.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        read_in_turn_with_the_hints(part, range(30, 60))
        assert cached_share(data) > 0.9

    forks = multiprocessing.get_context("fork")
    others, hints_have_ended = threads(), forks.Event()
    assert len(part[:30]) == 30
    (process := forks.Process(target=child)).start()
    wait_until(lambda: threads() <= others, "the hints have ended")
    hints_have_ended.set()
    process.join(2 * PATIENCE_S)
    assert process.exitcode == 0


def test_an_iterator_hands_over_nothing_of_its_run_once_the_slice_has_expired(up, corpus):
    cluster = up(1)
    part = cluster.epoch(0)["w0"]
    samples = iter(part)
    assert [next(samples) for _ in range(20)] == [corpus[key] for key in part.keys[:20]]
    cluster.epoch(1)
    for _ in range(2):
        with pytest.raises(reshuffle.SliceExpired):
            next(samples)
