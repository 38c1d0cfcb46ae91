"""A small job with credentials on real processes, and a caller that speaks the control protocol with one
role's key.
"""

import contextlib
import functools
import json
import os
import random
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def judge(case):
    """`case` returns (is_correct, what was seen)."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the nodes are ended then too
    try:
        is_correct, seen = case()
    except BaseException as error:
        traceback.print_exc()
        print(f"could not judge: {error!r}")
        sys.exit(2)
    print(("correct: " if is_correct else "BUG: ") + seen)
    sys.exit(0 if is_correct else 1)


CONTROL = "--control" in sys.argv  # the same run without the trigger


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (outcome := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return outcome


class Site(contextlib.ExitStack):
    """A temporary folder with a corpus and credentials, and processes that end with it."""

    def __init__(self, samples=240, size=3000):
        super().__init__()
        self.root = Path(self.enter_context(tempfile.TemporaryDirectory())).resolve()
        self.env = {key: value for key, value in os.environ.items() if not key.startswith("RESHUFFLE_")}
        self.env["XDG_CACHE_HOME"] = str(self.root / "cache")
        self.corpus, self.keys, self.samples = self.root / "corpus", self.root / "keys", samples
        self.corpus.mkdir()
        for i in range(samples):
            (self.corpus / f"{i:04}").write_bytes(random.Random(i).randbytes(size))
        self.run("credentials", self.keys).check_returncode()

    def run(self, *argv, timeout=60, **options):
        argv = ["reshuffle", *map(str, argv)]
        return subprocess.run(argv, env=self.env, capture_output=True, text=True, timeout=timeout, **options)

    def spawn(self, log, *argv, program="reshuffle", **options):
        with open(self.root / f"{log}.err", "ab") as out:
            options = {"env": self.env, "stdin": subprocess.DEVNULL, "stdout": out, "stderr": out} | options
            process = subprocess.Popen([program, *map(str, argv)], start_new_session=True, **options)
        self.callback(stop, process)
        return process

    def log(self, name):
        return (self.root / f"{name}.err").read_text(errors="replace")


def stop(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


class Job(Site):
    """A master, a sender, a relay if need be, and workers w0, w1 and so on. Each has only its own part."""

    def __init__(self, workers=3, transport="relay", masters=1, **master_options):
        super().__init__()
        self.names, self.transport, self.nodes = [f"w{i}" for i in range(workers)], transport, {}
        self.ports, self.version = [free_port() for _ in range(masters)], None
        self.master(**master_options)
        if transport == "relay":
            self.node("relay", "r0")
        self.node("sender", "s0", "--corpus", self.corpus, "--manifest", self.root / "manifest")
        for name in self.names:
            self.worker(name)

    def node(self, role, name, *flags, **options):
        if role != "master":
            flags += ("--master", ",".join(f"127.0.0.1:{port}" for port in self.ports))
        self.nodes[name] = self.spawn(
            name, role, "--name", name, "--credentials", self.keys / role, *flags, **options
        )

    def master(self, name="m0", at=0, **options):
        self.node(
            "master",
            name,
            "--dir",
            self.root / name,
            "--listen",
            f"127.0.0.1:{self.ports[at]}",
            "--metrics",
            "127.0.0.1:0",
            "--corpus",
            self.corpus,
            "--manifest",
            self.root / "manifest",
            "--workers",
            len(self.names),
            "--transport",
            self.transport,
            **options,
        )

    def worker(self, name):
        self.node("worker", name, "--dir", self.root / name)

    def epoch(self, number, timeout=20, names=None):
        """For each worker, (members, keys) with every sample read, or the error."""
        import reshuffle

        def ask(name):
            try:
                part = reshuffle.connect(self.root / name / "worker.sock").epoch(
                    number, timeout, progress=False
                )
                assert all(part[i] == (self.corpus / key).read_bytes() for i, key in enumerate(part.keys))
                return list(part.members), list(part.keys)
            except reshuffle.Error as error:
                return error

        names = names or self.names
        with ThreadPoolExecutor(len(names)) as pool:
            return dict(zip(names, pool.map(ask, names), strict=False))

    def verdict(self, parts):
        """Whether these are right and whole slices of the first members, and a line on them."""
        errors = [part for part in parts.values() if isinstance(part, Exception)]
        if errors:
            return (
                False,
                f"{len(errors)} of {len(parts)} trainers got {type(errors[0]).__name__}: {errors[0]}",
            )
        keys, members = [key for _, keys in parts.values() for key in keys], next(iter(parts.values()))[0]
        is_whole = len(set(keys)) == len(keys) == self.samples and members == self.names
        return (
            is_whole,
            f"the trainers got {len(set(keys))} of {self.samples} samples, with members {','.join(members)}",
        )

    def begin(self):
        is_whole, line = self.verdict(self.epoch(0, 60))
        assert is_whole, line

    def lie_once(self, name, forge):
        """With the worker's key, listens to the master under this name, and then says the hello that `forge`
        makes of what it heard. A member's real worker is stopped meanwhile, as its own machine could do.
        """
        if name in self.names:
            stop(self.nodes[name])
            time.sleep(0.5)
        with Link.to_master(self, "worker") as link:
            told = overhear(link.send(hello(name)))
        time.sleep(0.5)
        if {"Standing", "Welcome", "Direct"} <= set(told):
            with Link.to_master(self, "worker") as link:
                link.send(forge(told))
                time.sleep(2)
        else:
            assert name not in self.names, "the master did not answer a member's hello"
        if name in self.names:
            self.worker(name)
        time.sleep(3)

    def status(self, at=0):
        return json.loads(
            self.run("status", f"127.0.0.1:{self.ports[at]}", "--json", "--credentials", self.keys).stdout
        )


@functools.cache
def tls(part, protocol):
    context = ssl.SSLContext(protocol)
    context.load_verify_locations(part / "ca.pem")
    context.load_cert_chain(part / "node.pem", part / "node.key")
    context.verify_mode = ssl.CERT_REQUIRED
    return context


class Link(contextlib.AbstractContextManager):
    """Messages are a length, a zero, the protocol's version and MessagePack."""

    def __init__(self, stream, version):
        self.stream, self.version, self.file = stream, version, stream.makefile("rb")

    @classmethod
    def to_master(cls, job, role):
        def dial():
            stream = socket.create_connection(("127.0.0.1", job.ports[0]), 10)
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return context.wrap_socket(stream, server_hostname="master.reshuffle.invalid")

        context = tls(job.keys / role, ssl.PROTOCOL_TLS_CLIENT)
        if job.version is None:
            with cls(dial(), 0) as probe:  # any answer names the master's version
                probe.send("AskStatus").receive()
                job.version = probe.version
        return cls(dial(), job.version)

    def send(self, *messages):
        import msgpack

        bodies = [bytes([0, self.version]) + msgpack.packb(message) for message in messages]
        with contextlib.suppress(OSError):
            self.stream.sendall(b"".join(struct.pack("<I", len(body)) + body for body in bodies))
        return self

    def receive(self):
        """The next message, or None once the link is closed."""
        import msgpack

        try:
            body = self.file.read(struct.unpack("<I", self.file.read(4))[0])
        except (OSError, struct.error):
            return None
        self.version = body[1]
        return msgpack.unpackb(body[2:], strict_map_key=False)

    def __exit__(self, *_):
        self.file.close()
        self.stream.close()


