"""What a launch cannot tell. Each test is one of the known issues."""

import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from cluster import TORCHRUN, RigError, free_port
from launches import train
from open_bugs import bug_shows
from test_job_identity import resume_with_no_manifest, write_later
from test_launch_fence import await_saves, saver
from test_named_launch import go_on

pytestmark = pytest.mark.slow

NAMED = ("--job", "mine")


def test_a_lost_manifest_is_made_again_though_a_copy_has_kept_no_time(site, corpus, tmp_path):
    go_on(site, corpus, "a", 0, *NAMED)
    write_later(tmp_path / "corpus/class3/new.bin", b"new")
    write_later(copy := tmp_path / "copy", corpus[min(corpus)])
    copy.rename(tmp_path / "corpus" / min(corpus))
    with bug_shows(saying="no longer gives the samples"):
        resume_with_no_manifest(site)


def test_new_machines_resume_a_job_whose_excluded_file_is_gone(site, corpus, tmp_path):
    (bad := tmp_path / "corpus/class3/bad.bin").write_bytes(b"bad")
    go_on(site, corpus, "a", 0, *(line := [*NAMED, "--exclude", "class3/bad.bin"]))
    bad.unlink()
    shutil.rmtree(tmp_path / "cache")
    with bug_shows(RigError, saying="matches nothing"):
        go_on(site, corpus, "b", 1, *line)


def test_a_minority_of_an_elastic_launch_goes_on_though_its_head_was_lost(network, corpus):
    def launch(hosts, *more):
        flags = ("--machines", f"1:{len(hosts)}", "--head", hosts[0], "--masters", 2, *more)
        return [network.start(host, *NAMED, *flags) for host in hosts]

    train(first := launch("abc"), 0, corpus)
    network.lose(first[0])
    network.lose(first[1])
    first[2].cut_power()
    with bug_shows(RigError, saying="give --replace"):
        train(launch("cd", "--launch-timeout", "20s"), 1, corpus)


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize(
    "command", [[sys.executable, "start.py"], ["bash", "start.sh"]], ids=["python", "bash"]
)
def test_a_launcher_that_a_program_starts_is_refused(site, tmp_path, command):
    (tmp_path / "start.py").write_text("import os\nos.system(f'echo torchrun --nnodes {1 + 1} train.py')\n")
    (tmp_path / "start.sh").write_text("torchrun() { :; }\ntorchrun --nnodes 2 train.py\n")
    with bug_shows():
        assert site.start("a", command=command).exit_code() == 2


def test_a_launch_waits_for_you_over_a_lost_worker_that_it_cannot_evict(site, corpus):
    head, lost = machines = site.launch("ab", "--evict-after", "5s")
    train(machines, 0, corpus)
    lost.cut_power()
    time.sleep(20)
    with bug_shows():
        assert head.process.poll() is None


@pytest.mark.usefixtures("corpus")
def test_a_torchrun_whose_store_is_frozen_does_not_hold_up_the_end(site):
    store = f"--rdzv-backend c10d --rdzv-endpoint 127.0.0.1:{free_port()} --local-addr 127.0.0.1"

    def start(host):
        place = f"--nnodes 2 {store} --rdzv-conf read_timeout=3600,is_host={host == 'a'} --no-python"
        command = [*TORCHRUN, *place.split(), "sh", "-c", "echo ready; exec sleep 3600"]
        return site.start(
            host, "--machine-rank", "ab".index(host), "--launch-timeout", "40s", command=command
        )

    first, machine = map(start, "ab")
    machine.await_line("ready")
    for pid in first.processes():
        if Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:3] == TORCHRUN:
            pid.send_signal(signal.SIGSTOP)
    time.sleep(3)  # An agent calls its store ten times a second.
    machine.process.send_signal(signal.SIGTERM)
    time.sleep(50)
    with bug_shows():
        assert machine.process.poll() is not None


def test_a_replacement_at_another_address_takes_over_a_standby_master(network, corpus):
    *others, lost = machines = network.launch("ab", "--masters", 2)
    train(machines, 0, corpus)
    network.lose(lost)
    train(
        [*others, new := network.start("c", "--masters", 2, NNODES=2, NODE_RANK=1, MASTER_ADDR="a")],
        1,
        corpus,
    )
    with bug_shows():
        assert "master" in new.nodes()


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize("is_a_descendant", [pytest.param(True, marks=pytest.mark.root), False])
def test_a_command_under_another_user_or_a_daemon_never_saves_after_its_successor(
    site, etcd, tmp_path, request, is_a_descendant
):
    """The daemon works for as long as its client runs, as Docker's does."""
    (tmp_path / "saves").touch()
    loop = "while echo old; do sleep 0.05; done"
    if is_a_descendant:
        command = ["sh", "-c", f"exec setpriv --reuid 12345 sh -c '{loop}' >> saves"]
    else:
        command = ["sh", "-c", "touch asked; sleep 600"]
        serve = f"until [ -e asked ]; do sleep 0.05; done; {loop} >> saves"
        request.addfinalizer(subprocess.Popen(["sh", "-c", serve], cwd=tmp_path).kill)
    flags, prefix = (
        ("--job", "j", "--etcd", etcd.url),
        ["setpriv", "--bounding-set", "-kill"] * is_a_descendant,
    )
    old = site.start("a", *flags, command=command, prefix=prefix)
    await_saves(tmp_path, "old", 5)
    for process in (old.nodes()["master"], old.process):
        process.send_signal(signal.SIGSTOP)
    site.new_port()
    site.start("c", *flags, "--replace", command=saver("new"))
    await_saves(tmp_path, "new", 20)
    with bug_shows():
        assert "new\nold" not in (tmp_path / "saves").read_text()
