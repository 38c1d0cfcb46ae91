"""Between peers, slices of short samples lie in tiles. Places and bytes are judged, and no speed."""

import random
import signal
from itertools import pairwise
from pathlib import Path

import pytest

from cluster import assert_whole, write_corpus

WORKERS = 4
SLICE_SAMPLES = 1400
BANDS = 16
MARK_BYTES = 16


def start(up, tmp_path, spare, **options):
    corpus = write_corpus(tmp_path / "short", WORKERS * SLICE_SAMPLES, 6500)
    flags = ["--transport", "peers", "--spare", spare]
    return corpus, up(WORKERS, *flags, corpus=tmp_path / "short", **options)


def runs_of(samples, data):
    """In how many stretches of the data file the samples begin."""
    places = sorted((data.find(sample[:MARK_BYTES]), len(sample)) for sample in samples)
    return 1 + sum(start + size != after for (start, size), (after, _) in pairwise(places))


@pytest.mark.parametrize("spare", [1, 2])
def test_a_band_lies_in_few_runs_after_many_epochs_with_discards(up, tmp_path, spare):
    if any(tmp_path.is_relative_to(it) for it in ["/dev/shm", "/run"]):
        pytest.skip("a store in memory has no bands")
    corpus, cluster = start(up, tmp_path, spare)
    for epoch in range(8):
        parts = cluster.epoch(epoch)
        assert_whole(parts, corpus)
        for part in parts.values():
            part.discard(range(len(part)))
    part = cluster.epoch(8)["w0"]
    band = [corpus[key] for key in part.keys[: len(part) // BANDS] if key not in parts["w0"].keys]
    data = Path(cluster.nodes["w0"]["dir"], "reshuffle.data").read_bytes()
    # Without tiles each sample lies by itself. Tiles are short here, and samples that stay cut them.
    assert runs_of(band, data) < len(band) * 0.6


@pytest.mark.parametrize("spare", [1, 2])
def test_tiles_are_durable_once_they_are_released(disks, up, tmp_path, spare):
    corpus, cluster = start(up, tmp_path, spare, environment=disks.environment)
    folder = Path(cluster.nodes["w1"]["dir"]).resolve()
    for epoch in range(3):
        assert_whole(cluster.epoch(epoch), corpus)
        with disks.power_cut([folder], random.Random(epoch)):
            cluster.kill("w1")
        # With no other node to turn to, only the disk can bring the slice back.
        others = [name for name in cluster.named("sender") + cluster.workers if name != "w1"]
        for name in others:
            cluster.signal(name, signal.SIGSTOP)
        cluster.restart("w1")
        part = cluster.epoch(epoch, ["w1"])["w1"]
        assert len(part) == SLICE_SAMPLES
        assert list(part) == [corpus[key] for key in part.keys]
        for name in others:
            cluster.signal(name, signal.SIGCONT)


def test_tiles_outlast_a_kill_and_a_lost_disk_at_the_default_spare(up, tmp_path):
    corpus, cluster = start(up, tmp_path, 2)
    assert_whole(cluster.epoch(0), corpus)
    # Each strikes as the next slice is being copied, or has just been.
    cluster.kill("w1")
    cluster.restart("w1")
    assert_whole(cluster.epoch(1), corpus)
    cluster.wipe("w2")
    for epoch in range(1, 4):
        assert_whole(cluster.epoch(epoch), corpus)
