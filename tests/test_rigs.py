"""The tests' own tools cannot harm another test."""

import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import (
    PATIENCE_S,
    Process,
    await_end,
    command_line,
    family,
    free_port,
    is_running,
    wait_and_kill_group,
)

GIVES_AN_ID_TWICE = """
import contextlib, pathlib, signal, subprocess, time
from cluster import Pid, family, is_running

first = subprocess.Popen(["sleep", "inf"])
pid = Pid(first.pid)
pid.send_signal(signal.SIGKILL)
assert first.wait() == -signal.SIGKILL
time.sleep(0.05)  # start times are in hundredths of a second
pathlib.Path("/proc/sys/kernel/ns_last_pid").write_text(str(pid - 1))
stranger = subprocess.Popen(["sleep", "inf"])
assert stranger.pid == pid

assert not is_running(pid) and family(pid) == []
with contextlib.suppress(ProcessLookupError):
    pid.send_signal(signal.SIGKILL)
stranger.terminate()
assert stranger.wait() == -signal.SIGTERM
"""


def test_a_signal_misses_the_next_process_to_have_the_id():
    container = ["unshare", "--map-root-user", "--pid", "--kill-child", "--mount-proc"]
    argv = [*container, sys.executable, "-c", GIVES_AN_ID_TWICE]
    subprocess.run(argv, cwd=Path(__file__).parent, check=True, timeout=PATIENCE_S)


def test_a_group_is_killed_whether_its_leader_ends_or_not():
    def start():
        argv = ["sh", "-c", "sleep 600 & echo; read _; exit 3"]
        leader = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
        leader.stdout.readline()
        return leader

    with start() as leader:
        _, orphan = family(leader.pid)
        leader.stdin.close()
        assert wait_and_kill_group(leader) == 3
        await_end([orphan])
    with start() as leader:
        with pytest.raises(subprocess.TimeoutExpired):
            wait_and_kill_group(leader, 0)
        assert leader.returncode == -signal.SIGKILL


def test_a_process_ends_with_its_descendants_in_other_sessions():
    with Process(["sh", "-c", "setsid sleep 600 & echo; wait"], stdout=subprocess.PIPE) as shell:
        shell.stdout.readline()
        pids = shell.family()
    assert [is_running(pid) for pid in pids] == [False, False]


def test_a_process_has_a_command_line_from_its_start_to_its_end():
    """`Popen` returns within the `exec`."""
    for _ in range(100):
        with subprocess.Popen(["cat", "-"], stdin=subprocess.PIPE) as child:
            assert command_line(child.pid) == ["cat", "-"]
            child.stdin.close()
            await_end([child.pid])
            assert command_line(child.pid) == []


def test_a_port_is_not_free_while_a_closed_connection_lingers_on_it(monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()):
        lingering = server.getsockname()[1]
        server.accept()[0].close()
    choices = iter([lingering, *range(10_000, 32_000)])
    monkeypatch.setattr("random.SystemRandom.choice", lambda *_: next(choices))
    assert free_port() != lingering
