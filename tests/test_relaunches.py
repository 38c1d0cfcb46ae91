"""A mistaken line, a bad sector or an upgrade costs no job its manifest or its launch."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import in_parallel, wait_until, write_corpus
from faults.device import Device
from launches import assert_refused_by_all, finish, run_an_epoch, train
from memory_bucket import bucket
from test_corpus_changes import holders
from test_erasure import DROPPED, keys_to_drop, write_shard
from test_job_identity import LEAVING, NAMED, run_and_drop, succeed
from test_job_names import nodes  # noqa: F401


@pytest.mark.parametrize("node", ["m0", "s0"])
def test_a_node_leaves_another_jobs_manifest_alone(nodes, tmp_path, node):  # noqa: F811
    succeed("index", tmp_path / "corpus", "--manifest", other := tmp_path / "other")
    before = other.read_bytes()
    (tmp_path / "corpus/new").write_bytes(b"new")
    nodes.found()
    flags = ["--job", "a", "--corpus", "corpus", "--manifest", other]
    if node == "m0":
        nodes.master(*flags)
    else:
        nodes.start("sender", node, "--master", nodes.address, *flags)
    wait_until(lambda: nodes.processes[node].poll() or list(tmp_path.glob("other." + "?" * 16)), "it decides")
    assert other.read_bytes() == before
    nodes.await_log(node, "belongs to another job")


def test_a_machine_stands_in_with_an_additions_manifest_in_its_cache(site, corpus, tmp_path, monkeypatch):
    """That is where 0.3.0 kept it."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    succeed("index", tmp_path / "corpus")
    run_and_drop(site, corpus, "ab", *NAMED, add=True)
    (tmp_path / "corpus" / min(corpus)).unlink()
    (beside,) = (tmp_path / "a/mine").glob("manifest.added-*")
    (cached,) = (tmp_path / "cache").rglob("*.manifest")
    beside.rename(f"{cached}{beside.suffix}")
    place = {"NNODES": 2, "MASTER_ADDR": "127.0.0.1", "command": ["true"]}
    head = site.start("b", *NAMED, *LEAVING, NODE_RANK=0, XDG_CACHE_HOME=tmp_path / "empty", **place)
    other = site.start("a", *NAMED, *LEAVING, NODE_RANK=1, **place)
    assert (head.exit_code(), other.exit_code()) == (0, 0)


def test_a_machine_that_gets_another_name_keeps_to_its_disk(site, tmp_path):
    corpus, disk = write_corpus(tmp_path / "large", 120, 50_000), 4_000_000

    def name_in(epoch, hosts):
        machines = site.launch(hosts, *NAMED, "--corpus", tmp_path / "large", "--disk", disk)
        name = train(machines, epoch, corpus)[-1]
        finish(machines)
        return name

    with ThreadPoolExecutor(1) as pool:
        names, lengths = [pool.submit(name_in, *it) for it in enumerate(["ab", "cde", "cdb"])], set()
        while not names[-1].done():
            with contextlib.suppress(FileNotFoundError):
                lengths |= {it.stat().st_size for it in (tmp_path / "b").rglob("reshuffle.data")}
            time.sleep(0.005)
    assert names[0].result() != names[2].result()
    assert disk / 2 < max(lengths) <= disk


@pytest.mark.root
@pytest.mark.usefixtures("corpus")
def test_bad_sectors_under_a_launchs_note_and_a_manifests_start_are_written_over(site, tmp_path):
    with Device(tmp_path / "a") as device:
        index = ["index", tmp_path / "corpus", "--manifest", tmp_path / "a/manifest"]
        succeed(*index)
        for launch in range(4):
            assert site.start("a", command=["true"]).exit_code() == 0
            if launch == 0:
                device.spoil(tmp_path / "a/run-0/launch.json", 0)
        device.spoil(tmp_path / "a/manifest", 0)
        succeed(*index)


def test_replace_from_a_new_head_stops_nothing_over_a_mistyped_manifest(site, corpus):
    train(machines := site.launch("ab", *NAMED), 0, corpus)
    # The new head has yet to get its name.
    line = [*NAMED, "--replace", "--manifest", "typo", "--launch-timeout", "2s"]
    other = site.start("b", *line, "--machines", 2, "--machine-rank", 1, "--head", "..")
    assert_refused_by_all([other], "an earlier launch")
    train(machines, 1, corpus)


@pytest.mark.parametrize("flags", [[], ["--replace"]])
def test_a_sweep_may_share_a_name_and_a_manifest_on_separate_machines(site, corpus, tmp_path, flags):
    succeed("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest")
    line = [*NAMED, "--manifest", tmp_path / "manifest", *flags]
    train(first := site.launch("a", *line, LEARNING_RATE=1), 0, corpus)
    site.new_port()
    train(second := site.launch("b", *line, LEARNING_RATE=2), 0, corpus)
    time.sleep(2)  # for the first to stop, if it would
    for machines in (second, first):
        train(machines, 1, corpus)


