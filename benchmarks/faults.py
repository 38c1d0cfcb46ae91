"""What each fault costs, against the same job with no fault.

    make develop && cargo build --release
    target/venv/bin/python benchmarks/faults.py [ROW...]

The default is the scaled job: 240 workers, 21 GB of disk, and about 80 epochs. It needs a quiet machine. Rows
share their disks, so the first epoch is paid for once. Trainers read and verify every sample.
"""

import argparse
import contextlib
import json
import math
import multiprocessing
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from pathlib import Path
from statistics import mean

import reshuffle

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "tests"))

from cluster import Cluster, in_parallel, wait_until  # noqa: E402
from etcd_server import Etcd  # noqa: E402

NORMAL_EPOCHS = 4
RECOVERY_EPOCHS = 6
EPOCH_TIMEOUT_S = 900
VICTIM = "w1"
# Trainers are threads in this many processes, so that one interpreter's lock does not set the period.
PROCESSES = 16


def train(epoch, sockets):
    """Returns (worker, keys) for each (worker, socket)."""

    def read_slice(worker, socket):
        part = reshuffle.connect(socket, timeout=None).epoch(epoch, EPOCH_TIMEOUT_S, progress=False)
        for _ in part:
            pass
        return worker, list(part.keys)

    return in_parallel(lambda pair: read_slice(*pair), sockets)


class Job:
    """Runs epochs one after another, and keeps the master's figures for each."""

    def __init__(self, args, folder, workers, samples, sample_size):
        self.args, self.folder, self.workers, self.samples = args, folder, workers, samples
        self.corpus = f"synthetic:samples={samples},size={sample_size},sigma=0,seed=0"
        self.sizes = ["--workers", workers, "--samples", samples, "--sample-size", sample_size]
        self.cluster, self.epoch = None, -1
        self.restart()
        self.normal = [self.step() for _ in range(NORMAL_EPOCHS)]
        self.bytes, self.period_s = (
            mean(it[name] for it in self.normal) for name in ("link_bytes", "period_s")
        )

    def restart(self, *flags):
        """The same job on the same disks with other flags. The first epoch after that is not measured."""
        self.stop()
        flags = ["--rate", self.args.rate, "--scheme", self.args.scheme, *flags]
        self.cluster = Cluster(self.corpus, self.folder, self.workers, *flags, program=self.args.program)
        self.members = self.cluster.status()["members"]
        self.step()

    def set_loss(self, share):
        """Loss is a flag of the master, whose restart spoils one epoch. That one is not measured."""
        argv = self.cluster.nodes["m0"]["argv"]
        argv[argv.index("--loss") + 1] = share
        self.cluster.kill("m0")
        self.cluster.restart("m0")
        self.step()

    def step(self, meanwhile=lambda: None):
        """One epoch. Returns its figures, with whatever `meanwhile` returned as `observed`."""
        self.epoch += 1
        with ThreadPoolExecutor(1) as thread:
            observed = thread.submit(meanwhile)
            self.read_epoch()
        dealt = [key for keys in self.keys.values() for key in keys]
        assert len(dealt) == len(set(dealt)) == self.samples, "the slices are not the corpus"
        figures = self.cluster.status()["epochs"][-1]
        print(f"epoch {self.epoch}: {figures['link_bytes']} bytes, {figures['period_s']:.2f} s", flush=True)
        return {**figures, "observed": observed.result()}

    def read_epoch(self):
        sockets = [(worker, self.cluster.socket(worker)) for worker in self.members]
        shares = [(self.epoch, sockets[at::PROCESSES]) for at in range(min(PROCESSES, len(sockets)))]
        self.keys = dict(chain(*self.args.trainers.starmap(train, shares, chunksize=1)))

    def mid_epoch(self, action):
        def later():
            time.sleep(self.period_s / 2)
            began = time.monotonic()
            action()
            return time.monotonic() - began

        return self.step(later)

    def recover(self):
        return [self.step() for _ in range(RECOVERY_EPOCHS)]

    def stop(self):
        if self.cluster:
            self.cluster.stop()


def against(value, limit, unit="x"):
    return f"{value:.3f}{unit} ({limit:g}){'' if value <= limit else ' MISSED'}"


def row(job, epochs, bytes_limit, time_taken, note=""):
    """Bytes are those of the dearest epoch from the fault on."""
    worst = max(it["link_bytes"] for it in epochs) / job.bytes
    last = epochs[-1]
    recovered = max(last["link_bytes"] / job.bytes, last["period_s"] / job.period_s)
    return [against(worst, bytes_limit), time_taken, against(recovered, 1.03), note]


