"""Stands between a real worker and the masters, and falsifies what its first message says of the past.

Towards the masters it has only the worker's key. It knows how messages are framed, and none of their layout.
Its one argument is JSON: see `Job.lie`.
"""

import asyncio
import contextlib
import json
import random
import ssl
import struct
import sys
import zlib
from pathlib import Path

import msgpack

me = json.loads(sys.argv[1])


def tls(role, protocol):
    context, part = ssl.SSLContext(protocol), Path(me["keys"]) / role
    context.load_verify_locations(part / "ca.pem")
    context.load_cert_chain(part / "node.pem", part / "node.key")
    context.verify_mode = ssl.CERT_REQUIRED
    return context


def falsified(value, rng, key=None):
    if isinstance(value, dict):
        return {name: falsified(inner, rng, name) for name, inner in value.items()}
    if key == "members" and isinstance(value, list) and rng.random() < 0.7:
        return sorted(rng.sample(me["names"], rng.randint(1, len(me["names"]))))
    if key in ("term", "term_seen", "serial", "epoch", "version") and rng.random() < 0.7:
        return value + rng.choice([1, 1, 2, 1000]) if type(value) is int else value
    return [falsified(inner, rng) for inner in value] if isinstance(value, list) else value


async def pump(reader, writer, lies):
    with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
        while True:
            body = await reader.readexactly(struct.unpack("<I", await reader.readexactly(4))[0])
            if lies and b"Hello" in body[:10]:
                hello = msgpack.unpackb(body[2:-4], strict_map_key=False)
                lie = falsified(hello, random.Random(me["seed"]))
                body = body[:2] + msgpack.packb(lie)
                body += struct.pack("<I", zlib.crc32(body))
                print(f"lied: {lie}", flush=True)
            writer.write(struct.pack("<I", len(body)) + body)
            await writer.drain()


async def serve(port, master):
    async def relay(from_worker, to_worker):
        with contextlib.suppress(OSError), contextlib.closing(to_worker):
            context, name = tls("worker", ssl.PROTOCOL_TLS_CLIENT), "master.reshuffle.invalid"
            from_master, to_master = await asyncio.open_connection(
                master, 7400, ssl=context, server_hostname=name
            )
            await asyncio.gather(pump(from_worker, to_master, True), pump(from_master, to_worker, False))

    server = await asyncio.start_server(relay, port=port, ssl=tls("master", ssl.PROTOCOL_TLS_SERVER))
    await server.serve_forever()


async def main():
    await asyncio.gather(*(serve(7500 + i, master) for i, master in enumerate(me["masters"])))


asyncio.run(main())
