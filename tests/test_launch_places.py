"""The job's folders come before spares, and a name is free once its holder will not train again."""

import contextlib
import itertools
import shutil
import signal
import subprocess
import time

import pytest

from cluster import Process, output_of, wait_until
from cluster.machines import TRAINER
from faults.device import mounted
from launches import assert_refused_by_all, finish, train
from test_confirmed_changes import keys_on
from test_launch_replacements import is_listened_on


def start(site, host, machines, *flags, **options):
    machine = site.start(host, "--job", "j", "--machines", machines, "--head", "127.0.0.1", *flags, **options)
    wait_until(lambda: is_listened_on(site.port - 1), "the first is the head")
    return machine


@pytest.mark.parametrize("is_spare_restarted", [False, True])
def test_a_spare_leaves_its_place_in_a_relaunch_to_the_survivor(site, corpus, tmp_path, is_spare_restarted):
    def start_one(host):
        return start(site, host, "1:2", "--readers", 4, "--machine-rank", int(host != "a"))

    train(machines := [start_one(host) for host in "ab"], 0, corpus)
    (spare := start_one("c")).await_line("is a spare")
    (tmp_path / "keys").write_text(gone := min(corpus))
    output_of("corpus", f"127.0.0.1:{site.port}", "drop", "--on-disks-only", "--keys", tmp_path / "keys")
    train(machines, 1, left := {key: corpus[key] for key in corpus if key != gone})
    for machine in machines + [spare] * is_spare_restarted:
        machine.cut_power()
    shutil.rmtree(tmp_path / "a")
    head = start_one("a")
    if is_spare_restarted:
        start_one("c")
    time.sleep(2)  # The spare calls first.
    survivor = start_one("b")
    wait_until(lambda: "this machine is" in survivor.log.read_text(), "it is told its part")
    assert "is a spare" not in survivor.log.read_text()
    train([head, survivor], 2, left)


def test_a_drop_on_disks_only_outlives_a_relaunch_whose_survivor_comes_late(site, corpus, tmp_path):
    def start_one(host):
        flags = ["--readers", 4, "--machine-rank", int(host != "a")]
        return start(site, host, "1:2", *flags, PET_RDZV_CONF="last_call_timeout=3")

    train(machines := [start_one(host) for host in "ab"], 0, corpus)
    (spare := start_one("c")).await_line("is a spare")
    (tmp_path / "keys").write_text(gone := min(corpus))
    output_of("corpus", f"127.0.0.1:{site.port}", "drop", "--on-disks-only", "--keys", tmp_path / "keys")
    assert keys_on(machines, 1) == set(corpus) - {gone}
    for machine in machines:
        machine.cut_power()
    shutil.rmtree(tmp_path / "a")
    head = start_one("a")
    spare.await_line("is forgotten")
    start_one("b").await_line("is a spare")
    assert keys_on([head, spare], 2) == set(corpus) - {gone}


def test_a_survivor_whose_rank_a_new_machine_has_taken_gives_the_job_its_drop(site, corpus, tmp_path):
    flags = ["--job", "j", "--readers", 4]
    train(machines := site.launch("ab", *flags), 0, corpus)
    (tmp_path / "keys").write_text(gone := min(corpus))
    output_of("corpus", f"127.0.0.1:{site.port}", "drop", "--on-disks-only", "--keys", tmp_path / "keys")
    for machine in machines:
        machine.cut_power()
    train(machines := site.launch("cd", *flags), 1, corpus)
    site.start("b", *flags, NNODES=2, NODE_RANK=1, MASTER_ADDR="127.0.0.1")
    epochs = itertools.count(2)
    wait_until(lambda: keys_on(machines, next(epochs)) == set(corpus) - {gone}, "the job has the drop")


