"""A newcomer takes the place of a machine that is lost, and of no other."""

import os
import signal
import socket
import subprocess
import time

import pytest

from cluster import Nodes, wait_until
from launches import finish, train

SOON = {"PET_RDZV_CONF": "last_call_timeout=1"}


def start_elastic(network, host, machines, *flags):
    """A launch that is to have its most machines keeps the usual last call, so that none comes late."""
    last_call = {} if machines == "2:3" else SOON
    return network.start(host, "--machines", machines, "--head", "a", *flags, **last_call)


def test_a_replacement_takes_the_name_of_a_silent_machine_below_the_most(network, corpus):
    *others, lost = machines = [start_elastic(network, host, "3:6") for host in "abc"]
    names = train(machines, 0, corpus)
    network.lose(lost)
    replacement = start_elastic(network, "d", "3:6")
    replacement.await_line("this machine is")
    assert f"this machine is {names[2]}" in replacement.log.read_text()
    assert train([*others, replacement], 1, corpus) == names


@pytest.mark.parametrize("fault", ["cut", "cut one way", "`run` paused"])
def test_a_machine_that_is_not_lost_keeps_its_place_beside_a_spare(network, corpus, fault):
    machines = [start_elastic(network, host, "2:3", "--machine-rank", at) for at, host in enumerate("abc")]
    train(machines, 0, corpus)
    (spare := start_elastic(network, "d", "2:3", "--machine-rank", 2)).await_line("is a spare")
    time.sleep(1)
    if fault == "cut":
        network.sh(None, "ip link set to-c nomaster; sleep 9.5; ip link set to-c master br0")
    elif fault == "cut one way":
        to_nobody = f"{network.address('c')} dev eth0 lladdr 02:00:00:00:00:99"
        network.sh("a", f"ip neigh replace {to_nobody}; sleep 9.5; ip neigh del {to_nobody}")
    else:  # The master still hears its worker.
        machines[2].process.send_signal(signal.SIGSTOP)
        time.sleep(14)
        machines[2].process.send_signal(signal.SIGCONT)
    time.sleep(4)
    assert spare.nodes() == {}
    train(machines, 1, corpus)
    finish(machines)


@pytest.mark.slow
def test_a_machine_outlasts_a_pause_of_half_a_minute_beside_a_spare_and_no_longer_one(network, corpus):
    machines = [start_elastic(network, host, "2:3", "--machine-rank", at) for at, host in enumerate("abc")]
    names = train(machines, 0, corpus)
    (spare := start_elastic(network, "d", "2:3", "--machine-rank", 2)).await_line("is a spare")
    time.sleep(1)
    machines[2].signal_all(signal.SIGSTOP)
    time.sleep(30)
    machines[2].signal_all(signal.SIGCONT)
    train(machines, 1, corpus)
    assert spare.nodes() == {}
    machines[2].signal_all(signal.SIGSTOP)
    assert train([*machines[:2], spare], 2, corpus) == names


def test_a_machine_that_wakes_after_it_was_replaced_kills_its_command(network, corpus):
    command = ["sh", "-c", "trap 'echo it had time to stop >&2' TERM; while true; do sleep 0.1; done"]

    def start(host, rank):
        flags = "--machines", "2:3", "--head", "a", "--machine-rank", rank
        return network.start(host, *flags, command=command)

    *_, paused = [start(host, rank) for rank, host in enumerate("abc")]
    wait_until(lambda: "keep-command" in paused.nodes(), "its command runs")
    paused.signal_all(signal.SIGSTOP)
    start("d", 2).await_line("this machine is w2")
    paused.signal_all(signal.SIGCONT)
    assert paused.exit_code() == 2
    assert "it had time to stop" not in paused.log.read_text()


def test_a_silent_standby_does_not_hold_a_replacement_up(network, corpus):
    head, lost, third = machines = network.launch("abc", "--masters", 3)
    train(machines, 0, corpus)
    # Its address stays known, so that calls to it get no answer and no error.
    network.sh("a", f"ip neigh replace {network.address('b')} dev eth0 lladdr 02:00:00:00:00:0b")
    network.prefix("d")
    network.sh("d", f"ip neigh replace {network.address('b')} dev eth0 lladdr 02:00:00:00:00:0b")
    network.lose(lost)
    time.sleep(12)
    came_at = time.monotonic()
    replacement = network.start("d", "--masters", 3, NNODES=3, NODE_RANK=1, MASTER_ADDR="a")
    wait_until(lambda: "keep-command" in replacement.nodes(), "its command runs")
    assert time.monotonic() - came_at < 10, "it has waited for the standby twice or more"
    train([head, replacement, third], 1, corpus)


@pytest.fixture
def nodes(tmp_path):
    yield (nodes := Nodes(tmp_path))
    nodes.close()


