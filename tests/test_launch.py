"""A launch by `reshuffle run` is the operator's act: its machines are the membership, whatever was before."""

import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import record_elastic
from cluster import free_port, wait_until
from etcd_server import Etcd
from launches import finish, train
from training_record import assert_each_once

EXAMPLES = Path(__file__).parents[1] / "examples"


@pytest.fixture
def credentials(tmp_path):
    """Makes the folders `all`, and `worker` with only that part."""
    subprocess.run(["reshuffle", "credentials", tmp_path / "all"], check=True)
    shutil.copytree(tmp_path / "all/worker", tmp_path / "worker/worker")


@pytest.fixture
def etcd(tmp_path):
    server = Etcd(tmp_path / "etcd")
    yield server
    server.kill()


def test_a_minority_goes_on_under_its_names_without_the_masters_machine(site, corpus):
    first = site.launch("abcde", "--transport", "relay")
    train(first, 0, corpus)
    assert train(first, 1, corpus) == ["w0", "w1", "w2", "w3", "w4"]
    for machine in first:
        machine.cut_power()

    # The epoch that was released for five is divided anew.
    second = site.launch("ec")
    assert train(second, 1, corpus) == ["w4", "w2"]
    train(second, 2, corpus)
    assert any(event["text"].startswith("a launch removed") for event in second[0].status()["events"])
    assert second[0].status()["spec"]["scheme"] == "ring", "the job keeps its scheme under peers"
    finish(second)

    # A new machine takes the name that is missing, and then the machine that had it comes back.
    third = site.launch("cf")
    assert train(third, 2, corpus) == ["w2", "w4"]
    finish(third)
    assert train(site.launch("aefc"), 3, corpus) == ["w0", "w1", "w4", "w2"]


def test_training_resumes_in_mid_epoch_on_the_machines_that_are_left(site, digits, tmp_path):
    """Three machines of one rank lose the master's, and the other two are launched with two ranks each."""
    record = tmp_path / "record"
    record.mkdir()

    def launch(hosts, ranks):
        # An epoch has 32 steps, so the stall is in epoch 1, two steps after a checkpoint.
        script = [
            record_elastic.__file__,
            record,
            '{"w0": 39}',
            digits,
            "--checkpoint",
            tmp_path / "model.pt",
        ]
        command = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node", ranks, *script]
        command += ["--elastic", "--epochs", 3]
        return site.launch(hosts, "--corpus", digits / "train", command=command, MASTER_PORT=free_port())

    first = launch("abc", 1)
    wait_until((record / "w0-stalled").exists, "w0 is at its step")
    for machine in first:
        machine.cut_power()
    assert [machine.exit_code() for machine in launch("cb", 2)] == [0, 0]
    launches = record_elastic.steps_that_count(record)
    assert [list(map(len, ranks)) for ranks in launches] == [[37] * 3, [20 + 24] * 4]
    assert_each_once([steps for ranks in launches for steps in ranks], digits, 3, padding=[0, 3, 3])


def test_machines_of_two_runs_of_a_job_can_be_launched_together(site, corpus):
    for hosts, epochs in [("ab", 3), ("cd", 1)]:
        machines = site.launch(hosts)
        for epoch in range(epochs):
            assert train(machines, epoch, corpus) == ["w0", "w1"]
        finish(machines)
    machines = site.launch("abcd")
    assert train(machines, 1, corpus) == ["w2", "w3", "w0", "w1"]
    assert [figures["serial"] for figures in machines[0].status()["epochs"]] == [1, 2]


def test_nothing_changes_until_all_the_machines_that_are_named_have_come(site, corpus):
    machines = site.launch("abc")
    train(machines, 0, corpus)
    finish(machines)
    flags = ["--launch-timeout", "3s", "--evict-after", "1s"]
    two = [site.start(host, *flags, NNODES=3, NODE_RANK=rank) for rank, host in enumerate("ab")]
    assert [machine.exit_code() for machine in two] == [2, 2]
    assert two[0].status()["members"] == ["w0", "w1", "w2"]


def test_a_machine_that_wakes_after_it_was_replaced_disturbs_nobody(site, corpus):
    *survivors, paused = first = site.launch("abc")
    train(first, 0, corpus)
    paused.signal_all(signal.SIGSTOP)
    for machine in survivors:
        machine.tell("exit 1")
    assert [machine.exit_code() for machine in survivors] == [1, 1]

    second = site.launch("abd")
    assert train(second, 1, corpus) == ["w0", "w1", "w2"]
    paused.signal_all(signal.SIGCONT)
    assert paused.exit_code() == 2
    assert re.search("another launch|a later launch", paused.log.read_text())
    train(second, 2, corpus)


def test_with_etcd_a_launch_on_new_machines_takes_the_job_from_one_that_still_runs(site, corpus, etcd):
    first = site.launch("abc", "--etcd", etcd.url, "--masters", "2")
    train(first, 0, corpus)
    site.new_port()
    second = site.launch("de", "--etcd", etcd.url)
    train(second, 1, corpus)
    assert [machine.exit_code() for machine in first] == [2, 2, 2]
    assert "a later launch has taken the job over" in first[2].log.read_text()
    train(second, 2, corpus)
    assert [figures["epoch"] for figures in second[0].status()["epochs"]] == [0, 1, 2]


@pytest.mark.usefixtures("credentials")
def test_any_machine_with_the_credentials_is_the_master_and_with_none_all_say_so(site, corpus):
    def launch(**parts):
        machines = enumerate(parts.items())
        place = {"NNODES": len(parts)}
        return [
            site.start(host, "--credentials", it, NODE_RANK=rank, **place) for rank, (host, it) in machines
        ]

    machines = launch(a="worker", b="all", c="worker")
    train(machines, 0, corpus)
    assert ["master" in machine.nodes() for machine in machines] == [False, True, False]
    for role, pid in machines[1].nodes().items():
        argv = Path(f"/proc/{pid}/cmdline").read_text().rstrip("\0").split("\0")
        assert role == "keep-command" or argv[-1].endswith(f"/all/{role}")
    machines[1].cut_power()
    assert [machines[0].exit_code(), machines[2].exit_code()] == [2, 2]

    for machine in launch(a="worker", c="worker"):
        assert machine.exit_code() == 2
        assert "both the master's and the operator's credentials" in machine.log.read_text()


def test_elastic_torchrun_starts_short_of_machines_and_takes_in_one_that_comes_later(site, digits, tmp_path):
    torchrun = f"--nnodes 2:3 --max-restarts 3 --rdzv-backend c10d --rdzv-endpoint 127.0.0.1:{free_port()}"
    command = [
        *(
            sys.executable,
            "-m",
            "torch.distributed.run",
            *torchrun.split(),
            "--rdzv-conf",
            "last_call_timeout=1",
        ),
        *(EXAMPLES / "train.py", digits, "--checkpoint", tmp_path / "model.pt", "--elastic"),
        *("--epochs", "1000", "--step-s", "0.02"),
    ]
    machines = []
    for hosts, members in [("ab", "w0 w1\n"), ("c", "w0 w1 w2\n")]:
        machines += [site.start(host, "--corpus", digits / "train", command=command) for host in hosts]
        wait_until(
            lambda: any(f" on {members}" in machine.log.read_text() for machine in machines),  # noqa: B023
            f"an epoch begins on {members}",
        )
