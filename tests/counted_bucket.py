"""A bucket in memory that counts what it is asked for, and shards of every format to put into it."""

import contextlib
import gzip
import io
import json
import random
import re
import tarfile
import threading
import time

import pyarrow as pa
import pyarrow.parquet as pq

import memory_bucket
import streaming_library

ROW_BYTES = 8192
TOKENS = ("--format", "tokens", "--window", ROW_BYTES // 2, "--token-bytes", 2)


class Port:
    """The replies that it carries share its rate."""

    PIECE_BYTES = 16 << 10

    def __init__(self, bytes_per_second):
        self.bytes_per_second, self.lock, self.free_at = bytes_per_second, threading.Lock(), 0

    def carry(self, request):
        write = request.wfile.write

        def trickle(data):
            for at in range(0, len(data), self.PIECE_BYTES):
                piece, now = data[at : at + self.PIECE_BYTES], time.monotonic()
                with self.lock:
                    self.free_at = due = max(self.free_at, now - 0.1) + len(piece) / self.bytes_per_second
                time.sleep(max(0, due - now))
                write(piece)

        request.wfile.write = trickle


class Counts:
    """Counts every request that is served, and the bytes that ranges ask for.

    `delay` gives the seconds for which a range waits, and `answer` may give a reply in place of the store's.
    `pace` may give a `Port` through which a range's bytes trickle.
    """

    def __init__(self):
        self.lock, self.requests, self.bytes, self.waiting, self.most_waiting = threading.Lock(), 0, 0, 0, 0
        self.delay, self.answer = lambda _request, _bytes: 0, lambda _request: None
        self.pace = lambda _request: None
        # The bytes of the requests of probes. Each lists a few keys and reads one byte.
        self.probes = []

    def __call__(self, request):
        if answer := self.answer(request):
            return answer
        first, last = map(int, re.findall(r"\d+", request.headers.get("Range", "1-0")))
        asked = last + 1 - first
        with self.lock:
            self.requests, self.bytes, self.waiting = self.requests + 1, self.bytes + asked, self.waiting + 1
            self.most_waiting = max(self.most_waiting, self.waiting)
            if (first, last) == (0, 0) or "max-keys=" in request.path:
                self.probes.append(asked)
        time.sleep(self.delay(request, asked) if asked else 0)
        with self.lock:
            self.waiting -= 1
        if asked > 1 and (port := self.pace(request)):
            port.carry(request)
        return None

    def clear(self):
        self.requests, self.bytes, self.probes = 0, 0, []


@contextlib.contextmanager
def counted_bucket(monkeypatch, objects):
    """Serves {key: bytes} as `s3://bucket`, and yields its counts."""
    monkeypatch.setattr(memory_bucket, "KEYS_A_PAGE", 1000)
    monkeypatch.setattr(memory_bucket.ThreadingHTTPServer, "request_queue_size", 1024)
    counts = Counts()
    with memory_bucket.bucket(monkeypatch, objects, interfere=counts):
        yield counts


def random_rows(seed, megabytes, row_bytes=ROW_BYTES):
    rng = random.Random(seed)
    return [rng.randbytes(row_bytes) for _ in range(int(megabytes * 1e6) // row_bytes)]


def tar_of(rows):
    with tarfile.open(fileobj=(shard := io.BytesIO()), mode="w") as tar:
        for number, row in enumerate(rows):
            entry = tarfile.TarInfo(f"{number}.bin")
            entry.size = len(row)
            tar.addfile(entry, io.BytesIO(row))
    return shard.getvalue()


def _table_of(rows):
    return pa.table({"a": rows, "number": range(len(rows)), "b": [row[:99] for row in rows]})


def _parquet_of(rows):
    pq.write_table(_table_of(rows), shard := io.BytesIO(), row_group_size=50)
    return shard.getvalue()


def _arrow_of(new_writer, rows):
    table = _table_of(rows)
    with new_writer(shard := io.BytesIO(), table.schema) as writer:
        writer.write_table(table, max_chunksize=50)
    return shard.getvalue()


def _lines_of(rows):
    return "\n".join(json.dumps({"text": row.hex()}) for row in rows).encode()


SHARD_OF = {
    "tar": tar_of,
    "tar.gz": lambda rows: gzip.compress(tar_of(rows), 1),
    "bin": b"".join,
    "parquet": _parquet_of,
    "feather": lambda rows: _arrow_of(pa.ipc.new_file, rows),
    "arrow": lambda rows: _arrow_of(pa.ipc.new_stream, rows),
    "jsonl": _lines_of,
    "jsonl.zst": lambda rows: pa.compress(_lines_of(rows), "zstd", asbytes=True),
}


def write_shards(folder, ending, megabytes):
    """Writes shards of about these sizes, and returns {name: bytes}. MDS cuts its own."""
    if ending == "mds":
        writer = streaming_library.load("format.mds").MDSWriter
        with writer(out=str(folder), columns={"a": "bytes"}, size_limit=int(max(megabytes) * 1e6)) as out:
            for row in random_rows(0, sum(megabytes)):
                out.write({"a": row})
    else:
        for number, size in enumerate(megabytes):
            (folder / f"{number}.{ending}").write_bytes(SHARD_OF[ending](random_rows(number, size)))
    return {path.name: path.read_bytes() for path in folder.iterdir()}
