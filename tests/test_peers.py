"""Jobs whose workers pass samples on to each other. Bytes are judged, and no speed."""

import contextlib
import errno
import random
import signal
import subprocess
import time
from pathlib import Path

import pytest

from cluster import PATIENCE_S, Cluster, assert_whole, in_parallel, wait_until, write_corpus

PEERS = ["--transport", "peers"]


def figures(cluster, epoch):
    return next(it for it in reversed(cluster.status()["epochs"]) if it["epoch"] == epoch)


def slice_bytes(corpus, cluster):
    return sum(map(len, corpus.values())) / len(cluster.workers)


def await_ready(cluster, names):
    wait_until(
        lambda: all(cluster.worker_status(name).get("ready") for name in names), "the slices are whole"
    )


@pytest.mark.parametrize(("scheme", "spare"), [("lookahead", 2), ("ring", 0.1)])
def test_senders_send_the_corpus_once_under_tls(tmp_path, scheme, spare):
    corpus = write_corpus(tmp_path / "corpus", 600, 30_000)
    subprocess.run(["reshuffle", "credentials", tmp_path / "keys"], check=True)
    credentials = ["--credentials", tmp_path / "keys"]
    flags = [*PEERS, "--scheme", scheme, "--spare", spare, "--senders", 2, *credentials]
    with Cluster(tmp_path / "corpus", tmp_path / "run", 5, *flags) as cluster:
        assert cluster.named("relay") == []
        # Steps, a jump, and going back.
        for epoch in [0, 1, 2, 9, 3]:
            parts = cluster.epoch(epoch)
            assert_whole(parts, corpus)
        expected = cluster.command("slice", "--epoch", 3, "--worker", "w1")
        assert [f'"{key}"' for key in parts["w1"].keys] == expected.splitlines()
        shown = cluster.command("status", *credentials)
        assert "an epoch between peers" in shown
        assert "peer bytes" in shown
        cluster.command("report", *credentials, "--output", tmp_path / "report.html")
        assert "between peers" in (tmp_path / "report.html").read_text()
    first, *later = cluster.status()["epochs"]
    corpus_bytes = sum(map(len, corpus.values()))
    assert (first["payload_bytes"], first["peer_bytes"]) == (corpus_bytes, 0)
    for step in later[:2]:
        assert step["payload_bytes"] == 0
        assert step["link_bytes"] < corpus_bytes / 100
        assert 0.5 < step["peer_bytes"] / step["uncoded_bytes"] < 1.01


def test_the_next_epoch_arrives_while_trainers_read_and_large_samples_go_in_stripes(tmp_path):
    corpus = write_corpus(tmp_path / "corpus", 12, 7_000_000)
    with Cluster(tmp_path / "corpus", tmp_path / "run", 3, *PEERS, "--spare", 1.5) as cluster:
        parts = cluster.epoch(0)
        await_ready(cluster, cluster.workers)
        assert_whole(parts, corpus)
        assert_whole(cluster.epoch(1), corpus)
        assert figures(cluster, 1)["payload_bytes"] == 0


def test_with_little_spare_a_wiped_worker_costs_under_two_slices_and_a_paused_one_what_it_owes(tmp_path):
    corpus = write_corpus(tmp_path / "corpus", 600, 10_000)
    with Cluster(tmp_path / "corpus", tmp_path / "run", 6, *PEERS, "--spare", 0.1) as cluster:
        cluster.epoch(0)
        cluster.wipe("w2")
        assert_whole(cluster.epoch(0), corpus)
        assert_whole(cluster.epoch(1), corpus)
        assert 1 < figures(cluster, 1)["link_bytes"] / slice_bytes(corpus, cluster) < 2

        cluster.signal("w4", signal.SIGSTOP)
        others = [name for name in cluster.workers if name != "w4"]
        cluster.command("members", "remove", "w4")
        assert_whole(cluster.epoch(2, others), corpus)
        assert 0.5 < figures(cluster, 2)["link_bytes"] / slice_bytes(corpus, cluster) < 1.5


def test_samples_larger_than_the_spare_cost_sends_and_no_deadlock(tmp_path):
    corpus = write_corpus(tmp_path / "corpus", 16, 100_000)
    with Cluster(tmp_path / "corpus", tmp_path / "run", 4, *PEERS, "--spare", 0) as cluster:
        for epoch in range(3):
            assert_whole(cluster.epoch(epoch), corpus)


