"""With etcd, a command runs only while the job's one claim names its `run`."""

import contextlib
import json
import shutil
import signal
import subprocess
import time
from urllib.parse import urlsplit

import pytest

from cluster import is_running, output_of, wait_until
from cluster.pids import Pid
from launches import assert_refused_by_all, finish, train
from open_bugs import bug_shows
from test_launch_fence import Line, await_saves, saver

pytestmark = pytest.mark.usefixtures("corpus")

# The monotonic clock lags by the seconds in the file `slept`, as it does once a machine has been suspended.
SLEEPING_CLOCK = """
#include <fcntl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    unsigned char slept = 0;
    int outcome = syscall(SYS_clock_gettime, clock, time);
    int file = syscall(SYS_openat, AT_FDCWD, SLEPT, O_RDONLY | O_CLOEXEC);
    syscall(SYS_read, file, &slept, 1), syscall(SYS_close, file);
    if (clock == CLOCK_MONOTONIC) time->tv_sec -= slept;
    return outcome;
}
"""


@pytest.fixture
def line(etcd):
    yield (line := Line(("127.0.0.1", 0), ("127.0.0.1", urlsplit(etcd.url).port)))
    line.close()


def start(site, host, rank, etcd, command, *flags, machines=2, **options):
    place = {"NNODES": machines, "NODE_RANK": rank}
    return site.start(host, "--job", "j", "--etcd", etcd, *flags, command=command, **place, **options)


def stop(*machines):
    for machine in machines:
        machine.process.terminate()
    for machine in machines:
        machine.exit_code()


def assert_no_old_save_follows(folder, name):
    await_saves(folder, name, 40)
    assert "old" not in (folder / "saves").read_text().split(name, 1)[1]


def freeze(machine):
    """Returns what wakes all of it but the command, which `run` wakes if it gets a permit."""
    ours = {Pid(machine.process.pid), *machine.nodes().values()}
    machine.signal_all(signal.SIGSTOP)
    return lambda: [pid.send_signal(signal.SIGCONT) for pid in ours]


def test_of_two_launches_that_start_together_one_waits_for_the_other(site, etcd, tmp_path):
    etcd.process.send_signal(signal.SIGSTOP)  # so that both look at once
    launches = {}
    for hosts in ("ab", "cd"):
        site.new_port()
        launches[hosts] = site.launch(hosts, "--job", "j", "--etcd", etcd.url, command=saver(hosts))
    for head, _ in launches.values():
        head.await_line("waiting for etcd")
    etcd.process.send_signal(signal.SIGCONT)
    first = wait_until(lambda: (path := tmp_path / "saves").exists() and path.read_text(), "one saves")[:2]
    await_saves(tmp_path, first, 200)
    assert set((tmp_path / "saves").read_text().split()) == {first}
    stop(*launches.pop(first))
    await_saves(tmp_path, *launches, 1)


class ReadOnlyLine(Line):
    """Only transactions are cut."""

    has_cut = False

    def _count(self, chunk):
        if self.is_cut and b"/kv/txn" in chunk:
            self.has_cut = True
            raise ConnectionResetError


@pytest.fixture
def rivals(site, etcd, tmp_path, corpus):
    """The machines of a launch that has just lost the claim, and the winner, which has the same id.

    Both take the id after that of a launch whose head's clock was ahead. One millisecond does that too.
    """
    last = {"launch": int(1000 * (time.time() + 600)), "head": 1, "machines": 2, "is_clean": True}
    etcd.ctl("put", "/reshuffle/j/launch", json.dumps(last | {"handovers": {}, "outsiders": []}))
    with contextlib.closing(ReadOnlyLine(("127.0.0.1", 0), ("127.0.0.1", urlsplit(etcd.url).port))) as line:
        line.is_cut = True
        head, other = losers = site.launch("ab", "--job", "j", "--etcd", line.address, command=saver("loser"))
        other.await_line("this machine is")
        wait_until(lambda: line.has_cut, "its head tries to claim the job")
        site.new_port()
        winner = start(site, "c", 0, etcd.url, saver("winner"), machines=1)
        await_saves(tmp_path, "winner", 1)
        line.is_cut = False
        head.await_line("has begun meanwhile")
        yield losers, winner


def takes_the_job_over(head):
    outcomes = "an earlier launch of this job to end", "to stand still"
    wait_until(lambda: any(it in head.log.read_text() for it in outcomes), "it waits, or takes the job over")
    return outcomes[1] in head.log.read_text()


def test_a_launch_that_loses_the_claim_waits_for_a_winner_with_the_same_id(rivals, tmp_path):
    losers, winner = rivals
    assert not takes_the_job_over(losers[0])
    await_saves(tmp_path, "winner", 20)
    stop(winner)
    await_saves(tmp_path, "loser", 1)


