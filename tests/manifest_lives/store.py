"""A folder served as `s3://bucket`, with narrow keys, a cache in front, and requests that fail."""

import contextlib
import re
import socket
import threading
import time
import zlib
from collections import Counter
from dataclasses import dataclass
from urllib.parse import parse_qsl, unquote, urlsplit

import web_store

SETTINGS = ("folder", "bucket", "narrow", "cache")
# Under "lost", the store carries the request out, and only its reply is lost.
FAULTS = ("503", "403", "400", "lost")
CORPUS_PREFIX = "data/"
DENIED = 403, b"<Error><Code>AccessDenied</Code></Error>", {}
MISSING = 404, b"<Error><Code>NoSuchKey</Code></Error>", {}


@dataclass(frozen=True)
class Request:
    """Names one request of a life in a way that holds from run to run, though many are sent at once."""

    step: int
    what: str
    repeats_before: int = 0


@dataclass(frozen=True)
class Fault:
    """This request fails, and so do its repeats for `lasts_s`."""

    request: Request
    kind: str
    lasts_s: float = 0


class Store:
    """Narrow keys may list only the corpus, so S3 denies them any other object that is missing."""

    def __init__(self, folder, is_narrow, fault=None):
        self.folder, self.is_narrow, self.fault = folder, is_narrow, fault
        self.step, self.requests, self.failures, self.is_down_for_jobs = 0, Counter(), [], False
        self.lock, self._cached, self._failing = threading.Lock(), {}, (None, 0)
        self._servers = contextlib.ExitStack()
        folder.mkdir()
        self.url, self.cache_url = self._serve(self._as_bucket), self._serve(self._as_cache)

    def close(self):
        self._servers.close()

    def mend(self):
        self._failing = None, 0

    def variables(self, who):
        return {"AWS_ENDPOINT_URL": self.url, "AWS_ACCESS_KEY_ID": who, "AWS_SECRET_ACCESS_KEY": "secret"}

    def _serve(self, answer):
        server = self._servers.enter_context(web_store.serving(self.folder))
        server.interfere = lambda request: self._with_faults(request, answer)
        server.handle_error = lambda *_: None  # clients that are killed, and replies that are lost
        return server.url

    def _with_faults(self, request, answer):
        with self.lock:
            is_operators = "Credential=operator/" in request.headers.get("Authorization", "")
            if self.is_down_for_jobs and not is_operators:
                return 503, b"", {}
            url = urlsplit(request.path)
            prefix = dict(parse_qsl(url.query)).get("prefix", "")
            what = re.sub("[0-9a-f]{12,}", "ID", f"{request.command} {url.path}{prefix and '?'}{prefix}")
            this = Request(self.step, what, self.requests[self.step, what])
            self.requests[self.step, what] += 1
            if self.fault and this == self.fault.request:
                self._failing = what, time.monotonic() + self.fault.lasts_s
            elif what != self._failing[0] or time.monotonic() > self._failing[1]:
                return answer(request)
            self.failures.append(f"{self.fault.kind} for {request.command} {request.path}")
            if self.fault.kind != "lost":
                return DENIED if self.fault.kind == "403" else (int(self.fault.kind), b"", {})
            reply = answer(request)
            request.connection.shutdown(socket.SHUT_RDWR)
            return reply

    def _as_bucket(self, request):
        url = urlsplit(request.path)
        key = unquote(url.path)[len("/bucket/") :]
        if not key:
            return self._listing(dict(parse_qsl(url.query)))
        path = self.folder / key
        if request.command == "PUT":
            if path.exists() and request.headers["If-None-Match"] == "*":
                return 412, b"<Error><Code>PreconditionFailed</Code></Error>", {}
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(request.body)
            return 200, b"", {"ETag": _etag(request.body)}
        if path.is_file():
            return _object(request, path.read_bytes())
        return DENIED if self.is_narrow and not key.startswith(CORPUS_PREFIX) else MISSING

    def _as_cache(self, request):
        """Only reads. It keeps every answer, also "missing", until a request says `no-cache`."""
        if request.command not in ("GET", "HEAD"):
            return DENIED
        age = {"Age": 1}
        if request.path not in self._cached or "no-cache" in request.headers.get("Cache-Control", ""):
            path = self.folder / unquote(urlsplit(request.path).path)[len("/bucket/") :]
            self._cached[request.path], age = path.read_bytes() if path.is_file() else None, {}
        kept = self._cached[request.path]
        status, body, headers = MISSING if kept is None else _object(request, kept)
        return status, body, headers | age

    def _listing(self, query):
        prefix, objects, folders = query.get("prefix", ""), "", set()
        if self.is_narrow and not prefix.startswith(CORPUS_PREFIX):
            return DENIED
        for key in sorted(str(it.relative_to(self.folder)) for it in self.folder.rglob("*") if it.is_file()):
            if not key.startswith(prefix) or key <= query.get("start-after", ""):
                continue
            folder, slash, _ = key[len(prefix) :].partition("/")
            if slash and "delimiter" in query:
                folders.add(f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
                continue
            body = (self.folder / key).read_bytes()
            objects += (
                f"<Contents><Key>{key}</Key><Size>{len(body)}</Size><ETag>{_etag(body)}</ETag>"
                "<LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
            )
        page = f"<IsTruncated>false</IsTruncated>{objects}{''.join(sorted(folders))}"
        return 200, f"<ListBucketResult>{page}</ListBucketResult>".encode(), {}


def _etag(body):
    return f'"{zlib.crc32(body):x}-{zlib.adler32(body):x}"'


def _object(request, body):
    headers = {"ETag": _etag(body), "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
    if request.headers.get("If-Match", headers["ETag"]) != headers["ETag"]:
        return 412, b"", {}
    if not (span := re.fullmatch(r"bytes=(\d+)-(\d*)", request.headers.get("Range", ""))):
        return 200, body, headers
    first, last = int(span[1]), min(int(span[2] or len(body)), len(body) - 1)
    return 206, body[first : last + 1], headers | {"Content-Range": f"bytes {first}-{last}/{len(body)}"}