@pytest.mark.parametrize("spare", [0, 0.1])
def test_an_exchange_does_not_take_a_slow_sync_for_every_few_samples(up, tmp_path, disks, spare):
    rng, syncs = random.Random(1), []
    corpus = {str(number): rng.randbytes(1 + int(rng.lognormvariate(7.5, 1))) for number in range(4003)}
    (tmp_path / "uneven").mkdir()
    for key, sample in corpus.items():
        (tmp_path / "uneven" / key).write_bytes(sample)
    cluster = up(4, *PEERS, "--spare", spare, corpus=tmp_path / "uneven", environment=disks.environment)
    cluster.epoch(0)
    with contextlib.ExitStack() as slow:
        for name in cluster.workers:
            folder = Path(cluster.nodes[name]["dir"])
            slow.enter_context(disks.intercepting_syncs(folder, lambda: syncs.append(time.sleep(0.1))))
        assert_whole(cluster.epoch(1), corpus)
    assert len(syncs) < 4 * 100
    assert spare == 0 or figures(cluster, 1)["payload_bytes"] == 0


@pytest.mark.parametrize("spare", [0.1, 1])
def test_what_a_failed_sync_lost_comes_again_though_its_last_owner_got_a_receipt(up, corpus, disks, spare):
    cluster = up(3, *PEERS, "--spare", spare, environment=disks.environment)
    cluster.epoch(0)
    outcomes = [errno.EIO, errno.EIO]
    folder = Path(cluster.nodes["w1"]["dir"]).resolve()
    with disks.intercepting_syncs(folder, lambda: outcomes.pop() if outcomes else None):
        for epoch in [1, 2, 3]:
            assert_whole(cluster.epoch(epoch), corpus)
    assert not outcomes


def test_the_cap_on_each_worker_holds(tmp_path):
    write_corpus(tmp_path / "corpus", 300, 10_000)
    with Cluster(tmp_path / "corpus", tmp_path / "run", 3, *PEERS, "--peer-rate", "4Mbit") as cluster:
        for epoch in range(2):
            in_parallel(
                lambda name, epoch=epoch: cluster.connect(name).epoch(epoch, PATIENCE_S), cluster.workers
            )
        step = figures(cluster, 1)
        assert step["payload_bytes"] == 0
        assert 8 * step["peer_bytes"] / 3 / step["period_s"] < 4.2e6


def test_a_job_keeps_its_scheme_and_its_slices_under_every_transport(tmp_path):
    corpus = write_corpus(tmp_path / "corpus", 90, 20_000)
    for epoch, transport in enumerate(["peers", "relay", "peers", "multicast", "peers"]):
        with Cluster(tmp_path / "corpus", tmp_path / "run", 3, "--transport", transport) as cluster:
            assert_whole(cluster.epoch(epoch), corpus)
            assert cluster.status()["spec"]["scheme"] == "lookahead"


@pytest.mark.parametrize("spare", [2, 0.5])
def test_running_nodes_follow_a_new_master_to_peers_and_back(tmp_path, spare):
    corpus = write_corpus(tmp_path / "corpus", 90, 20_000)
    with Cluster(tmp_path / "corpus", tmp_path / "run", 3, "--spare", spare) as cluster:
        assert_whole(cluster.epoch(0), corpus)
        argv = cluster.nodes["m0"]["argv"]
        for epoch, flags in [(10, PEERS), (20, ["--transport", "multicast"]), (30, PEERS), (40, [])]:
            cluster.kill("m0")
            cluster.nodes["m0"]["argv"] = argv + flags
            cluster.restart("m0")
            assert_whole(cluster.epoch(epoch), corpus)
            # With a spare of 2 the disks can hold the corpus, so only the epoch after is sure to need peers.
            assert flags != PEERS or spare == 2 or figures(cluster, epoch)["peer_bytes"] > 0
            assert_whole(cluster.epoch(epoch + 1), corpus)
            assert (figures(cluster, epoch + 1)["peer_bytes"] > 0) == (flags == PEERS)
            assert cluster.status()["spec"]["scheme"] == "ring"
