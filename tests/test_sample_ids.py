"""Jobs on one corpus give the same ids to whatever each adds. None gets another's samples by them."""

import json
import os
import random
import select
import signal
import socket
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, suppress
from pathlib import Path

import pytest

from cluster import PATIENCE_S, assert_whole, launch_port, output_of, wait_until
from cluster.by_hand import Nodes
from cluster.ports import free_port
from open_bugs import bug_shows


def write(folder: Path, count: int, prefix: str = "") -> dict[str, bytes]:
    """All samples have one size, so that nothing but its bytes and its key tells one from another."""
    folder.mkdir(parents=True)
    draws = random.Random(folder.name)
    files = {f"{folder.name}-{letter}": draws.randbytes(500) for letter in map(spell, range(count))}
    for name, data in files.items():
        (folder / name).write_bytes(data)
    return {prefix + name: data for name, data in files.items()}


def spell(number: int) -> str:
    return "".join(chr(ord("a") + int(digit)) for digit in str(number))


class Site:
    """Hand-started jobs of one worker, which follow each other at one address and one port for samples."""

    def __init__(self, nodes: Nodes) -> None:
        self.nodes, self.port = nodes, free_port()
        self.first = write(nodes.folder / "corpus", 40)
        self.added = {name: write(nodes.folder / name, 200, f"{name}/") for name in ("old", "new")}

    def start_sender(self, name: str, job: str, master: str | None = None) -> None:
        flags = ["--master", master or self.nodes.address, "--corpus", "corpus", "--job", job]
        self.nodes.start("sender", name, *flags, XDG_CACHE_HOME=self.nodes.folder / f"cache-of-{name}")

    def start_worker(self, job: str) -> None:
        self.nodes.start("worker", "w0", "--master", self.nodes.address, "--dir", "w0", "--job", job)

    def found(self, job: str, transport: str, relays_master: str | None = None) -> None:
        flags = ["--listen", self.nodes.address, "--workers", 1, "--readers", 4, "--transport", transport]
        self.nodes.start("master", "m0", "--dir", "m0", "--corpus", "corpus", "--job", job, *flags)
        if transport == "relay":
            listen = ["--listen", f"127.0.0.1:{self.port}"]
            master = relays_master or self.nodes.address
            self.nodes.start("relay", "r0", "--master", master, "--job", job, *listen)
        self.start_worker(job)
        wait_until(lambda: self.nodes.command("init").returncode == 0, "the job is founded")

    def change(self, *words: object) -> None:
        output_of("corpus", self.nodes.address, *words, "--on-disks-only")

    def add(self, name: str) -> dict[str, bytes]:
        """Returns the corpus as it then is."""
        self.change("add", f"{name}={self.nodes.folder / name}")
        return self.first | self.added[name]

    def assert_whole_after(self, remedy: Callable[[], object], corpus: dict[str, bytes]) -> None:
        """Until the remedy, which comes two seconds into the epoch, only wrong samples are to be had."""
        with ThreadPoolExecutor() as pool:
            reading = pool.submit(lambda: assert_whole(self.nodes.epoch(0), corpus))
            wait([reading], timeout=2)
            remedy()
            reading.result()


@pytest.fixture
def jobs(tmp_path: Path) -> Iterator[Site]:
    with closing(Nodes(tmp_path)) as nodes:
        yield Site(nodes)


def test_a_sender_of_an_earlier_job_answers_no_fetch_of_the_next(jobs: Site) -> None:
    jobs.start_sender("left-over", "first")
    jobs.found("first", "relay")
    corpus = jobs.add("old")
    assert_whole(jobs.nodes.epoch(0), corpus)
    jobs.nodes.stop("m0", "w0", wiped=True)
    jobs.start_sender("s0", "second")
    jobs.found("second", "relay")
    corpus = jobs.add("new")
    jobs.nodes.epoch(0)
    jobs.nodes.stop("s0")
    jobs.nodes.stop("w0", wiped=True)
    jobs.start_worker("second")
    jobs.assert_whole_after(lambda: jobs.start_sender("s0", "second"), corpus)


@pytest.mark.parametrize("lost", ["addition", "drop"])
def test_a_sender_forgets_a_change_that_its_job_has_lost(jobs: Site, tmp_path: Path, lost: str) -> None:
    jobs.start_sender("s0", "ours")
    jobs.found("ours", "peers")
    (tmp_path / "keys").write_text(min(jobs.first))
    jobs.add("old") if lost == "addition" else jobs.change("drop", "--keys", tmp_path / "keys")
    for epoch in range(3):
        jobs.nodes.epoch(epoch)
    jobs.nodes.stop("m0", "w0", wiped=True)
    jobs.nodes.processes["s0"].send_signal(signal.SIGSTOP)
    jobs.found("ours", "peers")
    corpus = jobs.add("new")
    away = (tmp_path / "new").rename(tmp_path / "away")
    jobs.nodes.processes["s0"].send_signal(signal.SIGCONT)
    jobs.assert_whole_after(lambda: away.rename(tmp_path / "new"), corpus)


def test_a_sender_that_starts_afresh_keeps_the_settings_of_a_file_that_is_gone(
    jobs: Site, tmp_path: Path
) -> None:
    (settings := tmp_path / "s.toml").write_text(
        f"master='{jobs.nodes.address}'\njob='ours'\ncorpus='corpus'"
    )
    jobs.nodes.start("sender", "s0", "--config", settings)
    jobs.found("ours", "peers")
    corpus = jobs.add("old")
    assert_whole(jobs.nodes.epoch(0), corpus)
    settings.unlink()
    jobs.nodes.stop("m0", "w0", wiped=True)
    jobs.found("ours", "peers")
    jobs.nodes.await_log("s0", "starts afresh")
    assert_whole(jobs.nodes.epoch(0), jobs.first)


