"""What the scripts beside this file share: a real job under `reshuffle up`, and real ranks under Gloo."""

import contextlib
import json
import os
import pickle
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from datetime import timedelta
from pathlib import Path

import torch.distributed as dist

import reshuffle


class CannotJudge(Exception):
    pass


class RanksFailed(Exception):
    """`errors` has each failed rank's traceback, and `hung` the ranks that had to be killed."""

    def __init__(self, errors, hung):
        super().__init__(f"hung: {hung}\n" + "\n".join(f"rank {r}: {e}" for r, e in errors.items()))
        self.errors, self.hung = errors, hung


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


class Job:
    """A temporary folder, with sources in it and at most one `reshuffle up`."""

    def __init__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="rs"))
        self.run, self.process, self.workers = self.folder / "run", None, 0
        self.numbers = {}  # by file name

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop()
        shutil.rmtree(self.folder, ignore_errors=True)

    def source(self, name, count, size=64):
        """Writes so many small files, each of which begins with a number that no other sample has."""
        (self.folder / name).mkdir(exist_ok=True)
        for number in range(len(self.numbers), len(self.numbers) + count):
            self.numbers[f"s{number:06}.dat"] = number
            (self.folder / name / f"s{number:06}.dat").write_bytes(b"%08d" % number + os.urandom(size - 8))
        return str(self.folder / name)

    def start(self, workers, *flags):
        self.stop()
        self.workers = workers
        line = ["reshuffle", "up", "--job", "trial", "--dir", self.run, "--workers", workers, *flags]
        with open(self.folder / "up.log", "wb") as log:
            self.process = subprocess.Popen(
                list(map(str, line)), stdout=log, stderr=log, start_new_session=True
            )
        deadline = time.monotonic() + 60
        while not (self._is_up() and all(self._knows_job(it) for it in range(workers))):
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise CannotJudge("the job did not start: " + (self.folder / "up.log").read_text()[-800:])
            time.sleep(0.05)

    def _is_up(self):
        return "worker.sock" in (self.folder / "up.log").read_text()

    def _knows_job(self, worker):
        try:
            return reshuffle.connect(self.socket(worker), timeout=0.2).job(timeout=1) is not None
        except reshuffle.Error:
            return False

    def stop(self):
        if self.process:
            self.process.terminate()
            try:
                self.process.wait(20)
            except subprocess.TimeoutExpired:
                os.killpg(self.process.pid, signal.SIGKILL)
                self.process.wait()
            self.process = None

    def socket(self, worker):
        return str(self.run / "workers" / f"w{worker}" / "worker.sock")

    def command(self, *words):
        done = subprocess.run(["reshuffle", *map(str, words)], capture_output=True, text=True, timeout=90)
        if done.returncode:
            raise CannotJudge(f"reshuffle {words[0]} exited with {done.returncode}: {done.stderr[-600:]}")
        return done.stdout

    def drop(self, keys):
        (self.folder / "keys.txt").write_text("".join(f"{it}\n" for it in keys))
        said = self.command("corpus", self.run, "drop", "--keys", self.folder / "keys.txt", "--json")
        return json.loads(said)["from_epoch"]

    def add(self, name, count, *flags):
        said = self.command("corpus", self.run, "add", f"{name}={self.source(name, count)}", "--json", *flags)
        return json.loads(said)["from_epoch"]

    def keys_of(self, epoch):
        """How often `reshuffle slice` has each key in this epoch, over all workers."""
        keys = Counter()
        for worker in range(self.workers):
            lines = self.command("slice", self.run, "--epoch", epoch, "--worker", f"w{worker}").splitlines()
            keys.update(json.loads(it) if it.startswith('"') else it for it in lines)
        return keys

    def ranks(self, layout, program, *arguments, within=90):
        """Runs `program(rank, *arguments)` in `layout[w]` processes at each worker. Returns their results."""
        places = [(worker, local) for worker, count in enumerate(layout) for local in range(count)]
        box, port, children = Path(tempfile.mkdtemp(dir=self.folder)), free_port(), {}
        sys.stdout.flush()
        for rank, (worker, local) in enumerate(places):
            if child := os.fork():
                children[child] = rank
                continue
            try:
                os.setpgid(0, 0)
                tempfile.tempdir = str(self.folder)
                log = os.open(self.folder / f"rank{rank}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
                os.dup2(log, 1), os.dup2(log, 2)
                variables = {"RESHUFFLE_SOCKET": self.socket(worker), "RANK": rank, "WORLD_SIZE": len(places)}
                variables |= {"LOCAL_RANK": local, "LOCAL_WORLD_SIZE": layout[worker], "GROUP_RANK": worker}
                variables |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": port, "GLOO_SOCKET_IFNAME": "lo"}
                os.environ.update({name: str(value) for name, value in variables.items()})
                dist.init_process_group("gloo", timeout=timedelta(seconds=within + 30))
                result = program(rank, *arguments)
                dist.barrier()
                (box / f"{rank}.ok").write_bytes(pickle.dumps(result))
                time.sleep(0.2 * (rank == 0))
            except BaseException:
                (box / f"{rank}.error").write_text(traceback.format_exc())
            finally:
                sys.stdout.flush(), sys.stderr.flush()
                os._exit(0)
        left, deadline = dict(children), time.monotonic() + within
        while left and time.monotonic() < deadline:
            time.sleep(0.02)
            flags = os.WEXITED | os.WNOHANG | os.WNOWAIT
            left = {child: rank for child, rank in left.items() if not os.waitid(os.P_PID, child, flags)}
            if any(box.glob("*.error")):
                deadline = min(deadline, time.monotonic() + 3)
        for child in children:  # with their loader processes
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child, signal.SIGKILL)
            os.waitpid(child, 0)
        errors = {int(it.stem): it.read_text() for it in sorted(box.glob("*.error"))}
        if errors or left or len(list(box.glob("*.ok"))) < len(places):
            raise RanksFailed(errors, sorted(left.values()))
        return [pickle.loads((box / f"{rank}.ok").read_bytes()) for rank in range(len(places))]


def number_of(key):
    return int(key[-10:-4])


def main(check):
    """`check(is_control)` returns whether the bug showed, and a line that says what it saw."""
    try:
        is_there, line = check("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"could not judge: {(str(error).strip().splitlines() or [repr(error)])[-1]}")
        sys.exit(2)
    print(("BUG: " if is_there else "ok: ") + line)
    sys.exit(int(is_there))
