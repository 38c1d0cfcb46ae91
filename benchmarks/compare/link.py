"""The rivals' shared link: one HTTP server on loopback, all of whose responses share one token bucket."""

import contextlib
import itertools
import multiprocessing
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

CHUNK_BYTES = 64 << 10
# Lets the link make up for a server thread or a client that was briefly off its core.
BURST_S = 0.05


class Bucket:
    def __init__(self, bits_per_second):
        self._seconds_per_byte = 8 / bits_per_second if bits_per_second else 0
        self._free_at = 0.0
        self.counted = multiprocessing.Value("Q", 0)

    def take(self, count):
        """Returns once `count` more bytes would have crossed."""
        with self.counted.get_lock():
            self.counted.value += count
            start = max(self._free_at, time.monotonic() - BURST_S)
            self._free_at = crossed_at = start + count * self._seconds_per_byte
        time.sleep(max(0, crossed_at - time.monotonic()))


class Handler(BaseHTTPRequestHandler):
    """GET and HEAD of whole files, which is also all that an S3 client needs for small objects."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        path = self.server.root / urlsplit(self.path).path.lstrip("/")
        found = ".." not in path.parts and path.is_file()
        body = path.read_bytes() if found else b""
        head = f"HTTP/1.1 {'200 OK' if found else '404 Not Found'}\r\nContent-Length: {len(body)}\r\n"
        response = f'{head}ETag: "0"\r\n\r\n'.encode() + (body if self.command == "GET" else b"")
        for start in range(0, len(response), CHUNK_BYTES):
            chunk = response[start : start + CHUNK_BYTES]
            self.server.bucket.take(len(chunk))
            self.wfile.write(chunk)

    do_HEAD = do_GET


class Link(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, root, bits_per_second):
        super().__init__(("127.0.0.1", 0), Handler)
        self.root, self.bucket = root, Bucket(bits_per_second)


@contextlib.contextmanager
def serve(root, bits_per_second):
    """Serves from a process of its own, so that the measuring never holds up the link."""
    with Link(root, bits_per_second) as link:
        process = multiprocessing.Process(target=link.serve_forever, daemon=True)
        process.start()
        try:
            yield link
        finally:
            process.kill()
            process.join()


class LinkService:
    """The part of a `Service` that all rivals share."""

    def __init__(self, job, folder, link):
        self.job, self.folder, self.link = job, folder, link
        self._totals = [0]

    def disk(self, rank):
        return self.folder / f"disk{rank}"

    def end_epoch(self):
        self._totals.append(self.link.bucket.counted.value)

    def link_bytes(self):
        return [after - before for before, after in itertools.pairwise(self._totals)]
