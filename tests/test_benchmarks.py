"""The benchmarks at a tiny size, to see that they measure the right things. No speed is judged here."""

import contextlib
import importlib
import json
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy
import pytest

from cluster import PATIENCE_S, Process, free_port, wait_until
from faults.checker import Checker, read_lines
from faults.observe import master_lag_s

ROOT = Path(__file__).parents[1]

ONE_WORKER = ["reshuffle-roofline", "full-size", "--slice-samples", "60", "--sample-size", "20000"]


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
    with Process([*ONE_WORKER, "--dir", tmp_path]) as run:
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


@pytest.mark.parametrize(("fault", "most_slices"), [("", 0.1), ("--wipe w3", 2.5)])
def test_the_kernel_counts_next_to_nothing_on_the_link_when_workers_copy_from_each_other(fault, most_slices):
    # A wipe costs the link only what the worker still owed, so the exchange must outlast a slow `status`.
    rate = "20Mbit" if fault else "80Mbit"
    flags = f"--workers 8 --samples 480 --sample-size 125000 --peer-rate {rate} --epochs 4 --json {fault}"
    command = [sys.executable, ROOT / "benchmarks/fabric_peers.py", *flags.split()]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    report = json.loads(done.stdout)
    # A busy machine can starve an owner, and then senders rightly help with its slice. That they send no
    # sample while all are healthy is checked on the simulation's clock.
    slow_owners = set(re.findall(r"worker (\w+) is far slower", done.stderr))
    fetched_slices = sum(epoch["fetch_bytes"] for epoch in report["epochs"]) / (60 * 125_000)
    help_slices = min(fetched_slices, len(slow_owners))

    assert report["roles"] == ["sender"]
    # The kernel also counts the headers of that help.
    assert (0.2 if fault else 0) < report["link_slices"] < most_slices + 1.1 * help_slices, done.stderr


def test_a_job_too_large_to_list_is_judged_by_its_checksums_as_workers_are_replaced(tmp_path, monkeypatch):
    corpus, here = "synthetic:samples=5000,size=20,seed=3", "127.0.0.1"
    flags = f"--me {here} --observer {here} --masters {here} --senders {here} --hosts {here} --workers 3"
    flags += f" --job trial --dir {tmp_path} --observer-port {free_port()} --master-port {free_port()}"
    flags += f" --metrics {here}:0 --corpus {corpus} --transport peers --readers 6 --epochs 2"
    argv = [sys.executable, "-m", "benchmarks.machines", *flags.split(), "--checksums", "--replace-after-s=1"]
    done = subprocess.run(argv, cwd=ROOT, stdout=subprocess.PIPE, text=True, timeout=PATIENCE_S)
    assert "10,000 samples read in 6 slices, with 2 workers replaced: 0 breaches" in done.stdout

    lines = read_lines((tmp_path / "trial/records").glob("*.jsonl"))
    last = [line for line in lines if line["kind"] == "summed"][-1]
    monkeypatch.syspath_prepend(ROOT)
    checksums = importlib.import_module("benchmarks.machines.checksums")
    one, two = (checksums.checksum(numpy.array([number], "<u8")) for number in (1, 2))
    last["checksum"] += one - two
    assert list(checksums.breaches(lines, corpus, 3, 2)) == ["epoch 1: the slices are not the corpus"]