def test_a_spare_does_not_bring_its_old_command_into_the_next_launch(site, corpus):
    def start_one(host, rate):
        words = ["sh", "-c", 'shift 2; exec "$@"', "sh", f"--name={host}", f"--rate={rate}"]
        return start(site, host, "1:2", "--machine-rank", int(host != "a"), command=words + TRAINER)

    machines, spare = [], None
    for epoch in range(2):
        train(machines := [start_one(host, 1) for host in "ab"], epoch, corpus)
        (spare := spare or start_one("c", 1)).await_line("is a spare")
        for machine in machines:
            machine.cut_power()
    assert spare.process.poll() is None
    start_one("a", 2)
    wait_until(lambda: spare.process.poll() or "keep-command" in spare.nodes(), "it ends or begins")
    assert spare.process.poll() == 2
    assert "launched with another command" in spare.log.read_text()


@pytest.mark.parametrize("has_etcd", [False, True])
def test_a_spare_takes_the_name_of_a_failed_machine_which_keeps_its_master(site, corpus, request, has_etcd):
    flags = ["--masters", 2, "--evict-after", "10s", "--launch-timeout", "20s"]
    flags += ["--etcd", request.getfixturevalue("etcd").url] if has_etcd else []
    head, failed = machines = [start(site, host, "1:2", *flags) for host in "ab"]
    names = train(machines, 0, corpus)
    (spare := start(site, "c", "1:2", *flags)).await_line("is a spare")
    failed.tell("exit 1")
    spare.await_line("this machine is w1")
    assert train([head, spare], 1, corpus) == names
    head.nodes()["master"].send_signal(signal.SIGSTOP)
    train([head, spare], 2, corpus)
    finish([head, spare])
    assert failed.exit_code() == 1


@pytest.mark.parametrize("order", ["cd", "dc"])
def test_a_disk_that_returns_under_another_rank_leaves_a_place_for_the_last_rank(site, corpus, order):
    head, *lost = machines = site.launch("abc", "--launch-timeout", "20s")
    train(machines, 0, corpus)
    for machine in lost:
        machine.cut_power()
    machines = [head]
    for host in order:
        machines.append(site.start(host, "--launch-timeout", "20s", NNODES=3, NODE_RANK=" cd".index(host)))
        machines[-1].await_line("this machine is")
    train(machines, 1, corpus)


def test_a_replacement_waits_for_its_name_while_the_old_worker_is_back(site, corpus):
    head, lost = machines = site.launch("ab")
    train(machines, 0, corpus)
    old_worker = lost.nodes()["worker"]
    lost.signal_all(signal.SIGSTOP)
    (replacement := site.start("c", NNODES=2, NODE_RANK=1)).await_line("this machine is")
    train([head, replacement], 1, corpus)
    # As if it had yet to call: its worker is blank, and the old one is there first.
    replacement.process.send_signal(signal.SIGSTOP)
    replacement.nodes()["worker"].send_signal(signal.SIGKILL)
    shutil.rmtree(replacement.dir / "run-0/worker")
    old_worker.send_signal(signal.SIGCONT)
    time.sleep(3)
    replacement.process.send_signal(signal.SIGCONT)
    log = replacement.dir / "run-0/logs/w1.log"
    wait_until(
        lambda: "another process has the name" in log.read_text() or "already" in log.read_text(), "it calls"
    )
    assert "already running" not in log.read_text()
    lost.cut_power()
    train([head, replacement], 2, corpus)


def test_a_replacement_whose_worker_cannot_call_is_not_made_a_member(network, corpus):
    *others, lost = machines = [network.start(host, "--machines", "2:3", "--head", "a") for host in "abc"]
    train(machines, 0, corpus)
    lost.cut_power()
    train(others, "1 w0 w1", corpus)
    network.sh("d", f"ip rule add dport {network.site.port} prohibit")
    network.start("d", "--machines", "2:3", "--head", "a").await_line("this machine is w2")
    time.sleep(4)  # `run` looks every second
    assert others[0].status()["members"] == ["w0", "w1"]
    train(others, "2 w0 w1", corpus)


