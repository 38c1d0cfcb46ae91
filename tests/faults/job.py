"""A cluster with recording trainers on it, and an operator who writes down what it does and sees."""

import contextlib
import json
import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

from cluster import PATIENCE_S, is_running, wait_until
from faults import trainer

DATA_FILE = "reshuffle.data"
LOOK_EVERY_S = 0.05


class RecordedJob:
    """The first worker has two local ranks, and the last starts outside the membership."""

    def __init__(self, cluster, records, trainer_flags, **settings):
        self.cluster, self.records, self._trainer_flags = cluster, records, trainer_flags
        self.record = trainer.Record(records / "operator.jsonl")
        self.members = set(cluster.workers[:-1])
        self.status = None
        self._trainers, self._evictions = {}, set()
        self._stopping = threading.Event()
        self._watchers = [threading.Thread(target=watch) for watch in (self._watch_disks, self._watch_status)]
        cluster.command("members", "remove", cluster.workers[-1])
        self.record.write("job", members=sorted(self.members), **settings)

    def __enter__(self):
        for watcher in self._watchers:
            watcher.start()
        for worker in self.cluster.workers:
            for rank in range(self.ranks(worker)):
                self.start_trainer(worker, rank)
        return self

    def __exit__(self, *exception):
        self._stopping.set()
        for worker, rank in list(self._trainers):
            self.kill_trainer(worker, rank)
        for watcher in self._watchers:
            watcher.join()

    def ranks(self, worker):
        return 2 if worker == self.cluster.workers[0] else 1

    def folder(self, node):
        return Path(self.cluster.nodes[node]["dir"])

    def start_trainer(self, worker, rank):
        argv = [sys.executable, trainer.__file__, self.cluster.socket(worker)]
        argv += [self.records / f"{worker}.{rank}.jsonl", *self._trainer_flags]
        argv += ["--rank", rank, "--ranks", self.ranks(worker)]
        self._trainers[worker, rank] = subprocess.Popen(list(map(str, argv)))

    def kill_trainer(self, worker, rank):
        process = self._trainers.pop((worker, rank))
        process.kill()
        process.wait()

    def change_members(self, change, name):
        """Repeats the request until a master has answered it."""
        began = time.time()
        result = wait_until(lambda: self._ask("members", change, name), f"a master does {change} {name}")
        changes = {"add": [], "remove": [], change: [name]}
        self.record.write("members", began=began, result=result.strip().split(","), **changes)
        (self.members.add if change == "add" else self.members.discard)(name)

    def live_status(self):
        """None unless a master answers."""
        status = json.loads(self._ask("status", "--json") or "null")
        return status if status and status["next"] else None

    def await_epochs(self, count):
        """Returns once that many more are released. Fails if a process has died by itself."""

        def released():
            dead = [name for name, node in self.cluster.nodes.items() if not is_running(node["pid"])]
            dead += [f"the trainer of {who}" for who, it in self._trainers.items() if it.poll() is not None]
            assert not dead, f"died with no fault: {', '.join(dead)}"
            epoch = self.status and self.status["epoch"]
            return -1 if epoch is None else epoch

        goal = released() + count
        wait_until(lambda: released() >= goal, f"epoch {goal} is released")

    def _ask(self, verb, *arguments):
        argv = [self.cluster.program, verb, self.cluster.run, *arguments]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S)
        return done.stdout if done.returncode == 0 else None

    def _watch_status(self):
        while not self._stopping.wait(0.1):
            if not (status := self.live_status()):
                continue
            self.status = status
            shown = {name: status[name] for name in ("epoch", "term", "members", "stragglers")}
            self.record.write("status", **shown, waiting_for=status["next"]["waiting_for"])
            for event in status["events"]:
                evicted = re.fullmatch("--evict-after removed (.*)", event["text"])
                if evicted and event["unix_s"] not in self._evictions:
                    self._evictions.add(event["unix_s"])
                    for worker in evicted[1].split(", "):
                        self.record.write("evicted", t=event["unix_s"], worker=worker)

    def _watch_disks(self):
        with (self.records / "disks.jsonl").open("w") as file:
            while not self._stopping.wait(LOOK_EVERY_S):
                for worker in self.cluster.workers:
                    with contextlib.suppress(FileNotFoundError):  # a fault, or a header being replaced
                        sizes = {
                            entry.name: entry.stat().st_size for entry in os.scandir(self.folder(worker))
                        }
                        look = {"sample_bytes": sizes.get(DATA_FILE, 0), "total_bytes": sum(sizes.values())}
                        print(
                            json.dumps({"kind": "disk", "t": time.time(), "worker": worker, **look}),
                            file=file,
                        )