def test_a_job_on_many_machines_is_judged_by_the_records_of_a_restarted_and_a_destroyed_one(tmp_path):
    hosts = [f"127.0.0.{number}" for number in range(2, 7)]
    flags = (
        f"--job trial --observer 127.0.0.1 --masters 127.0.0.1 --senders 127.0.0.1 --hosts {','.join(hosts)}"
    )
    flags += (
        f" --dir {tmp_path} --observer-port {free_port()} --master-port {free_port()} --metrics 127.0.0.1:0"
    )
    flags += " --corpus synthetic:samples=100,size=3001,sigma=1 --epochs 100000 --train-s 0.1 --evict-after 8"
    # On a busy machine even the restart may outlast --evict-after.
    flags += f" --readmit --relays 127.0.0.1 --relay-port {free_port()}"
    records = tmp_path / "trial/records"

    def start(machine):
        argv = [sys.executable, "-m", "benchmarks.machines", "--me", machine, *flags.split()]
        return stack.enter_context(Process(argv, cwd=ROOT, stdout=subprocess.PIPE, text=True))

    def await_read(worker, members, after_epoch):
        def epochs():
            reads = Checker(read_lines(records.glob("*.jsonl"))).lines["read"]
            wanted = [it for it in reads if (it["worker"], len(it["members"])) == (worker, members)]
            return [it["epoch"] for it in wanted if it["epoch"] > after_epoch]

        return wait_until(epochs, f"{worker} has read an epoch of {members} members")[-1]

    with contextlib.ExitStack() as stack:
        observer, first, second, *_ = map(start, ["127.0.0.1", *hosts])
        epoch = await_read("w0", 5, 0)
        switched_off_at = time.monotonic()
        first.kill_family()
        start(hosts[0])
        epoch = await_read("w0", 5, epoch + 3)
        was_restart_slow = time.monotonic() - switched_off_at > 8
        second.kill_family()
        shutil.rmtree(tmp_path / "trial" / hosts[1])
        await_read("w0", 4, epoch)
        observer.terminate()
        verdict = observer.communicate(timeout=PATIENCE_S)[0]
    assert observer.returncode == 0, verdict

    lines = read_lines(records.glob("*.jsonl"))
    evicted = [line["worker"] for line in lines if line["kind"] == "evicted"]
    assert evicted == ["w1"] or (evicted == ["w0", "w1"] and was_restart_slow)
    assert "under 2 memberships" in verdict or "w0" in evicted
    assert sum(len(line["samples"]) for line in lines if line["kind"] == "listing") == 100
    assert {line["worker"] for line in lines if line["kind"] == "read"} == {f"w{it}" for it in range(5)}


def test_the_times_of_a_master_are_moved_only_as_far_as_its_clock_is_seen_to_be_off():
    status = {"epochs": [{"released_unix_s": 100.0}], "next": {"elapsed_s": 5.0}}
    lags = [master_lag_s(status, asked_at, asked_at + 2) for asked_at in (104, 116, 90)]
    assert lags == [0, 11, -13]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("script", "flags", "rows"),
    [("index", "--samples 9000 --shards 9", 3), ("many_workers", "--workers 4", 8)],
)
def test_the_scripts_for_large_jobs_go_through_all_their_cases(script, flags, rows):
    command = [sys.executable, ROOT / f"benchmarks/{script}.py", shutil.which("reshuffle"), *flags.split()]
    assert subprocess.check_output(command, text=True).count("CPU s") == rows


def test_the_cold_epoch_reports_its_rates():
    flags = "--workers 2 --slice-mb 9 --sizes 4000 --untimed-epochs 1"
    command = [sys.executable, ROOT / "benchmarks/cold_epoch.py", *flags.split()]
    size, *rates = map(float, subprocess.check_output(command, text=True).splitlines()[-1].split("|")[:4])
    assert size == 4000
    assert min(rates) > 0


@pytest.mark.root
def test_the_cold_start_counts_what_each_loader_asks_of_the_store():
    size = ["--mb", "24", "--shards", "4", "--machines", "2", "--port-mbit", "0", "--train-s", "1"]
    loaders = ["--loaders", "reshuffle", "webdataset", "--flags=--senders 2", "--runs", "1"]
    command = [sys.executable, "-m", "benchmarks.cold_start", *size, *loaders, "--json"]
    lines = subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    runs = [json.loads(line) for line in lines]
    assert [run["loader"] for run in runs] == ["reshuffle", "webdataset"]
    for run in runs:
        assert run["passes"] == pytest.approx(1)
        assert run["requests_per_mb"] > 0
        assert 0 < run["command_s"] < run["first_batch_s"] < run["epoch_0_s"]
        assert run["idle_s"] == pytest.approx(run["epoch_0_s"] - 1)
