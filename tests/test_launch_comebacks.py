"""Machines leave a launch and come back, and one launch follows another."""

import json
import os
import shutil
import signal
import subprocess
import sys

import pytest

from cluster import PATIENCE_S, Process, wait_until, write_corpus
from cluster.ports import launch_port
from cluster.processes import output_of
from faults.device import mounted
from launches import assert_refused_by_all, finish, train


def await_command(machine):
    wait_until(lambda: machine.process.poll() or "keep-command" in machine.nodes(), "it begins or gives up")
    assert machine.process.poll() is None


def test_a_relaunch_waits_for_a_head_that_still_saves(site, corpus, tmp_path):
    saves = "echo saving; [ $NODE_RANK = 1 ] || until [ -e saved ]; do sleep 0.1; done; exit"
    command = ["sh", "-c", f"trap '{saves}' TERM; echo ready; while :; do sleep 0.1; done"]
    head, other = old = site.launch("ab", "--job", "j", command=command)
    for machine in old:
        machine.await_line("ready")
    for machine in old:
        machine.process.terminate()
    head.await_line("saving")
    assert other.exit_code() == 0
    new = site.launch("ab", "--job", "j")
    new[1].await_line("the launch that is running at the head to end")
    (tmp_path / "saved").touch()
    train(new, 0, corpus)


def test_a_machine_that_gives_up_after_its_eviction_ends_alone(site, corpus):
    flags = ["--masters", 2, "--evict-after", "5s", "--launch-timeout", "20s"]
    *others, stuck = machines = site.launch("abc", *flags)
    train(machines, 0, corpus)
    stuck.nodes()["worker"].send_signal(signal.SIGSTOP)
    train(others, 1, corpus)
    assert_refused_by_all([stuck], "no master has heard this machine's worker")
    train(others, 2, corpus)
    finish(others)


def test_a_machine_whose_command_has_failed_over_its_eviction_can_rejoin(site, corpus):
    flags = ["--masters", 2, "--evict-after", "5s", "--launch-timeout", "30s"]
    *others, away = machines = site.launch("abc", *flags)
    train(machines, 0, corpus)
    away.signal_all(signal.SIGSTOP)
    train(others, 1, corpus)
    away.signal_all(signal.SIGCONT)
    away.tell(1)
    assert away.exit_code() == 1
    await_command(again := site.start("c", *flags, NNODES=3, NODE_RANK=2))
    train([*others, again], 2, corpus)


def test_the_command_of_a_machine_that_rejoins_starts_as_the_others_end_their_epoch(site, corpus):
    flags = ["--masters", 2, "--evict-after", "5s"]
    *others, away = machines = site.launch("abc", *flags)
    train(machines, 0, corpus)
    away.cut_power()
    train(others, 1, corpus)
    again = site.start("c", *flags, NNODES=3, NODE_RANK=2)
    wait_until(
        lambda: "keep-command" in again.nodes() or "to end the epoch" in again.log.read_text(), "it joins"
    )
    assert "keep-command" not in again.nodes()
    for machine in others:
        machine.tell(2)
    await_command(again)
    again.tell(2)
    assert again.answer(PATIENCE_S)["members"] == ["w0", "w1", "w2"]


def rejoin_in_epoch_1(site, corpus, **options):
    flags = ["--masters", 2, "--evict-after", "5s", "--launch-timeout", "32s"]
    *others, away = machines = site.launch("abc", *flags)
    train(machines, 0, corpus)
    away.cut_power()
    train(others, 1, corpus)
    again = site.start("c", *flags, NNODES=3, NODE_RANK=2, **options)
    again.await_line("to end the epoch")
    return others, again


@pytest.mark.parametrize("done", [0, 1])
def test_a_machine_rejoins_however_long_the_slowest_takes_to_end_its_epoch(site, corpus, tmp_path, done):
    script = "import reshuffle; print(*reshuffle.connect().epoch(int(open('saved').read())).members)"
    (saved := tmp_path / "saved").write_text("1")
    others, again = rejoin_in_epoch_1(site, corpus, command=[sys.executable, "-uc", script])
    for machine in others[:done]:
        machine.tell(2)
    again.await_line("was released without this machine")
    wait_until(lambda: "keep-command" not in again.nodes(), "its command has failed")
    saved.write_text("2")
    for machine in others[done:]:
        machine.tell(2)
    again.await_line("w0 w1 w2")


