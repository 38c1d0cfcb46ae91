"""Workers with unlike disks, each with a budget that follows its slice."""

import random
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import Cluster, assert_whole, wait_until, write_corpus


def test_each_worker_keeps_to_its_own_spare_as_its_slice_changes(up, corpus):
    cluster, spares = up(6), {"w0": 0.25, "w1": 3, "w2": 2}
    for worker in ["w0", "w1"]:
        cluster.kill(worker)
        cluster.nodes[worker]["argv"] += ["--own-spare", str(spares[worker])]
        cluster.restart(worker)

    def spare_of(worker, members):
        """What its data file has beyond an average slice, in slices."""
        file_bytes = Path(cluster.nodes[worker]["dir"], "reshuffle.data").stat().st_size
        return file_bytes / (sum(map(len, corpus.values())) / members) - 1

    def budgets_follow(members):
        # Slices differ from the average by a tenth or so.
        return all(abs(spare_of(worker, members) - spare) < 0.25 for worker, spare in spares.items())

    for epoch in range(3):
        assert_whole(cluster.epoch(epoch), corpus)
    wait_until(lambda: budgets_follow(6), "each has reserved its own budget")
    cluster.command("members", "remove", "w5")
    for epoch in range(3, 6):
        assert_whole(cluster.epoch(epoch, cluster.workers[:5]), corpus)
    wait_until(lambda: budgets_follow(5), "the budgets have grown with the slices")


def test_a_worker_on_a_larger_folder_comes_within_its_disk_while_no_master_speaks(up, tmp_path):
    """The case `disk/renamed_worker_over_budget`."""
    corpus, disk = write_corpus(tmp_path / "large", samples=240, sample_bytes=50_000), 3_000_000
    cluster = up(6, corpus=tmp_path / "large")
    cluster.epoch(0)
    one, other = (Path(cluster.nodes[name]["dir"]) for name in ("w0", "w1"))
    cluster.kill("w0")
    cluster.kill("w1")
    cluster.signal("m0", signal.SIGSTOP)
    for old, new in [(one, tmp_path / "aside"), (other, one), (tmp_path / "aside", other)]:
        old.rename(new)
    assert (one / "reshuffle.data").stat().st_size > disk
    cluster.nodes["w0"]["argv"] += ["--disk", disk]
    cluster.restart("w0")
    cluster.restart("w1")
    wait_until(lambda: (one / "reshuffle.data").stat().st_size <= disk, "the file is short enough")
    cluster.signal("m0", signal.SIGCONT)
    for epoch in range(2):
        assert_whole(cluster.epoch(epoch), corpus)


@pytest.mark.parametrize(
    "where",
    [
        # Among the other tests, whose writes hold up syncs. Each epoch has a limit of its own.
        pytest.param("memory_path", marks=pytest.mark.timeout(900)),
        pytest.param("tmp_path", marks=[pytest.mark.slow, pytest.mark.timeout(300)]),
    ],
)
def test_with_no_spare_the_index_keeps_to_its_allowance(tmp_path, request, where):
    """The case `disk/index_passes_its_allowance`: uneven samples are cut into more pieces in each epoch."""
    rng, workers, samples = random.Random(3), 4, 4000
    sizes = {f"{it:060}": int(600 * rng.lognormvariate(0, 1)) + 1 for it in range(workers * samples)}
    (tmp_path / "uneven").mkdir()
    for key, size in sizes.items():
        (tmp_path / "uneven" / key).write_bytes(rng.randbytes(size))
    largest_slice = 0
    # With no spare, a repack takes a sync for every few samples that it moves.
    with Cluster(
        tmp_path / "uneven", request.getfixturevalue(where) / "run", workers, "--spare", 0
    ) as cluster:
        for epoch in range(25):
            parts = cluster.epoch(epoch)
            largest_slice = max(largest_slice, *(sum(map(sizes.get, part.keys)) for part in parts.values()))
            for worker in parts:
                total = sum(file.stat().st_size for file in Path(cluster.nodes[worker]["dir"]).iterdir())
                assert total - largest_slice <= 128 * samples + (256 << 10), f"in epoch {epoch}"


def test_a_worker_takes_only_one_kind_of_budget(tmp_path):
    argv = ["reshuffle", "worker", "--name", "w0", "--dir", tmp_path, "--master", "127.0.0.1:1"]
    for flags in (["--own-spare", "1", "--disk", "1GB"], ["--own-spare", "-1"]):
        refusal = subprocess.run([*argv, *flags], capture_output=True, text=True, timeout=60)
        assert refusal.returncode == 2
        assert "--own-spare" in refusal.stderr


def test_a_job_that_has_begun_goes_on_with_a_spare_that_no_longer_fits(tmp_path):
    write_corpus(tmp_path / "even", samples=3200, sample_bytes=44)
    corpus_bytes = sum(path.stat().st_size for path in (tmp_path / "even").rglob("*") if path.is_file())
    flags = ["--spare", 4, "--disk", corpus_bytes * 31 // 160]
    with Cluster(tmp_path / "even", tmp_path / "job", 16, *flags, "--keep-spare") as cluster:
        cluster.epoch(0)
    with Cluster(tmp_path / "even", tmp_path / "job", 16, *flags) as cluster:
        cluster.epoch(1)
        assert "cannot hold the layout" in cluster.log.read_text()


def test_the_master_warns_when_the_members_disks_come_to_cost_over_half(up, tmp_path):
    write_corpus(tmp_path / "even", samples=1600)
    cluster = up(8, corpus=tmp_path / "even")

    def has_warned(text):
        return any(text in log.read_text() for log in cluster.run.rglob("m0*.log"))

    cluster.epoch(0)
    assert not has_warned("half of uncoded")
    for worker in cluster.workers:
        cluster.kill(worker)
        cluster.nodes[worker]["argv"] += ["--own-spare", "0.25"]
        cluster.restart(worker)
    wait_until(lambda: has_warned("cannot hold the layout"), "the master has warned of the disks")


def test_a_job_with_no_spare_takes_short_rows_under_a_long_path(up, tmp_path):
    (folder := tmp_path / "rows").mkdir()
    (folder / f"{'k' * 100}.jsonl").write_text("".join(f'{{"x": "{n:0200}"}}\n' for n in range(80_000)))
    keys = {key for part in up(2, "--spare", 0, corpus=folder).epoch(0).values() for key in part.keys}
    assert len(keys) == 80_000
    assert all(key.startswith("k" * 100) for key in keys)
