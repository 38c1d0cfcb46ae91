"""docs/security.md bounds the memory that callers can hold at about 300 MB, and ARCHITECTURE.md says "every
queue is bounded".

With the worker's key, a hello to a relay (or to a sender, under peers and multicast) can have a "name" of 30
MB, which is kept for as long as the link is. 40 idle links hold 1.2 GB, and nothing stops more: the machine
with the master and the sender can be run out of memory.

Cause: crates/node/src/relay/mod.rs:133 and sender/worker_links.rs:96 never call Membership::check_name, as
the master does.
"""

import contextlib
import re
import socket
import ssl
import struct
import time
from pathlib import Path

from _rig import CONTROL, Job, Link, hello, judge, overhear, tls

NAME_BYTES = 100 if CONTROL else 30_000_000


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def case():
    with Job() as job:
        job.begin()
        with Link.to_master(job, "worker") as link:
            told = overhear(link.send(hello("w0-visitor")), ("Standing", "Relays"))
        host, port = told["Relays"][0]["address"].rsplit(":", 1)
        for number in range(40):
            stream = socket.create_connection((host, int(port)), 20)
            stream = job.enter_context(
                tls(job.keys / "worker", ssl.PROTOCOL_TLS_CLIENT).wrap_socket(
                    stream, server_hostname="relay.reshuffle.invalid"
                )
            )
            body = (
                bytes([0, job.version, *told["Standing"]["job"], 1])
                + varint(NAME_BYTES)
                + str(number).encode().ljust(NAME_BYTES, b"x")
            )
            with contextlib.suppress(OSError):
                stream.sendall(struct.pack("<I", len(body)) + body)
                stream.recv(100)
        time.sleep(2)
        megabytes = (
            int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{job.nodes['r0'].pid}/status").read_text())[1])
            // 1000
        )
        return megabytes < 600, f"with 40 idle callers the relay holds {megabytes} MB"


judge(case)
