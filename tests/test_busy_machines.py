"""What a job sends while a worker gets no time on a core."""

import contextlib
import signal
import time

import reshuffle
from cluster import wait_until, write_corpus
from open_bugs import bug_shows
from test_peers import figures


def ask_for(cluster, epoch):
    for name in cluster.workers:
        with contextlib.suppress(reshuffle.Timeout):
            cluster.connect(name).epoch(epoch, 0)


def stand_still(cluster, worker, seconds):
    cluster.signal(worker, signal.SIGSTOP)
    time.sleep(seconds)
    cluster.signal(worker, signal.SIGCONT)


def test_senders_send_no_sample_of_an_owner_that_only_stands_still(up, folder):
    write_corpus(folder, 300, 10_000)
    cluster = up(3, "--transport", "peers", "--spare", 0.1, "--peer-rate", "4Mbit", corpus=folder)
    cluster.epoch(0)
    ask_for(cluster, 1)
    stand_still(cluster, "w1", 12)
    cluster.epoch(1)
    with bug_shows():
        assert figures(cluster, 1)["payload_bytes"] == 0


def test_a_first_epoch_under_multicast_costs_one_pass_though_a_worker_stands_still(up, folder):
    corpus = write_corpus(folder, 600, 100_000)
    cluster = up(3, "--transport", "multicast", "--rate", "200Mbit", corpus=folder)
    ask_for(cluster, 0)
    wait_until(lambda: cluster.worker_status("w1").get("slice_samples"), "the stream begins")
    stand_still(cluster, "w1", 2)
    cluster.epoch(0)
    passes = figures(cluster, 0)["link_bytes"] / sum(map(len, corpus.values()))
    with bug_shows():
        assert passes <= 1.05
