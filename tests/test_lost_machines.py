"""A job goes on in seconds without a machine that its trainers have left out."""

import re
import signal
import sys
import threading
import time
from functools import partial
from pathlib import Path

import pytest

import reshuffle
from cluster import PATIENCE_S, assert_whole, free_port, in_parallel, wait_until, write_corpus

EXAMPLE = Path(__file__).parent.parent / "examples/train_survivors.py"
SURVIVORS = ["w0", "w1"]


@pytest.mark.parametrize(
    ("transport", "loss"),
    [("peers", signal.SIGKILL), ("relay", signal.SIGSTOP), ("multicast", signal.SIGKILL)],
)
def test_a_silent_worker_that_all_trainers_leave_out_is_evicted(up, corpus, transport, loss):
    cluster = up(3, "--transport", transport)
    cluster.epoch(0)
    cluster.signal("w2", loss)
    assert_whole(cluster.epoch(0, SURVIVORS, members=SURVIVORS), corpus)
    status = cluster.status()
    assert status["evicted"] == ["w2"]
    assert "the other members' trainers removed w2" in [event["text"] for event in status["events"]]
    assert_whole(cluster.epoch(1, SURVIVORS), corpus)


def test_trainers_that_validate_first_leave_a_worker_out_too(up, tmp_path):
    for name in ("train", "val"):
        write_corpus(tmp_path / "both" / name, 24, 200)
    cluster = up(3, "--validation", "val", corpus=tmp_path / "both")
    cluster.epoch(0)
    cluster.kill("w2")

    def validate(worker):
        try:
            return cluster.connect(worker).validation(PATIENCE_S, members=SURVIVORS).members
        except reshuffle.MembershipMismatch:
            return None

    wait_until(lambda: in_parallel(validate, SURVIVORS) == [SURVIVORS] * 2, "the survivors have their parts")


@pytest.mark.parametrize("reason", ["it is heard", "a trainer has hung up", "never"])
def test_a_worker_that_is_left_out_stays(up, corpus, reason):
    cluster = up(3, *["--evict-after", "never"] * (reason == "never"))
    cluster.epoch(0)
    if reason == "a trainer has hung up":
        with cluster.connect("w1") as gone, pytest.raises(reshuffle.Timeout):
            gone.epoch(0, 0.5, members=SURVIVORS)
    if reason != "it is heard":
        cluster.signal("w2", signal.SIGSTOP)

    def go_on(worker, _progress):
        waiting.add(worker)
        if has_looked.is_set():
            raise InterruptedError

    def ask(worker):
        with pytest.raises(InterruptedError):
            cluster.connect(worker).epoch(0, PATIENCE_S, members=SURVIVORS, on_wait=partial(go_on, worker))

    def look():
        """No trainer gives up before this has seen what they wait for."""
        try:
            wait_until(lambda: waiting == set(askers), "they ask")
            time.sleep(5)
            return cluster.status()["next"]["waiting_for"]
        finally:
            has_looked.set()

    askers = ["w0"] if reason == "a trainer has hung up" else SURVIVORS
    waiting, has_looked = set(), threading.Event()
    awaited, *_ = in_parallel(lambda step: step(), [look, *(partial(ask, it) for it in askers)])
    assert ("w2 to join the others' process group" in awaited) == (reason == "it is heard")
    cluster.signal("w2", signal.SIGCONT)
    assert_whole(cluster.epoch(1), corpus)


def launch_example(site, digits, job, hosts, *arguments):
    flags = ["--job", job, "--insecure", "--corpus", digits / "train", "--readers", 12]
    place = {"WORLD_SIZE": len(hosts), "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": free_port()}
    flags += ["--masters", 2] * (len(hosts) > 1)
    command = [sys.executable, EXAMPLE, digits, "--epochs", 2, *arguments]
    return [site.start(host, *flags, command=command, RANK=rank, **place) for rank, host in enumerate(hosts)]


def steps_of(machine):
    lines = re.findall(r"step (\d+): loss ([\d.]+) on (\d) ranks", machine.log.read_text())
    return [(int(step), float(loss), int(ranks)) for step, loss, ranks in lines]


def test_survivors_go_on_in_the_same_processes_with_the_batches_of_an_unbroken_run(site, digits):
    [alone] = launch_example(site, digits, "whole", "a")
    assert alone.exit_code() == 0
    site.new_port()
    first, second, lost = launch_example(site, digits, "broken", "bcd", "--step-s", 0.05)
    first.await_line("step 10:")
    lost.cut_power()
    assert [first.exit_code(), second.exit_code()] == [0, 0]
    (steps, losses, ranks), (all_steps, expected, _) = (
        zip(*steps_of(it), strict=True) for it in (first, alone)
    )
    assert (steps, set(ranks)) == (all_steps, {3, 2})
    assert losses == pytest.approx(expected, abs=1e-4)
