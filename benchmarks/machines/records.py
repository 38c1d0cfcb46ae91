"""Brings each machine's record to the observer as it is written, so that a destroyed machine's survives.

A machine connects, says who it is in one line, and sends its record from the first byte. After a break it
does the same again. The observer says `start` once all machines have come, and `stop` at the end.
Before the start it may say `measure`, and wait for every machine's `bare` line.
"""

import contextlib
import json
import os
import socket
import threading
import time
import uuid

from tests.faults.trainer import Record

# A connection whose bytes go unanswered for this long is given up, rather than left to TCP's long back-off.
SILENCE_S = 10
RETRY_S = 0.5
FINISHED = "finished"


class SentRecord(Record):
    """A machine's record. It goes on from where a former life on the same disk left it."""

    def __init__(self, folder, job, machine, address, patience_s, is_durable):
        self._is_durable = is_durable
        self.is_new = not (earlier := next(folder.glob("*.jsonl"), None))
        super().__init__(earlier or folder / f"{machine}.{uuid.uuid4().hex}.jsonl")
        self._greeting, self._address = {"job": job, "machine": machine, "file": self.path.name}, address
        self.started, self.stopped, self._grown = threading.Event(), threading.Event(), threading.Event()
        self.measuring = threading.Event()
        self._sender = threading.Thread(target=self._keep_sending, args=[patience_s], daemon=True)

    def write(self, kind, **fields):
        if self.stopped.is_set():
            return
        if self._is_durable:
            super().write(kind, **fields)
        else:
            with self._lock, self.path.open("a") as file:
                file.write(json.dumps({"kind": kind, "t": time.time(), **fields}) + "\n")
        self._grown.set()

    def connect(self):
        self._sender.start()

    def await_delivery(self):
        """After `stopped`, returns once the observer has it all."""
        self._sender.join(3 * SILENCE_S)

    def _keep_sending(self, patience_s):
        """An observer that cannot be reached for so long is taken to have ended the run."""
        failures = 0
        while failures * RETRY_S < patience_s:
            with contextlib.suppress(OSError), socket.create_connection(self._address, SILENCE_S) as link:
                failures = 0
                link.settimeout(None)
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, SILENCE_S * 1000)
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                return self._send(link)
            failures += 1
            time.sleep(RETRY_S)
        self.stopped.set()
        self.measuring.set()
        self.started.set()

    def _send(self, link):
        link.sendall(json.dumps(self._greeting).encode() + b"\n")
        listener = threading.Thread(target=self._listen, args=[link], daemon=True)
        listener.start()
        with self.path.open("rb") as file:
            while not self.stopped.is_set():
                if not listener.is_alive():
                    raise ConnectionError("the observer has gone")
                self._grown.clear()
                link.sendall(file.read())
                self._grown.wait(1)
            link.sendall(file.read())
        link.shutdown(socket.SHUT_WR)
        listener.join()

    def _listen(self, link):
        with contextlib.suppress(OSError):
            for word in link.makefile("rb"):
                {b"measure\n": self.measuring, b"start\n": self.started, b"stop\n": self.stopped}[word].set()


class Collector:
    """The observer's end. It keeps a copy of each record in `folder`."""

    def __init__(self, folder, job, port):
        self._folder, self._job, self._lock = folder, job, threading.Lock()
        self._links, self._said = set(), b""
        self.arrived, self.measured, self.finished = set(), set(), set()
        """Machines that have connected, that have run their bare loops, and whose trainers have ended."""
        listener = socket.create_server(("", port), backlog=1024)
        threading.Thread(target=self._accept, args=[listener], daemon=True).start()

    def say(self, word):
        """Tells all machines, and any that connects later."""
        with self._lock:
            self._said += word + b"\n"
            for link in self._links:
                with contextlib.suppress(OSError):
                    link.sendall(word + b"\n")

    def await_records(self):
        """After `stop`, returns once every machine that is still there has sent all of its record."""
        deadline = time.monotonic() + 3 * SILENCE_S
        while self._links and time.monotonic() < deadline:
            time.sleep(0.1)

    def _accept(self, listener):
        while True:
            threading.Thread(target=self._collect, args=[listener.accept()[0]], daemon=True).start()

    def _collect(self, link):
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, SILENCE_S * 1000)
        with contextlib.suppress(OSError, ValueError), link, link.makefile("rb") as lines:
            greeting = json.loads(lines.readline())
            if greeting["job"] != self._job:
                return
            with self._lock:
                link.sendall(self._said)
                self._links.add(link)
            try:
                self.arrived.add(greeting["machine"])
                self._copy(lines, greeting)
            finally:
                with self._lock:
                    self._links.remove(link)

    def _copy(self, lines, greeting):
        # Not truncated: a later connection brings the same bytes again, and may break before it has.
        path = self._folder / os.path.basename(greeting["file"])
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644), "wb", buffering=0) as file:
            for line in lines:
                file.write(line)
                for kind, machines in [("bare", self.measured), (FINISHED, self.finished)]:
                    if line.startswith(f'{{"kind": "{kind}"'.encode()):
                        machines.add(greeting["machine"])
