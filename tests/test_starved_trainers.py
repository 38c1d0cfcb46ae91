"""`status` and the metrics show trainers' waits as they happen, and each machine's place and rate."""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_until
from test_metrics import free_address, get


def metric(address, name):
    return float(re.search(rf"^reshuffle_{re.escape(name)} (\S+)", get(address, "/metrics")[1], re.M)[1])


def shown_read_wait_s(cluster):
    return float(re.search(r"^waited .* and ([\d.]+) s in reads", cluster.command("status"), re.M)[1])


def test_a_wait_in_the_only_epoch_shows_while_it_lasts_and_after_the_job(up, tmp_path):
    cluster = up(1, "--metrics", address := free_address(), "--rate", "1Mbit")
    cluster.signal("s0", signal.SIGSTOP)
    part, began = cluster.epoch(0, early_start=True)["w0"], time.monotonic()
    with ThreadPoolExecutor() as pool:
        read = pool.submit(list, part)
        try:
            wait_until(lambda: metric(address, "read_wait_seconds_total") > 2, "the wait is counted")
            assert metric(address, 'worker_read_wait_seconds{worker="w0"}') > 2
            assert shown_read_wait_s(cluster) >= 2  # the text is rounded
        finally:
            cluster.signal("s0", signal.SIGCONT)
        assert len(read.result()) == len(part)
    took_s = time.monotonic() - began
    wait_until(lambda: cluster.status()["epochs"], "the slice is whole")
    cluster.stop()
    assert 1.5 < shown_read_wait_s(cluster) <= round(took_s, 2)
    cluster.command("report", "--output", tmp_path / "report.html")
    assert f"{shown_read_wait_s(cluster):.2f} s</b>waited in reads" in (tmp_path / "report.html").read_text()


def test_a_wait_at_the_barrier_is_counted_as_it_happens_and_only_once(up):
    cluster = up(2, "--metrics", address := free_address())
    cluster.epoch(0)
    before, began = metric(address, "barrier_wait_seconds_total"), time.monotonic()
    with ThreadPoolExecutor() as pool:
        early = pool.submit(cluster.epoch, 1, ["w0"])
        wait_until(lambda: metric(address, "barrier_wait_seconds_total") > before + 1, "the wait is counted")
        late_at = time.monotonic()
        cluster.epoch(1, ["w1"])
        early.result()
    mean_s = (2 * time.monotonic() - began - late_at) / 2
    assert 1 < metric(address, "barrier_wait_seconds_total") - before <= mean_s + 0.01


def test_each_machines_place_and_rate_are_shown(up):
    cluster = up(2, "--metrics", address := free_address())
    part = cluster.epoch(0)["w0"]
    assert len(part[:29]) == 29
    time.sleep(1.1)
    assert part[29]
    reading = wait_until(lambda: cluster.worker_status("w0")["reading"], "the reads are known")
    assert (0 < reading["position"] <= 30, reading["slice_samples"]) == (True, len(part))
    assert 0 < reading["samples_per_s"] <= 30
    assert cluster.worker_status("w1")["reading"] is None
    assert re.search(
        rf"^  w0 \[#*\.+\] at \d+ of {len(part)}, \d+ samples/s", cluster.command("status"), re.M
    )
    assert 0 < metric(address, 'worker_epoch_read_ratio{worker="w0"}') <= 30 / len(part)
    assert 0 < metric(address, 'worker_samples_per_second{worker="w0"}') <= 30
    cluster.epoch(1)
    wait_until(lambda: cluster.worker_status("w0")["reading"] is None, "the new epoch begins at its start")


def test_a_machine_that_has_read_its_slice_is_shown_at_the_end(up):
    cluster = up(2)
    for part, positions in zip(cluster.epoch(0).values(), [slice(None), slice(None, -2)], strict=True):
        count = len(part[positions])

        def place(part=part):
            return (cluster.worker_status(part.worker)["reading"] or {"position": 0})["position"]

        wait_until(
            lambda part=part, count=count: place() >= 2 * count - len(part), "the last reads are known"
        )
