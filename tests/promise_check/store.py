"""Serves a folder as `s3://bucket` on the bridge, for launches that read a store."""

import contextlib
import os
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

BRIDGE = "10.9.0.254"


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        url, objects = urlsplit(self.path), self.server.objects
        key, status, headers = unquote(url.path)[len("/bucket/") :], 200, {"ETag": '"1"'}
        if not key:
            prefix = parse_qs(url.query).get("prefix", [""])[0]
            entries = "".join(
                f'<Contents><Key>{key}</Key><Size>{len(data)}</Size><ETag>"1"</ETag>'
                "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
                for key, data in sorted(objects.items())
                if key.startswith(prefix)
            )
            body = f"<ListBucketResult>{entries}</ListBucketResult>".encode()
        elif key not in objects:
            status, body = 404, b""
        elif "Range" in self.headers:
            first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
            status, body = 206, objects[key][first : last + 1]
            headers["Content-Range"] = f"bytes {first}-{first + len(body) - 1}/{len(objects[key])}"
        else:
            body = objects[key]
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")

    do_HEAD = do_GET

    def handle(self):
        with contextlib.suppress(OSError):  # Machines are killed in mid-request.
            super().handle()

    def log_message(self, *_):
        pass


class Store(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, folder):
        super().__init__((BRIDGE, 0), Handler)
        files = [path for path in folder.rglob("*") if path.is_file()]
        self.objects = {str(path.relative_to(folder)): path.read_bytes() for path in files}
        threading.Thread(target=self.serve_forever, daemon=True).start()
        os.environ.update(AWS_ENDPOINT_URL=f"http://{BRIDGE}:{self.server_port}", AWS_SKIP_SIGNATURE="true")
        for name in ("no_proxy", "NO_PROXY"):
            os.environ[name] = ",".join(filter(None, [os.environ.get(name), BRIDGE]))

    def close(self):
        self.shutdown()
        self.server_close()
