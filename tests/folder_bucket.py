"""Serves the folder `bucket` as `s3://bucket` to the commands of a guide, in their network namespace."""

import os
import sys
import tempfile
from collections.abc import Iterator, Mapping
from http.server import ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote, urlsplit

import memory_bucket

PORT = 9000
# The server goes into the background once it listens. `aws` stands in for `aws s3 sync FOLDER URL`.
SETUP = f"""
export AWS_ENDPOINT_URL=http://127.0.0.1:{PORT} AWS_SKIP_SIGNATURE=true
{sys.executable} {__file__} > bucket.log 2>&1
aws() {{ mkdir -p "${{4#s3://}}" && cp -r "$3/." "${{4#s3://}}"; }}
"""
FOLDER = Path("bucket")


class _Objects(Mapping[str, bytes]):
    def __getitem__(self, key: str) -> bytes:
        if not (FOLDER / key).is_file():
            raise KeyError(key)
        return (FOLDER / key).read_bytes()

    def __iter__(self) -> Iterator[str]:
        return (str(path.relative_to(FOLDER)) for path in FOLDER.rglob("*") if path.is_file())

    def __len__(self) -> int:
        return sum(1 for _ in self)


class _Handler(memory_bucket._Handler):
    def do_PUT(self) -> None:
        path = Path(unquote(urlsplit(self.path).path).lstrip("/"))
        path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=".", delete=False) as upload:
            upload.write(self.rfile.read(int(self.headers["Content-Length"])))
        try:
            (os.link if self.headers["If-None-Match"] == "*" else os.replace)(upload.name, path)
            self.send_response(200)
        except FileExistsError:
            self.send_response(412)
        Path(upload.name).unlink(missing_ok=True)
        self.send_header("ETag", f'"{memory_bucket._etag(path.read_bytes())}"')
        self.send_header("Content-Length", "0")
        self.end_headers()


def main() -> None:
    memory_bucket.KEYS_A_PAGE = ThreadingHTTPServer.request_queue_size = 1000
    server = ThreadingHTTPServer(("127.0.0.1", PORT), _Handler)
    server.objects, server.headers, server.log, server.interfere = _Objects(), {}, [], lambda _request: None
    if os.fork() == 0:
        server.serve_forever()


if __name__ == "__main__":
    main()
