"""A web server that takes only a few connections at a time."""

import socket
import struct
import time
from pathlib import Path

import pytest

import web_store
from cluster import Process, wait_until
from open_bugs import bug_shows

OBJECTS = 1120
SO_MEMINFO, DROPS = 55, 8


def test_indexing_does_not_flood_a_server_with_a_short_backlog(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def dropped() -> int:
        """Each waits a second or more, and twice as long after each further drop."""
        return int(struct.unpack("9I", server.socket.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, 36))[DROPS])

    for number in range(OBJECTS):
        (tmp_path / f"{number}.jpg").write_bytes(b"\xff\xd8\xff%d" % number)
    monkeypatch.setattr(web_store._Server, "request_queue_size", 5)
    monkeypatch.setattr(web_store._Server, "verify_request", lambda *_: time.sleep(0.005) or True)
    with web_store.serving(tmp_path) as server:
        with Process(["reshuffle", "index", f"{server.url}/{{0..{OBJECTS - 1}}}.jpg"]) as index:
            wait_until(lambda: dropped() > 50 or index.poll() is not None, "it is over")
            assert index.poll() in (None, 0)
        with bug_shows():
            assert dropped() <= 50
