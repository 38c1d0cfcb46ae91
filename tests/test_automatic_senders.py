"""`--senders auto`: who gets a sender, and that the launch does without any of the automatic ones."""

import contextlib
import os
import shutil
import signal
import threading

import pytest

from cluster import PATIENCE_S, output_of, wait_until
from launches import finish, train
from memory_bucket import bucket
from test_shares import write_rows

AUTO = ("--senders", "auto")


class Store:
    """One bucket, which each machine reaches by a server of its own."""

    def __init__(self, site, folder, monkeypatch, stack):
        self.site, self.monkeypatch, self.stack = site, monkeypatch, stack
        self.samples, self.logs = write_rows(folder), {}
        self.objects = {path.name: path.read_bytes() for path in folder.iterdir()}

    def start(self, host, machines, *flags, interfere=lambda _request: None, **options):
        self.logs[host] = self.stack.enter_context(
            bucket(self.monkeypatch, self.objects, interfere=interfere)
        )
        usual = {
            "XDG_CACHE_HOME": self.site.folder / f"cache-{host}",
            "AWS_ENDPOINT_URL": os.environ["AWS_ENDPOINT_URL"],
        }
        place = ("--machines", machines, "--machine-rank", "abcd".index(host))
        return self.site.start(host, "--corpus", "s3://bucket", *place, *flags, **usual | options)

    def files_read_by(self, host):
        return {key for method, key in self.logs[host] if method == "GET" and key}


@pytest.fixture
def store(site, folder, monkeypatch):
    with contextlib.ExitStack() as stack:
        yield Store(site, folder, monkeypatch, stack)


def have_senders(machines):
    return ["sender" in machine.nodes() for machine in machines]


def reads_a_file(request):
    """Whether it is for more of a file than the probe's one byte."""
    return request.command == "GET" and ".gz" in request.path and request.headers["Range"] != "bytes=0-0"


def test_machines_that_have_the_credentials_and_can_read_the_store_divide_it(store, tmp_path):
    output_of("credentials", tmp_path / "all")
    shutil.copytree(tmp_path / "all/worker", tmp_path / "few/worker")
    machines = [
        store.start("a", 4, "--credentials", "all"),
        store.start("b", 4, "--credentials", "all"),
        store.start("c", 4, "--credentials", "few"),
        store.start("d", 4, "--credentials", "all", interfere=lambda it: ".gz" in it.path and (403, b"", {})),
    ]
    train(machines, 0, store.samples)
    assert have_senders(machines) == [True, True, False, False]
    assert store.logs["c"] == []
    assert "runs no automatic sender" in machines[3].log.read_text()
    assert all(1 < len(store.files_read_by(host)) < len(store.objects) for host in "ab")
    finish(machines)


def test_a_machine_whose_store_is_silent_stays_a_worker(store):
    is_over = threading.Event()
    store.stack.callback(is_over.set)
    machines = [
        store.start("a", 2),
        store.start("b", 2, interfere=lambda _: is_over.wait(PATIENCE_S) and None),
    ]
    train(machines, 0, store.samples)
    is_over.set()
    assert have_senders(machines) == [True, False]


@pytest.mark.parametrize("case", ["a folder", "--rate"])
def test_there_is_one_sender_for_a_folder_or_under_a_cap(site, store, folder, case):
    if case == "a folder":
        machines = site.launch("ab", *AUTO, "--corpus", folder)
    else:
        machines = [store.start(host, 2, "--rate", "1Gbit") for host in "ab"]
    train(machines, 0, store.samples)
    assert have_senders(machines) == [True, False]


