"""The files in deploy/, on loopback. `make test-schedulers` also puts them through systemd and Slurm."""

import json
import os
import re
import shlex
import subprocess
from pathlib import Path

import pytest

import reshuffle
from cluster import PATIENCE_S, free_port, in_parallel, launch_port, wait_until

DEPLOY = Path(__file__).parents[1] / "deploy"


@pytest.fixture
def start(tmp_path, processes):
    """`start(argv, **variables)` runs a process that ends with the test."""

    def start(argv, **variables):
        return processes.start(
            len(processes), argv, variables={"XDG_CACHE_HOME": tmp_path / "cache"} | variables
        )

    return start


@pytest.fixture
def unit(tmp_path, corpus):
    """`unit("relay")` is the systemd unit's command, on its settings."""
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
    return lambda role: shlex.split(command.replace("%i", role))


def test_the_systemd_units_command_and_settings_run_a_job(start, unit, tmp_path, corpus):
    for role in ["master", "relay", "sender"]:
        start(unit(role), RESHUFFLE_NAME="head")
    hosts = [f"gpu{number}" for number in range(4)]
    for host in hosts:
        start(unit("worker"), RESHUFFLE_NAME=host, RESHUFFLE_DIR=host)
    address = re.search("`reshuffle init (.*)`", (tmp_path / "job.toml").read_text())[1]
    assert start(["reshuffle", "init", address, "--credentials", "credentials"]).wait(PATIENCE_S) == 0

    def first_slice(host):
        return reshuffle.connect(tmp_path / host / "worker.sock", timeout=PATIENCE_S).epoch(0, PATIENCE_S)

    parts = in_parallel(first_slice, hosts)
    assert {key: part[place] for part in parts for place, key in enumerate(part.keys)} == corpus


@pytest.mark.parametrize("role", ["sender", "relay", "worker"])
def test_a_unit_that_starts_outlasts_a_stranger_at_its_masters_address(start, unit, tmp_path, capfd, role):
    subprocess.run(["reshuffle", "credentials", tmp_path / "theirs"], check=True)
    start(unit("master"), RESHUFFLE_CREDENTIALS=tmp_path / "theirs")
    start(unit(role), RESHUFFLE_NAME="gpu0")
    lines = []

    def complaints():
        lines.extend(capfd.readouterr().err.splitlines())
        return [line for line in lines if "has other credentials" in line]

    wait_until(complaints, "it has met him")
    assert json.loads(complaints()[0])["level"].lower() == "warn"


def write_scripts(folder, scripts):
    for name, line in scripts.items():
        (folder / name).write_text(f"#!/bin/sh\n{line}\n")
        (folder / name).chmod(0o755)


def test_a_warning_to_every_process_of_the_batch_scripts_step_ends_none(tmp_path, corpus):
    # For srun, and for a command that has Slurm's warning sent to the task, and then takes its time.
    stand_ins = {
        "srun": 'shift 2; TASK=$$ exec "$@"',
        "train": "kill -USR1 $TASK; kill -USR2 $TASK; sleep 1; touch trained",
    }
    write_scripts(tmp_path, stand_ins)
    variables = {
        "PATH": f"{tmp_path}:{os.environ['PATH']}",
        "PYTHON": "train",
        "RESHUFFLE_CORPUS": "corpus",
        "RESHUFFLE_PORT": str(launch_port()),
        "SLURM_JOB_ID": "1",
        **dict.fromkeys(["SLURM_SUBMIT_DIR", "LOCAL_DISK", "XDG_CACHE_HOME"], str(tmp_path)),
    }
    subprocess.run(["bash", DEPLOY / "train.sbatch"], env=os.environ | variables, cwd=tmp_path, check=True)
    assert (tmp_path / "trained").exists()