def test_a_worker_with_no_name_takes_its_folders_or_else_the_hosts(nodes, corpus):
    def start_worker(folder):
        argv = ["reshuffle", "worker", "--job", "j", "--master", nodes.address, "--dir", folder]
        nodes.processes.start(folder, argv, log=nodes.folder / f"{folder}.log")

    def names_and_keys():
        return {folder: (part.worker, list(part.keys)) for folder, part in nodes.epoch(0).items()}

    host = socket.gethostname().split(".")[0]
    job = ["--job", "j", "--corpus", "corpus"]
    place = ["--dir", "m0", "--listen", nodes.address, "--transport", "peers"]
    nodes.start("master", "m0", *job, *place, "--members", f"{host},old-name")
    nodes.start("sender", "s0", *job, "--master", nodes.address)
    nodes.start("worker", "old-name", "--master", nodes.address, "--dir", "old-name")
    start_worker("empty")
    wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")
    before = names_and_keys()
    assert (before["empty"][0], before["old-name"][0]) == (host, "old-name")

    # With no sender, the samples can only be those on the disks.
    nodes.stop("s0", "old-name", "empty")
    start_worker("old-name")
    start_worker("empty")
    assert names_and_keys() == before


def is_listened_on(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def launch_with_a_spare(site, corpus):
    def start(host):
        return site.start(host, "--machines", "2:3", "--head", "127.0.0.1", "--launch-timeout", "6s")

    machines = [start("a")]
    wait_until(lambda: is_listened_on(site.port - 1), "the first is the head")
    machines += [start("b"), start("c")]
    names = train(machines, 0, corpus)
    (spare := start("d")).await_line("is a spare")
    return machines, names, spare


def test_a_spare_outwaits_the_launchs_timeout_and_takes_a_lost_machines_place(site, corpus):
    (*others, lost), names, spare = launch_with_a_spare(site, corpus)
    time.sleep(8)
    assert spare.process.poll() is None
    lost.cut_power()
    assert train([*others, spare], 1, corpus) == names
    finish([*others, spare])


def test_a_spare_that_was_not_needed_exits_with_0_however_late_the_last_command_ends(site, corpus):
    (head, *others), _, spare = launch_with_a_spare(site, corpus)
    for machine in others:
        machine.tell("exit 0")
    time.sleep(8)
    finish([head])
    assert spare.exit_code() == 0
    assert "did not need this spare" in spare.log.read_text()


def test_a_spare_reports_no_success_if_other_machines_were_stopped_before_their_end(site, corpus):
    (head, *others), _, spare = launch_with_a_spare(site, corpus)
    head.tell("exit 0")
    wait_until(lambda: "keep-command" not in head.nodes(), "its command has ended")
    for machine in others:
        machine.process.terminate()
    assert spare.exit_code() == 2
    assert "did not need this spare" not in spare.log.read_text()


def test_after_a_failure_a_spare_awaits_the_next_launch(site, corpus):
    (head, *others), _, spare = launch_with_a_spare(site, corpus)
    # While the head's command runs, the spare rightly takes the place of another that has failed.
    head.tell("exit 1")
    wait_until(lambda: "keep-command" not in head.nodes(), "its command has ended")
    for machine in others:
        machine.tell("exit 1")
    assert spare.exit_code() == 2
    assert "gave up, at --launch-timeout" in spare.log.read_text()


@pytest.mark.slow
@pytest.mark.parametrize("case", ["enough stay", "a spare waits", "too few would stay"])
def test_a_machine_whose_disk_is_dead_leaves_where_the_launch_can_do_without_it(site, corpus, case):
    def start(host):
        count = "3:4" if case == "too few would stay" else "2:3"
        return site.start(host, "--machines", count, "--machine-rank", min("abcd".index(host), 2), **SOON)

    *others, broken = machines = [start(host) for host in "abc"]
    train(machines, 0, corpus)
    spares = [start("d")] if case == "a spare waits" else []
    calls = "pwrite64,pwritev,fsync,fdatasync"
    fail = ["strace", "-f", "-o", os.devnull, f"--trace={calls}", f"--inject={calls}:error=EIO"]
    with subprocess.Popen([*fail, "-p", str(broken.nodes()["worker"])], stderr=subprocess.PIPE) as strace:
        try:
            assert b"attached" in strace.stderr.readline()
            for machine in machines:
                machine.tell(5)
            wait_until(
                lambda: is_told_to_leave(others[0]) or broken.process.poll(), "the master has judged it"
            )
            if case == "too few would stay":
                time.sleep(10)
                assert broken.process.poll() is None
                return
            assert broken.exit_code() == 2
        finally:
            strace.kill()
    assert "this machine leaves the launch" in broken.log.read_text()
    if spares:
        spares[0].tell(5)
    parts = [machine.answer() for machine in others + spares]
    assert sorted(key for part in parts for key, _ in part["samples"]) == sorted(corpus)
    assert not [it for it in others[0].status()["events"] if "an operator" in it["text"]]
    finish(others + spares)


def is_told_to_leave(head):
    return any(worker["should_leave"] for worker in head.status()["workers"])