def test_a_machine_that_rejoins_and_fails_before_its_first_slice_ends_no_other(site, corpus):
    others, again = rejoin_in_epoch_1(site, corpus, command=["false"])
    train(others, 2, corpus)
    assert again.exit_code() == 1
    finish(others)


@pytest.mark.parametrize("size", ["3", "2:3"])
def test_a_machine_that_rejoins_and_cannot_keep_its_worker_ends_no_other(site, corpus, size):
    def start(host, rank):
        flags = ["--masters", 2, "--evict-after", "20s", "--launch-timeout", "12s"]
        return site.start(host, *flags, "--machines", size, "--machine-rank", rank)

    head, away, third = machines = [start(host, rank) for rank, host in enumerate("abc")]
    train(machines, 0, corpus)
    away.cut_power()
    train(others := [head, third], 1, corpus)
    await_command(again := start("b", 1))
    (folder,) = (it.parent for it in again.dir.rglob("reshuffle.data"))
    folder.rename(folder.with_name("lost"))
    folder.touch()
    again.nodes()["worker"].send_signal(signal.SIGKILL)
    assert again.exit_code() == 2
    train(others, 2, corpus)
    finish(others)


def test_a_machine_that_rejoins_in_the_last_epoch_holds_up_nobodys_end(site, corpus):
    others, again = rejoin_in_epoch_1(site, corpus, command=["false"])
    finish(others)
    assert again.exit_code() != 0


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize(
    "command",
    [["touch", "met"], ["sh", "-c", "! mkdir tried && touch met"]],
    ids=["at once", "at the second try"],
)
def test_the_command_of_a_machine_that_rejoins_starts_if_the_others_wait_for_it_with_no_trainer(
    site, command
):
    script = 'import reshuffle; w = reshuffle.connect(); w.epoch(0); print("ready"); input(); w.epoch(1)'
    trains = f"{sys.executable} -uc '{script}'"
    meets = ["sh", "-c", f"{trains}; echo meeting; until [ -e met ]; do sleep 0.1; done"]
    flags = ["--masters", 2, "--evict-after", "5s", "--launch-timeout", "32s"]
    *others, away = machines = site.launch("abc", *flags, command=meets)
    for machine in machines:
        machine.await_line("ready")
    away.cut_power()
    for machine in others:
        machine.tell("")
    others[0].await_line("meeting")
    again = site.start("c", *flags, command=command, NNODES=3, NODE_RANK=2)
    assert [it.exit_code() for it in [*others, again]] == [0, 0, 0]


def test_replace_keeps_a_new_machine_that_came_before_the_others(site, corpus):
    train(old := site.launch("ab", "--job", "j"), 0, corpus)
    old[1].cut_power()
    flags = ["--job", "j", "--replace", "--launch-timeout", "40s"]
    await_command(early := site.start("c", *flags, NNODES=2, NODE_RANK=1))
    await_command(head := site.start("a", *flags, NNODES=2, NODE_RANK=0))
    assert train([head, early], 1, corpus) == ["w0", "w1"]


def test_replace_ends_the_line_of_a_machine_that_had_only_come_back(site, corpus):
    flags = ["--job", "j", "--replace", "--launch-timeout", "40s"]
    train(old := site.launch("ab", *flags), 0, corpus)
    old[1].cut_power()
    await_command(back := site.start("b", *flags, NNODES=2, NODE_RANK=1))
    head = site.start("a", *flags, NNODES=2, NODE_RANK=0)
    assert_refused_by_all([back], "has replaced this one")
    train([head, site.start("c", *flags, NNODES=2, NODE_RANK=1)], 1, corpus)


def test_a_removed_machine_stays_out_once_it_has_been_replaced(site, corpus):
    def start(host, rank):
        return site.start(
            host, "--machines", "3:4", "--machine-rank", rank, PET_RDZV_CONF="last_call_timeout=1"
        )

    *others, removed = machines = [start(host, rank) for rank, host in enumerate("abc")]
    train(machines, 0, corpus)
    output_of("members", others[0].dir, "remove", "w2")
    train(others, 1, corpus)
    removed.cut_power()
    await_command(replacement := start("d", 2))
    train([*others, replacement], 2, corpus)
    assert_refused_by_all([start("c", 2)], "an operator has removed this machine")
    shutil.rmtree(removed.dir / "run-0")
    await_command(new := start("c", 3))
    train([*others, replacement, new], 3, corpus)


