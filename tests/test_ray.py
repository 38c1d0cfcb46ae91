"""Ray Train on a real cluster of several Ray nodes, which starts and restarts ours."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest

import reshuffle
import reshuffle.ray
from cluster import (
    PATIENCE_S,
    TORCH_VARIABLES,
    Process,
    launch_port,
    wait_and_kill_group,
    wait_until,
)
from no_cloud import CLOSED_PORT
from reshuffle._launch import MachineLaunch
from run_on_ray import CHECKPOINT_AFTER, EPOCHS, LOST_STEPS
from training_record import assert_each_once, take_record

TESTS = Path(__file__).parent


def processes_under(folder):
    processes = psutil.process_iter(["cmdline"])
    return [process for process in processes if str(folder) in " ".join(process.info["cmdline"] or ())]


def await_no_nodes():
    """Runs inside Ray's namespace, whose end would kill them."""
    wait_until(lambda: not processes_under(os.environ["FOLDER"]), "no node is left")


@pytest.mark.timeout(600)
def test_ray_restarts_our_nodes_and_every_sample_is_trained_on_once(digits, tmp_path):
    subprocess.run(["reshuffle", "credentials", tmp_path / "credentials"], check=True)
    # Ray's sockets need a shorter path than pytest's.
    with tempfile.TemporaryDirectory() as ray_folder:
        variables = {
            "PYTHONPATH": str(TESTS),
            "FOLDER": str(tmp_path),
            "RESHUFFLE_PORT": str(launch_port()),
            "RAY_TMPDIR": ray_folder,
            "HOME": ray_folder,  # where Ray writes a token
            "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0",  # keeps Ray on the loopback address
            "RAY_USAGE_STATS_ENABLED": "0",
            "http_proxy": CLOSED_PORT,  # Ray still asks each cloud's metadata address where it runs
            "RAY_TRAIN_HEALTH_CHECK_INTERVAL_S": "0.2",
        }
        # Ray kills processes by id, and ids wrap within seconds. So it must not see those of other tests.
        namespace = ["unshare", "--map-current-user", "--pid", "--kill-child", "--mount-proc"]
        script = '"$0" "$1" "$2" "$FOLDER"; "$0" -c "import test_ray; test_ray.await_no_nodes()"; true'
        argv = [*namespace, "bash", "-ec", script, sys.executable, TESTS / "run_on_ray.py", digits]
        driver = Process(argv, variables=TORCH_VARIABLES | variables, start_new_session=True)
        assert wait_and_kill_group(driver) == 0

    *failed, last = (take_record(tmp_path / f"attempt{number}") for number in range(3))
    assert not (tmp_path / "attempt3").exists()
    kept = []
    for ranks, steps in zip(failed, CHECKPOINT_AFTER, strict=True):
        assert [len(rank) for rank in ranks] == [steps + LOST_STEPS] * 2
        kept += [rank[:steps] for rank in ranks]
    assert_each_once(kept + last, digits, EPOCHS, padding=1)
    assert [path.name for path in tmp_path.glob("disk*/run-*")] == ["run-0"] * 3, "survivors keep their disks"


def test_a_launch_that_is_refused_raises_with_the_reason(tmp_path):
    with pytest.raises(reshuffle.Error, match="no-such-corpus"):
        MachineLaunch(["--corpus", tmp_path / "no-such-corpus", "--dir", tmp_path], on_failure=pytest.fail)


def test_one_machine_needs_no_credentials_whatever_its_address(corpus, tmp_path, monkeypatch):
    """Ray's workers are stood in for, since the test's own cluster has only the loopback address."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("RESHUFFLE_SOCKET", "")
    monkeypatch.setattr(reshuffle.ray, "_place", lambda: ("machine", "192.0.2.1"))
    monkeypatch.setattr(reshuffle.ray._Backend.__base__, "on_start", lambda *_: None)
    monkeypatch.setattr(reshuffle.ray.ray, "get", list)
    workers = SimpleNamespace(
        execute=lambda call, *arguments: [call(*arguments)],
        execute_single_async=lambda _, call, *arguments: call(*arguments),
    )
    flags = ["--dir", tmp_path / "disk", "--port", str(launch_port())]
    reshuffle.ray._Backend().on_start(
        workers, reshuffle.ray.TorchConfig(corpus=tmp_path / "corpus", flags=flags)
    )
    try:
        assert sorted(reshuffle.connect().epoch(0, PATIENCE_S).keys) == sorted(corpus)
    finally:
        reshuffle.ray._stop()
