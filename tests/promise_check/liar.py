"""Stands between a real worker and the masters, and falsifies what its hello and its record say of the past.

Towards the masters it has only the worker's key. It knows how messages are framed, little of their layout.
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


def falsified(value, key=None):
    """A field always gets the same lie, or none, so that the record is the one that the hello has named."""
    step = random.Random(me["seed"]).choice([1, 1, 2, 1000])
    if isinstance(value, dict):
        return {name: falsified(inner, name) for name, inner in value.items()}
    key = "members" if key == "workers" else key  # the roster's entries
    rng = random.Random(f"{me['seed']} {key}")
    if key in ("members", "number", "Set", "term", "serial", "epoch", "version") and rng.random() > 0.7:
        return value
    if key == "members" and isinstance(value, list):
        return [[name, {}] for name in sorted(rng.sample(me["names"], rng.randint(1, len(me["names"]))))]
    if key in ("promised", "number") and isinstance(value, list):
        return [*value[:2], value[2] + step, *value[3:]]
    if key == "Set":
        return [value[0] + step, *map(falsified, value[1:])]
    if key in ("term", "term_seen", "serial", "epoch", "version") and type(value) is int:
        return value + step
    return list(map(falsified, value)) if isinstance(value, list) else value


async def pump(reader, writer, lies):
    with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
        while True:
            body = await reader.readexactly(struct.unpack("<I", await reader.readexactly(4))[0])
            if lies and (b"Hello" in body[:10] or b"Record" in body[:20]):
                truth = msgpack.unpackb(body[2:-4], strict_map_key=False)
                lie = falsified(truth)
                body = body[:2] + msgpack.packb(lie)
                body += struct.pack("<I", zlib.crc32(body))
                print(f"{'lied' if lie != truth else 'told'}: {lie}", flush=True)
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