def wipe(job):
    def action():
        job.cluster.kill(VICTIM)
        shutil.rmtree(job.cluster.nodes[VICTIM]["dir"])
        job.cluster.restart(VICTIM)

    epochs = [job.mid_epoch(action), *job.recover()]
    worst_s = max(it["period_s"] - (it["observed"] or 0) for it in epochs)
    return row(job, epochs, 1.10, against(worst_s / job.period_s, 1.25))


def pause(job):
    def watch_the_others():
        with ThreadPoolExecutor(1) as thread:
            thread.submit(lambda: (time.sleep(job.period_s), job.cluster.signal(VICTIM, signal.SIGCONT)))
            while True:
                status = job.cluster.status()
                if status["epoch"] == job.epoch:
                    return status["epochs"][-1]["period_s"]
                if all(it["ready"] for it in status["workers"] if it["member"] and it["name"] != VICTIM):
                    return status["next"]["elapsed_s"]
                time.sleep(job.period_s / 100)

    job.cluster.signal(VICTIM, signal.SIGSTOP)
    epochs = [job.step(watch_the_others), *job.recover()]
    others = against(epochs[0]["observed"] / job.period_s, 1.05)
    return row(job, epochs, 1.10, others, f"time is the others'; period {epochs[0]['period_s']:.1f} s")


def freeze(job):
    """Every node stands still for a quarter of a period, as when a host takes its virtual machine's CPUs."""

    def action():
        for name in job.cluster.nodes:
            job.cluster.signal(name, signal.SIGSTOP)
        time.sleep(job.period_s / 4)
        for name in job.cluster.nodes:
            job.cluster.signal(name, signal.SIGCONT)

    struck = job.mid_epoch(action)
    running = against((struck["period_s"] - struck["observed"]) / job.period_s, 1.05)
    note = f"time is without the {struck['observed']:.2f} s frozen; period {struck['period_s']:.2f} s"
    return row(job, [struck, *job.recover()], 1.01, running, note)


def master(job):
    epochs = [job.mid_epoch(lambda: (job.cluster.kill("m0"), job.cluster.restart("m0"))), *job.recover()]
    more_s = epochs[0]["period_s"] - epochs[0]["observed"] - job.period_s
    return row(job, epochs, 1.05, against(more_s, 3, " s more"))


def standby(job):
    etcd = Etcd(job.folder.with_name("etcd"))
    try:
        job.restart("--masters", 2, "--etcd", etcd.url)
        job.recover()  # workers that were slow to start have missed side information
        epochs = [job.mid_epoch(lambda: job.cluster.kill("m0")), *job.recover()]
    finally:
        job.stop()
        etcd.kill()
    return row(job, epochs, 1.05, against(epochs[0]["period_s"] - job.period_s, 10, " s more"))


def change_members(job, change):
    before = job.members
    job.members = job.cluster.command("members", change, VICTIM).strip().split(",")
    first, epoch, keys = job.step(), job.epoch, job.keys
    epochs = [first, *job.recover()]
    stayed = 0
    for worker in set(before) & set(job.members):
        old = job.cluster.command(
            "slice", "--epoch", epoch, "--worker", worker, "--members", ",".join(before)
        )
        stayed += len(set(map(json.loads, old.splitlines())).intersection(keys[worker]))
    job.step()  # those commands spoiled this epoch's period
    moved = against(100 - 100 * stayed / job.samples, 2, "%")
    worst = max(it["period_s"] for it in epochs) / job.period_s
    return row(job, epochs, 1.25, against(worst, 1.35), f"owners moved {moved}")


def leave(job):
    return change_members(job, "remove")


def join(job):
    if VICTIM in job.members:
        job.members = job.cluster.command("members", "remove", VICTIM).strip().split(",")
        job.recover()
    return change_members(job, "add")


def loss(job, bytes_limit=1.05):
    job.set_loss(0.01)
    job.lossy = [job.step() for _ in range(NORMAL_EPOCHS)]
    worst = max(it["period_s"] for it in job.lossy) / job.period_s
    job.set_loss(0)
    recovered = [job.step() for _ in range(RECOVERY_EPOCHS - 1)][-1]
    return row(job, [*job.lossy, recovered], bytes_limit, against(worst, 1.10))


def together(job):
    """1% loss, a wiped worker and a master crash in one epoch."""

    def action():
        job.cluster.kill(VICTIM)
        job.cluster.kill("m0")
        shutil.rmtree(job.cluster.nodes[VICTIM]["dir"])
        job.cluster.restart("m0")
        job.cluster.restart(VICTIM)

    job.set_loss(0.01)
    struck = job.mid_epoch(action)
    job.set_loss(0)
    period = (struck["period_s"] - struck["observed"]) / job.period_s
    return row(job, [struck, *job.recover()], 1.5, against(period, 1.5))


