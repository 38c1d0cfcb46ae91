"""A small store on loopback: plain HTTP with ranges, which also lists as S3 does."""

import contextlib
import hashlib
import os
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape


@contextlib.contextmanager
def serving(objects, *, etag='"{}"', delay_s=0.0, lists_v2=True):
    """Serves {name: bytes} as the bucket `b`. `etag` formats a hash of the bytes, or is None."""
    ThreadingHTTPServer.request_queue_size = 1024
    with ThreadingHTTPServer(("127.0.0.1", 0), _Handler) as server:
        server.objects, server.etag, server.delay_s, server.lists_v2 = objects, etag, delay_s, lists_v2
        server.url, server.bytes_sent = f"http://127.0.0.1:{server.server_port}", 0
        server.handle_error = lambda *_: None
        os.environ |= {"AWS_ENDPOINT_URL": server.url, "AWS_SKIP_SIGNATURE": "true"}
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield server
        finally:
            server.shutdown()


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        url, server = urlsplit(self.path), self.server
        name = unquote(url.path).removeprefix("/b").removeprefix("/")
        if not name:
            return self._reply(
                200, self._listing({key: value for key, (value,) in parse_qs(url.query).items()})
            )
        if (data := server.objects.get(name)) is None:
            return self._reply(404, b"")
        headers = {"ETag": server.etag.format(hashlib.md5(data).hexdigest())} if server.etag else {}
        if not (wanted := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))):
            return self._reply(200, data, headers)
        first, last = map(int, wanted.groups())
        time.sleep(server.delay_s)
        server.bytes_sent += last + 1 - first
        self._reply(
            206, data[first : last + 1], headers | {"Content-Range": f"bytes {first}-{last}/{len(data)}"}
        )

    do_HEAD = do_GET

    def _listing(self, query):
        """Pages of 1,000. A store that knows only the first version of the call ignores `list-type=2`."""
        is_v2 = self.server.lists_v2 and "list-type" in query
        after, objects = query.get("continuation-token" if is_v2 else "marker", ""), self.server.objects
        names = sorted(name for name in objects if name.startswith(query.get("prefix", "")) and name > after)
        body = f"<IsTruncated>{str(len(names) > 1000).lower()}</IsTruncated>"
        if len(names) > 1000:
            tag = "NextContinuationToken" if is_v2 else "NextMarker"
            body += f"<{tag}>{escape(names[999])}</{tag}>"
        for name in names[:1000]:
            body += (
                f"<Contents><Key>{escape(name)}</Key><LastModified>2020-01-01T00:00:00Z</LastModified>"
                f'<ETag>"{hashlib.md5(objects[name]).hexdigest()}"</ETag><Size>{len(objects[name])}</Size></Contents>'
            )
        return f"<ListBucketResult>{body}</ListBucketResult>".encode()

    def _reply(self, status, body, headers=None):
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **(headers or {})}.items():
            self.send_header(name, value)
        if self.server.etag == '"{}"':
            self.send_header("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT")
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def log_message(self, *_):
        pass