def test_replace_stops_a_launch_whose_only_master_is_silent(network, corpus):
    head, *others = old = network.launch("abc", "--job", "j")
    train(old, 0, corpus)
    network.lose(head)
    new = network.launch("bc", "--job", "j", "--replace")
    assert_refused_by_all(others, "has replaced this one")
    assert train(new, 1, corpus) == ["w1", "w2"]


def test_a_launch_ends_over_a_lost_machine_though_no_trainer_asks_for_anything(site, corpus):
    train(machines := site.launch("ab", "--evict-after", "5s"), 0, corpus)
    machines[1].signal_all(signal.SIGSTOP)
    assert_refused_by_all(machines[:1], "the machine of w1 is lost")


@pytest.mark.parametrize("back", ["b", "d"], ids=["rebooted", "emptied"])
def test_a_machine_that_has_rejoined_can_do_all_that_the_head_did(site, corpus, back):
    flags = ["--transport", "relay", "--spare", 0, "--masters", 2, "--senders", 2, "--evict-after", "8s"]
    head, lost, third = machines = site.launch("abc", *flags)
    train(machines, 0, corpus)
    lost.cut_power()
    await_command(again := site.start(back, *flags, NNODES=3, NODE_RANK=1))
    train([head, again, third], 1, corpus)
    assert {"master", "sender", "relay"} <= again.nodes().keys()
    head.cut_power()
    train([again, third], 2, corpus)


def test_standbys_have_relays_and_write_the_report_in_the_heads_place(site, corpus, tmp_path):
    flags = ["--transport", "relay", "--masters", 2, "--senders", 2, "--evict-after", "5s"]
    head, *others = machines = site.launch("abc", *flags, "--report", "report.html")
    train(machines, 0, corpus)
    assert "relay" in others[0].nodes()
    head.cut_power()
    train(others, 1, corpus)
    finish(others)
    assert "<html" in (tmp_path / "report.html").read_text()


@pytest.mark.usefixtures("corpus")
def test_a_job_that_a_command_has_submitted_finds_its_own_place(site, tmp_path):
    script = "import json, os; json.dump(dict(os.environ), open('variables-' + os.environ['NODE_RANK'], 'w'))"

    def launch(hosts, exported):
        command = [sys.executable, "-c", script]
        machines = site.launch(hosts, "--launch-timeout", "30s", command=command, **exported)
        assert [machine.exit_code() for machine in machines] == [0] * len(hosts)
        return [json.loads((tmp_path / f"variables-{rank}").read_text()) for rank in range(len(hosts))]

    first = launch("ab", {})[0]
    second = launch("abc", {name: first[name] for name in first if name.startswith(("PET_", "RESHUFFLE_"))})
    for name in ("PET_NODE_RANK", "RESHUFFLE_MACHINE_RANK"):
        assert [variables[name] for variables in second] == ["0", "1", "2"]


@pytest.mark.root
@pytest.mark.parametrize("verb", ["run", "up"])
def test_a_job_with_a_manifest_is_launched_again_on_a_full_disk(tmp_path, verb):
    write_corpus(tmp_path / "corpus", samples=300, sample_bytes=50_000)
    output_of("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest")
    (tmp_path / "image").touch()
    os.truncate(tmp_path / "image", 320 << 20)
    line = [
        "reshuffle",
        verb,
        "--job",
        "j",
        "--dir",
        "disk/job",
        "--corpus",
        "corpus",
        "--manifest",
        "manifest",
    ]
    script = "import reshuffle; reshuffle.connect().epoch(0); print('trainers connect', flush=True); input()"
    line += (
        ["--workers", 1] if verb == "up" else ["--port", launch_port(), "--", sys.executable, "-c", script]
    )
    with mounted(tmp_path / "image", tmp_path / "disk", "mkfs.ext4"):
        for turn in ("first", "second"):
            with Process(line, cwd=tmp_path, log=tmp_path / turn, stdin=subprocess.PIPE) as job:
                job.await_line("trainers connect")
                job.terminate()
                job.exit_code()
            for size in ("1M", "4k"):
                subprocess.run(["dd", "if=/dev/zero", f"of={tmp_path}/disk/{turn}-{size}", f"bs={size}"])