@pytest.mark.parametrize("full", ["cache-c", "c"], ids=["its cache", "its folder"])
def test_an_automatic_sender_with_no_room_for_the_manifest_withdraws(store, tmp_path, full):
    if full == "cache-c":
        fill = 'mkdir "$0" && mount -t tmpfs -o size=4k tmpfs "$0"'
        fill += ' && head -c 4096 /dev/zero >"$0/x" && exec "$@"'
    else:  # The manifest's place is taken, which leaves room for the worker.
        fill = 'mkdir -p "$0/run-0/manifest/x" && touch "$0/run-0/run.lock" && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", fill, tmp_path / full]
    machines = [store.start("a", 3), store.start("b", 3), store.start("c", 3, prefix=prefix)]
    train(machines, 0, store.samples)
    assert have_senders(machines) == [True, True, False]
    assert "goes on without this machine's automatic sender" in machines[2].log.read_text()
    finish(machines)


@pytest.mark.parametrize("status", [403, pytest.param(500, marks=pytest.mark.slow)])
def test_a_launch_begins_though_the_store_fails_an_automatic_sender_after_its_probe(store, status):
    def fails(request):
        return reads_a_file(request) and (status, b"", {})

    flags = ("--launch-timeout", "20s")
    machines = [store.start("a", 2, *flags), store.start("b", 2, *flags, interfere=fails)]
    train(machines, 0, store.samples)
    train(machines, 1, store.samples)
    finish(machines)


@pytest.mark.parametrize(
    ("fault", "cache"), [(signal.SIGKILL, "own"), (signal.SIGSTOP, "own"), (signal.SIGSTOP, "shared")]
)
def test_an_elastic_launch_begins_though_an_automatic_sender_is_lost_while_it_indexes(
    store, tmp_path, fault, cache
):
    is_reading, is_lost = threading.Event(), threading.Event()

    def holds(request):
        if reads_a_file(request):
            is_reading.set()
            is_lost.wait(PATIENCE_S)

    options = {"PET_RDZV_CONF": "last_call_timeout=8"}
    options |= {"XDG_CACHE_HOME": tmp_path / "cache"} if cache == "shared" else {}
    *others, lost = [store.start(host, "2:3", **options) for host in "ab"] + [
        store.start("c", "2:3", interfere=holds, **options)
    ]
    assert is_reading.wait(PATIENCE_S)
    lost.signal_all(fault)
    is_lost.set()
    assert train(others, 0, store.samples) == ["w0", "w1"]
    finish(others)


@pytest.mark.parametrize("fault", ["its command fails", "it loses power"])
def test_an_elastic_launch_goes_on_without_an_automatic_senders_machine(store, fault):
    *others, lost = machines = [store.start(host, "2:3", "--evict-after", "5s") for host in "abc"]
    train(machines, 0, store.samples)
    assert have_senders(machines) == [True] * 3
    if fault == "its command fails":
        lost.tell("exit 1")
        assert lost.exit_code() == 1
    else:
        lost.cut_power()
    wait_until(lambda: others[0].status()["members"] == ["w0", "w1"], "it is evicted")
    train(others, 1, store.samples)
    finish(others)


def test_a_launch_goes_on_while_an_automatic_sender_refuses_to_start(store):
    machines = [store.start(host, 2, "--launch-timeout", "10s") for host in "ab"]
    train(machines, 0, store.samples)
    (manifest := machines[1].dir / "run-0/manifest").unlink()
    manifest.mkdir()
    machines[1].nodes()["sender"].send_signal(signal.SIGKILL)
    wait_until(lambda: machines[1].log.read_text().count("starting s1 again") > 8, "it has tried for 15 s")
    train(machines, 1, store.samples)
    finish(machines)


@pytest.mark.parametrize("transport", ["peers", "relay"])
@pytest.mark.parametrize("status", [403, 500])
def test_the_other_senders_fill_the_disks_once_the_store_fails_an_automatic_one(
    store, corpus, transport, status
):
    store.objects, is_down = corpus, threading.Event()
    flags = ("--transport", transport)
    machines = [
        store.start("a", 2, *flags),
        store.start("b", 2, *flags, interfere=lambda _: is_down.is_set() and (status, b"", {})),
    ]
    wait_until(lambda: all(have_senders(machines)), "both senders run")
    is_down.set()
    train(machines, 0, corpus)
    train(machines, 1, corpus)
    finish(machines)
