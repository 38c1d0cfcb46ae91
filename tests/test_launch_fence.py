"""With etcd, the commands of two launches never run at once."""

import os
import signal
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from cluster import TORCHRUN, wait_until
from faults.tap import Tap
from launches import assert_refused_by_all, finish, train


class Line(Tap):
    """A way to etcd that can be cut."""

    is_cut = False

    def _count(self, chunk):
        if self.is_cut:
            raise ConnectionResetError


def saver(name, after_a_signal="exit"):
    """As under torchrun, the process that saves has a session of its own. SIGTERM causes a save too."""
    save = f"echo {name} >> saves"
    loop = f"setsid sh -c 'while {save}; do sleep 0.05; done'"
    return ["sh", "-c", f"trap '{save}; {after_a_signal}' TERM; {loop} & echo ready; wait"]


def await_saves(folder, name, count):
    (path := folder / "saves").touch()
    before = path.read_text().count(name)
    wait_until(lambda: path.read_text().count(name) >= before + count, f"the {name} command saves")


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize("is_signalled", [False, True])
def test_a_launch_that_is_cut_off_from_etcd_never_saves_after_its_successor(
    site, etcd, tmp_path, request, is_signalled
):
    line = Line(("127.0.0.1", 0), ("127.0.0.1", urlsplit(etcd.url).port))
    request.addfinalizer(line.close)
    old = site.launch(
        "ab", "--job", "j", "--etcd", line.address, command=saver("old", "wait" if is_signalled else "exit")
    )
    await_saves(tmp_path, "old", 5)
    line.is_cut = True
    for machine in old * is_signalled:
        machine.process.terminate()
    site.new_port()
    site.launch("cd", "--job", "j", "--etcd", etcd.url, command=saver("new"))
    await_saves(tmp_path, "new", 20)
    assert "new\nold" not in (tmp_path / "saves").read_text()
    line.is_cut = False
    assert all(machine.exit_code() for machine in old)
    if not is_signalled:
        assert_refused_by_all(old, "a later launch")
    assert "new\nold" not in (tmp_path / "saves").read_text()


@pytest.mark.usefixtures("corpus")
def test_a_launch_behind_a_firewall_that_rejects_calls_to_etcd_never_saves_after_its_successor(
    site, etcd, tmp_path
):
    line = Line(("127.0.0.1", 0), ("127.0.0.1", urlsplit(etcd.url).port))
    site.launch("ab", "--job", "j", "--etcd", line.address, command=saver("old"))
    await_saves(tmp_path, "old", 20)
    line.is_cut = True
    line.close()
    site.new_port()
    site.launch("cd", "--job", "j", "--etcd", etcd.url, command=saver("new"))
    await_saves(tmp_path, "new", 80)
    assert "new\nold" not in (tmp_path / "saves").read_text()


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize("signalled", ["ab", "a"])
def test_a_command_that_outlasts_its_head_behind_a_cut_never_saves_after_its_successor(
    site, etcd, tmp_path, request, signalled
):
    line = Line(("127.0.0.1", 0), ("127.0.0.1", urlsplit(etcd.url).port))
    request.addfinalizer(line.close)
    command = saver("old", after_a_signal="echo told; [ $RESHUFFLE_MACHINE_RANK = 0 ] || wait")
    head, other = site.launch("ab", "--job", "j", "--etcd", line.address, command=command)
    for machine in (head, other):
        machine.await_line("ready")
    line.is_cut = True
    if "b" in signalled:
        other.process.terminate()
        other.await_line("told")
    head.process.terminate()
    site.new_port()
    site.launch("cd", "--job", "j", "--etcd", etcd.url, command=saver("new"))
    await_saves(tmp_path, "new", 40)
    assert "new\nold" not in (tmp_path / "saves").read_text()


