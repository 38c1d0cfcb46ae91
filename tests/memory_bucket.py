"""An S3 bucket in memory, for keys that no folder can hold, such as `cat` beside `cat/1.jpg`."""

import contextlib
import functools
import re
import threading
import zlib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

KEYS_A_PAGE = 2
# A large object is not hashed again for each range.
_etag = functools.lru_cache(maxsize=16)(zlib.crc32)


@contextlib.contextmanager
def bucket(monkeypatch, objects, headers=None, interfere=lambda _request: None):
    """Serves {key: bytes} as `s3://bucket`, with {key: more headers}. Yields the log of (method, key).

    `interfere` is given each request, and may return a status, body and headers to send instead.
    """
    with ThreadingHTTPServer(("127.0.0.1", 0), _Handler) as server:
        server.objects, server.headers, server.log = objects, headers or {}, []
        server.interfere = interfere
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_SKIP_SIGNATURE", "true")
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield server.log
        finally:
            server.shutdown()


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        url = urlsplit(self.path)
        key = unquote(url.path)[len("/bucket/") :]
        self.query = dict(parse_qsl(url.query))
        self.server.log.append((self.command, key))
        status, body, headers = self.server.interfere(self) or (
            self._object(key) if key else self._page(self.query)
        )
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    do_HEAD = do_GET

    def _object(self, key):
        if key not in self.server.objects:
            return 404, b"", {}
        body = self.server.objects[key]
        headers = {"ETag": f'"{_etag(body)}"', **self.server.headers.get(key, {})}
        if "Range" not in self.headers:
            return 200, body, headers
        first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
        return 206, body[first : last + 1], {"Content-Range": f"bytes {first}-{last}/{len(body)}", **headers}

    def _page(self, query):
        start, objects = int(query.get("continuation-token", 0)), self.server.objects
        keys = [key for key in sorted(objects) if key.startswith(query.get("prefix", ""))][start:]
        page = "".join(
            f"<Contents><Key>{escape(key)}</Key><Size>{len(objects[key])}</Size>"
            f"<ETag>{_etag(objects[key])}</ETag>"
            "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            for key in keys[:KEYS_A_PAGE]
        )
        if len(keys) > KEYS_A_PAGE:
            page += f"<NextContinuationToken>{start + KEYS_A_PAGE}</NextContinuationToken>"
        return 200, f"<ListBucketResult>{page}</ListBucketResult>".encode(), {}

    def log_message(self, *_):
        pass
