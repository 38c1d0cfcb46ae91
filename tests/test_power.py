"""The disks of the fault run lose exactly what a real one may, and refuse what they do not model."""

import contextlib
import errno
import os
import random
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import PATIENCE_S, assert_whole, wait_until, write_corpus

PRELUDE = """
import ctypes, mmap, os, threading
libc = ctypes.CDLL(None)
def sync(path): os.fsync(os.open(path, os.O_RDONLY))
file = os.open("file", os.O_RDWR | os.O_CREAT)
os.write(file, b"old!")
sync("file"), sync("."), sync("..")
"""
# `direct` is the file again, opened for direct I/O. `block` is an aligned buffer that holds NEW.
DIRECT = """
import ctypes, mmap, os, platform, struct
libc, word = ctypes.CDLL(None), ctypes.c_long
SETUP, DESTROY, EVENTS, SUBMIT = (206, 207, 208, 209) if platform.machine() == "x86_64" else (0, 1, 4, 2)
READ, WRITE, SYNC, WRITEV = 0, 1, 3, 8
file, direct = os.open("file", os.O_RDWR), os.open("file", os.O_RDWR | os.O_DIRECT)
block, context, requests = mmap.mmap(-1, 4096), word(), []
block.write(b"n" * 4096)
address = ctypes.addressof(ctypes.c_char.from_buffer(block))
parts = (word * 2)(address, 4096)
assert libc.syscall(SETUP, word(8), ctypes.byref(context)) == 0
def submit(kind, *offsets, flags=0, by=libc):
    buffer = (ctypes.addressof(parts), 1) if kind == WRITEV else (address, 4096)
    packed = (struct.pack("QIIHhIQQq16x", 0, 0, flags, kind, 0, direct, *buffer, at) for at in offsets)
    requests.extend(map(ctypes.create_string_buffer, packed))
    batch = (word * len(offsets))(*map(ctypes.addressof, requests[-len(offsets) :]))
    assert by.syscall(SUBMIT, context, word(len(batch)), batch) == len(batch)
def complete():
    event = (word * 4)()
    assert libc.syscall(EVENTS, context, word(1), word(1), event, None) == 1
    if event[2] != 4096:
        raise OSError(os.strerror(-event[2]))
def await_the_kernel(offset):
    while os.pread(file, 4096, offset) != block[:]: pass
"""
OLD, NEW = b"o" * 4096, b"n" * 4096
DIRECT_WRITES = [
    "os.pwrite(direct, block, 0)",
    "os.pwritev(direct, [block], 0)",
    "submit(WRITE, 0); complete()",
    "submit(WRITEV, 0); complete()",
]


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "disk").mkdir()
    return tmp_path.resolve() / "disk"


def run(disks, folder, code, prelude=PRELUDE, under=()):
    argv, environment = [*under, sys.executable, "-c", prelude + code], os.environ | disks.environment
    return subprocess.run(argv, cwd=folder, env=environment, capture_output=True, timeout=PATIENCE_S)


def after_a_cut(disks, folder, rng=None):
    with disks.power_cut([folder], rng):
        pass
    return {path.name: path.read_bytes() for path in folder.iterdir()} if folder.exists() else None


@pytest.mark.parametrize(
    ("code", "left"),
    [
        ("os.pwritev(file, [b'ne', b'w!'], 0)", {"file": b"old!"}),
        ("os.pwritev(file, [b'ne', b'w!'], 0); os.fdatasync(file)", {"file": b"new!"}),
        ("mmap.mmap(file, 4)[:] = b'new!'", {"file": b"old!"}),
        ("os.pwrite(file, b'new!', 0); libc.sync_file_range(file, 0, 0, 7)", {"file": b"old!"}),
        ("os.ftruncate(file, 1)", {"file": b"old!"}),
        ("os.posix_fallocate(file, 0, 6); os.fsync(file)", {"file": b"old!\0\0"}),
        ("os.unlink('file')", {"file": b"old!"}),
        ("open('next', 'w').write('new!'); sync('next'); os.rename('next', 'file')", {"file": b"old!"}),
        ("open('next', 'w').write('new!'); os.rename('next', 'file'); sync('.')", {"file": b""}),
    ],
)
def test_a_cut_leaves_only_what_was_synced(disks, folder, code, left):
    assert run(disks, folder, code).returncode == 0
    assert after_a_cut(disks, folder) == left


def test_a_folder_whose_parent_was_not_synced_is_lost(disks, folder):
    assert run(disks, folder, "", PRELUDE.replace(', sync("..")', "")).returncode == 0
    assert after_a_cut(disks, folder) is None


def test_a_sync_covers_nothing_that_is_written_while_it_runs(disks, folder):
    run(disks, folder, "")
    with disks.intercepting_syncs(folder, lambda: (folder / "file").write_text("late") and 0):
        run(disks, folder, "import os; os.fsync(os.open('file', os.O_RDWR))", prelude="")
    assert (folder / "file").read_text() == "late"
    assert after_a_cut(disks, folder) == {"file": b"old!"}


