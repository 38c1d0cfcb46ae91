"""The benchmarks at a tiny size, to see that they measure the right things. No speed is judged here."""

import json
import signal
import subprocess

from cluster import PATIENCE_S, wait_until

ONE_WORKER = ["reshuffle-bench-worker", "--slice-samples", "60", "--sample-size", "20000"]


def test_one_real_worker_hears_its_true_blocks_and_survives_its_restart(tmp_path):
    command = [*ONE_WORKER, "--epochs", "2", "--dir", tmp_path, "--json"]
    report = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    steady, restart = report["steady"], report["restart"]

    assert (report["workers"], report["slice_bytes"]) == (240, 60 * 20_000)
    assert [epoch["epoch"] for epoch in steady["epochs"]] == [1, 2]
    for epoch in steady["epochs"]:
        assert epoch["payload_bytes"] == epoch["planned_payload_bytes"]
        assert epoch["stored_bytes"] > 0.7 * report["slice_bytes"]
    assert steady["samples_checked"] == restart["samples_checked"] == 2 * 60
    assert restart["plain_share"] < 0.05
    assert len(report["bare_loop_mb_per_s"]) == 2
    assert not list(tmp_path.iterdir())


def test_an_interrupted_run_of_one_worker_leaves_nothing_behind(tmp_path):
    with subprocess.Popen([*ONE_WORKER, "--dir", tmp_path]) as run:
        wait_until(lambda: list(tmp_path.glob("*/worker/worker.sock")), "the worker is up")
        run.send_signal(signal.SIGINT)
        assert run.wait(PATIENCE_S) == 1
    assert not list(tmp_path.iterdir())


def test_bench_compares_the_period_with_the_time_of_its_bytes(tmp_path):
    command = "reshuffle bench --workers 8 --samples 160 --sample-size 50000 --epochs 4 --json"
    flags = ["--rate", "200Mbit", "--loss", "0.1", "--dir", tmp_path / "run"]
    outcome = json.loads(
        subprocess.run([*command.split(), *flags], check=True, stdout=subprocess.PIPE).stdout
    )
    epochs, steady = outcome["epochs"][1:], outcome["steady"]

    link_bytes = sorted(epoch["link_bytes"] for epoch in epochs)
    assert outcome["median_bytes_time_s"] == link_bytes[1] * 8 / 200e6
    assert steady["repair_fraction"] == sum(epoch["repair_bytes"] for epoch in epochs) / sum(link_bytes) > 0
