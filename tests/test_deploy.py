"""The recipes in deploy/, on loopback. `make test-schedulers` also puts them through Slurm and systemd."""

import contextlib
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

import reshuffle
from cluster import PATIENCE_S, free_port, in_parallel, is_running, wait_until
from test_examples import EXAMPLES, family

DEPLOY = Path(__file__).parents[1] / "deploy"


@pytest.fixture
def start(tmp_path):
    """`start(argv, **variables)` runs a process that ends with the test."""
    processes = []

    def start(argv, **variables):
        environment = os.environ | {"XDG_CACHE_HOME": tmp_path / "cache"} | variables
        environment = {name: str(value) for name, value in environment.items()}
        processes.append(subprocess.Popen(argv, env=environment, cwd=tmp_path))
        return processes[-1]

    yield start
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait(PATIENCE_S)


def start_machines(start, tmp_path, machines, corpus, *arguments):
    shared = {
        "MASTER_ADDR": "127.0.0.1",
        "LISTEN": "127.0.0.1",
        "NNODES": machines,
        "MASTER_PORT": free_port(),
        "JOB_PORT": free_port(),
        "LOCAL_DIR": tmp_path / "local",
        "RESHUFFLE_CORPUS": corpus,
        "GLOO_SOCKET_IFNAME": "lo",
        "OMP_NUM_THREADS": 1,
    }
    return [start([DEPLOY / "torchrun.sh", *arguments], NODE_RANK=rank, **shared) for rank in range(machines)]


def nodes_under(process):
    """{role: pid}"""
    nodes = {}
    for pid in family(process.pid):
        with contextlib.suppress(OSError):
            argv = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if argv[0] == "reshuffle":
                nodes[argv[1]] = pid
    return nodes


def test_the_torchrun_recipe_trains_through_a_dead_master_and_leaves_a_report(start, tmp_path, capfd):
    digits, checkpoint = tmp_path / "digits", tmp_path / "model.pt"
    subprocess.run([sys.executable, EXAMPLES / "digits.py", digits], check=True)
    script = [EXAMPLES / "train.py", digits, "--checkpoint", checkpoint]
    machines = start_machines(start, tmp_path, 2, digits / "train", *script)
    wait_until((tmp_path / "local/master/job.json").exists, "the master is up")
    nodes = wait_until(lambda: len(found := nodes_under(machines[0])) == 4 and found, "all nodes run")
    os.kill(nodes["master"], 9)

    assert [machine.wait(PATIENCE_S) for machine in machines] == [0, 0]
    assert float(re.search(r"accuracy ([\d.]+)", capfd.readouterr().out)[1]) > 0.9
    assert not any(map(is_running, nodes.values()))
    assert "a master took over in term 2" in (tmp_path / "reshuffle-report.html").read_text()


def test_the_torchrun_recipe_stops_when_a_node_refuses_its_input(start, tmp_path, capfd):
    (machine,) = start_machines(start, tmp_path, 1, tmp_path / "nowhere", "--no-python", "sleep", "600")
    assert machine.wait(PATIENCE_S) == 2
    assert "nowhere" in capfd.readouterr().err


def test_the_systemd_units_command_and_settings_run_a_job(start, tmp_path, corpus):
    settings = (DEPLOY / "systemd/job.toml").read_text()
    for there, here in {
        "s3://bucket/train": tmp_path / "corpus",
        "/etc/reshuffle": tmp_path,
        "/var/lib/reshuffle": "state",
        "head": "127.0.0.1",
        "0.0.0.0": "127.0.0.1",
        ":7400": f":{free_port()}",
        ":7402": ":0",
    }.items():
        settings = settings.replace(there, str(here))
    (tmp_path / "job.toml").write_text(settings)
    subprocess.run(["reshuffle", "credentials", tmp_path / "credentials"], check=True)

    unit = (DEPLOY / "systemd/reshuffle@.service").read_text()
    command = re.search(r"^ExecStart=/usr/local/bin/(.*)", unit, re.MULTILINE)[1]
    command = command.replace("/etc/reshuffle", str(tmp_path))
    for role in ["master", "relay", "sender"]:
        start(shlex.split(command.replace("%i", role)), RESHUFFLE_NAME="head")
    hosts = [f"gpu{number}" for number in range(4)]
    for host in hosts:
        start(shlex.split(command.replace("%i", "worker")), RESHUFFLE_NAME=host, RESHUFFLE_DIR=host)

    def first_slice(host):
        return reshuffle.connect(tmp_path / host / "worker.sock", timeout=PATIENCE_S).epoch(0, PATIENCE_S)

    parts = in_parallel(first_slice, hosts)
    assert {key: part[place] for part in parts for place, key in enumerate(part.keys)} == corpus
