"""A launch outlasts whatever is only slow, and waits for nothing without end."""

import os
import shutil
import signal
import threading
import time
from pathlib import Path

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
    assert machine.exit_code() == 128 + signal.SIGKILL
    assert "ignored SIGTERM" in machine.log.read_text()


def test_replace_from_a_new_head_stops_no_launch_for_a_line_that_is_refused(network, corpus, tmp_path):
    train(machines := network.launch("abcd", *NAMED, "--senders", 1), 0, corpus)
    (tmp_path / "corpus" / min(corpus)).write_bytes(b"changed")
    shutil.rmtree(tmp_path / "cache")
    for machine in network.launch("dcba", *NAMED, "--senders", 1, "--replace", "--launch-timeout", "15s"):
        machine.exit_code()
    assert "has replaced this one" not in machines[0].log.read_text()
    assert "--replace has not stopped" in machines[0].log.read_text()


def test_replace_with_a_sound_line_needs_no_machine_that_has_the_manifest(network, corpus, tmp_path):
    train(earlier := network.launch("abc", *NAMED), 0, corpus)
    shutil.rmtree(tmp_path / "cache")
    train(network.launch("cb", *NAMED, "--replace"), 1, corpus)
    assert_refused_by_all(earlier, "has replaced this one")


@pytest.mark.parametrize("is_an_outage", [False, True])
def test_a_machine_that_cannot_read_the_store_is_waited_for_only_in_an_outage(
    site, folder, monkeypatch, is_an_outage
):
    samples, is_back, is_down = write_rows(folder), threading.Event(), threading.Event()
    objects = {path.name: path.read_bytes() for path in folder.iterdir()}

    def start(host, rank):
        place = {"NNODES": 2, "NODE_RANK": rank, "XDG_CACHE_HOME": site.folder / f"cache-{host}"}
        flags = ("--corpus", "s3://bucket", "--masters", 2, "--launch-timeout", "15s")
        return site.start(host, *flags, AWS_ENDPOINT_URL=os.environ["AWS_ENDPOINT_URL"], **place)

    def at_the_first(_):
        return (500, b"", {}) if is_an_outage and is_down.is_set() and not is_back.is_set() else None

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
            if not is_an_outage:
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
