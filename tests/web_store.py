"""A small server for a folder: plain HTTP with ranges, and the part of Azure's blob API that reads."""

import contextlib
import re
import threading
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

BLOBS_A_PAGE = 2


@contextlib.contextmanager
def serving(root, signature=None, has_ranges=True, versions=("ETag", "Last-Modified")):
    """Yields the server, which has `url` and `bytes_sent`. With a `signature` it stands in for Azure.

    `versions` are the headers that it gives of a file's version. A test may set `tamper`, which is given the
    status, body and headers of each reply with a range, and returns those to send. Or it may set
    `interfere`, which is given each request, and may return a status, body and headers to send instead.
    """
    with _Server(("127.0.0.1", 0), _Handler) as server:
        server.root, server.signature, server.has_ranges = root, signature, has_ranges
        server.versions, server.tamper, server.may_list = versions, lambda *reply: reply, True
        server.interfere = lambda _request: None
        server.url, server.bytes_sent, server.lock = (
            f"http://127.0.0.1:{server.server_port}",
            0,
            threading.Lock(),
        )
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield server
        finally:
            server.shutdown()


class _Server(ThreadingHTTPServer):
    # A sender opens hundreds of connections at once.
    request_queue_size = 1024


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        url = urlsplit(self.path)
        path = self.server.root / unquote(url.path).lstrip("/")
        query = {name: value for name, (value,) in parse_qs(url.query).items()}
        if answer := self.server.interfere(self):
            self._reply(*answer)
        elif query.get("sig") != self.server.signature:
            self._reply(403, f"<Error><Code>AuthenticationFailed</Code>{self.path}</Error>".encode())
        elif query.get("comp") == "list":
            self._reply(200, _blob_listing(path, query.get("prefix", ""), query.get("marker", "")))
        elif "list-type" in query and not self.server.may_list:
            self._reply(403, b"<Error><Code>AccessDenied</Code></Error>")
        elif "list-type" in query:
            self._reply(200, _first_objects(path))
        elif path.is_file():
            self._send_file(path)
        else:
            self._reply(404, b"")

    do_HEAD = do_GET

    def do_POST(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self._reply(*self.server.interfere(self) or (405, b""))

    def do_PUT(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        path = self.server.root / unquote(urlsplit(self.path).path).lstrip("/")
        if answer := self.server.interfere(self):
            self._reply(*answer)
        elif path.exists() and self.headers["If-None-Match"] == "*":
            self._reply(412, b"")
        else:
            path.write_bytes(self.body)
            self._reply(201, b"", {"ETag": f'"{_version(path)[1]}"'})

    def do_PROPFIND(self):
        self._reply(405, b"")

    do_DELETE = do_PROPFIND

    def _send_file(self, path):
        modified, etag = _version(path)
        # As behind a proxy that compresses, plain HTTP gets only a weak ETag, which no If-Match satisfies.
        headers = {"Last-Modified": modified, "ETag": f'"{etag}"' if self.server.signature else f'W/"{etag}"'}
        wanted = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        if self.headers.get("If-Match") not in (None, self.server.signature and headers["ETag"]):
            self._reply(412, b"")
        elif wanted and self.server.has_ranges:
            first, last = map(int, wanted.groups())
            with path.open("rb") as file:
                file.seek(first)
                body = file.read(last + 1 - first)
            headers["Content-Range"] = f"bytes {first}-{last}/{path.stat().st_size}"
            self._reply(*self.server.tamper(206, body, headers))
        else:
            self._reply(200, path.read_bytes(), headers)

    def _reply(self, status, body, headers=None):
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **(headers or {})}.items():
            if name in self.server.versions or name not in ("ETag", "Last-Modified"):
                self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            with self.server.lock:
                self.server.bytes_sent += len(body)
            self.wfile.write(body)

    def log_message(self, *_):
        pass


def _version(path):
    return formatdate(path.stat().st_mtime, usegmt=True), hex(path.stat().st_mtime_ns)


def _first_objects(bucket):
    """Answers as an S3 store does that knows only the first version of ListObjects, and so gives no token."""
    paths = sorted(bucket.iterdir())
    objects = "".join(
        f"<Contents><Key>{path.name}</Key><LastModified>2020-01-01T00:00:00Z</LastModified>"
        f"<Size>{path.stat().st_size}</Size></Contents>"
        for path in paths[:BLOBS_A_PAGE]
    )
    is_truncated = str(len(paths) > BLOBS_A_PAGE).lower()
    return f"<ListBucketResult><IsTruncated>{is_truncated}</IsTruncated>{objects}</ListBucketResult>".encode()


def _blob_listing(container, prefix, marker):
    names = sorted(str(path.relative_to(container)) for path in container.rglob("*") if path.is_file())
    names = [name for name in names if name.startswith(prefix) and name >= marker]
    blobs = ""
    for name in names[:BLOBS_A_PAGE]:
        modified, etag = _version(container / name)
        blobs += (
            f"<Blob><Name>{escape(name)}</Name><Properties><Last-Modified>{modified}</Last-Modified>"
            f"<Etag>{etag}</Etag><Content-Length>{(container / name).stat().st_size}</Content-Length>"
            "<Content-Type>application/octet-stream</Content-Type></Properties></Blob>"
        )
    next_marker = escape("".join(names[BLOBS_A_PAGE:][:1]))
    listing = f"<Blobs>{blobs}</Blobs><NextMarker>{next_marker}</NextMarker>"
    return f"<EnumerationResults>{listing}</EnumerationResults>".encode()