def test_a_sync_that_the_cut_interrupts_neither_counts_nor_returns(disks, folder):
    run(disks, folder, "")
    begun, is_cut = threading.Event(), threading.Event()
    code = "import os; file = os.open('file', os.O_RDWR); os.write(file, b'new!'); os.fsync(file)"
    with disks.intercepting_syncs(folder, lambda: begun.set() or (is_cut.wait() and 0)):
        process = subprocess.Popen([sys.executable, "-c", code], cwd=folder, env=disks.environment)
        assert begun.wait(PATIENCE_S)
        with disks.power_cut([folder]):
            is_cut.set()
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(0.3)
            process.kill()
            process.wait()
    assert (folder / "file").read_text() == "old!"


def test_a_cut_may_tear_a_write(disks, folder):
    kinds = set()
    for seed in range(20):
        (folder / "file").write_bytes(b"o" * 8192)
        disks.make_durable(folder)
        (folder / "file").write_bytes(b"n" * 8192)
        kinds.add(frozenset(after_a_cut(disks, folder, random.Random(seed))["file"].decode()))
    assert kinds == {frozenset("o"), frozenset("n"), frozenset("no")}


def test_what_a_failed_sync_lost_is_not_saved_by_the_next(disks, folder):
    run(disks, folder, "")
    (folder / "file").write_text("new!")
    code = "import os; os.fsync(os.open('file', os.O_RDWR))"
    with disks.intercepting_syncs(folder, lambda: errno.EIO):
        assert b"Input/output error" in run(disks, folder, code, prelude="").stderr
    assert run(disks, folder, code, prelude="").returncode == 0
    assert after_a_cut(disks, folder) == {"file": b"old!"}


@pytest.mark.root  # for strace
@pytest.mark.parametrize(
    ("failure", "returncode", "left"),
    [
        ("EPIPE:when=1..3", 0, b"new!"),
        ("EPIPE:when=1..4", -signal.SIGABRT, b"old!"),
        ("EBADF:when=1", -signal.SIGABRT, b"old!"),
    ],
)
def test_a_sync_that_met_a_closed_peer_is_sent_again_a_few_times(disks, folder, failure, returncode, left):
    run(disks, folder, "")
    (folder / "file").write_text("new!")
    code = "import os; os.fsync(os.open('file', os.O_RDWR))"
    strace = ["strace", "-o", os.devnull, "-e", f"inject=sendto:error={failure}"]
    assert run(disks, folder, code, prelude="", under=strace).returncode == returncode
    assert after_a_cut(disks, folder) == {"file": left}


def test_a_sync_that_was_heard_and_not_answered_ends_the_process(disks, folder):
    def hang_up():
        heard.append(True)
        raise ConnectionError

    heard = []
    with disks.intercepting_syncs(folder, hang_up):
        assert run(disks, folder, "").returncode == -signal.SIGABRT
    assert len(heard) == 1


@pytest.mark.parametrize("call", ["write(file, b'x')", "pwrite(file, b'x', 0)", "pwritev(file, [b'x'], 0)"])
def test_writes_fail_on_request(disks, folder, call):
    with disks.failing_writes(folder, errno.ENOSPC):
        failed = run(
            disks, folder, f"os.{call}", "import os; file = os.open('file', os.O_RDWR | os.O_CREAT);"
        )
    assert b"No space left" in failed.stderr


@pytest.mark.parametrize(
    "code",
    [
        "os.open('file', os.O_WRONLY | os.O_SYNC)",
        "os.pwritev(file, [b'x'], 0, os.RWF_DSYNC)",
        "mmap.mmap(file, 4).flush()",
        "libc.syncfs(file)",
        "ctypes.CDLL('libc.so.6').fdatasync(file)",
        "libc.syscall(425, 1, 0)  # io_uring_setup",
    ],
)
def test_another_way_to_sync_ends_the_process(disks, folder, code):
    assert run(disks, folder, code).returncode == -signal.SIGSYS


def run_direct(disks, folder, code):
    (folder / "file").write_bytes(OLD + OLD)
    disks.make_durable(folder)
    return run(disks, folder, code, DIRECT)


@pytest.mark.parametrize("write", DIRECT_WRITES)
@pytest.mark.parametrize(("then", "left"), [("", OLD), ("os.fdatasync(file)", NEW)], ids=["alone", "synced"])
def test_a_direct_write_is_durable_only_after_a_sync(disks, folder, write, then, left):
    assert run_direct(disks, folder, f"{write}\n{then}").returncode == 0
    assert (folder / "file").read_bytes() == NEW + OLD
    assert after_a_cut(disks, folder) == {"file": left + OLD}


@pytest.mark.parametrize(
    ("then", "left"),
    [
        ("", OLD),
        ("complete()", OLD),
        ("complete(); os.fdatasync(file)", NEW),
        ("libc.syscall(DESTROY, context); os.fdatasync(file)", NEW),
    ],
    ids=["never completed", "completed later", "synced again", "waited for by io_destroy"],
)
def test_a_sync_does_not_cover_a_write_in_flight(disks, folder, then, left):
    code = "os.pwrite(direct, block, 0); submit(WRITE, 4096); await_the_kernel(4096); os.fdatasync(file)\n"
    assert run_direct(disks, folder, code + then).returncode == 0
    assert after_a_cut(disks, folder) == {"file": NEW + left}