def test_run_says_that_it_wants_one_process_a_machine_if_each_gpu_starts_it(site, corpus):
    place = {"NODE_RANK": 0, "WORLD_SIZE": 2, "MASTER_ADDR": "127.0.0.1"}
    flags = ("--launch-timeout", "5s")
    runs = [site.start("a", *flags, command=["true"], RANK=gpu, LOCAL_RANK=gpu, **place) for gpu in (0, 1)]
    for run in runs:
        run.exit_code()
        assert "already in use" not in run.log.read_text()


def test_replace_from_a_new_head_holds_the_corpus_to_a_cached_manifest(network, corpus, tmp_path):
    train(machines := network.launch("ab", *NAMED), 0, corpus)
    (tmp_path / "corpus" / min(corpus)).write_bytes(b"changed")
    later = network.launch("ba", *NAMED, "--replace", "--launch-timeout", "15s")
    assert_refused_by_all(later, "has not stopped")
    assert "has replaced this one" not in machines[0].log.read_text()


@pytest.mark.parametrize("typo", ["model.pt", "unwritable"])
def test_replace_stops_nothing_over_a_mistyped_url(site, corpus, monkeypatch, typo):
    with bucket(monkeypatch, {"model.pt": b"weights" * 99}):
        monkeypatch.setattr(
            "memory_bucket._Handler.do_PUT",
            lambda it: it.rfile.read(int(it.headers["Content-Length"])) and it.send_error(404),
            raising=False,
        )
        train(machines := site.launch("a", *NAMED), 0, corpus)
        assert_refused_by_all(
            site.launch("a", *NAMED, "--replace", "--manifest", f"s3://bucket/{typo}"), typo
        )
        train(machines, 1, corpus)


@pytest.mark.parametrize("has_grown", [False, True], ids=["staged late", "manifest set aside"])
def test_a_machine_that_indexes_during_a_launch_erases_its_copies(
    tmp_path, site, folder, monkeypatch, has_grown
):
    def index():
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "caches/b"))
        succeed("index", folder)

    def read(epoch):
        in_parallel(lambda machine: (machine.tell(epoch), machine.answer()), site.machines)

    gone = write_shard(folder)[:DROPPED]
    if has_grown:
        index()
    for rank, host in enumerate("ab"):
        site.start(
            host,
            *NAMED,
            "--corpus",
            folder,
            NNODES=2,
            NODE_RANK=rank,
            XDG_CACHE_HOME=tmp_path / "caches" / host,
        )
    read(0)
    if has_grown:
        write_shard(folder, "new.tar.gz")
    index()
    assert holders(tmp_path / "caches/b", gone)
    succeed("corpus", tmp_path / "a", *keys_to_drop(tmp_path), "--on-disks-only")
    for epoch in (1, 2):
        read(epoch)
    assert not holders(tmp_path / "caches", gone)


@pytest.mark.parametrize("mistake", ["missing", "empty", "of another corpus"])
def test_replace_with_new_job_stops_nothing_over_a_corpus_that_is_refused(site, corpus, tmp_path, mistake):
    (gone := tmp_path / "corpus/gone").write_bytes(b"gone")
    succeed("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest")
    gone.unlink()
    train(machines := site.launch("a", *NAMED), 0, corpus)
    (tmp_path / "empty").mkdir()
    (tmp_path / "corpus/new").write_bytes(b"new")
    flags = ("--manifest", "manifest") if mistake == "of another corpus" else ("--corpus", mistake)
    assert_refused_by_all(site.launch("a", *NAMED, "--replace", "--new-job", *flags), "has not stopped")
    train(machines, 1, corpus)
    shutil.copytree(tmp_path / "corpus", tmp_path / "other")
    train(
        site.launch("a", *NAMED, "--replace", "--new-job", "--corpus", "other"), 0, corpus | {"new": b"new"}
    )


@pytest.mark.parametrize("advice", ["copy", "--new-job"])
def test_the_advice_works_where_only_one_cache_has_the_job(site, corpus, tmp_path, advice):
    def launch(*flags):
        caches = enumerate([("b", "cache"), ("c", "other")])
        return [
            site.start(
                host,
                *NAMED,
                "--senders",
                2,
                *flags,
                NNODES=2,
                NODE_RANK=rank,
                XDG_CACHE_HOME=tmp_path / cache,
            )
            for rank, (host, cache) in caches
        ]

    run_an_epoch(site, corpus, "a", *NAMED)
    (tmp_path / "corpus/new").write_bytes(b"new")
    assert_refused_by_all(launch(), "so copy that to the other, or give --new-job")
    if advice == "copy":
        shutil.copytree(tmp_path / "cache", tmp_path / "other", dirs_exist_ok=True)
        train(launch(), 1, corpus)
    else:
        train(launch(advice), 0, corpus | {"new": b"new"})
