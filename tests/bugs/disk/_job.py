"""A job of `reshuffle up` in a temporary folder, with one trainer thread for each worker.

A script exits with 1 while its bug is there, 0 once it is not, and 2 if it could not judge.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import reshuffle

CONTROL = "--control" in sys.argv
cleanup = contextlib.ExitStack()


def command(*words, timeout=120):
    return subprocess.run(["reshuffle", *map(str, words)], capture_output=True, text=True, timeout=timeout)


def wait_for(test, seconds, what):
    deadline = time.monotonic() + seconds
    while not (result := test()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited in vain for {what}")
        time.sleep(0.02)
    return result


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"
    except OSError:
        return False


def mount(folder, *how):
    """Needs root."""
    Path(folder).mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", *map(str, how), str(folder)], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", str(folder)], capture_output=True)


class Refused(Exception):
    pass


class Job:
    def __init__(self, run, workers, *flags):
        self.run, self.names = Path(run), [f"w{n}" for n in range(workers)]
        self.output = Path(tempfile.mkstemp(suffix=".log")[1])
        cleanup.callback(self.output.unlink)
        self.nodes, self.restarted, self.handles = {}, {}, {}
        line = ["reshuffle", "up", "--dir", run, "--workers", workers, *flags]
        with open(self.output, "w") as log:
            self.up = subprocess.Popen(list(map(str, line)), stdout=log, stderr=log)
        cleanup.callback(self.stop)
        wait_for(
            lambda: "trainers connect" in self.said() or self.up.poll() is not None, 120, "the job to start"
        )
        if self.up.poll() is not None:
            raise Refused(self.said().strip())
        self.nodes = {it["name"]: it for it in json.loads((self.run / "cluster.json").read_text())["nodes"]}
        for it in list(self.nodes.values()):
            if it["argv"][1] in ("master", "sender"):
                self.nodes.setdefault(it["argv"][1], it)

    def said(self):
        return self.output.read_text()

    def folder(self, name):
        return self.run / "workers" / name

    def log(self, name):
        return Path(self.nodes[name]["log"]).read_text(errors="replace")

    def status(self):
        return json.loads(command("status", self.run, "--json", "--all").stdout)

    def worker(self, name):
        if name not in self.handles:
            self.handles[name] = reshuffle.connect(self.folder(name) / "worker.sock", timeout=30)
        return self.handles[name]

    def on_each(self, work, seconds=100, names=None):
        """Runs `work(name)` for all workers at once. Returns what each gave or raised, or None if it still runs."""
        results = dict.fromkeys(names or self.names)

        def one(name):
            try:
                results[name] = work(name)
            except Exception as error:
                results[name] = error

        threads = [threading.Thread(target=one, args=[name], daemon=True) for name in results]
        deadline = time.monotonic() + seconds
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(max(0, deadline - time.monotonic()))
        return dict(results)

    def read(self, name, epoch, discard=True, **how):
        """Reads a slice in order, and returns its keys."""
        part, keys = self.worker(name).epoch(epoch, progress=False, **how), []
        for position in range(len(part)):
            part[position]
            keys.append(part.keys[position])
            if discard:
                part.discard(position)
        return keys

    def train(self, epoch, seconds=100, **how):
        got = self.on_each(lambda name: self.read(name, epoch, **how), seconds)
        assert all(isinstance(it, list) for it in got.values()), {
            k: v for k, v in got.items() if not isinstance(v, list)
        }
        return got

    def kill(self, *names):
        for name in names:
            os.kill(self.nodes[name]["pid"], signal.SIGKILL)
        for name in names:
            wait_for(lambda: not is_running(self.nodes[name]["pid"]), 30, f"{name} to end")  # noqa: B023
        time.sleep(0.1)

    def start(self, name, *flags):
        node = self.nodes[name]
        with open(node["log"], "a") as log:
            self.restarted[name] = subprocess.Popen([*node["argv"], *map(str, flags)], stdout=log, stderr=log)
        node["pid"] = self.restarted[name].pid

    def stop(self):
        for process in self.restarted.values():
            process.kill()
            process.wait()
        if self.up.poll() is None:
            self.up.terminate()
            try:
                self.up.wait(15)
            except subprocess.TimeoutExpired:
                self.up.kill()


def main(case):
    """Runs `case(folder)`, which returns whether all was well, and what it saw."""
    root = tempfile.mkdtemp()
    os.environ["XDG_CACHE_HOME"] = f"{root}/cache"
    cleanup.callback(shutil.rmtree, root, ignore_errors=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    try:
        is_well, seen = case(Path(root))
        code, line = (0, f"correct: {seen}") if is_well else (1, f"BUG: {seen}")
    except BaseException as error:
        traceback.print_exc()
        code, line = 2, f"could not judge: {error!r}"[:400]
    cleanup.close()
    print(line.replace(root, "."), flush=True)
    os._exit(code)
