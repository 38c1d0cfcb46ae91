"""File systems with less room than the workers would like."""

import errno
import itertools
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import reshuffle
from cluster import PATIENCE_S, assert_whole, wait_until, write_corpus


@pytest.fixture
def large_corpus(tmp_path):
    """Its slices are larger than the room that workers leave free."""
    return write_corpus(tmp_path / "large", 601, 30_000)


def folder_of(cluster, node):
    return Path(cluster.nodes[node]["dir"]).resolve()


def bytes_in(folder):
    return sum(path.stat().st_size for path in folder.rglob("reshuffle.data"))


def test_workers_with_room_for_little_more_than_their_slices_go_on_and_save_again_with_more(
    up, disks, large_corpus, tmp_path
):
    corpus_bytes, epochs = sum(map(len, large_corpus.values())), itertools.count()
    with up(6, corpus=tmp_path / "large", environment=disks.environment) as cluster:

        def next_epoch_is_halved():
            assert_whole(cluster.epoch(next(epochs)), large_corpus)
            figures = cluster.status()["epochs"][-1]
            return 0 < figures["link_bytes"] <= figures["uncoded_bytes"] / 2

        disks.set_capacity(cluster.run.resolve(), corpus_bytes * 11 // 10)
        for _ in range(5):
            next_epoch_is_halved()
        assert bytes_in(cluster.run) < corpus_bytes * 12 // 10
        disks.set_capacity(cluster.run.resolve(), corpus_bytes * 4)
        wait_until(lambda: all(next_epoch_is_halved() for _ in range(4)), "the saving is back")


def test_a_disk_that_cannot_hold_the_slice_blocks_the_job_until_it_has_room(
    up, disks, large_corpus, tmp_path
):
    with up(1, corpus=tmp_path / "large", environment=disks.environment) as cluster:
        cluster.kill("w0")
        shutil.rmtree(folder_of(cluster, "w0"))
        disks.set_capacity(cluster.run.resolve(), 5_000_000)
        cluster.restart("w0")
        with ThreadPoolExecutor() as pool:
            parts = pool.submit(cluster.epoch, 0)
            try:
                blocked = wait_until(lambda: cluster.status()["next"]["blocked"], "the job is blocked")
            finally:
                disks.set_capacity(cluster.run.resolve(), 1 << 30)
            assert_whole(parts.result(), large_corpus)
        assert "make room" in blocked
        wait_until(lambda: not cluster.status()["next"]["blocked"], "the job is blocked no longer")


def test_a_disk_that_dies_under_a_worker_that_has_its_next_slice_blocks_the_job(up, disks, corpus):
    with up(1, environment=disks.environment) as cluster, ThreadPoolExecutor() as pool:
        cluster.epoch(0)
        wait_until(lambda: cluster.worker_status("w0")["ready"], "w0 has its next slice")
        with disks.failing_writes(folder_of(cluster, "w0"), errno.EIO):
            parts = pool.submit(cluster.epoch, 1)
            blocked = wait_until(lambda: cluster.status()["next"]["blocked"], "the job is blocked")
        assert "w0" in blocked
        assert_whole(parts.result(), corpus)
        wait_until(lambda: not cluster.status()["next"]["blocked"], "the job is blocked no longer")


def test_side_information_makes_way_for_the_slice_of_another_worker(up, disks, large_corpus, tmp_path):
    with up(6, corpus=tmp_path / "large", environment=disks.environment) as cluster:
        cluster.epoch(0)
        cluster.kill("w1")
        shutil.rmtree(folder_of(cluster, "w1"))
        disks.set_capacity(cluster.run.resolve(), bytes_in(cluster.run))
        cluster.restart("w1")
        wait_until(Path(cluster.socket("w1")).exists, "w1 has room for its folder")
        for epoch in range(3):
            assert_whole(cluster.epoch(epoch), large_corpus)


@pytest.mark.parametrize(("transport", "room"), [("relay", 1.0), ("peers", 100)])
def test_a_heavy_tail_does_not_fill_the_file_system(up, disks, tmp_path, transport, room):
    corpus = write_corpus(tmp_path / "tailed", 160, 100_000) | {"heavy": bytes(4_000_000)}
    (tmp_path / "tailed/heavy").write_bytes(corpus["heavy"])
    corpus_bytes = sum(map(len, corpus.values()))
    flags = ["--transport", transport, "--scheme", "ring"]
    with up(12, *flags, corpus=tmp_path / "tailed", environment=disks.environment) as cluster:
        cluster.kill("w0")
        shutil.rmtree(folder := folder_of(cluster, "w0"))
        folder.mkdir(mode=0o700)
        disks.set_capacity(folder, int(room * corpus_bytes))
        cluster.restart("w0")
        for epoch in range(3):
            assert_whole(cluster.epoch(epoch), corpus)
            assert bytes_in(folder) < corpus_bytes / 2


def test_a_heavy_tail_keeps_the_default_budget_of_a_slice_and_the_spare(up, tmp_path):
    corpus = write_corpus(tmp_path / "tailed", 160, 100_000) | {"heavy": bytes(4_000_000)}
    (tmp_path / "tailed/heavy").write_bytes(corpus["heavy"])
    cluster = up(12, "--scheme", "ring", corpus=tmp_path / "tailed")
    parts = [part for epoch in range(2) for part in cluster.epoch(epoch).values()]
    heaviest_slice = max(sum(len(corpus[key]) for key in part.keys) for part in parts)
    spare, bookkeeping = 2 * sum(map(len, corpus.values())) // 12, 128 * len(corpus) + 256 * 1024
    assert bytes_in(folder_of(cluster, "w0")) <= heaviest_slice + spare + bookkeeping


def wipe_as_another_joins(cluster, wiped, joiner):
    """The joiner takes no room until the other's folder is gone."""
    cluster.signal(joiner, signal.SIGSTOP)
    cluster.command("members", "add", joiner)
    cluster.kill(wiped)
    shutil.rmtree(folder_of(cluster, wiped))
    cluster.signal(joiner, signal.SIGCONT)


def test_a_wipe_during_a_join_needs_room_for_one_epoch_only(up, disks, large_corpus, tmp_path):
    corpus_bytes = sum(map(len, large_corpus.values()))
    with up(3, corpus=tmp_path / "large", environment=disks.environment) as cluster:
        cluster.command("members", "remove", "w2")
        keys = cluster.epoch(0, ["w0", "w1"])["w1"].keys
        disks.set_capacity(cluster.run.resolve(), corpus_bytes * 107 // 100)
        wipe_as_another_joins(cluster, "w1", "w2")
        cluster.restart("w1")
        for name in ["w0", "w2"]:
            with pytest.raises(reshuffle.Timeout):
                cluster.connect(name).epoch(1, 0.5)
        wait_until(lambda: all(cluster.worker_status(it)["ready"] for it in ["w0", "w2"]), "two are ready")
        assert list(cluster.connect("w1").epoch(0, PATIENCE_S)) == [large_corpus[key] for key in keys]
        assert_whole(cluster.epoch(1), large_corpus)


def test_a_joiner_makes_way_for_a_wiped_worker_while_another_still_reads(up, disks, large_corpus, tmp_path):
    """The two halves of the released epoch leave next to nothing for the joiner's third of the next."""
    corpus_bytes = sum(map(len, large_corpus.values()))
    with up(3, corpus=tmp_path / "large", environment=disks.environment) as cluster:
        cluster.command("members", "remove", "w2")
        keys = {name: it.keys for name, it in cluster.epoch(0, ["w0", "w1"]).items()}
        disks.set_capacity(cluster.run.resolve(), corpus_bytes * 107 // 100)
        wipe_as_another_joins(cluster, "w1", "w2")
        wait_until(lambda: cluster.worker_status("w2")["ready"], "w2 holds its third")
        cluster.restart("w1")
        for name in ["w1", "w0"]:
            read = list(cluster.connect(name).epoch(0, PATIENCE_S))
            assert read == [large_corpus[key] for key in keys[name]]
        assert_whole(cluster.epoch(1), large_corpus)


def test_copies_of_the_job_record_stay_fresh_on_disks_with_no_block_free(up, disks, corpus):
    with up(3, environment=disks.environment) as cluster:
        header = folder_of(cluster, "w0") / "reshuffle.header"
        cluster.epoch(0)
        wait_until(lambda: b"w2" in header.read_bytes(), "w0 has a copy")
        for worker in cluster.workers:
            disks.set_capacity(folder_of(cluster, worker), 0)
        cluster.command("members", "add", "latecomer")
        wait_until(lambda: b"latecomer" in header.read_bytes(), "w0 has saved the change")

        for node in ["m0", *cluster.workers]:
            cluster.kill(node)
        shutil.rmtree(folder_of(cluster, "m0"))
        for worker in cluster.workers:
            disks.set_capacity(folder_of(cluster, worker), 10**9)
        for node in ["m0", *cluster.workers]:
            cluster.restart(node)
        cluster.await_address("m0")
        wait_until(lambda: "latecomer" in cluster.status()["members"], "the record is restored")


def test_a_master_needs_no_free_block_to_restart_beside_workers_that_wait_for_it(
    up, disks, large_corpus, tmp_path
):
    with up(6, corpus=tmp_path / "large", environment=disks.environment) as cluster:
        cluster.epoch(0)
        wait_until(lambda: bytes_in(cluster.run) > 2 * sum(map(len, large_corpus.values())), "disks fill")
        for node in ["m0", *cluster.workers]:
            cluster.kill(node)
        # The master's folder has no room even for what it frees, as if a neighbour took that at once.
        disks.set_capacity(folder_of(cluster, "m0"), 0)
        disks.set_capacity(cluster.run.resolve(), bytes_in(cluster.run))
        for node in ["m0", *cluster.workers]:
            cluster.restart(node)
        for epoch in range(3):
            assert_whole(cluster.epoch(epoch), large_corpus)


def test_a_master_that_starts_on_a_full_disk_waits_for_room(up, disks, corpus):
    with up(2, environment=disks.environment) as cluster:
        cluster.epoch(0)
        cluster.kill("m0")
        with disks.failing_writes(folder_of(cluster, "m0"), errno.ENOSPC):
            cluster.restart("m0")
            wait_until(lambda: "make room" in cluster.log.read_text(), "the master says why")
        assert_whole(cluster.epoch(1), corpus)


def test_no_eviction_leaves_slices_that_a_file_system_cannot_hold(up, disks, large_corpus, tmp_path):
    flags = ("--evict-after", "3s")
    with up(3, *flags, corpus=tmp_path / "large", environment=disks.environment) as cluster:
        disks.set_capacity(folder_of(cluster, "w0"), sum(map(len, large_corpus.values())) * 45 // 100)
        cluster.epoch(0)
        cluster.kill("w2")
        line = wait_until(lambda: cluster.status()["next"]["blocked"], "the job is blocked")
        assert "cannot evict w2" in line
        assert "file system of w0" in line
        cluster.restart("w2")
        assert_whole(cluster.epoch(1), large_corpus)
