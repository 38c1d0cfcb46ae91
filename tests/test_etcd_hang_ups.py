"""A node that dies or gives up in the middle of a call does no harm to etcd."""

import re
import socket
import threading
import time
from itertools import product
from urllib.parse import urlsplit

from cluster import wait_until
from faults.tap import Tap


class Recorder(Tap):
    """Keeps the calls that each connection has made."""

    def __init__(self, server: tuple[str, int]) -> None:
        self._sent: dict[int, bytearray] = {}
        super().__init__(("127.0.0.1", 0), server)

    def _count(self, chunk: bytes) -> None:
        self._sent.setdefault(threading.get_ident(), bytearray()).extend(chunk)

    def calls(self) -> list[bytes]:
        return [b"POST " + it for sent in [*self._sent.values()] for it in bytes(sent).split(b"POST ")[1:]]


def test_etcd_outlives_each_of_a_masters_reads_being_broken_off(up, etcd, request):
    recorder = Recorder(server := ("127.0.0.1", urlsplit(etcd.url).port))
    request.addfinalizer(recorder.close)
    with up(1, "--etcd", recorder.address) as job:
        job.epoch(0)
        wait_until(lambda: sum(b"keepalive" in it for it in recorder.calls()) > 1, "it has renewed its lease")
        reads = {
            it for it in recorder.calls() if b"/kv/" in it and not re.search(b"request_(put|delete)", it)
        }
        assert reads
        for read, turn in product(reads, range(200)):
            with socket.create_connection(server) as link:
                link.sendall(read)
                time.sleep(turn / 200_000)
        job.epoch(1)
    assert etcd.process.poll() is None
