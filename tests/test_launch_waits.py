"""A launch outlasts whatever is only slow, and waits for nothing without end."""

import os
import shutil
import signal
import threading
import time

import pytest

from cluster import PATIENCE_S, TORCHRUN, free_port
from launches import assert_refused_by_all, train
from memory_bucket import bucket
from test_shares import write_rows

NAMED = ("--job", "mine")


@pytest.mark.slow
def test_a_launch_outlasts_a_sender_that_is_slow_to_stage_again(site, folder, monkeypatch):
    samples, is_slow = write_rows(folder), threading.Event()
    objects, one_at_a_time = {path.name: path.read_bytes() for path in folder.iterdir()}, threading.Lock()

    def delay(request):
        if request.path.endswith(".gz"):
            with one_at_a_time:
                time.sleep(3 * is_slow.is_set())

    with bucket(monkeypatch, objects, interfere=delay):
        flags = ("--scheme", "uncoded", "--spare", 0, "--transport", "relay", "--senders", 1)
        machines = site.launch("ab", *flags, "--launch-timeout", "10s", RESHUFFLE_CORPUS="s3://bucket")
        train(machines, 0, samples)
        is_slow.set()
        shutil.rmtree(site.folder / "cache/reshuffle/staged")
        machines[0].nodes()["sender"].send_signal(signal.SIGKILL)
        try:
            train(machines, 5, samples)
        finally:
            is_slow.clear()


@pytest.mark.usefixtures("corpus")
def test_a_torchrun_may_take_longer_to_save_than_the_launchs_timeout(site, tmp_path):
    rank = "trap 'sleep 43; touch saved; exit' TERM; echo ready; while :; do sleep 0.1; done"
    options = f"--master-addr 127.0.0.1 --master-port {free_port()} --shutdown-timeout 600 --no-python"
    machine = site.start(
        "a", "--launch-timeout", "40s", command=[*TORCHRUN, *options.split(), "sh", "-c", rank]
    )
    machine.await_line("ready")
    machine.process.send_signal(signal.SIGTERM)
    machine.process.wait(43 + PATIENCE_S)
    assert (tmp_path / "saved").exists()


def test_replace_from_a_new_head_stops_no_launch_for_a_line_that_is_refused(network, corpus, tmp_path):
    train(machines := network.launch("abcd", *NAMED, "--senders", 1), 0, corpus)
    (tmp_path / "corpus" / min(corpus)).write_bytes(b"changed")
    shutil.rmtree(tmp_path / "cache")
    for machine in network.launch("dcba", *NAMED, "--senders", 1, "--replace", "--launch-timeout", "15s"):
        machine.exit_code()
    assert "has replaced this one" not in machines[0].log.read_text()
    assert "--replace has not stopped" in machines[0].log.read_text()


def test_a_replace_that_has_given_up_stops_no_launch_later(network, corpus, tmp_path):
    train(machines := network.launch("abcd", *NAMED, "--senders", 1), 0, corpus)
    shutil.rmtree(tmp_path / "cache")
    # So the request is checked only once its sender has gone.
    machines[0].process.send_signal(signal.SIGSTOP)
    flags = ("--senders", 1, "--replace", "--launch-timeout", "1s")
    assert_refused_by_all([network.start("d", *NAMED, *flags, "--head", "d")], "an earlier launch")
    machines[0].process.send_signal(signal.SIGCONT)
    time.sleep(5)
    train(machines, 1, corpus)


def test_replace_with_a_sound_line_needs_no_machine_that_has_the_manifest(network, corpus, tmp_path):
    train(earlier := network.launch("abc", *NAMED), 0, corpus)
    shutil.rmtree(tmp_path / "cache")
    train(network.launch("cb", *NAMED, "--replace"), 1, corpus)
    assert_refused_by_all(earlier, "has replaced this one")


@pytest.mark.parametrize("outage", [None, "of all", "of reads"])
def test_a_machine_that_cannot_read_the_store_is_waited_for_only_in_an_outage(
    site, folder, monkeypatch, outage
):
    samples, is_back, is_down = write_rows(folder), threading.Event(), threading.Event()
    objects = {path.name: path.read_bytes() for path in folder.iterdir()}

    def start(host, rank):
        place = {"NNODES": 2, "NODE_RANK": rank, "XDG_CACHE_HOME": site.folder / f"cache-{host}"}
        flags = ("--corpus", "s3://bucket", "--masters", 2, "--launch-timeout", "15s")
        return site.start(host, *flags, AWS_ENDPOINT_URL=os.environ["AWS_ENDPOINT_URL"], **place)

    def at_the_first(request):
        fails = outage == "of all" or (
            outage == "of reads" and request.command == "GET" and ".gz" in request.path
        )
        return (500, b"", {}) if fails and is_down.is_set() and not is_back.is_set() else None

    def at_the_second(request):
        return (
            (500, b"", {})
            if ".gz" in request.path and is_down.wait(PATIENCE_S) and not is_back.is_set()
            else None
        )

    with bucket(monkeypatch, objects, interfere=at_the_first):
        machines = [start("a", 0)]
        with bucket(monkeypatch, objects, interfere=at_the_second):
            machines.append(start("b", 1))
            machines[0].await_line("the corpus has")
            is_down.set()
            if not outage:
                return assert_refused_by_all(machines, "to reach the corpus's store")
            machines[1].await_line("waiting for the corpus")
            time.sleep(20)
            is_back.set()
            train(machines, 0, samples)


def test_a_launch_outlasts_a_leftover_that_is_bound_to_end(site, corpus):
    flags = ("--evict-after", "10s", "--launch-timeout", "15s")
    *moved, leftover = first = site.launch("abc", "--masters", 3, "--senders", 3, *flags)
    train(first, 0, corpus)
    for machine in moved:
        machine.cut_power()
    site.new_port()
    train(site.launch("ab", *flags), 1, corpus)
    assert leftover.exit_code() == 2
    assert "has replaced" not in leftover.log.read_text()
