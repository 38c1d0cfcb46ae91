"""What thousands of real workers cost their master, and whether epochs go on while it is short of CPU.

make develop && cargo build --release
target/venv/bin/python benchmarks/many_workers.py target/release/reshuffle --workers 4000

Every slice is checked. The nodes run on this machine, with their folders in $TMPDIR.
"""

import argparse
import contextlib
import itertools
import multiprocessing.pool
import random
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

import reshuffle
from cluster import PATIENCE_S, Cluster, in_parallel, peak_memory_bytes, wait_until, write_corpus

# Longer than a worker waits for a silent master, so that all dial again.
PAUSE_S = 10
STALL_S = 3
# Each waits for its share of the workers. With a thread for each, one process would only pass its GIL round.
TRAINER_PROCESSES = 64
# A process of its own, since a thread could not keep time beside the checks.
THROTTLE = """
import os, select, signal, sys, time
master = os.pidfd_open(int(sys.argv[1]))
while not select.select([sys.stdin], [], [], 0.02)[0]:
    signal.pidfd_send_signal(master, signal.SIGSTOP)
    time.sleep(0.08)
    signal.pidfd_send_signal(master, signal.SIGCONT)
"""


def read_slices(epoch: int, sockets: list[str]) -> list[list[tuple[str, bytes]]]:
    def read(socket: str) -> list[tuple[str, bytes]]:
        part = reshuffle.connect(socket).epoch(epoch, PATIENCE_S, progress=False)
        return list(zip(part.keys, part, strict=True))

    return in_parallel(read, sockets) if sockets else []


class Job:
    def __init__(
        self, cluster: Cluster, corpus: dict[str, bytes], trainers: multiprocessing.pool.Pool
    ) -> None:
        self._cluster, self._corpus, self._trainers = cluster, corpus, trainers
        (self._master,) = cluster.named("master")
        self._epochs = itertools.count()
        self._rng = random.Random(0)

    def _usage(self) -> tuple[int, float, int]:
        """The master's process id, its CPU seconds and its peak memory."""
        pid = self._cluster.nodes[self._master]["pid"]
        # Linux's id of the clock that counts a process's CPU time.
        return pid, time.clock_gettime(~pid << 3 | 2), peak_memory_bytes(pid)

    def measure(self, name: str, action: Callable[[], None]) -> None:
        began, (pid, cpu_s, peak) = time.monotonic(), self._usage()
        action()
        wall_s, (new_pid, new_cpu_s, new_peak) = time.monotonic() - began, self._usage()
        if new_pid != pid:
            cpu_s, peak = 0, 0
        cpu_s = new_cpu_s - cpu_s
        print(
            f"{name:26} {wall_s:6.1f} s {cpu_s:6.2f} CPU s {cpu_s / wall_s:4.0%}"
            f" {new_peak / 1e6:4.0f} MB ({(new_peak - peak) / 1e6:+.0f})",
            flush=True,
        )

    def epoch(self) -> None:
        epoch, sockets = next(self._epochs), [self._cluster.socket(it) for it in self._cluster.workers]
        shares = [(epoch, sockets[first::TRAINER_PROCESSES]) for first in range(TRAINER_PROCESSES)]
        parts = [part for share in self._trainers.starmap(read_slices, shares, 1) for part in share]
        assert sorted(itertools.chain(*parts)) == sorted(self._corpus.items())
        assert max(map(len, parts)) - min(map(len, parts)) <= 1

    def wait_for_workers(self) -> None:
        def are_live() -> bool:
            time.sleep(2)  # each answer costs the master as much as a report of every worker
            status = self._cluster.status()
            return status["leads"] and all(it["presence"] == "live" for it in status["workers"])

        wait_until(are_live, "the master hears all workers")

    def pause_master(self) -> None:
        self._stop([self._master], PAUSE_S)
        time.sleep(1)  # until then it takes them for live by what they had sent before
        self.wait_for_workers()

    def replace_master(self) -> None:
        self._cluster.kill(self._master)
        self._cluster.restart(self._master)

    def stall_some_workers(self) -> None:
        workers = self._cluster.workers
        self._stop(self._rng.sample(workers, max(1, len(workers) // 20)), STALL_S)

    def starved_epoch(self) -> None:
        """Lets the master run for a fifth of each 100 ms, as a container's limit on CPU would."""
        pid = self._cluster.nodes[self._master]["pid"]
        with subprocess.Popen([sys.executable, "-c", THROTTLE, str(pid)], stdin=subprocess.PIPE):
            self.epoch()

    def _stop(self, names: list[str], seconds: float) -> None:
        for name in names:
            self._cluster.signal(name, signal.SIGSTOP)
        time.sleep(seconds)
        for name in names:
            self._cluster.signal(name, signal.SIGCONT)


@contextlib.contextmanager
def repeating(fault: Callable[[], None]) -> Iterator[None]:
    is_over = threading.Event()

    def repeat() -> None:
        while not is_over.is_set():
            fault()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def run(job: Job) -> None:
    def with_a_new_master(epoch: Callable[[], None]) -> None:
        job.replace_master()
        epoch()

    job.wait_for_workers()
    job.measure("first epoch", job.epoch)
    job.measure("epoch", job.epoch)
    time.sleep(5)  # for what fits of the next epoch
    job.measure("idle", lambda: time.sleep(5))
    job.measure("all reconnect", job.pause_master)
    with repeating(job.stall_some_workers):
        job.measure("epoch, 5% stalled", job.epoch)
        job.measure("  and a new master", lambda: with_a_new_master(job.epoch))
    job.measure("epoch, a fifth of a core", job.starved_epoch)
    job.measure("  and a new master", lambda: with_a_new_master(job.starved_epoch))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--workers", type=int, default=4000)
    arguments, flags = parser.parse_known_args()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with multiprocessing.Pool(TRAINER_PROCESSES) as trainers, tempfile.TemporaryDirectory() as name:
        folder, workers = Path(name), arguments.workers
        corpus = write_corpus(folder / "corpus", samples=4 * workers, sample_bytes=500)
        with Cluster(
            folder / "corpus", folder / "run", workers, *flags, program=arguments.program
        ) as cluster:
            run(Job(cluster, corpus, trainers))


if __name__ == "__main__":
    main()
