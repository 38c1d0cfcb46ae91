"""One machine's part: its nodes, a trainer for each of its workers, and its record."""

import contextlib
import itertools
import multiprocessing
import os
import shutil
import threading
import time
from argparse import Namespace
from typing import Any

from tests.cluster import Processes
from tests.faults.observe import disk_usage
from tests.faults.trainer import Trainer

from . import bare, checksums, nodes, usage, worker_log
from .listing import synthetic_listing
from .records import FINISHED, SentRecord

LOOK_EVERY_S = 1
# The checker spends a slice's worth of work on each look at a disk.
LOOKS_A_DISK_LOOK = 4


class LocalNodes:
    """A machine's nodes. One thread may look at them while another replaces one."""

    def __init__(self, args: Namespace, mine: list[nodes.Node]) -> None:
        self._dir, self._lock, self._running = args.dir, threading.Lock(), Processes()
        self._roles, self._cpu = {node.name: node.role for node in mine}, usage.CpuAccounts()
        workers = [node.name for node in mine if node.role == "worker"]
        self.logs = {name: worker_log.WorkerLog(args.dir / args.me / f"{name}.log") for name in workers}
        for node in mine:
            log = self.logs[node.name].path if node.name in workers else None
            self._running.start(node.name, nodes.command(args, node), log=log, variables=node.variables)

    def look(self) -> tuple[dict[str, int], dict[str, Any]]:
        """The status of each node that has ended by itself since the last look, and the others' usage."""
        with self._lock:
            statuses = self._running.ended()
            for name in statuses:
                self._running.kill(name)
            ours = {process.pid: self._roles[name] for name, process in self._running.items()}
            trainers = {child.pid or 0: "trainer" for child in multiprocessing.active_children()}
            counters = usage.counters() | self._cpu.totals(ours | trainers | {os.getpid(): "harness"})
            return statuses, {"counters": counters, "peak_memory_bytes": usage.peak_memory_bytes([*ours])}

    def replace(self, worker: str) -> None:
        with self._lock:
            command = self._running.kill(worker)
            shutil.rmtree(self._dir / worker, ignore_errors=True)
            self._running.start(worker, command, log=self.logs[worker].path)

    def close(self) -> None:
        with self._lock:
            self._running.close()


def run(args):
    folder, mine = args.dir / args.me, list(nodes.nodes_on(args, args.me))
    workers = [node.name for node in mine if node.role == "worker"]
    folder.mkdir(parents=True, exist_ok=True)
    address = args.observer, args.observer_port
    # With checksums no machine may be lost, and a sync would wait behind the worker's.
    record = SentRecord(folder, args.job, args.me, address, args.patience_s, is_durable=not args.checksums)
    if not record.is_new:
        record.write("fault", began=time.time(), name="restart", nodes=[node.name for node in mine])
    elif workers and not args.checksums:
        hosts = sorted(set(args.hosts[: args.workers]))
        record.write("listing", samples=synthetic_listing(args.corpus, hosts.index(args.me), len(hosts)))
    measures = args.bare_s and record.is_new
    if measures:
        bare.listen(args)
    record.connect()
    if measures and record.measuring.wait():
        record.write("bare", machine=args.me, cores=len(os.sched_getaffinity(0)), loops=bare.measure(args))
    record.started.wait()
    with contextlib.closing(LocalNodes(args, mine)) as processes:
        threading.Thread(target=train_all, args=[args, record, processes, workers], daemon=True).start()
        watch(args, record, processes, [] if args.checksums else workers)
    record.await_delivery()
    for name in [*(node.name for node in mine), args.me]:
        shutil.rmtree(args.dir / name, ignore_errors=True)
    return 0


def watch(args, record, processes, workers):
    """Records the machine's usage, these workers' disks and any node that dies, until the run ends."""
    life = time.time()
    for look in itertools.count():
        ended, figures = processes.look()
        for name, status in ended.items():
            record.write("failure", message=f"{name} ended by itself, with status {status}")
        record.write("usage", machine=args.me, life=life, **figures)
        for worker, log in processes.logs.items():
            if news := log.news():
                record.write("log", worker=worker, **news)
        for worker in workers if look % LOOKS_A_DISK_LOOK == 0 else []:
            with contextlib.suppress(FileNotFoundError):
                record.write("disk", worker=worker, **disk_usage(args.dir / worker))
        if record.stopped.wait(LOOK_EVERY_S):
            return


def train_all(args, record, processes, workers):
    def train_one(worker):
        try:
            sum_up(args, record, processes, worker) if args.checksums else train(args, record, worker)
        except Exception as error:
            record.write("failure", message=f"the trainer of {worker} failed: {error!r}")

    threads = [threading.Thread(target=train_one, args=[it], daemon=True) for it in workers]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    record.write(FINISHED)


def train(args, record, worker):
    trainer = Trainer(args.dir / worker / "worker.sock", record, discard=args.discard)
    if args.train_s is None:
        for epoch in range(args.epochs - 1):
            trainer.receive(epoch)
        trainer.train(args.epochs - 1)
    else:
        trainer.follow_job(0, args.epochs - 1, args.train_s)


def sum_up(args: Namespace, record: SentRecord, processes: LocalNodes, worker: str) -> None:
    """Reads each epoch in a process of its own, since threads would share one core."""
    number, socket = int(worker.removeprefix("w")), args.dir / worker / "worker.sock"
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        for epoch in range(args.epochs):
            if args.replace_after_s is not None and number == epoch * args.workers // args.epochs:
                time.sleep(args.replace_after_s)
                processes.replace(worker)
                record.write("replaced", worker=worker, epoch=epoch)
            how = [(number, args.workers), args.discard, args.train_s or 0]
            read = pool.apply(checksums.read_slice, [socket, args.corpus, epoch, *how])
            record.write("summed", worker=worker, **read)