def hello(name, term=0, remembered=None, accepted=None, promised=None):
    """A worker's first message."""
    role = {"Worker": {"disk": "JobSpare", "remembered": remembered, "launch": None}}
    voter = {
        "promised": promised or {"term": 0, "master": 0},
        "accepted": accepted,
        "is_caught_up": False,
        "knows_other_masters": False,
    }
    return {
        "Hello": {
            "term_seen": term,
            "name": name,
            "incarnation": random.getrandbits(32),
            "role": role,
            "voter": voter,
        }
    }


def report(**fields):
    """A worker's heartbeat."""
    return {
        "Worker": {
            "release_serial": 0,
            "roster_version": 0,
            "asked_ago": {"secs": 0, "nanos": 0},
            "has_waiting_trainer": False,
            "store_identity": 0,
            "disk_used_bytes": 0,
            "damaged_samples": 0,
            "is_blocked": False,
        }
        | fields
    }


def overhear(link, kinds=("Standing", "Welcome", "Direct")):
    """What the master tells a worker that has said hello: the first order of each kind. Lacks those that do
    not come.
    """
    told, deadline = {}, time.monotonic() + 8
    while not set(kinds) <= set(told) and time.monotonic() < deadline and (message := link.receive()):
        if isinstance(message["order"], dict):
            told = message["order"] | told
    return told