@pytest.mark.slow
def test_that_launch_waits_for_the_winner_once_its_line_is_typed_again(rivals, site, etcd):
    assert not takes_the_job_over(rivals[0][0])
    stop(*rivals[0])
    site.new_port()
    has_taken_over = takes_the_job_over(site.launch("ab", "--job", "j", "--etcd", etcd.url)[0])
    with bug_shows():
        assert not has_taken_over


def test_a_launch_that_follows_one_that_was_stopped_in_its_wait_waits_too(site, etcd, line, tmp_path):
    head = start(site, "a", 0, etcd.url, ["sleep", "600"])
    lost = start(site, "b", 1, line.address, saver("old"))
    await_saves(tmp_path, "old", 1)
    line.is_cut = True
    lost.process.send_signal(signal.SIGSTOP)  # Its keeper lets the command run until the permit is over.
    stop(head)
    (second := start(site, "a", 0, etcd.url, saver("new"), machines=1)).await_line("to stand still")
    stop(second)
    third = start(site, "a", 0, etcd.url, saver("new"), machines=1)
    assert_no_old_save_follows(tmp_path, "new")
    assert "to stand still" in third.log.read_text()


def test_a_launch_waits_for_the_one_that_its_folders_remember_though_etcd_is_empty(site, etcd, tmp_path):
    head = start(site, "a", 0, etcd.url, ["sleep", "600"])
    lost = start(site, "b", 1, etcd.url, saver("old"))
    await_saves(tmp_path, "old", 1)
    lost.process.send_signal(signal.SIGSTOP)
    head.cut_power()
    etcd.wipe()
    etcd.start()
    start(site, "a", 0, etcd.url, saver("new"), machines=1)
    assert_no_old_save_follows(tmp_path, "new")


@pytest.mark.parametrize("fate", ["replaced", "evicted", "silent"])
def test_a_machine_that_wakes_after_the_launch_has_ended_without_it_saves_nothing(
    site, corpus, etcd, tmp_path, fate
):
    """One of two cannot be evicted, so it is only silent."""
    *hosts, _ = "ac" if fate == "silent" else "abc"
    flags = ["--job", "j", "--etcd", etcd.url, "--evict-after", "10m" if fate == "replaced" else "5s"]

    def start_one(host, rank, **options):
        return site.start(host, *flags, NNODES=len(hosts) + 1, NODE_RANK=rank, **options)

    others = [start_one(host, rank) for rank, host in enumerate(hosts)]
    lost = start_one("c", len(hosts), command=saver("old"))
    await_saves(tmp_path, "old", 1)
    wake, frozen_at = freeze(lost), time.monotonic()
    if fate == "replaced":
        others.append(start_one("d", len(hosts)))
    if fate == "silent":
        finish(others)
    else:
        train(others, 0, corpus)
    time.sleep(max(3, frozen_at + 13 - time.monotonic()))  # Its permit runs out.
    for machine in others:
        machine.cut_power()
    before = (tmp_path / "saves").read_text()
    wake()
    assert lost.exit_code() == 2
    assert (tmp_path / "saves").read_text() == before


def test_a_replaced_machine_that_cannot_ask_the_head_is_waited_out_by_the_next_launch(site, corpus, etcd):
    head, lost = machines = site.launch("ab", "--job", "j", "--etcd", etcd.url)
    train(machines, 0, corpus)
    freeze(lost)
    train(
        machines := [head, site.start("c", "--job", "j", "--etcd", etcd.url, NNODES=2, NODE_RANK=1)],
        1,
        corpus,
    )
    assert "to stand still" not in machines[1].log.read_text()
    finish(machines)
    site.launch("ac", "--job", "j", "--etcd", etcd.url)[0].await_line("to stand still")


def test_a_machine_that_cannot_reach_etcd_has_its_permit_from_the_leader_even_after_a_wipe(
    site, etcd, line, tmp_path
):
    line.is_cut = True
    start(site, "a", 0, etcd.url, ["sleep", "600"])
    start(site, "b", 1, line.address, saver("only"))
    await_saves(tmp_path, "only", 1)
    etcd.wipe()
    etcd.start()
    await_saves(tmp_path, "only", 320)  # longer than any permit lasts


def test_a_master_that_wakes_from_a_suspension_renews_no_permit(site, etcd, line, tmp_path):
    compiler = [
        "cc",
        "-shared",
        "-fPIC",
        f'-DSLEPT="{tmp_path}/slept"',
        "-xc",
        "-",
        "-o",
        tmp_path / "clock.so",
    ]
    subprocess.run(compiler, input=SLEEPING_CLOCK, text=True, check=True)
    old = start(site, "a", 0, line.address, saver("old"), machines=1, LD_PRELOAD=tmp_path / "clock.so")
    await_saves(tmp_path, "old", 20)
    wake, frozen_at, line.is_cut = freeze(old), time.monotonic(), True
    site.new_port()
    start(site, "b", 0, etcd.url, saver("new"), "--replace", machines=1)
    await_saves(tmp_path, "new", 1)
    (tmp_path / "slept").write_bytes(bytes([int(time.monotonic() - frozen_at)]))
    wake()
    await_saves(tmp_path, "new", 60)
    assert_no_old_save_follows(tmp_path, "new")


