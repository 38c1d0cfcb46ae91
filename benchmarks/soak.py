"""A month's epochs and mishaps in minutes, on real processes. Fails on a wrong slice, or on growth.

    make develop && cargo build --release
    target/venv/bin/python benchmarks/soak.py target/release/reshuffle --churn --etcd --job='--loss 0.01'

It prints medians for each fifth of the run, and compares the last with the second. The job's history must
be full by then, so give it 10,000 epochs or more. s0, r0, w0 and w0's trainer are never restarted.
"""

import argparse
import contextlib
import itertools
import json
import math
import multiprocessing
import os
import pickle
import random
import shlex
import shutil
import signal
import socket
import statistics
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

import reshuffle
from cluster import PATIENCE_S, Cluster
from etcd_server import Etcd

# The mean number of epochs between two of a kind.
MISHAPS = {"trainer": 8, "worker": 60, "member": 40, "sender": 400, "relay": 400, "master": 500}
LOOKS = 50
REMEMBERED_REMOVALS = 1024
PROCESSES = multiprocessing.get_context("forkserver")


def make_corpus(samples):
    rng = random.Random(0)
    return {str(number): rng.randbytes(int(rng.lognormvariate(8, 1))) for number in range(samples)}


def machine_name(number):
    return f"gpu-{number:06}.rack-12.training.example.internal"


def most_allowed(name, early):
    if "memory" in name:
        return early * 1.05 + 2000  # allocators rise in steps, as buffers happen to overlap
    if "threads" in name or "descriptors" in name:
        return early + 10  # some linger for 100 ms, which here is several epochs
    follows_timing = any(word in name for word in ("ms ", "control", "fetch"))
    return early * 2 + 1 if follows_timing else early * 1.25


def proc_number(pid, file, field):
    return int(Path(f"/proc/{pid}/{file}").read_text().split(f"{field}:")[1].split()[0])


def train(path, samples, tell, leaving, loaders):
    """Follows the job, checks each sample's bytes, and tells which it got."""
    os.setpgrp()
    corpus, worker, done = make_corpus(samples), reshuffle.connect(path, timeout=PATIENCE_S), None
    if loaders:
        from torch.utils.data import DataLoader

        from reshuffle.torch import Dataset

        dataset = Dataset(path, tail="uneven", discard=True, timeout=0.5)
        options = {"persistent_workers": loaders == "persistent", "multiprocessing_context": "fork"}
        loader = DataLoader(dataset, batch_size=16, num_workers=2, collate_fn=list, **options)
    while True:
        job = worker.job()
        if not job:
            time.sleep(0.01)
            continue
        epoch = 0 if job.epoch is None else job.epoch + (job.epoch == done or not job.has_slice)
        with contextlib.suppress(reshuffle.Timeout, reshuffle.SliceExpired):
            if loaders:
                dataset.set_epoch(epoch)
                part, pairs = dataset.part, itertools.chain.from_iterable(loader)
            else:
                part = worker.epoch(epoch, 0.5, progress=False)
                pairs = zip(part.keys, part, strict=True)
            reads_before, pairs = proc_number("self", "io", "syscr"), list(pairs)
            reads = proc_number("self", "io", "syscr") - reads_before
            keys = [key for key, sample in pairs if sample == corpus[key]]
            tell.send(pickle.dumps((epoch, part.members, part.worker, keys, 0 if loaders else reads)))
            done = epoch
            if leaving.exists():
                return


class Checker(threading.Thread):
    """Every epoch in turn must be the whole corpus, in even shares that never change."""

    def __init__(self, corpus):
        super().__init__(daemon=True)
        self.tell, self._hear = socket.socketpair(type=socket.SOCK_DGRAM)
        self._keys, self.last_whole = sorted(corpus), None
        self.epochs = self.reads = self.samples = 0
        self.start()

    def run(self):
        slices = defaultdict(dict)
        while True:
            epoch, members, worker, keys, reads = pickle.loads(self._hear.recv(1 << 18))
            assert slices[epoch].setdefault(worker, keys) == keys, f"{worker} got two slices in epoch {epoch}"
            assert abs(len(keys) - len(self._keys) / len(members)) < 1, f"{worker}, epoch {epoch}: {keys}"
            self.reads, self.samples = self.reads + reads, self.samples + (len(keys) if reads else 0)
            if epoch == self.epochs and sorted(slices[epoch]) == members:
                assert sorted(itertools.chain(*slices[epoch].values())) == self._keys, f"epoch {epoch}"
                self.last_whole, self.epochs = (epoch, slices[epoch]), epoch + 1
                slices.pop(epoch - 2, None)

    def await_epochs(self, count):
        while self.epochs < count:
            seen, deadline = self.epochs, time.monotonic() + PATIENCE_S
            while self.epochs == seen:
                assert self.is_alive(), "a slice was wrong"
                assert time.monotonic() < deadline, f"epoch {seen} never came"
                time.sleep(0.002)


