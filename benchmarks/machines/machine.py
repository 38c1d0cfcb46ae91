"""One machine's part: its nodes, a trainer for each of its workers, and its record."""

import contextlib
import itertools
import shutil
import subprocess
import threading
import time

from tests.faults.observe import disk_usage
from tests.faults.trainer import Trainer

from . import nodes, usage
from .listing import synthetic_listing
from .records import FINISHED, SentRecord

LOOK_EVERY_S = 1
# The checker spends a slice's worth of work on each look at a disk.
LOOKS_A_DISK_LOOK = 4


def run(args):
    folder, mine = args.dir / args.me, list(nodes.nodes_on(args, args.me))
    workers = [node.name for node in mine if node.role == "worker"]
    folder.mkdir(parents=True, exist_ok=True)
    record = SentRecord(folder, args.job, args.me, (args.observer, args.observer_port), args.patience_s)
    if not record.is_new:
        record.write("fault", began=time.time(), name="restart", nodes=[node.name for node in mine])
    elif workers:
        hosts = sorted(set(args.hosts[: args.workers]))
        record.write("listing", samples=synthetic_listing(args.corpus, hosts.index(args.me), len(hosts)))
    record.await_start()
    with contextlib.ExitStack() as stack:
        processes = {}
        for node in mine:
            processes[node.name] = stack.enter_context(subprocess.Popen(nodes.command(args, node)))
            stack.callback(processes[node.name].kill)
        threading.Thread(target=train_all, args=[args, record, workers], daemon=True).start()
        watch(args, record, processes, workers)
    record.await_delivery()
    for name in [*processes, args.me]:
        shutil.rmtree(args.dir / name, ignore_errors=True)
    return 0


def watch(args, record, processes, workers):
    """Records the machine's usage, its workers' disks and any node that dies, until the run ends."""
    running, life = dict(processes), time.time()
    for look in itertools.count():
        for name in [name for name, process in running.items() if process.poll() is not None]:
            record.write("failure", message=f"{name} ended by itself, with status {running.pop(name).poll()}")
        pids = [process.pid for process in running.values()]
        figures = {"counters": usage.counters(pids), "peak_memory_bytes": usage.peak_memory_bytes(pids)}
        record.write("usage", machine=args.me, life=life, **figures)
        for worker in workers if look % LOOKS_A_DISK_LOOK == 0 else []:
            with contextlib.suppress(FileNotFoundError):
                record.write("disk", worker=worker, **disk_usage(args.dir / worker))
        if record.stopped.wait(LOOK_EVERY_S):
            return


def train_all(args, record, workers):
    threads = [threading.Thread(target=train, args=[args, record, it], daemon=True) for it in workers]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    record.write(FINISHED)


def train(args, record, worker):
    try:
        trainer = Trainer(args.dir / worker / "worker.sock", record, discard=args.discard)
        if args.train_s is None:
            for epoch in range(args.epochs - 1):
                trainer.receive(epoch)
            trainer.train(args.epochs - 1)
        else:
            trainer.follow_job(0, args.epochs - 1, args.train_s)
    except Exception as error:
        record.write("failure", message=f"the trainer of {worker} failed: {error!r}")
