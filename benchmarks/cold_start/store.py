"""An S3 store as slow as a real one, which counts what it serves. Each folder under its root is a bucket."""

import asyncio
import contextlib
import json
import re
import sys
import time
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit

DELAY_S = 0.03
CONNECTION_BYTES_PER_S = 80e6
REQUESTS_PER_S = 5500
BURST_S = 0.1
PIECE_BYTES = 1 << 20
MODIFIED = "Wed, 01 Jan 2025 00:00:00 GMT"
# A request for this path returns the counts, and clears them.
COUNTS = "/counts"


class Store:
    def __init__(self, root: Path) -> None:
        self.root, self.busy_until = root, 0.0
        self.clear()

    def clear(self) -> None:
        self.requests = self.bytes = 0
        self.first_byte_at = self.last_byte_at = 0.0

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(EOFError, OSError, RuntimeError):
            while True:
                head = (await reader.readuntil(b"\r\n\r\n")).decode()
                await self.answer(head, writer)

    async def answer(self, head: str, writer: asyncio.StreamWriter) -> None:
        method, target, _ = head.split(" ", 2)
        url = urlsplit(target)

        def reply(status: int, body: str = "", **headers: object) -> None:
            lines = {"Content_Length": len(body), **headers}.items()
            text = "".join(f"{name.replace('_', '-')}: {value}\r\n" for name, value in lines)
            writer.write(f"HTTP/1.1 {status} -\r\n{text}\r\n{body * (method != 'HEAD')}".encode())

        if url.path == COUNTS:
            names = ["requests", "bytes", "first_byte_at", "last_byte_at"]
            reply(200, json.dumps({name: getattr(self, name) for name in names}))
            return self.clear()
        self.requests += 1
        await asyncio.sleep(DELAY_S)
        if self.busy_until > time.monotonic() + BURST_S:
            return reply(503, "<Error><Code>SlowDown</Code></Error>")
        self.busy_until = max(self.busy_until, time.monotonic()) + 1 / REQUESTS_PER_S
        path = self.root / unquote(url.path).strip("/")
        if path.is_dir():
            return reply(200, listing(path, dict(parse_qsl(url.query)).get("prefix", "")))
        if not path.is_file():
            return reply(404, "<Error><Code>NoSuchKey</Code></Error>")
        size = path.stat().st_size
        status, start, end, headers = 200, 0, size, {"ETag": f'"{size}"', "Last_Modified": MODIFIED}
        if wanted := re.search(r"(?im)^range: bytes=(\d+)-(\d*)", head):
            status, start, end = 206, int(wanted[1]), min(int(wanted[2] or size) + 1, size)
            headers["Content_Range"] = f"bytes {start}-{end - 1}/{size}"
        if path.suffix == ".json":
            # Streaming forks after it has read its index, and its processes would share this connection.
            headers["Connection"] = "close"
        reply(status, Content_Length=end - start, **headers)
        if method == "GET":
            await self.send(path, range(start, end, PIECE_BYTES), writer)

    async def send(self, path: Path, pieces: range, writer: asyncio.StreamWriter) -> None:
        due = time.monotonic()
        with path.open("rb") as file:
            for offset in pieces:
                count = min(PIECE_BYTES, pieces.stop - offset)
                due += count / CONNECTION_BYTES_PER_S
                await asyncio.sleep(max(0, due - time.monotonic()))
                sent = await asyncio.get_running_loop().sendfile(writer.transport, file, offset, count)
                self.bytes += sent
                # A machine's probe reads one byte.
                if sent > 1:
                    self.first_byte_at, self.last_byte_at = self.first_byte_at or time.time(), time.time()


def listing(bucket: Path, prefix: str) -> str:
    objects = "".join(
        f'<Contents><Key>{path.name}</Key><Size>{(size := path.stat().st_size)}</Size><ETag>"{size}"</ETag>'
        "<LastModified>2025-01-01T00:00:00Z</LastModified></Contents>"
        for path in sorted(bucket.iterdir())
        if path.name.startswith(prefix)
    )
    return f"<ListBucketResult><IsTruncated>false</IsTruncated>{objects}</ListBucketResult>"


async def main(root: str, host: str, port: str) -> None:
    server = await asyncio.start_server(Store(Path(root)).serve, host, int(port), backlog=4096)
    print("listening", flush=True)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