def test_a_replacement_that_is_evicted_before_its_worker_has_called_is_taken_back(network, corpus):
    flags = ["--masters", 2, "--evict-after", "15s"]
    *others, lost = machines = network.launch("abc", *flags)
    train(machines, 0, corpus)
    network.sh("d", f"ip rule add dport {network.site.port} prohibit")
    lost.cut_power()
    replacement = network.start("d", *flags, NNODES=3, NODE_RANK=2, MASTER_ADDR="a")
    wait_until(lambda: "w2" not in others[0].status()["members"], "it is evicted")
    network.sh("d", f"ip rule del dport {network.site.port}")
    wait_until(lambda: "w2" in others[0].status()["members"], "it is taken back")
    train([*others, replacement], 1, corpus)


def test_survivors_go_on_without_a_machine_whose_command_was_killed(site, corpus):
    *others, failed = machines = site.launch("abc", "--masters", 2)
    train(machines, 0, corpus)
    failed.tell("exit 137")
    assert failed.exit_code() == 137
    train(others, "1 w0 w1", corpus)
    finish(others)


def test_a_machine_that_missed_the_word_to_start_over_joins_the_next_launch(network, corpus):
    def start_one(host):
        return network.start(host, "--machines", "2:3", "--head", "a", PET_RDZV_CONF="last_call_timeout=3")

    network.sh("c", f"ip rule add dport {network.site.port} prohibit")
    network.prefix("a"), network.prefix("b")
    head, _, cut = machines = [start_one(host) for host in "abc"]
    cut.await_line("this machine is w2 of 3")
    network.sh("c", f"ip rule add to {network.address('a')} blackhole; ip rule del dport {network.site.port}")
    head.await_line("of 2 workers")
    network.sh("c", f"ip rule del to {network.address('a')}")
    wait_until(lambda: cut.process.poll() or "keep-command" in cut.nodes(), "it ends or begins")
    assert cut.process.poll() is None
    train(machines, 0, corpus)


def test_a_spare_exits_with_0_though_a_machine_was_cut_off_as_its_command_succeeded(network, corpus):
    def start_one(host):
        return network.start(host, "--machines", "2:3", "--head", "a", "--launch-timeout", "20s")

    train(machines := [start_one(host) for host in "abc"], 0, corpus)
    (spare := start_one("d")).await_line("is a spare")
    network.sh(None, "ip link set to-c nomaster")
    for machine in machines:
        machine.tell("exit 0")
    network.sh(None, "sleep 6; ip link set to-c master br0")
    assert [machine.exit_code() for machine in [*machines, spare]] == [0] * 4


@pytest.mark.slow
@pytest.mark.root
def test_a_machine_whose_disk_hangs_leaves_and_a_spare_takes_its_place(site, corpus, tmp_path):
    with (tmp_path / "image").open("wb") as image, contextlib.ExitStack() as stack:
        image.truncate(64 << 20)
        stack.enter_context(mounted(tmp_path / "image", disk := tmp_path / "c", "mkfs.ext4"))
        *others, broken = machines = [start(site, host, "2:3") for host in "abc"]
        train(machines, 0, corpus)
        (spare := start(site, "d", "2:3")).await_line("is a spare")
        # It thaws the disk once this process has let go of it, for whatever reason.
        thaw = Process(["sh", "-c", 'read _; fsfreeze -u "$0"', disk], stdin=subprocess.PIPE)
        stack.callback(thaw.communicate)
        subprocess.run(["fsfreeze", "-f", disk], check=True)
        for machine in [*machines, spare]:
            machine.tell(5)
        wait_until(lambda: any(it["should_leave"] for it in others[0].status()["workers"]), "it is judged")
        spare.await_line("this machine is w")
        parts = [machine.answer() for machine in [*others, spare]]
        assert sorted(key for part in parts for key, _ in part["samples"]) == sorted(corpus)
        assert_refused_by_all([broken], "this machine leaves the launch")
