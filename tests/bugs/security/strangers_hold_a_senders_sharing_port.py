"""Callers with no key hold a sender's threads and descriptors on the port where senders answer each other.

Promise: docs/security.md, "What a stranger cannot do": "hold a node's memory or descriptors: a caller has
5 s and 16 KiB to prove itself, and of more than 1,024 such callers the oldest is dropped".

Seen: 1,200 callers with no key begin a TLS record at --answer-at, and add one byte every 4 s. After 25 s
all are still connected, each with a thread and two descriptors of the sender's. A byte every 9 s keeps one
for 30 hours. Nothing is dropped up to 8,192 callers, and from then on it is the newest, so the job's own
senders. `run --senders N` opens that port on all addresses.

Cause: crates/corpus/src/sharing/server.rs (accept) gives each caller a thread before the handshake, and
link.rs (Link::accept, prepare) times each read, not the handshake. The bounds of
crates/shell/src/bounds/handshakes.rs are not used there.

Control: the same callers go to the same sender's port for workers, which drops them all.
"""

import contextlib
import os
import resource
import socket
import time

from _rig import CONTROL, Job, Link, free_port, hello, judge, of_process, overhear

CALLERS, SECONDS = 1200, 24


def is_open(caller):
    try:
        return bool(caller.recv(100, socket.MSG_DONTWAIT)) and is_open(caller)
    except OSError as error:
        return isinstance(error, BlockingIOError)


def case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    address = f"127.0.0.1:{free_port()}"
    with Job(transport="peers", sender_flags=("--senders-at", address, "--answer-at", address)) as job:
        job.begin()
        if CONTROL:
            with Link.to_master(job, "worker") as link:
                address = overhear(link.send(hello("visitor")), ["Relays"])["Relays"][0]["address"]
        sender = job.nodes["s0"]

        def usage():
            return f"{of_process(sender, 'Threads')} threads and {len(os.listdir(f'/proc/{sender.pid}/fd'))} descriptors"

        before, callers = usage(), []
        for _ in range(CALLERS):
            callers.append(
                job.enter_context(socket.create_connection(("127.0.0.1", int(address.rsplit(":")[1]))))
            )
            callers[-1].sendall(b"\x16\x03\x01\x2e\x00")
        for _ in range(SECONDS // 4):
            time.sleep(4)
            for caller in callers:
                with contextlib.suppress(OSError):
                    caller.sendall(b"\x01")
        time.sleep(1)
        held = sum(map(is_open, callers))
        return (
            not held,
            f"{held} of {CALLERS} callers with no key are connected after {SECONDS + 1} s; the sender went from {before} to {usage()}",
        )


judge(case)
