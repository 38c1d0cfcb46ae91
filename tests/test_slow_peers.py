"""Owners that are capped or paused, on real processes. The worker's unit tests have the same rules."""

import random
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import wait_until, write_corpus
from launches import train
from test_busy_machines import ask_for
from test_peers import PEERS, figures

pytestmark = pytest.mark.slow


def write_samples(folder, sizes):
    rng = random.Random(2)
    for number, size in enumerate(sizes):
        (folder / f"{number}.bin").write_bytes(rng.randbytes(size))


def output_on(network, host, line):
    argv = [*network.prefix(host), "sh", "-ec", f"PATH=$PATH:/usr/sbin:/sbin; {line}"]
    return subprocess.run(argv, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_senders_send_no_sample_again_under_a_low_peer_rate(up, folder):
    rng = random.Random(2)
    sizes = [4_000_000] * 8 + [rng.randint(1000, 20_000) for _ in range(400)]
    write_samples(folder, rng.sample(sizes, len(sizes)))
    cluster = up(4, *PEERS, "--peer-rate", "4Mbit", corpus=folder)
    for epoch in range(4):
        cluster.epoch(epoch)
    sent = [figures(cluster, epoch)["payload_bytes"] for epoch in range(1, 4)]
    assert sent == [0, 0, 0]


def test_a_paused_owner_of_long_samples_is_given_up_after_8_s(up, folder):
    def is_whole():
        status = cluster.worker_status("w0")
        return status["held_samples"] == status["slice_samples"]

    write_samples(folder, [4_000_000] * 60)
    cluster = up(2, *PEERS, "--peer-rate", "100Mbit", corpus=folder)
    cluster.epoch(0)
    ask_for(cluster, 1)
    time.sleep(1.5)
    cluster.signal("w1", signal.SIGSTOP)
    paused_at = time.monotonic()
    try:
        assert not is_whole()
        wait_until(is_whole, "the other worker holds its slice")
    finally:
        cluster.signal("w1", signal.SIGCONT)
    assert time.monotonic() - paused_at <= 2 * 8


def test_packets_are_large_again_once_a_paused_owner_is_back(network, tmp_path):
    def segments():
        """The sizes of those in which the last machine sends samples to its peers."""
        address = re.search(r'for workers address="(.*)"', next(tmp_path.glob("c/*/logs/w2.log")).read_text())
        links = output_on(network, "c", f"ss -tinHO state established src {address[1]}")
        found = re.findall(r" mss:(\d+).* bytes_sent:(\d+)", links)
        return {int(size) for size, sent in found if int(sent) > 100_000}

    def next_exchange(meanwhile):
        with ThreadPoolExecutor() as threads:
            training = threads.submit(train, machines, next(epochs), corpus)
            result = meanwhile()
            training.result()
        return result

    def pause():
        paused = machines[2].signal_all(signal.SIGSTOP)
        time.sleep(16)
        for pid in paused:
            pid.send_signal(signal.SIGCONT)

    corpus, epochs = write_corpus(tmp_path / "corpus", 1000, 10_000), iter(range(1000))
    machines = network.launch("abc", *PEERS, "--peer-rate", "3Mbit")
    train(machines, next(epochs), corpus)
    before = wait_until(segments, "an exchange has begun")
    next_exchange(pause)
    assert any("worker w2 is gone" in log.read_text() for log in tmp_path.glob("[ab]/*/logs/w*.log"))
    # A slow owner is skipped for up to 80 s.
    sound_at = time.monotonic() + 90
    while time.monotonic() < sound_at:
        train(machines, next(epochs), corpus)
    after = next_exchange(lambda: wait_until(segments, "an exchange has begun"))
    assert min(after) >= min(before)