def test_a_machine_without_etcd_is_kept_out_of_a_launch_that_has_it(site, etcd):
    start(site, "a", 0, etcd.url, ["true"])
    unfenced = site.start(
        "b", "--job", "j", "--launch-timeout", "5s", command=["true"], NNODES=2, NODE_RANK=1
    )
    assert_refused_by_all([unfenced], "--etcd ...")


def test_the_launch_that_names_a_job_fences_the_unnamed_one(site, etcd, tmp_path):
    head, other = site.launch("ab", "--etcd", etcd.url, "--masters", 2, command=saver("old"))
    for machine in (head, other):
        machine.await_line("ready")
    other.nodes()["master"].send_signal(signal.SIGSTOP)
    head.cut_power()
    site.new_port()
    start(site, "a", 0, etcd.url, saver("new"), "--replace", machines=1)
    assert_no_old_save_follows(tmp_path, "new")


@pytest.mark.parametrize("mistake", ["name", "manifest"])
def test_a_launch_that_its_master_would_refuse_takes_no_claim(site, corpus, etcd, tmp_path, mistake):
    output_of("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest")
    flags, pinned = (
        ["--etcd", etcd.url, "--etcd-job", "x", "--readers", 2],
        ["--manifest", tmp_path / "manifest"],
    )
    train(job := site.launch("a", *flags, "--job", "j", *pinned), 0, corpus)
    claim = etcd.value("/launch")
    site.new_port()
    wrong, advice = (
        (["--job", "k", *pinned], "it has --job j")
        if mistake == "name"
        else (["--job", "j"], "give --manifest")
    )
    assert_refused_by_all(site.launch("b", *flags, *wrong, "--replace"), advice)
    assert etcd.value("/launch") == claim
    train(job, 1, corpus)


def test_a_launch_whose_move_would_leave_takedowns_behind_takes_no_claim(site, corpus, etcd, tmp_path):
    home, copy, keys = (tmp_path / name for name in ("manifest", "copy", "keys"))
    output_of("index", tmp_path / "corpus", "--manifest", home)
    shutil.copy(home, copy)
    keys.write_text(gone := min(corpus))
    output_of("takedown", "--manifest", home, "--keys", keys)
    left = {key: corpus[key] for key in corpus if key != gone}
    flags = ["--job", "j", "--etcd", etcd.url, "--readers", 2]
    train(job := site.launch("a", *flags, "--manifest", home), 0, left)
    claim = etcd.value("/launch")
    site.new_port()
    moving = site.launch("b", *flags, "--replace", "--manifest", copy, "--moved-from", home)
    assert_refused_by_all(moving, "are taken down from")
    assert etcd.value("/launch") == claim
    train(job, 1, left)


def test_new_machines_wait_for_a_launch_that_etcd_has_just_forgotten(site, etcd, tmp_path):
    old = start(site, "a", 0, etcd.url, saver("old"), machines=1)
    await_saves(tmp_path, "old", 1)
    for process in (old.nodes()["master"], old.process):
        process.send_signal(signal.SIGSTOP)
    etcd.wipe()
    etcd.start()
    site.new_port()
    (new := start(site, "b", 0, etcd.url, saver("new"), machines=1)).await_line("ready")
    with bug_shows():
        assert "to stand still" in new.log.read_text()


def test_an_earlier_launch_stays_paused_though_it_is_the_first_to_reach_an_empty_etcd(
    site, etcd, line, tmp_path
):
    old = start(site, "a", 0, line.address, saver("old"), machines=1)
    await_saves(tmp_path, "old", 1)
    line.is_cut = True
    site.new_port()
    new = start(site, "b", 0, etcd.url, saver("new"), "--replace", machines=1)
    await_saves(tmp_path, "new", 1)
    new.cut_power()
    etcd.wipe()
    etcd.start()
    line.is_cut = False
    wait_until(lambda: old.process.poll() or "goes on" in old.log.read_text(), "it ends or goes on")
    with bug_shows():
        assert "goes on" not in old.log.read_text()


def test_what_a_killed_run_and_its_keeper_have_left_does_not_save_after_a_launch_elsewhere(
    site, etcd, tmp_path
):
    old = start(site, "a", 0, etcd.url, saver("old"), machines=1)
    await_saves(tmp_path, "old", 1)
    processes, keeper = old.processes(), old.nodes()["keep-command"]
    try:
        for number in (signal.SIGSTOP, signal.SIGKILL):
            old.process.send_signal(number), keeper.send_signal(number)
        start(site, "b", 0, etcd.url, saver("new"), "--replace", machines=1)
        await_saves(tmp_path, "new", 1)
        with bug_shows():
            assert_no_old_save_follows(tmp_path, "new")
    finally:
        for pid in filter(is_running, processes):
            with contextlib.suppress(ProcessLookupError):
                pid.send_signal(signal.SIGKILL)
