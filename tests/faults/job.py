"""A cluster with recording trainers on it, and an operator who writes down what it does and sees."""

import contextlib
import json
import signal
import sys
import threading
import time
from pathlib import Path

from cluster import Cluster, Processes, run_reshuffle, wait_until
from etcd_server import Etcd
from faults import trainer
from faults.observe import StatusRecorder, disk_usage
from faults.power import Disks

MEASURE_DISKS_EVERY_S = 0.05


@contextlib.contextmanager
def recorded_job(folder, corpus, workers, flags, standby, **settings):
    """A job with no trainers yet, on disks that can lose power. `settings` go into its record."""
    (folder / "records").mkdir(parents=True)
    flags = [
        *flags,
        *(it for name, value in settings.items() if value is not None for it in (f"--{name}", value)),
    ]
    with contextlib.ExitStack() as stack:
        disks, etcd = stack.enter_context(Disks()), None
        if standby:
            etcd = Etcd(folder / "etcd")
            stack.callback(etcd.kill)
            flags += ["--masters", 2, "--etcd", etcd.url]
        cluster = stack.enter_context(
            Cluster(corpus, folder / "run", workers, *flags, environment=disks.environment)
        )
        job = stack.enter_context(RecordedJob(cluster, disks, etcd, folder / "records"))
        job.record.write("job", members=sorted(job.members), **settings)
        try:
            yield job
        except AssertionError as failure:
            waiting_for = job.status and job.status["next"]["waiting_for"]
            job.record.write("failure", message=f"{failure}; the job waits for {waiting_for}")
            (folder / "status.json").write_text(json.dumps(job.status))


class RecordedJob:
    def __init__(self, cluster, disks, etcd, records):
        self.cluster, self.disks, self.etcd, self.records = cluster, disks, etcd, records
        self.record = trainer.Record(records / "operator.jsonl")
        self.members = set(cluster.workers)
        self.status, self._trainer_flags, self._status_lock = None, [], threading.Lock()
        self._trainers, self._statuses = Processes(), StatusRecorder(self.record)
        self.restarted_at = {}
        self.record_lost_at, self._released_at = {}, 0
        self._stopping = threading.Event()
        self._watchers = [threading.Thread(target=watch) for watch in (self._watch_disks, self._watch_status)]

    def __enter__(self):
        for watcher in self._watchers:
            watcher.start()
        return self

    def __exit__(self, *exception):
        self._stopping.set()
        self._trainers.close()
        for watcher in self._watchers:
            watcher.join()

    def start_trainers(self, flags):
        """Starts processes that take part in every epoch. The first worker has two local ranks."""
        self._trainer_flags = flags
        for worker in self.cluster.workers:
            for rank in range(self.ranks(worker)):
                self.start_trainer(worker, rank)

    def ranks(self, worker):
        return 2 if worker == self.cluster.workers[0] else 1

    def folder(self, node):
        return Path(self.cluster.nodes[node]["dir"])

    def folders(self, nodes):
        """The nodes' folders. Senders and relays have none."""
        return [self.folder(node) for node in nodes if self.cluster.nodes[node]["dir"]]

    @contextlib.contextmanager
    def intercepting_syncs(self, nodes, during_sync):
        with contextlib.ExitStack() as stack:
            for folder in self.folders(nodes):
                stack.enter_context(self.disks.intercepting_syncs(folder, during_sync))
            yield

    def cut_power(self, nodes, rng=None):
        """Cuts the power of all these nodes at once. Returns the trainers that went down with them."""
        trainers = [(worker, rank) for worker, rank in list(self._trainers) if worker in nodes]
        with self.disks.power_cut(self.folders(nodes), rng):
            for node in nodes:
                self.cluster.signal(node, signal.SIGSTOP)
            for who in trainers:
                self.kill_trainer(*who)
            for node in nodes:
                self.cluster.kill(node)
        return trainers

    def restart(self, *nodes):
        for node in nodes:
            self.cluster.restart(node)
            self.restarted_at[node] = time.time()
        wait_until(lambda: all(map(Path.exists, self.folders(nodes))), "the nodes have their folders")

    def note_lost_records(self, *nodes):
        self.record_lost_at.update(dict.fromkeys(nodes, time.time()))

    def start_trainer(self, worker, rank):
        argv = [sys.executable, trainer.__file__, self.cluster.socket(worker)]
        argv += [self.records / f"{worker}.{rank}.jsonl", *self._trainer_flags]
        argv += ["--rank", rank, "--ranks", self.ranks(worker)]
        self._trainers.start((worker, rank), argv)

    def kill_trainer(self, worker, rank):
        self._trainers.kill((worker, rank))

    def change_members(self, change, name, *flags):
        """Adds or removes a member, repeating the request until a master has answered it."""
        began = time.time()
        result = wait_until(
            lambda: self._run_command("members", change, name, *flags), f"a master does {change} {name}"
        )
        changes = {"add": [], "remove": [], change: [name]}
        self.record.write("members", began=began, result=result.strip().split(","), **changes)
        (self.members.add if change == "add" else self.members.discard)(name)

    def live_status(self):
        """Records and returns the status, or None unless a master answers. Calls queue, to have an order."""
        with self._status_lock:
            began = time.time()
            status = json.loads(self._run_command("status", "--json") or "null")
            if not (status and status["next"]):
                return None
            self.status = status
            self._statuses.write(began, status)
            return status

    def await_status(self, condition, what):
        return wait_until(lambda: (status := self.live_status()) and condition(status) and status, what)

    def await_epochs(self, count):
        """Returns once that many more are released. Fails if a process has died by itself."""

        def released():
            dead = [name for name in self.cluster.nodes if not self.cluster.is_running(name)]
            dead = [f"{name} (exit status {self.cluster.exit_status(name)})" for name in dead]
            dead += [f"the trainer of {who}" for who in self._trainers.ended()]
            assert not dead, f"died with no fault: {', '.join(dead)}"
            epoch = self.status and self.status["epoch"]
            return -1 if epoch is None else epoch

        goal = released() + count
        wait_until(lambda: released() >= goal, f"epoch {goal} is released")

    def _run_command(self, verb, *arguments):
        done = run_reshuffle(verb, self.cluster.run, *arguments, program=self.cluster.program)
        return done.stdout if done.returncode == 0 else None

    def _watch_status(self):
        while not self._stopping.wait(0.1):
            status = self.live_status()
            if status and self._needs_force(status) and self._run_command("members", "keep", "--force"):
                self.record.write("forced")

    def _needs_force(self, status):
        """Whether the master asks for force, and is right to: since the last release, the faults have taken
        the job record from a master and from most workers.
        """
        self._released_at = max([self._released_at, *(it["released_unix_s"] for it in status["epochs"])])
        lost = {node for node, at in self.record_lost_at.copy().items() if at > self._released_at}
        lists = [status["members"], status["released_members"] or []]
        return (
            (status["next"]["blocked"] or "").endswith(" keep --force`")
            and bool(lost - set(self.cluster.workers))
            and any(2 * len(lost & set(voters)) > len(voters) for voters in lists)
        )

    def _watch_disks(self):
        with (self.records / "disks.jsonl").open("w") as file:
            while not self._stopping.wait(MEASURE_DISKS_EVERY_S):
                for worker in self.cluster.workers:
                    with contextlib.suppress(FileNotFoundError):
                        usage = disk_usage(self.folder(worker))
                        print(
                            json.dumps({"kind": "disk", "t": time.time(), "worker": worker, **usage}),
                            file=file,
                        )
