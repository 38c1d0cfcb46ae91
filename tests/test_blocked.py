"""Faults that last until somebody acts: the job says so, loses nothing, and carries on afterwards."""

import subprocess

import pytest

import reshuffle
from cluster import PATIENCE_S, assert_whole, is_running, wait_until, write_corpus


def assert_blocked(cluster, trainer_at, epoch, *words):
    """The operator and a waiting trainer are both told."""

    def trainer_is_told():
        with pytest.raises(reshuffle.Timeout) as timeout:
            cluster.connect(trainer_at).epoch(epoch, 0.3)
        return all(word in str(timeout.value) for word in words)

    wait_until(trainer_is_told, "the timeout explains")
    line = wait_until(lambda: cluster.status()["next"]["blocked"], "the job is blocked")
    assert all(word in line for word in words), line
    assert all(word in cluster.command("status") for word in words)
    wait_until(lambda: f"the job waits: {line}" in cluster.log.read_text(), "`up` says so")


def held_bytes(cluster):
    return {worker["name"]: worker["disk_used_bytes"] for worker in cluster.status()["workers"]}


@pytest.fixture
def tight(corpus):
    """Enough for a third of the corpus, and not for half."""
    return ["--disk", sum(map(len, corpus.values())) * 44 // 100]


@pytest.mark.parametrize("remedy", ["more workers", "more disk"])
def test_workers_outlive_a_leave_that_makes_slices_outgrow_their_disks(up, corpus, tight, remedy):
    cluster, rest = up(3, *tight), ["w0", "w1"]
    parts = cluster.epoch(0)
    cluster.command("members", "remove", "w2")
    wait_until(lambda: all(cluster.worker_status(name)["problem"] for name in rest), "both complain")
    assert_whole(parts, corpus)
    held = held_bytes(cluster)
    for name in rest:
        assert_blocked(cluster, name, 1, "for its slice", "--disk")
    assert all(is_running(node["pid"]) for node in cluster.nodes.values())
    assert [held_bytes(cluster)[name] for name in rest] == [held[name] for name in rest]
    assert cluster.status()["epoch"] == 0

    if remedy == "more workers":
        cluster.command("members", "add", "w2")
    else:
        for name in rest:
            cluster.kill(name)
            argv = cluster.nodes[name]["argv"]
            argv[argv.index("--disk") + 1] = "1MB"
            cluster.restart(name)
    assert_whole(cluster.epoch(1, cluster.status()["members"]), corpus)
    wait_until(lambda: not cluster.status()["next"]["blocked"], "the complaints are withdrawn")


def test_no_eviction_is_made_that_the_job_could_not_survive(up, corpus, tight):
    cluster = up(3, *tight, "--evict-after", "4s")
    cluster.epoch(0)
    cluster.kill("w2")
    assert_blocked(cluster, "w0", 1, "cannot evict w2", "--disk")
    cluster.restart("w2")
    assert_whole(cluster.epoch(1), corpus)
    assert not cluster.status()["next"]["blocked"]


def test_a_worker_that_is_too_small_from_the_start_fails_at_once(up):
    cluster = up(2)
    cluster.kill("w1")
    with pytest.raises(reshuffle.Timeout):
        cluster.connect("w0").epoch(0, 0)
    argv = [*cluster.nodes["w1"]["argv"], "--disk", "1kB"]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 2
    assert "--disk is 1000" in done.stderr.splitlines()[-1]


def test_bench_ends_when_a_later_slice_outgrows_the_disk(tmp_path):
    """One slice in a few holds both large samples."""
    write_corpus(tmp_path / "lumpy", 2, 100_000)
    write_corpus(tmp_path / "lumpy/small", 30, 10)
    large = sum(path.stat().st_size for path in (tmp_path / "lumpy").glob("class*/*"))
    argv = ["reshuffle", "bench", "--corpus", tmp_path / "lumpy", "--workers", 4, "--epochs", 100]
    argv += ["--scheme", "uncoded", "--disk", large - 1]
    done = subprocess.run(list(map(str, argv)), capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 2
    assert "for its slice" in done.stderr.splitlines()[-1]