def test_the_batch_script_deletes_what_it_has_staged(tmp_path):
    stand_ins = {
        "srun": 'shift 2; exec "$@"',
        "reshuffle": 'mkdir "${RESHUFFLE_STAGING:?}" && echo $RESHUFFLE_STAGING',
    }
    write_scripts(tmp_path, stand_ins)
    variables = {"SLURM_JOB_ID": "7", "LOCAL_DISK": str(tmp_path), "RESHUFFLE_INSECURE": "1"}
    environment = variables | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    staged = subprocess.check_output(["bash", DEPLOY / "train.sbatch"], env=environment, text=True).strip()
    assert (staged.startswith(str(tmp_path)), os.path.exists(staged)) == (True, False)


@pytest.mark.parametrize(("section", "is_heeded"), [("", True), ("[run]", True), ("[worker]", False)])
def test_the_batch_script_overrides_no_settings_file(tmp_path, section, is_heeded):
    stand_ins = {"srun": 'shift 2; exec "$@"', "reshuffle": '[ $1 = credentials ] || { echo "$@"; env; }'}
    write_scripts(tmp_path, stand_ins)
    flags = ["job", "dir", "credentials", "staging"]
    (tmp_path / "job.toml").write_text("\n".join([section, *(f'{it} = "mine"' for it in flags)]))
    environment = dict.fromkeys(["LOCAL_DISK", "SLURM_SUBMIT_DIR"], str(tmp_path)) | {
        "SLURM_JOB_ID": "7",
        "RESHUFFLE_CONFIG": str(tmp_path / "job.toml"),
        "PATH": f"{tmp_path}:{os.environ['PATH']}",
    }
    said = subprocess.check_output(["bash", DEPLOY / "train.sbatch"], env=environment, text=True)
    assert [f"RESHUFFLE_{it.upper()}=" in said or f"--{it}" in said for it in flags] == [not is_heeded] * 4


def test_the_batch_script_takes_another_folder_if_its_name_is_taken(tmp_path):
    stand_ins = {"srun": 'shift 2; exec "$@"', "reshuffle": 'stat -c "%F %a %n" "$RESHUFFLE_DIR"'}
    write_scripts(tmp_path, stand_ins)
    variables = {"SLURM_JOB_ID": "7", "LOCAL_DISK": str(tmp_path), "RESHUFFLE_INSECURE": "1"}
    environment = variables | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}

    def folder_used():
        return subprocess.check_output(["bash", DEPLOY / "train.sbatch"], env=environment, text=True)

    usual = tmp_path / "reshuffle-job-7"
    assert folder_used() == f"directory 700 {usual}\n"
    usual.symlink_to(tmp_path)
    assert folder_used().startswith(f"directory 700 {usual}.")
    assert list(tmp_path.glob("reshuffle-job-*")) == [usual]


@pytest.mark.parametrize(("insecure", "has_credentials"), [("0", True), ("False", True), ("1", False)])
def test_the_batch_script_makes_credentials_unless_insecure_is_on(tmp_path, insecure, has_credentials):
    for name, script in {"srun": 'echo "$RESHUFFLE_CREDENTIALS"', "reshuffle": "true"}.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    variables = {"SLURM_JOB_ID": "7", "SLURM_SUBMIT_DIR": str(tmp_path), "RESHUFFLE_INSECURE": insecure}
    environment = variables | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    said = subprocess.check_output(["bash", DEPLOY / "train.sbatch"], env=environment, text=True)
    assert ("reshuffle-7.credentials" in said) == has_credentials


@pytest.mark.parametrize("signal", ["TERM", "USR1", "USR2"])
def test_the_batch_script_keeps_its_credentials_until_a_signalled_step_has_ended(tmp_path, signal):
    step = f'kill -{signal} $PPID; sleep 1; ls -d "$RESHUFFLE_CREDENTIALS"; exit 3'
    for name, script in {"srun": step, "reshuffle": 'mkdir "$2"'}.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    variables = {"SLURM_JOB_ID": "7", "SLURM_SUBMIT_DIR": str(tmp_path)}
    environment = variables | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    ended = subprocess.run(["bash", DEPLOY / "train.sbatch"], env=environment, text=True, capture_output=True)
    credentials = tmp_path / "reshuffle-7.credentials"
    assert (ended.returncode, ended.stdout) == (3, f"{credentials}\n")
    assert not credentials.exists()
