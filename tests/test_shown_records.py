"""A record that only one worker has left is kept, once that worker has shown it to any master."""

import json
import shutil
import socket
import threading
import time
from contextlib import closing, suppress

import pytest

import reshuffle
from cluster import Nodes, free_port, in_parallel, run_reshuffle, wait_until

pytestmark = pytest.mark.usefixtures("folder", "corpus")

MEMBERS = ["w0", "w1", "w2"]


class Job(Nodes):
    def __init__(self, folder, masters, workers):
        super().__init__(folder)
        self.masters = {f"m{i}": f"127.0.0.1:{free_port()}" for i in range(masters)}
        self.address, self.count = ",".join(self.masters.values()), workers

    def run(self, name, via=None):
        common = ["--job", "a", "--metrics", f"127.0.0.1:{free_port()}"]
        corpus = ["--corpus", self.folder / "corpus"]
        if name[0] == "m":
            shape = ["--workers", self.count, "--readers", 12, "--transport", "peers"]
            self.start(
                "master", name, "--dir", name, "--listen", self.masters[name], *shape, *corpus, *common
            )
        elif name[0] == "s":
            self.start("sender", name, "--master", self.address, *corpus, *common)
        else:
            self.start("worker", name, "--master", via or self.address, "--dir", name, *common)

    def found(self):
        for name in [*self.masters, "s0", *(f"w{i}" for i in range(self.count))]:
            self.run(name)
        for _ in range(20):
            time.sleep(0.3)
            if (done := self.command("init")).returncode == 0:
                return
        raise RuntimeError(done.stderr)

    def slices(self, epoch, names, timeout=30):
        def ask(name):
            part = reshuffle.connect(self.folder / name / "worker.sock", timeout=10).epoch(epoch, timeout)
            return list(part.keys)

        return dict(zip(names, in_parallel(ask, names), strict=True))

    def drop(self, key):
        (self.folder / "keys").write_text(key + "\n")
        return self.command("corpus", "drop", "--keys", self.folder / "keys", "--on-disks-only")

    def back_up(self, name):
        shutil.rmtree(self.folder / f"{name}.old", ignore_errors=True)
        shutil.copytree(
            self.folder / name, self.folder / f"{name}.old", ignore=shutil.ignore_patterns("*.sock")
        )

    def restore(self, name):
        shutil.rmtree(self.folder / name, ignore_errors=True)
        shutil.copytree(self.folder / f"{name}.old", self.folder / name)

    def status_of(self, master):
        return json.loads(run_reshuffle("status", self.masters[master], "--json").stdout or "{}")

    def statuses(self):
        return [self.status_of(master) for master in self.masters]

    def run_all(self, *names):
        for name in names:
            self.run(name)

    def restart_with_w3_at(self, master, epoch):
        """Starts the members only once that master has w3's record."""
        via = ",".join(sorted(self.masters.values(), key=lambda it: it != self.masters[master]))
        self.show_w3s_record(via, master, epoch)
        self.run_all(*MEMBERS)

    def show_w3s_record(self, via, master, epoch):
        self.run_all("m0", "m1", "s0")
        wait_until(lambda: all(self.statuses()), "both answer")
        self.run("w3", via)
        wait_until(lambda: self.status_of(master).get("epoch") == epoch, "it has the record")

    def lose_all_but_w3(self):
        """Only w3, which was added later, keeps the record of epoch 1. Returns the run's id."""
        self.found()
        self.slices(0, MEMBERS)
        self.run("w3")
        time.sleep(1)
        self.command("members", "add", "w3").check_returncode()
        self.slices(1, [*MEMBERS, "w3"])
        run = self.status()["run"]
        self.stop("s0", "w3")
        self.stop("m0", "m1", *MEMBERS, wiped=True)
        return run

    def put_back_all_but(self, *guests):
        """The masters and members go back to epoch 1. The guests know of epoch 3, and of a drop."""
        self.found()
        self.slices(0, [*MEMBERS, *guests])
        for guest in guests:
            self.command("members", "remove", guest).check_returncode()
        key = self.slices(1, MEMBERS)["w0"][0]
        self.stop(*self.masters, *MEMBERS)
        for name in (*self.masters, *MEMBERS):
            self.back_up(name)
            self.run(name)
        self.slices(2, MEMBERS)
        self.drop(key).check_returncode()
        self.slices(3, MEMBERS)
        time.sleep(6)
        self.stop(*self.processes)
        for name in (*self.masters, *MEMBERS):
            self.restore(name)

    def epoch_of_the_leader(self):
        leaders = wait_until(lambda: [it for it in self.statuses() if it.get("leads")], "one leads")
        return leaders[0]["epoch"]


def all_are_live(status, names):
    return {it["name"] for it in status.get("workers", []) if it["presence"] == "live"} == set(names)


class Link:
    """A way to the master, whose first answer takes `delay` seconds."""

    def __init__(self, to, delay):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.port, self.delay, self.answered = int(to.split(":")[1]), delay, threading.Event()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with suppress(OSError):
            while True:
                near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.port))
                for ends in ((near, far, False), (far, near, True)):
                    threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink, is_slow):
        with suppress(OSError), source:
            while data := source.recv(1 << 16):
                if is_slow:
                    self.answered.set()
                    time.sleep(self.delay)
                    is_slow = False
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def close(self):
        self.listener.close()


@pytest.mark.parametrize("master", ["m0", "m1"])
def test_init_founds_nothing_while_a_master_shows_the_record(tmp_path, master):
    """The first master gets `init` before the wiped members come, and w3 lists only one master."""
    with closing(Job(tmp_path, 2, 3)) as job:
        run = job.lose_all_but_w3()
        job.show_w3s_record(job.masters[master], master, epoch=1)
        run_reshuffle("init", job.masters["m0"])
        job.run_all(*MEMBERS)

        def leads_or_asks_for_force(status):
            return status.get("leads") or "--force" in ((status.get("next") or {}).get("blocked") or "")

        wait_until(lambda: any(map(leads_or_asks_for_force, job.statuses())), "a master has decided")
        assert {status["run"] for status in job.statuses()} <= {run, None}


def test_init_says_that_it_has_founded_a_job_only_if_it_has(tmp_path):
    with closing(Job(tmp_path, 1, 3)) as job:
        job.run_all("m0", "s0", *MEMBERS)
        wait_until(lambda: all_are_live(job.status_of("m0"), MEMBERS), "the workers have come")
        first, second = (job.command("init").stdout for _ in range(2))
        assert (first, second) == ("the job a is founded\n", "the job a exists already\n")


@pytest.mark.parametrize("master", ["m0", "m1"])
def test_a_later_record_that_a_master_has_fetched_is_kept(tmp_path, master):
    with closing(Job(tmp_path, 2, 4)) as job:
        job.put_back_all_but("w3")
        shutil.rmtree(tmp_path / "m1")
        job.restart_with_w3_at(master, epoch=3)
        assert job.epoch_of_the_leader() == 3


def test_a_guests_record_is_awaited_though_another_guest_has_stalled(tmp_path):
    with closing(Job(tmp_path, 1, 5)) as job:
        job.put_back_all_but("w3", "w4")
        job.run_all("m0", "s0", "w0", "w1")
        job.status()
        with closing(Link(job.address, 60)) as stalled, closing(Link(job.address, 0.7)) as slow:
            job.run("w3", stalled.address)
            stalled.answered.wait(20)
            time.sleep(2.5)
            job.stop("w3")
            time.sleep(1)
            job.run("w4", slow.address)
            slow.answered.wait(20)
            job.run("w2")
            assert job.epoch_of_the_leader() == 3