@pytest.mark.usefixtures("corpus")
def test_a_command_whose_run_alone_is_paused_never_saves_after_its_successor(site, etcd, tmp_path):
    [old] = site.launch("a", "--job", "j", "--etcd", etcd.url, command=saver("old"))
    await_saves(tmp_path, "old", 20)
    for process in (old.nodes()["master"], old.process):
        process.send_signal(signal.SIGSTOP)
    site.new_port()
    site.launch("c", "--job", "j", "--etcd", etcd.url, "--replace", command=saver("new"))
    await_saves(tmp_path, "new", 20)
    old.process.send_signal(signal.SIGCONT)
    assert_refused_by_all([old], "a later launch")
    assert "new\nold" not in (tmp_path / "saves").read_text()


@pytest.mark.usefixtures("corpus")
def test_a_master_stays_for_the_last_checkpoint_of_another_machine(site, etcd, tmp_path):
    saves = "echo told; until [ $RESHUFFLE_MACHINE_RANK = 0 -o -e saved ]; do sleep 0.1; done; exit 0"
    head, other = site.launch("ab", "--etcd", etcd.url, command=saver("only", after_a_signal=saves))
    for machine in (head, other):
        machine.await_line("ready")
    for machine in (other, head):
        machine.process.terminate()
        machine.await_line("told")
        await_saves(tmp_path, "only", 100)
    assert head.process.poll() is None
    assert "master" in head.nodes()
    (tmp_path / "saved").touch()
    assert [head.exit_code(), other.exit_code()] == [0, 0]


def test_a_command_that_was_paused_while_etcd_was_silent_goes_on(site, corpus, etcd):
    train(machines := site.launch("ab", "--etcd", etcd.url), 0, corpus)
    etcd.process.send_signal(signal.SIGSTOP)
    for machine in machines:
        machine.await_line("the command is paused")
    etcd.process.send_signal(signal.SIGCONT)
    train(machines, 1, corpus)
    finish(machines)


def test_a_command_that_was_paused_while_etcd_was_down_goes_on(site, corpus, etcd):
    train(machines := site.launch("ab", "--etcd", etcd.url), 0, corpus)
    etcd.kill()
    for machine in machines:
        machine.await_line("the command is paused")
    etcd.start()
    train(machines, 1, corpus)
    finish(machines)


@pytest.mark.usefixtures("corpus")
def test_a_command_runs_on_without_its_master_while_etcd_shows_no_later_launch(site, etcd, tmp_path):
    [machine] = site.launch("a", "--etcd", etcd.url, command=saver("only"))
    await_saves(tmp_path, "only", 1)
    machine.nodes()["master"].send_signal(signal.SIGSTOP)
    await_saves(tmp_path, "only", 320)  # longer than any permit lasts


@pytest.mark.usefixtures("corpus")
def test_torchruns_agent_runs_on_while_its_ranks_are_paused(site, etcd, tmp_path):
    rank = "echo $PPID $$ > ids; echo ready; exec sleep 600"
    command = [*TORCHRUN, "--standalone", "--local-addr", "127.0.0.1", "--no-python", "sh", "rank.sh"]
    (tmp_path / "rank.sh").write_text(rank)
    machine = site.start("a", "--etcd", etcd.url, command=command)
    machine.await_line("ready")
    etcd.process.send_signal(signal.SIGSTOP)
    machine.await_line("the command is paused")
    agent, rank = (Path(f"/proc/{pid}/status") for pid in (tmp_path / "ids").read_text().split())
    wait_until(lambda: "(stopped)" in rank.read_text(), "the rank is paused")
    assert "(stopped)" not in agent.read_text()