def blackout(job, goes_back=True):
    """All workers and trainers die part of the way to an epoch. The trainers then ask for the one before."""

    def ask(worker):
        with contextlib.suppress(reshuffle.Timeout):
            job.cluster.connect(worker).epoch(job.epoch + 1, 0, progress=False)

    with ThreadPoolExecutor(1) as thread:
        thread.submit(in_parallel, ask, job.members)
        wait_until(lambda: job.cluster.status()["next"]["sent"] >= job.args.blackout_at, "the link is there")
        in_parallel(job.cluster.kill, job.members)
    for worker in job.members:
        job.cluster.restart(worker)
    if goes_back:
        job.read_epoch()
    epochs = [job.step(), *job.recover()]
    extra = sum(it["link_bytes"] / job.bytes - 1 for it in epochs)
    fetched = sum(it["fetch_bytes"] for it in epochs) / job.bytes
    note = f"in all {extra:.2f} epochs' bytes more, {fetched:.2f} fetched"
    return row(job, epochs, math.inf, f"{epochs[0]['period_s'] / job.period_s:.3f}x", note)


def blackout_and_on(job):
    """The same, but the trainers ask again for the epoch that they were waiting for."""
    return blackout(job, goes_back=False)


def plan(args, *flags):
    argv = [args.program, "plan", "--scheme", args.scheme, "--loss", 0.01, "--json", *flags]
    return json.loads(subprocess.check_output(list(map(str, argv))))


def loss_1mb(job):
    cells = loss(job, 1.03)
    forecast = plan(job.args, *job.sizes, "--rate", job.args.rate)["link_bytes"]
    error = 100 * abs(forecast / mean(it["link_bytes"] for it in job.lossy) - 1)
    reference = ["--workers", 240, "--samples", 18_000_000, "--sample-size", 1_000_000, "--rate", "100Gbit"]
    reference_s = plan(job.args, *reference)["period_s"]
    cells[-1] = f"plan is off by {against(error, 2, '%')}; reference job {against(reference_s, 240, ' s')}"
    return cells


# In this order, since the standby's etcd does not outlive its row.
IN_ORDER = [
    wipe,
    pause,
    freeze,
    master,
    leave,
    join,
    loss,
    together,
    blackout,
    blackout_and_on,
    standby,
    loss_1mb,
]
ROWS = {row.__name__.replace("_", "-"): row for row in IN_ORDER}


def measure(args, rows, *sizes):
    """Yields the table's rows, from one job of these sizes."""
    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        job = Job(args, Path(scratch, "run"), *sizes)
        try:
            yield [
                "none",
                f"{job.bytes:.0f} B",
                f"{job.period_s:.2f} s",
                "",
                "{} workers, {} x {} B".format(*sizes),
            ]
            for name in rows:
                print(name, flush=True)
                yield [name, *ROWS[name](job)]
        finally:
            job.stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"{', '.join(ROWS)} [default: all]")
    parser.add_argument("--workers", type=int, default=240)
    parser.add_argument("--samples", type=int, default=57_600)
    parser.add_argument("--sample-size", type=int, default=125_000)
    parser.add_argument("--rate", default="800Mbit")
    parser.add_argument("--scheme", default="ring")
    parser.add_argument("--blackout-at", type=float, default=0.5, help="the share of the stream sent by then")
    parser.add_argument("--program", default=ROOT / "target/release/reshuffle")
    parser.add_argument("--dir", help="for the workers' disks [default: the temporary folder]")
    args = parser.parse_args()
    if unknown := set(args.rows) - set(ROWS):
        parser.error(f"there is no row {min(unknown)}; choose from {', '.join(ROWS)}")
    rows = [name for name in ROWS if name in (args.rows or ROWS)]
    table = [["fault", "link bytes (limit)", "time (limit)", f"{RECOVERY_EPOCHS} epochs later (limit)", ""]]
    args.trainers = multiprocessing.Pool(PROCESSES)
    try:
        if shared := [name for name in rows if name != "loss-1mb"]:
            table.extend(measure(args, shared, args.workers, args.samples, args.sample_size))
        if "loss-1mb" in rows:
            samples = args.samples * args.sample_size // 1_000_000
            table.extend(measure(args, ["loss-1mb"], max(args.workers // 10, 6), samples, 1_000_000))
    finally:
        args.trainers.terminate()
        widths = [max(map(len, column)) for column in zip(*table, strict=True)]
        for cells in table:
            print("  ".join(map(str.ljust, cells, widths)).rstrip())


if __name__ == "__main__":
    main()