class Soak:
    def __init__(self, cluster, etcd, checker, arguments):
        self.cluster, self.etcd, self.checker, self.arguments = cluster, etcd, checker, arguments
        self.rng, self.trainers, self.suffered = random.Random(0), {}, Counter()
        self.figures, self._totals = defaultdict(list), {}

    def start_trainer(self, name):
        leaving, loaders = self.cluster.run / f"{name}.leaving", name == "w0" and self.arguments.torch
        settings = self.cluster.socket(name), self.arguments.samples, self.checker.tell, leaving, loaders
        self.trainers[name] = PROCESSES.Process(target=train, args=settings)
        self.trainers[name].start()

    def kill_trainer(self, name):
        trainer = self.trainers.pop(name)
        # Starting any process reaps those that have ended, and then their ids may be anybody's.
        if trainer.is_alive():
            trainer.kill()
            # Its loaders can be stuck writing a batch to it.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(trainer.pid, signal.SIGKILL)
        trainer.join()

    def masters(self):
        """The leader first."""
        leader = self.etcd and self.etcd.value("/leader")
        return sorted(self.cluster.named("master"), key=lambda name: name != leader)

    def suffer(self, mishap):
        self.suffered[mishap] += 1
        cluster, worker = self.cluster, self.rng.choice(sorted(self.trainers.keys() - {"w0"}))
        if mishap == "trainer":
            self.kill_trainer(worker)
            self.start_trainer(worker)
        elif mishap == "member":
            self.replace(worker, machine_name(REMEMBERED_REMOVALS + self.suffered[mishap]))
        else:
            name = {"worker": worker, "sender": "s1", "relay": "r1"}.get(mishap) or self.masters()[0]
            cluster.kill(name)
            began = time.monotonic()
            cluster.restart(name)
            # One epoch may have been released already.
            self.checker.await_epochs(self.checker.epochs + 2)
            self.note(f"ms to resume after a {mishap}", 1000 * (time.monotonic() - began))

    def replace(self, old, new):
        """The old trainer leaves between two epochs, so that no slice goes unchecked."""
        cluster, leaving = self.cluster, self.cluster.run / f"{old}.leaving"
        leaving.touch()
        self.trainers.pop(old).join(PATIENCE_S)
        leaving.unlink()
        cluster.kill(old)
        gone = cluster.nodes.pop(old)
        shutil.rmtree(gone["dir"])
        cluster.nodes[new] = json.loads(
            json.dumps(gone).replace(f'"{old}"', f'"{new}"').replace(f"workers/{old}", f"workers/{new}")
        )
        cluster.restart(new)
        cluster.command("members", "add", new)
        cluster.command("members", "remove", old)
        self.start_trainer(new)

    def note(self, name, value):
        self.figures[name].append((self.checker.epochs, value))

    def note_rate(self, name, total, of=None, pid=None):
        """How a total has risen since the last look, by epoch unless `of` counts something else."""
        of = of or self.checker.epochs
        last_pid, last_of, last = self._totals.get(name, (pid, of, total))
        self._totals[name] = pid, of, total
        if pid == last_pid and of > last_of:
            self.note(name, (total - last) / (of - last_of))

    def scrape(self):
        """The longest page of any master that answers."""
        pages = [""]
        for name in self.cluster.named("master"):
            url = f"http://{self.cluster.nodes[name]['metrics']}/metrics"
            with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=PATIENCE_S) as answer:
                pages.append(answer.read().decode())
        return max(pages, key=len)

    def look(self):
        cluster = self.cluster
        nodes = dict(
            zip(["s0", "r0", "w0", "leader", "standby"], ["s0", "r0", "w0", *self.masters()], strict=False)
        )
        pids = {title: cluster.nodes[name]["pid"] for title, name in nodes.items()}
        pids |= {"up": cluster.pid, "trainer": (trainer := self.trainers["w0"].pid)}
        if self.arguments.torch == "persistent":
            pids["loader"] = Path(f"/proc/{trainer}/task/{trainer}/children").read_text().split()[-1]
        for name, pid in pids.items():
            self.note(f"{name}: kB of memory", proc_number(pid, "status", "RssAnon"))
            self.note(f"{name}: descriptors", len(os.listdir(f"/proc/{pid}/fd")))
            self.note(f"{name}: threads", proc_number(pid, "status", "Threads"))
            times = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
            cpu_ms = 1000 * sum(map(int, times)) / os.sysconf("SC_CLK_TCK")
            self.note_rate(f"{name}: ms of CPU an epoch", cpu_ms, pid=pid)

        for name in ("leader", "w0"):
            folder = Path(cluster.nodes[nodes[name]]["dir"])
            for file in folder.iterdir():
                with contextlib.suppress(FileNotFoundError):
                    if file.suffix != ".next" and (size := file.stat().st_size):
                        self.note(f"{name}: bytes of {file.name}", size)
        self.note("files in the run's folder", sum(len(files) for *_, files in os.walk(cluster.run)))
        logs = [cluster.log, *cluster.run.glob("logs/*")]
        self.note_rate("bytes of all logs an epoch", sum(log.stat().st_size for log in logs))
        self.note_rate("reads a sample", self.checker.reads, of=self.checker.samples)
        self.note("metric series", sum(not line.startswith("#") for line in self.scrape().splitlines()))
        if self.etcd:
            (member,) = json.loads(self.etcd.ctl("endpoint", "status", "--write-out", "json"))
            self.note_rate("bytes of etcd's database an epoch", member["Status"]["dbSizeInUse"])

        began = time.monotonic()
        status = cluster.command("status", "--json")
        self.note("ms of status", 1000 * (time.monotonic() - began))
        self.note("bytes of status", len(status))
        report, began = cluster.run.with_suffix(".html"), time.monotonic()
        cluster.command("report", "--output", report)
        self.note("ms of report", 1000 * (time.monotonic() - began))
        self.note("bytes of report", report.stat().st_size)
        lately = json.loads(status)["epochs"][-self.arguments.epochs // LOOKS :]
        for field in ("link_bytes", "control_bytes", "fetch_bytes"):
            self.note(f"{field} an epoch", statistics.mean(figures[field] for figures in lately))

        epoch, slices = self.checker.last_whole
        listed = cluster.command("slice", "--epoch", epoch, "--worker", "w0", "--members", ",".join(slices))
        assert list(map(json.loads, listed.split())) == slices["w0"], f"epoch {epoch} is not the seed's"

    def run(self):
        epochs = self.arguments.epochs
        if "member" in self.arguments.churn:
            # Filled at once, so that growth up to this bound cannot hide growth without one.
            for change in ("add", "remove"):
                self.cluster.command("members", change, *map(machine_name, range(REMEMBERED_REMOVALS)))
        for name in self.cluster.workers:
            self.start_trainer(name)
        for epoch in range(1, epochs + 1):
            self.checker.await_epochs(epoch)
            for mishap in self.arguments.churn:
                if self.rng.random() * MISHAPS[mishap] < 1:
                    self.suffer(mishap)
            if epoch % 10 == 0:
                self.scrape()
            if epoch % (epochs // LOOKS) == 0:
                self.look()
                print(f"\r{self.checker.epochs} epochs", end="", file=sys.stderr)

    def compare(self):
        """Prints early against late, and returns what grew."""
        grown, fifth = [], self.checker.epochs / 5
        print(f"\n{self.checker.epochs} epochs checked, through {dict(self.suffered) or 'no mishaps'}")
        print(" " * 36, *(f"{title:>12}" for title in ("filling", "early", "", "", "late")))
        for name, series in sorted(self.figures.items()):
            spans = [[value for at, value in series if 0 <= at / fifth - part <= 1] for part in range(5)]
            medians = [statistics.median(span or [math.nan]) for span in spans]
            if medians[4] > most_allowed(name, medians[1]):
                grown.append(name)
            print(f"{name:36}", *(f"{median:12,.2f}" for median in medians), "grew" * (name in grown))
        return grown


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("--epochs", type=int, default=20_000)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--samples", type=int, default=401)
    parser.add_argument("--churn", nargs="*", choices=MISHAPS, help="what to restart or replace; alone, all")
    # Soaks elections and the record in etcd too; it is coverage, and no gain was measured. Off, since it
    # needs an etcd. Turn it on after a change to either. See journal/a-month-in-minutes.md.
    parser.add_argument("--etcd", action="store_true", help="two masters, elected through a real etcd")
    parser.add_argument("--torch", choices=["persistent", "forked"], help="w0 has such DataLoader workers")
    parser.add_argument("--job", default="", help="more flags for `reshuffle up`")
    parser.add_argument("--scratch", default="/dev/shm")
    arguments = parser.parse_args()
    arguments.churn = list(MISHAPS) if arguments.churn == [] else arguments.churn or []
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.scratch)))
        corpus, etcd = make_corpus(arguments.samples), None
        (folder / "corpus").mkdir()
        for key, sample in corpus.items():
            (folder / "corpus" / key).write_bytes(sample)
        flags = ["--senders", 2, "--relays", 2, *shlex.split(arguments.job)]
        if arguments.etcd:
            etcd = Etcd(folder / "etcd")
            stack.callback(etcd.kill)
            flags += ["--masters", 2, "--etcd", etcd.url]
        program = arguments.program.resolve()
        cluster = Cluster(folder / "corpus", folder / "run", arguments.workers, *flags, program=program)
        soak = Soak(stack.enter_context(cluster), etcd, Checker(corpus), arguments)
        stack.callback(lambda: list(map(soak.kill_trainer, list(soak.trainers))))
        try:
            soak.run()
        except AssertionError:
            print(cluster.command("status"), cluster.log.read_text()[-3000:], file=sys.stderr)
            raise
        finally:
            grown = soak.compare()
    sys.exit(f"grew: {', '.join(grown)}" if grown else None)


if __name__ == "__main__":
    main()
