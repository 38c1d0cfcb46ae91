"""An S3 bucket with an object for each sample of a `synthetic:` corpus, made as it is asked for.

It needs no disk, so any number of machines can stand in for one store. To make its manifest:

    python -m benchmarks.machines.bucket synthetic:samples=3000,size=1000000 127.0.0.1 9000 &
    AWS_ENDPOINT_URL=http://127.0.0.1:9000 AWS_SKIP_SIGNATURE=true \\
        reshuffle index s3://corpus --no-staging --manifest FILE
"""

import asyncio
import contextlib
import multiprocessing
import os
import re
import socket
import sys
from urllib.parse import parse_qsl, urlsplit

import numpy

from .listing import contents, log_normal_size, synthetic_settings

URL = "s3://corpus"
FIRST_BYTE_AFTER_S = 0.03
KEYS_A_PAGE = 1000
MOST_PROCESSES = 4
# A store has many ports, and this has one. Hundreds of answers at once would overflow its queue.
ANSWERS_A_PROCESS = 2
UNDER_WAY_BYTES = 256 << 10
MODIFIED = "Wed, 01 Jan 2025 00:00:00 GMT"

Reply = tuple[int, dict[str, object], bytes | memoryview]


class Bucket:
    def __init__(self, corpus: str) -> None:
        self._samples, self._mean_bytes, self._sigma, self._seed = synthetic_settings(corpus)
        self._turns = asyncio.Semaphore(ANSWERS_A_PROCESS)
        self._keys = sorted(map(str, range(self._samples)))

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, UNDER_WAY_BYTES)
        with contextlib.closing(writer), contextlib.suppress(EOFError, OSError):
            while True:
                head = (await reader.readuntil(b"\r\n\r\n")).decode()
                await asyncio.sleep(FIRST_BYTE_AFTER_S)
                async with self._turns:
                    status, headers, body = self._answer(head)
                    lines = {"Content-Length": len(body), **headers}.items()
                    text = "".join(f"{name}: {value}\r\n" for name, value in lines)
                    writer.write(f"HTTP/1.1 {status} -\r\n{text}\r\n".encode())
                    writer.write(b"" if head.startswith("HEAD") else body)
                    await writer.drain()

    def _answer(self, head: str) -> Reply:
        url = urlsplit(head.split(" ", 2)[1])
        key = url.path.strip("/").partition("/")[2]
        if not key:
            return 200, {}, self._page(dict(parse_qsl(url.query))).encode()
        if not (key.isdigit() and key == str(int(key)) and int(key) < self._samples):
            return 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"
        size = self._size(int(key))
        headers: dict[str, object] = {"ETag": f'"{key}"', "Last-Modified": MODIFIED}
        body = contents(self._seed, numpy.array([int(key)], "<u8"), size)[0].data
        if wanted := re.search(r"(?im)^range: bytes=(\d+)-(\d*)", head):
            start, end = int(wanted[1]), min(int(wanted[2] or size) + 1, size)
            return 206, headers | {"Content-Range": f"bytes {start}-{end - 1}/{size}"}, body[start:end]
        return 200, headers, body

    def _page(self, query: dict[str, str]) -> str:
        start = int(query.get("continuation-token", 0))
        end = min(start + KEYS_A_PAGE, self._samples)
        objects = "".join(
            f'<Contents><Key>{key}</Key><Size>{self._size(int(key))}</Size><ETag>"{key}"</ETag>'
            "<LastModified>2025-01-01T00:00:00Z</LastModified></Contents>"
            for key in self._keys[start:end]
            if key.startswith(query.get("prefix", ""))
        )
        more = f"<NextContinuationToken>{end}</NextContinuationToken>" if end < self._samples else ""
        return f"<ListBucketResult>{objects}{more}</ListBucketResult>"

    def _size(self, number: int) -> int:
        return log_normal_size(self._mean_bytes, self._sigma, (number + 0.5) / self._samples)


def listen(corpus: str, host: str, port: int) -> None:
    async def serve() -> None:
        server = await asyncio.start_server(Bucket(corpus).serve, host, port, backlog=4096, reuse_port=True)
        await server.serve_forever()

    asyncio.run(serve())


def main(corpus: str, host: str, port: str) -> None:
    for _ in range(min(len(os.sched_getaffinity(0)), MOST_PROCESSES) - 1):
        multiprocessing.Process(target=listen, args=[corpus, host, int(port)], daemon=True).start()
    listen(corpus, host, int(port))


if __name__ == "__main__":
    main(*sys.argv[1:])
