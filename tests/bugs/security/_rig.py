"""A small job with credentials on real processes, and a caller that speaks the control protocol with one
role's key."""

import contextlib
import functools
import json
import os
import random
import shutil  # noqa: F401
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import zlib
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
        self.env = {
            key: value
            for key, value in os.environ.items()
            if key == "RESHUFFLE_ON_DISKS_ONLY" or not key.startswith("RESHUFFLE_")
        }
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
    """A master, a sender, a relay if need be, and the workers w0, w1 and so on. Each has only its own part."""

    def __init__(
        self, workers=3, transport="relay", masters=1, flags=(), sender_flags=(), absent=(), keys=None
    ):
        super().__init__()
        self.flags, self.keys = flags, keys or self.keys
        self.names, self.transport, self.nodes = [f"w{i}" for i in range(workers)], transport, {}
        self.ports, self.version = [free_port() for _ in range(masters)], None
        self.master()
        if transport == "relay":
            self.node("relay", "r0")
        self.node(
            "sender", "s0", "--corpus", self.corpus, "--manifest", self.root / "manifest", *sender_flags
        )
        for name in sorted(set(self.names) - set(absent)):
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
            *self.flags,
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
    """Messages are a length, a zero, the protocol's version, MessagePack and a CRC-32."""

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
        bodies = [body + struct.pack("<I", zlib.crc32(body)) for body in bodies]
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
        return msgpack.unpackb(body[2:-4], strict_map_key=False)

    def __exit__(self, *_):
        self.file.close()
        self.stream.close()


def hello(name, term=0, promised=(0,) * 5, record=None, **info):
    """A worker's first message. `record` is the whole record that it claims to hold, of which a hello has only the label."""
    label = None
    if record:
        (run, job_name, spec), job_id = record["job"], record["id"]
        key = {"id": job_id} | {field: spec[field] for field in ("seed", "scheme", "spare", "corpus")}
        label = {
            "name": job_name,
            "job": key,
            "run": run,
            "number": record["number"],
            "is_committed": record["is_committed"],
        }
    info = {
        "disk": "JobSpare",
        "launch": None,
        "folder_secret": random.getrandbits(64),
        "masters": [],
        "dialled": 0,
        "holder": {"promised": promised, "record": label},
        "was_turned_away": False,
        "course": {"serial": 0, "term": 0, "goal": 0, "jump": None, "is_filling": False},
    } | info
    return {
        "Hello": {
            "job": None,
            "term_seen": term,
            "name": name,
            "incarnation": random.getrandbits(32),
            "role": {"Worker": info},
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
    """What the master tells a worker that has said hello: the first order of each kind. Lacks those that do not come."""
    told, deadline = {}, time.monotonic() + 8
    while not set(kinds) <= set(told) and time.monotonic() < deadline and (message := link.receive()):
        if isinstance(message["order"], dict):
            told = message["order"] | told
    return told


def act_as_a_ready_worker(link, **fields):
    """After a hello: votes in every ballot, and says that it holds and asks for whatever the job works towards."""
    state, saved, held = {"release_serial": 0, "roster_version": 0}, {}, None
    while message := link.receive():
        kind, content = (
            next(iter(message["order"].items())) if isinstance(message["order"], dict) else (None, None)
        )
        if kind == "Ballot" and "Ask" in content:
            link.send({"Vote": {"Promised": {"ballot": content["Ask"][1], "record": held}}})
        if record := (kind == "Direct" and content["record"]) or (
            kind == "Ballot" and "Propose" in content and content["Propose"]
        ):
            held = record["number"]
            if "Set" in record.get("release", ()):
                saved["release_serial"] = record["release"]["Set"][0]
            if "roster" in record:
                saved["roster_version"] = record["roster"]["version"]
            if kind == "Ballot":
                link.send({"Vote": {"Saved": held}})
            else:
                state |= saved
        if goal := kind == "Direct" and content["goal"]:
            state |= {
                "asking": goal["epoch"],
                "progress": {
                    "goal": goal["id"],
                    "segment_limit": 1024,
                    "held_samples": 1,
                    "slice_samples": 1,
                    "ready": 0,
                    "missed_much": False,
                    "set_back": False,
                },
            }
        link.send(report(**state | fields))


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def of_process(process, field):
    """A number from /proc/PID/status."""
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field + ":"))


def is_free(port):
    with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
        return True


OTHER_USER = {"user": 65534, "group": 65534, "extra_groups": []}  # for subprocess, which then needs root
