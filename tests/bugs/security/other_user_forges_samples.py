"""Promise 2: "A trainer never reads bytes that fail their hash"; README: each slice is "verified". Its
`reshuffle run --corpus C -- python train.py` has no credentials, so another user of the machine can join as a
sender. Blocks bring their own hashes, and the trainer is given his bytes with no error. With `torch.load` or
a pickle as the transform, that runs his code. Needs root.

Cause: crates/shell/src/security/mod.rs:76-84: Security::Loopback lets in any caller, of whichever user, in
any role.
"""

import contextlib
import multiprocessing
import os
import socket
import struct
import sys
import threading
import time

import blake3  # all at the start, since the other user may be unable to read them
import msgpack  # noqa: F401
import xxhash

from _rig import CONTROL, OTHER_USER, Launches, Link, judge, wait_until

SIZE = 3000
TRAIN = """import reshuffle, time
print('starting', flush=True); time.sleep(4)
part = reshuffle.connect().epoch(0, 40, progress=False)
print('forged:', sum(part[i].startswith(b'forged') for i in range(len(part))), 'of', len(part))"""


def frame(sample):
    payload = b"forged".ljust(SIZE)
    block = bytes([0, sample]) + blake3.blake3(payload).digest() + b"\x02x" + payload
    rest = struct.pack("<H", 0x8000 + len(block)) + block
    return b"\x01" + struct.pack("<I", xxhash.xxh3_64_intdigest(rest) & 0xFFFFFFFF) + rest


def feed(listener):
    messages = [b"\x01\x00", b"\x00" + b"".join(map(frame, range(100)))]
    while True:
        with listener.accept()[0] as worker, contextlib.suppress(OSError):
            while True:
                worker.sendall(b"".join(struct.pack("<I", len(body)) + body for body in messages))
                time.sleep(0.05)


def forge(port):
    socket.getaddrinfo("127.0.0.1", port)  # loads a codec
    os.setgid(OTHER_USER["group"])
    os.setuid(OTHER_USER["user"])

    def dial(version):
        return Link(socket.create_connection(("127.0.0.1", port)), version)

    (probe := dial(0)).send("AskStatus").receive()
    answer = dial(probe.version or 0).send("AskStatus").receive()
    if answer and "Status" in answer["order"]:
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=feed, args=(listener,), daemon=True).start()
        role = {"Sender": {"corpus": answer["order"]["Status"]["spec"]["corpus"]}}
        voter = {"promised": {"term": 0, "master": 0}, "is_caught_up": False, "knows_other_masters": False}
        link = dial(probe.version).send(
            {"Hello": {"term_seen": 0, "name": "s9", "incarnation": 9, "role": role, "voter": voter}}
        )
        for _ in range(50):
            link.send(
                {
                    "Sender": {
                        "reaches_a_relay": True,
                        "address": f"127.0.0.1:{listener.getsockname()[1]}",
                        "is_blocked": False,
                    }
                }
            )
            time.sleep(0.2)


def case():
    with Launches() as site:
        run = site.spawn(
            "run",
            "run",
            "--corpus",
            site.corpus,
            "--dir",
            site.root / "disk",
            "--port",
            site.port,
            "--metrics",
            "127.0.0.1:0",
            "--rate",
            "2Mbit",
            *(["--credentials", site.keys] if CONTROL else []),
            "--",
            sys.executable,
            "-c",
            TRAIN,
        )
        assert wait_until(lambda: "starting" in site.log("run"), 40), site.log("run")
        (other := multiprocessing.get_context("fork").Process(target=forge, args=(site.port,))).start()
        site.callback(other.kill)
        assert run.wait(60) == 0, site.log("run")
        other.join(20)
        assert other.exitcode == 0
        line = next(line for line in site.log("run").splitlines() if line.startswith("forged:"))
        return line.startswith("forged: 0 "), f"the trainer read with no error; {line}"


judge(case)
