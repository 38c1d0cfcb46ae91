"""A job of real processes on loopback, for the cases in this folder."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reshuffle


def address():
    while True:
        port = random.SystemRandom().randrange(10_000, 32_000)
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return f"127.0.0.1:{port}"


def wait_for(condition, seconds):
    """The condition's first true value, or else its last."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.02)
    return value


class Job(contextlib.ExitStack):
    """Workers are w0, w1 and so on, each with a folder of its name under `root`."""

    def __init__(self):
        super().__init__()
        self.root = Path(self.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        self.corpus, self.samples, self.nodes, self.folders = self.root / "corpus", {}, {}, {}
        self.corpus.mkdir()
        self.address = address()

    def write_corpus(self, sizes, key="{:06}".format):
        for number, size in enumerate(sizes):
            self.samples[key(number)] = random.Random(number).randbytes(size)
            (self.corpus / key(number)).write_bytes(self.samples[key(number)])

    def begin(self, workers, *flags, selection=(), worker_flags=(), start_workers=True):
        self.names = [f"w{number}" for number in range(workers)]
        corpus = ["--corpus", self.corpus, "--manifest", self.root / "manifest", *selection]
        subprocess.run(
            self._argv("index", *corpus[1:]), check=True, capture_output=True, env=self._environment()
        )
        own = [
            "--dir",
            self.root / "m0",
            "--listen",
            self.address,
            "--metrics",
            address(),
            "--workers",
            workers,
        ]
        self.start("master", "m0", *own, *corpus, *flags)
        if "peers" not in flags:
            self.start("relay", "r0")
        self.start("sender", "s0", *corpus)
        for name in self.names if start_workers else ():
            self.worker(name, *worker_flags)

    def start(self, role, name, *flags, environment=None):
        flags += ("--master", self.address) * (role != "master")
        with (self.root / f"{name}.log").open("ab") as log:
            argv = self._argv(role, "--name", name, *flags)
            node = subprocess.Popen(
                argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self._environment(environment)
            )
        self.nodes[name] = node
        self.callback(lambda: (node.kill(), node.wait()))

    def worker(self, name, *flags, environment=None):
        self.start("worker", name, "--dir", self.folder(name), *flags, environment=environment)

    def kill(self, name):
        self.nodes[name].kill()
        self.nodes[name].wait()

    def folder(self, name):
        return self.folders.get(name, self.root / name)

    def connect(self, name, **options):
        return reshuffle.connect(self.folder(name) / "worker.sock", **options)

    def epoch(self, epoch, timeout=30, names=None, **options):
        """{worker: slice}. Raises the first trainer's error."""
        names = names or self.names
        with ThreadPoolExecutor(len(names)) as pool:

            def ask(name):
                return self.connect(name).epoch(epoch, timeout, progress=False, **options)

            return dict(zip(names, pool.map(ask, names), strict=False))

    def is_right(self, part):
        return all(self.samples[key] == sample for key, sample in zip(part.keys, part, strict=False))

    def command(self, verb, *arguments):
        return subprocess.check_output(self._argv(verb, self.address, *arguments), text=True, timeout=30)

    def status(self):
        return json.loads(self.command("status", "--json"))

    def worker_status(self, name):
        return next((worker for worker in self.status()["workers"] if worker["name"] == name), {})

    def log(self, name):
        return (self.root / f"{name}.log").read_text(errors="replace")

    def _argv(self, *words):
        return ["reshuffle", *map(str, words)]

    def _environment(self, more=None):
        return os.environ | {"XDG_CACHE_HOME": str(self.root / "cache")} | (more or {})


def run(case):
    """`case(job)` returns (whether all was correct, what was seen)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with Job() as job:
            is_correct, seen = case(job)
    except Exception as error:
        traceback.print_exc()
        print(f"could not judge: {error!r}", flush=True)
        os._exit(2)
    print(("correct: " if is_correct else "BUG: ") + seen, flush=True)
    os._exit(0 if is_correct else 1)