class Proxy:
    """Leads to `target`, and loses all that comes from there once `is_mute` is set."""

    def __init__(self, target: str) -> None:
        self.listener, self.is_mute = socket.create_server(("127.0.0.1", 0)), False
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self._accept, args=[int(target.split(":")[1])], daemon=True).start()

    def _accept(self, port: int) -> None:
        with suppress(OSError):
            while True:
                near = self.listener.accept()[0]
                threading.Thread(target=self._join, args=[near, port], daemon=True).start()

    def _join(self, near: socket.socket, port: int) -> None:
        with suppress(OSError), near, socket.create_connection(("127.0.0.1", port)) as far:
            while True:
                for source in select.select([near, far], [], [])[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    if source is near or not self.is_mute:
                        (far if source is near else near).sendall(data)

    def close(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()


@pytest.mark.parametrize("transport", ["peers", "relay"])
def test_nodes_that_have_missed_an_addition_serve_the_earlier_samples_with_no_master(
    jobs: Site, tmp_path: Path, transport: str
) -> None:
    with closing(Proxy(jobs.nodes.address)) as proxy:
        jobs.start_sender("s0", "ours", proxy.address)
        jobs.found("ours", transport, proxy.address)
        parts = jobs.nodes.epoch(0)
        proxy.is_mute = True
        jobs.add("new")
        time.sleep(0.3)  # for the worker to hear that the addition is decided
        jobs.nodes.stop("m0")
        data = tmp_path / "w0/reshuffle.data"
        with data.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(8), data.read_bytes().index(jobs.first[min(jobs.first)]))
        with ThreadPoolExecutor() as pool:
            reading = pool.submit(assert_whole, parts, jobs.first)
            if is_stuck := bool(wait([reading], PATIENCE_S).not_done):
                proxy.is_mute = False
                jobs.nodes.processes.start("m0", jobs.nodes.processes["m0"].args)
            reading.result()
        assert not is_stuck, "the read waited for a master"


def test_a_worker_that_has_lost_its_record_trusts_no_added_sample(jobs: Site, tmp_path: Path) -> None:
    for source in "old", "new":
        jobs.start_sender("s0", "ours")
        jobs.found("ours", "peers")
        corpus = jobs.add(source)
        assert_whole(jobs.nodes.epoch(0), corpus)
        jobs.nodes.stop("w0")
        (tmp_path / "w0").rename(tmp_path / f"disk-with-{source}")
        if source == "old":
            jobs.nodes.stop("m0", wiped=True)
    (tmp_path / "disk-with-old").rename(tmp_path / "w0")
    for header in tmp_path.glob("w0/reshuffle.header*"):
        header.write_bytes(b"damaged")
    jobs.start_worker("ours")
    assert_whole(jobs.nodes.epoch(1), corpus)


def test_a_worker_that_once_lost_its_record_keeps_added_samples_through_later_restarts(
    jobs: Site, tmp_path: Path
) -> None:
    jobs.start_sender("s0", "ours")
    jobs.found("ours", "peers")
    corpus = jobs.add("old")
    for epoch in range(5):
        assert_whole(jobs.nodes.epoch(epoch), corpus)
        if epoch in (0, 3):
            jobs.nodes.stop("w0")
            for header in tmp_path.glob("w0/reshuffle.header*") if epoch == 0 else []:
                header.write_bytes(b"damaged")
            jobs.start_worker("ours")

    def sent_for_the_last() -> int | None:
        epochs = json.loads(jobs.nodes.command("status", "--json").stdout)["epochs"]
        return next((it["link_bytes"] for it in epochs if it["epoch"] == 4), None)

    sent = wait_until(sent_for_the_last, "status has the epoch")
    with bug_shows():
        assert sent < sum(map(len, jobs.added["old"].values())) / 2


TRAINER = """
import json, subprocess, sys, reshuffle
first, *change = sys.argv[1:]
worker = reshuffle.connect()
for epoch in range(int(first), int(first) + 2):
    keys = [sorted(worker.epoch(epoch).keys), sorted(worker.validation().keys)]
    if change and epoch == 0:
        subprocess.run(change, check=True, stdout=sys.stderr)
print(json.dumps(keys))
"""


def test_added_samples_and_the_validation_split_never_stand_for_each_other(tmp_path: Path) -> None:
    training, split = (
        write(tmp_path / "corpus/train", 40, "train/"),
        write(tmp_path / "corpus/val", 20, "val/"),
    )
    added = write(tmp_path / "news", 20, "news/")
    pinned = ["--validation", "val", "--manifest", tmp_path / "manifest"]
    output_of("index", tmp_path / "corpus", *pinned)

    def launch(first_epoch: int, *flags: object, change: list[object] | None = None) -> list[list[str]]:
        job = ["--job", "ours", "--dir", tmp_path / "disk", "--corpus", tmp_path / "corpus", *pinned, *flags]
        trainer = [sys.executable, "-c", TRAINER, first_epoch, *(change or [])]
        return json.loads(output_of("run", "--port", launch_port(), *job, "--", *trainer))

    add: list[object] = ["reshuffle", "corpus", tmp_path / "disk/ours", "add", f"news={tmp_path / 'news'}"]
    with_readers = [sorted(training | added), sorted(split)]
    assert launch(0, "--readers", 4, change=add) == with_readers
    assert launch(0, "--new-job") == [sorted(training), sorted(split)]
    assert launch(2, "--new-job", "--readers", 4) == with_readers
