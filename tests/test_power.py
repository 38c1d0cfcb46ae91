"""The disks of the fault run lose exactly what a real one may, and refuse what they do not model."""

import errno
import os
import random
import signal
import subprocess
import sys
import threading

import pytest

from cluster import PATIENCE_S

PRELUDE = """
import ctypes, mmap, os, threading
libc = ctypes.CDLL(None)
def sync(path): os.fsync(os.open(path, os.O_RDONLY))
file = os.open("file", os.O_RDWR | os.O_CREAT)
os.write(file, b"old!")
sync("file"), sync("."), sync("..")
"""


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
