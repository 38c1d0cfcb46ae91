"""What the cases share: a temporary folder with its own cache, and a real job on it."""

import contextlib
import importlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import types
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reshuffle


class Refused(Exception):
    """The job ended with an error before it was up. The text is its log."""


class Job:
    """A running `reshuffle up`."""

    def __init__(self, root, corpus, *flags, workers=2, dir=None, program="reshuffle"):
        self.dir = Path(dir or tempfile.mkdtemp(prefix="job", dir=root))
        self._log, listing = self.dir.with_suffix(".log"), self.dir / "cluster.json"
        listing.unlink(missing_ok=True)
        argv = [program, "up", "--corpus", corpus, "--dir", self.dir, "--workers", workers, *flags]
        with self._log.open("wb") as log:
            self.up = subprocess.Popen(list(map(str, argv)), stdout=log, stderr=log, start_new_session=True)
        try:
            deadline = time.monotonic() + 100
            while not listing.exists():
                if self.up.poll() is not None:
                    if self.up.returncode not in (1, 2) or "try '--help'" in self.log:
                        raise RuntimeError(f"`up` ended with {self.up.returncode}: {self.log}")
                    raise Refused(self.log.strip())
                assert time.monotonic() < deadline, f"the job did not come up: {self.log}"
                time.sleep(0.02)
            self.nodes = json.loads(listing.read_text())["nodes"]
        except BaseException:
            self.stop()
            raise
        self.sockets = [node["socket"] for node in self.nodes if node["role"] == "worker"]

    @property
    def log(self):
        return self._log.read_text(errors="replace")

    def parts(self, epoch=0, timeout=60):
        with ThreadPoolExecutor(len(self.sockets)) as pool:
            return list(
                pool.map(lambda s: reshuffle.connect(s).epoch(epoch, timeout, progress=False), self.sockets)
            )

    def samples(self, epoch=0, timeout=60):
        """{key: bytes} over all workers."""
        return {
            key: sample
            for part in self.parts(epoch, timeout)
            for key, sample in zip(part.keys, part, strict=False)
        }

    def status(self):
        return json.loads(subprocess.check_output(["reshuffle", "status", self.dir, "--json"], timeout=30))

    def stop(self):
        self.up.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.up.wait(10)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.up.pid, signal.SIGKILL)
        self.up.wait()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop()


def deliver(root, corpus, *flags):
    """One epoch of a new job, as ({key: bytes}, its log). The samples are None if the job is refused."""
    try:
        with Job(root, corpus, *flags) as job:
            return job.samples(), job.log
    except Refused as refusal:
        return None, str(refusal)


def command(*arguments, **options):
    argv = ["reshuffle", *map(str, arguments)]
    return subprocess.run(argv, capture_output=True, text=True, errors="replace", timeout=110, **options)


def write(path, data):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data.encode() if isinstance(data, str) else data)


def lines(rows):
    return "".join(json.dumps(row) + "\n" for row in rows)


def streaming(module):
    """Imports `streaming.base.MODULE` from where `make tools` puts it, as tests/streaming_library.py does."""
    prefixes = [Path(sys.prefix), *(Path(entry, "../../..").resolve() for entry in sys.path)]
    package = next(path for prefix in prefixes if (path := prefix / "streaming/streaming").exists())
    for name, folder in [("streaming", package), ("streaming.base", package / "base")]:
        sys.modules.setdefault(name, types.ModuleType(name)).__path__ = [str(folder)]
    return importlib.import_module(f"streaming.base.{module}")


def main(case):
    """Runs `case(root)`, which returns (is_correct, what was seen). `--control` leaves its trigger out."""
    try:
        with tempfile.TemporaryDirectory() as root:
            os.environ |= {"XDG_CACHE_HOME": f"{root}/cache", "HF_HOME": f"{root}/hf", "HF_HUB_OFFLINE": "1"}
            os.environ["HF_DATASETS_DISABLE_PROGRESS_BARS"] = "1"
            is_correct, seen = case(Path(root))
    except BaseException as error:
        traceback.print_exc()
        print(f"could not judge: {error!r}"[:300])
        sys.exit(2)
    print(("correct: " if is_correct else "BUG: ") + seen)
    sys.exit(0 if is_correct else 1)


CONTROL = "--control" in sys.argv
