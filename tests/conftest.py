"""Fixtures for tests on real processes. `make test-python` builds what they run and puts it on PATH."""

import gc
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

import longest_first
import open_bugs
from cluster import Cluster, Network, Processes, Site, write_corpus
from etcd_server import Etcd
from faults.power import Disks
from no_cloud import close_every_cloud
from reshuffle import _exit

# Tests that name no start method pass lambdas to their loaders, and Python 3.14 no longer forks by default.
multiprocessing.set_start_method("fork", force=True)


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """How many tests run at once: one more than the cores that we may use, since tests often wait.

    Beyond 24, the disk and the Rust tests would have too little to spare.
    """
    return min(len(os.sched_getaffinity(0)) + 1, 24)


@pytest.fixture(autouse=True)
def _forget_what_is_owed():
    """A test may drop a loader with work undone, for which a training program's process would fail."""
    yield
    _exit._owed.clear()


@pytest.fixture(autouse=True)
def _end_loader_processes():
    """A DataLoader's finalizer waits up to 5 s for each process, which would stall a later test."""
    yield
    if multiprocessing.active_children():
        gc.collect()


@pytest.fixture(autouse=True)
def _end_accumulation():
    """All accelerators of a process share one state, which a test may leave part-way through a step."""
    yield
    if state := sys.modules.get("accelerate.state"):
        state.GradientState().sync_gradients = True


def pytest_addoption(parser):
    parser.addoption("--resume-seeds", default="0:8", help="FIRST:END, for test_stop_and_resume.py")
    parser.addoption("--training-seeds", default="0:21", help="FIRST:END, for test_drawn_training.py")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Expects the tests that tests/bugs/open.txt names to fail, but only within `bug_shows`."""
    if hasattr(config, "workerinput"):
        items[:] = longest_first.ordered(items)
    listed = {bug.name: bug for bug in open_bugs.listed()}
    for item in items:
        if bug := listed.get(item.nodeid) or listed.get(item.nodeid.partition("[")[0]):
            item.add_marker(bug.expected_failure())


def pytest_runtest_setup(item):
    if item.get_closest_marker("root") and os.geteuid() != 0:
        pytest.fail("this test needs root: run `make test-root`, or leave it out with -m 'not root'")


@pytest.fixture(scope="session", autouse=True)
def no_cloud(tmp_path_factory):
    """Every process that a test starts inherits this. A test that needs a cloud serves its own."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        close_every_cloud(tmp_path_factory.mktemp("no-cloud"), monkeypatch)
        yield


@pytest.fixture(scope="session", autouse=True)
def _cache_of_shared_fixtures(tmp_path_factory):
    """The user's cache may hold manifests from an earlier run whose temporary folders had the same paths."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("user-cache")))
        yield


@pytest.fixture(autouse=True)
def _own_cache(tmp_path_factory):
    """An earlier test may have had the same `tmp_path`, and a drop erases from all that a cache holds."""
    with (
        tempfile.TemporaryDirectory(dir=tmp_path_factory.getbasetemp(), ignore_cleanup_errors=True) as cache,
        pytest.MonkeyPatch.context() as monkeypatch,
    ):
        monkeypatch.setenv("XDG_CACHE_HOME", cache)
        yield


@pytest.fixture(scope="session", autouse=True)
def _takedowns_do_not_wait():
    """A job whose store answers hears of a takedown at once. The tests of the wait itself unset this."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("RESHUFFLE_NO_WAIT", "1")
        yield


@pytest.fixture(scope="session", autouse=True)
def _changes_stay_on_disks():
    """Most jobs that a test changes have no `--manifest`. The tests of that very refusal unset this."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("RESHUFFLE_ON_DISKS_ONLY", "1")
        yield


@pytest.fixture
def corpus(tmp_path):
    """{key: bytes} of the folder that `up` serves by default. The count is prime, so there is a tail."""
    return write_corpus(tmp_path / "corpus", samples=101)


@pytest.fixture(scope="session")
def digits(tmp_path_factory):
    """The folder that the examples train on."""
    folder = tmp_path_factory.mktemp("digits")
    subprocess.run([sys.executable, Path(__file__).parent.parent / "examples/digits.py", folder], check=True)
    return folder


@pytest.fixture
def folder(tmp_path, monkeypatch):
    """An empty folder for a corpus. Its manifests and staged copies stay out of the user's cache."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("HF_HOME", str(tmp_path / "huggingface"))
    (tmp_path / "data").mkdir()
    return tmp_path / "data"


@pytest.fixture
def memory_path(tmp_path):
    """A folder whose syncs do not queue behind other tests' writes, if /dev/shm has room."""
    has_room = shutil.disk_usage("/dev/shm").free > 1 << 30
    with tempfile.TemporaryDirectory(dir="/dev/shm" if has_room else tmp_path) as folder:
        yield Path(folder)


@pytest.fixture
def disks():
    """Disks that fail on demand, for processes that are given its `environment`."""
    with Disks() as disks:
        yield disks


@pytest.fixture
def up(tmp_path, request):
    """`up(3, "--scheme", "ring")` starts a `Cluster` that ends with the test. A failure shows its log."""
    clusters = []

    def start(workers, *flags, corpus=None, **options):
        if corpus is None:
            request.getfixturevalue("corpus")
        run = tmp_path / f"run{len(clusters)}"
        clusters.append(Cluster(corpus or tmp_path / "corpus", run, workers, *flags, **options))
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.stop()
        print(cluster.log.read_text(errors="replace")[-10_000:])


def opener(cluster):
    from reshuffle.torch import Dataset

    socket = cluster.socket("w0")
    return lambda tail="pad": Dataset(socket, tail=tail, transform=lambda key, _: {"x": int(Path(key).stem)})


@pytest.fixture
def open_dataset(up):
    """`open_dataset()` gives a new dataset of 101 samples, whose items are their numbers."""
    return opener(up(1))


@pytest.fixture
def open_other_job(up):
    return opener(up(1, "--seed", "977"))


@pytest.fixture
def order(open_dataset):
    """The samples of two epochs, in the order in which the dataset alone gives them."""
    dataset, numbers = open_dataset(), []
    for epoch in range(2):
        dataset.set_epoch(epoch)
        numbers += [item["x"] for item in dataset]
    return numbers


@pytest.fixture
def processes(tmp_path):
    """Starts processes in the test's folder, which end with the test."""
    processes = Processes(cwd=tmp_path)
    yield processes
    processes.close()


@pytest.fixture
def etcd(tmp_path):
    server = Etcd(tmp_path / "etcd")
    yield server
    server.kill()


@pytest.fixture
def site(tmp_path):
    """Starts machines under `reshuffle run`, on the folder of `corpus`. A failure shows their logs."""
    site = Site(tmp_path)
    yield site
    site.close()


@pytest.fixture
def network(site):
    """As `site`, with a network namespace for each machine."""
    network = Network(site)
    yield network
    network.close()