def test_a_cut_may_lose_keep_or_tear_writes_in_flight(disks, folder):
    kinds = set()
    for seed in range(20):
        code = "submit(WRITE, 0, 4096); await_the_kernel(0); await_the_kernel(4096); os.fdatasync(direct)"
        assert run_direct(disks, folder, code).returncode == 0
        kinds.add(frozenset(after_a_cut(disks, folder, random.Random(seed))["file"].decode()))
    assert kinds == {frozenset("o"), frozenset("n"), frozenset("no")}


@pytest.mark.parametrize("write", DIRECT_WRITES)
def test_direct_writes_fail_on_request_and_write_nothing(disks, folder, write):
    with disks.failing_writes(folder, errno.EIO):
        assert b"Input/output error" in run_direct(disks, folder, write).stderr
    assert (folder / "file").read_bytes() == OLD + OLD


def test_an_asynchronous_write_finds_the_disk_full(disks, folder):
    disks.set_capacity(folder, 3 * 4096)
    code = "submit(WRITE, 8192); complete(); submit(WRITE, 12288); complete()"
    assert b"No space left" in run_direct(disks, folder, code).stderr
    assert (folder / "file").read_bytes() == OLD + OLD + NEW


def test_an_asynchronous_read_is_real_and_fails_on_request(disks, folder):
    code = "submit(READ, 0); complete(); os.write(1, block)"
    assert run_direct(disks, folder, code).stdout == OLD
    with disks.intercepting_async_reads(folder, lambda: errno.EIO):
        assert b"Input/output error" in run_direct(disks, folder, code).stderr


@pytest.mark.parametrize(
    "code",
    [
        "submit(SYNC, 0)",
        "submit(WRITE, 0, flags=os.RWF_DSYNC)",
        "submit(WRITE, 0, by=ctypes.CDLL('libc.so.6'))",
    ],
)
def test_an_asynchronous_sync_or_an_unseen_request_ends_the_process(disks, folder, code):
    assert run_direct(disks, folder, code).returncode == -signal.SIGSYS


def test_a_worker_outlives_a_power_cut_during_its_asynchronous_read_back(disks, up, tmp_path):
    """A worker reads back asynchronously only in long reads, and only while it has writes to sync."""
    corpus = write_corpus(tmp_path / "large", 64, 1 << 20)
    cluster = up(4, "--spare", 1, corpus=tmp_path / "large", environment=disks.environment)
    folder = Path(cluster.nodes["w1"]["dir"]).resolve()
    has_read, is_cut = threading.Event(), threading.Event()

    def hold_the_read():
        has_read.set()
        is_cut.wait(PATIENCE_S)

    def train_until_the_cut():
        for epoch in range(20):
            assert_whole(cluster.epoch(epoch), corpus)
            if is_cut.is_set():
                return epoch

    with disks.intercepting_async_reads(folder, hold_the_read), ThreadPoolExecutor() as threads:
        training = threads.submit(train_until_the_cut)
        assert has_read.wait(PATIENCE_S), "no read-back was asynchronous"
        with disks.power_cut([folder], random.Random(1)):
            cluster.kill("w1")
        is_cut.set()
        cluster.restart("w1")
        assert_whole(cluster.epoch(training.result() + 1), corpus)


@pytest.mark.parametrize("transport", ["peers", "relay"])
def test_what_was_written_directly_is_durable_once_it_is_released(disks, up, tmp_path, transport):
    corpus = write_corpus(tmp_path / "large", 96, 300_000)
    flags = ["--spare", 1, "--transport", transport, "--direct-writes-from", 1]
    cluster = up(4, *flags, corpus=tmp_path / "large", environment=disks.environment)
    folder = Path(cluster.nodes["w1"]["dir"]).resolve()

    def has_written_directly():
        descriptors = Path(f"/proc/{cluster.nodes['w1']['pid']}/fd").iterdir()
        # One is for cached I/O, one for direct reads, and one for direct writes.
        with contextlib.suppress(FileNotFoundError):  # another was closed meanwhile
            return sum(it.readlink() == folder / "reshuffle.data" for it in descriptors) == 3
        return False

    for epoch in range(4):
        assert_whole(cluster.epoch(epoch), corpus)
        wait_until(has_written_directly, "a direct write")
        with disks.power_cut([folder], random.Random(epoch) if epoch % 2 else None):
            cluster.kill("w1")
        # With no other node to turn to, only the disk can bring the slice back.
        others = [name for name, node in cluster.nodes.items() if node["role"] == "sender"]
        others += [name for name in cluster.workers if name != "w1"]
        for name in others:
            cluster.signal(name, signal.SIGSTOP)
        cluster.restart("w1")
        part = cluster.epoch(epoch, ["w1"])["w1"]
        assert len(part) == 24
        assert list(part) == [corpus[key] for key in part.keys]
        for name in others:
            cluster.signal(name, signal.SIGCONT)
