"""What a worker does about samples that went bad while nobody was reading them."""

import os
import time
from pathlib import Path

from cluster import assert_whole, wait_until, write_corpus

SAMPLE_BYTES = 10_000


def rot(cluster, worker):
    """Damages every sample on the worker's disk."""
    with Path(cluster.nodes[worker]["dir"], "reshuffle.data").open("r+b") as file:
        for offset in range(5, os.fstat(file.fileno()).st_size, SAMPLE_BYTES // 10):
            os.pwrite(file.fileno(), b"rot", offset)


def test_rot_from_before_the_last_release_is_mended_before_the_next(up, tmp_path):
    corpus = write_corpus(tmp_path / "larger", 400, SAMPLE_BYTES)
    # Every disk holds the corpus, so no sample arrives again and none is decoded with.
    cluster = up(4, "--disk", 1 << 30, corpus=tmp_path / "larger")
    cluster.epoch(0)
    rot(cluster, "w1")
    cluster.epoch(1)
    part = cluster.epoch(2)["w1"]

    assert cluster.worker_status("w1")["damaged_samples"] >= len(part)
    cluster.kill("s0")  # so nothing can be mended any more
    assert list(part) == [corpus[key] for key in part.keys]


def test_rot_after_the_next_slice_has_arrived_is_mended_before_its_epoch_begins(up, tmp_path):
    corpus = write_corpus(tmp_path / "larger", 400, SAMPLE_BYTES)
    cluster = up(4, "--transport", "peers", corpus=tmp_path / "larger")
    cluster.epoch(0)
    wait_until(lambda: cluster.status()["next"]["epoch"] == 1, "the link has turned to epoch 1")
    wait_until(lambda: all(worker["ready"] for worker in cluster.status()["workers"]), "all is fetched")
    rot(cluster, "w1")
    time.sleep(5)  # for so long a hash is trusted
    part = cluster.epoch(1)["w1"]

    assert cluster.worker_status("w1")["damaged_samples"] >= len(part)
    cluster.kill("s0")  # so nothing can be mended any more
    assert list(part) == [corpus[key] for key in part.keys]


def test_a_restarted_worker_finds_damage_that_nobody_asks_about(up, tmp_path):
    corpus = write_corpus(tmp_path / "larger", 400, SAMPLE_BYTES)
    cluster = up(4, "--disk", 1 << 30, corpus=tmp_path / "larger")
    cluster.epoch(0)
    cluster.kill("w1")
    rot(cluster, "w1")
    cluster.restart("w1")
    wait_until(lambda: cluster.worker_status("w1")["damaged_samples"] >= len(corpus), "all are found")
    assert_whole(cluster.epoch(1), corpus)


def test_rot_in_long_samples_is_found_by_their_checksums_and_mended_before_the_release(up, tmp_path):
    corpus = write_corpus(tmp_path / "long", 60, 200_000)
    cluster = up(2, "--disk", 1 << 30, corpus=tmp_path / "long")
    cluster.epoch(0)
    rot(cluster, "w1")
    cluster.epoch(1)
    part = cluster.epoch(2)["w1"]

    assert cluster.worker_status("w1")["damaged_samples"] >= len(part)
    cluster.kill("s0")
    assert list(part) == [corpus[key] for key in part.keys]