# It has a helper that shows torchrun's variables. With `retitle` it wipes its own, as `setproctitle` does.
RANK_WITH_A_HELPER = """
import ctypes, os, pathlib, subprocess, sys, time
start, end = map(int, pathlib.Path("/proc/self/stat").read_text().rpartition(")")[2].split()[47:49])
helper = subprocess.Popen(["sleep", "600"])
if "retitle" in sys.argv:
    ctypes.memset(start, 0, end - start)
pathlib.Path("ids").write_text(f"{os.getppid()} {os.getpid()} {helper.pid}")
print("is ready", flush=True)
time.sleep(600)
"""


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize(
    "start", ["rank.py retitle", "--run-path rank.py", "--start-method fork --run-path rank.py"]
)
def test_a_rank_that_does_not_show_torchruns_variables_is_paused_too(site, etcd, tmp_path, start):
    (tmp_path / "rank.py").write_text(RANK_WITH_A_HELPER)
    command = [*TORCHRUN, "--standalone", "--local-addr", "127.0.0.1", *start.split()]
    machine = site.start("a", "--etcd", etcd.url, command=command)
    machine.await_line("is ready")
    etcd.process.send_signal(signal.SIGSTOP)
    machine.await_line("the command is paused")
    agent, *others = (Path(f"/proc/{pid}/status") for pid in (tmp_path / "ids").read_text().split())
    wait_until(lambda: all("(stopped)" in it.read_text() for it in others), "the rank is paused")
    assert "(stopped)" not in agent.read_text()


@pytest.mark.root
@pytest.mark.usefixtures("corpus")
def test_run_claims_no_pause_of_a_process_that_it_may_not_signal(site, etcd):
    as_another = ["setpriv", "--reuid", 12345, "sh", "-c", "echo is ready as $$; exec sleep 600"]
    prefix = ["setpriv", "--bounding-set", "-kill"]
    machine = site.start("a", "--etcd", etcd.url, command=as_another, prefix=prefix)
    machine.await_line("is ready as")
    pid = machine.log.read_text().partition("is ready as")[2].split()[0]
    etcd.process.send_signal(signal.SIGSTOP)
    machine.await_line(f"cannot pause process {pid} ")
    assert "the command is paused" not in machine.log.read_text()


def test_only_a_launch_after_an_unclean_end_waits_for_the_commands_of_the_last(site, corpus, etcd):
    def terminate(machines):
        for machine in machines:
            machine.process.terminate()
        assert all(machine.exit_code() for machine in machines)

    def lose_one(machines):
        machines[1].cut_power()
        terminate(machines[:1])

    def waits(epoch, hosts, end):
        train(machines := site.launch(hosts, "--etcd", etcd.url), epoch, corpus)
        end(machines)
        return "to stand still" in machines[0].log.read_text()

    launches = [("abc", finish), ("ab", terminate), ("ab", lose_one), ("a", finish), ("a", finish)]
    assert [waits(epoch, *launch) for epoch, launch in enumerate(launches)] == [False] * 3 + [True, False]


@pytest.mark.usefixtures("corpus")
def test_a_last_checkpoint_outlasts_a_silence_of_etcd(site, etcd, tmp_path):
    saves = "echo saving; until [ -e saved ]; do sleep 0.1; done; exit 0"
    command = ["sh", "-c", f"trap '{saves}' TERM; echo ready; while :; do sleep 0.1; done"]
    machine = site.start("a", "--etcd", etcd.url, command=command)
    machine.await_line("ready")
    machine.process.terminate()
    machine.await_line("saving")
    etcd.process.send_signal(signal.SIGSTOP)
    machine.await_line("the command is paused")
    etcd.process.send_signal(signal.SIGCONT)
    (tmp_path / "saved").touch()
    assert machine.exit_code() == 0


@pytest.mark.usefixtures("corpus")
def test_a_paused_command_that_is_woken_is_paused_again_at_once(site, etcd, tmp_path):
    command = ["sh", "-c", "echo $$ > id; echo ready; exec sleep 600"]
    machine = site.start("a", "--etcd", etcd.url, command=command)
    machine.await_line("ready")
    etcd.process.send_signal(signal.SIGSTOP)
    machine.await_line("the command is paused")
    pid, awake_for = int((tmp_path / "id").read_text()), []
    for _ in range(20):
        os.kill(pid, signal.SIGCONT)
        began = time.monotonic()
        while "(stopped)" not in Path(f"/proc/{pid}/status").read_text() and time.monotonic() < began + 2:
            time.sleep(0.005)
        awake_for.append(time.monotonic() - began)
    assert sorted(awake_for)[14] < 0.3
