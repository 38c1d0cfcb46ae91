"""While a job indexes or fills, `status` and the terminal say how far it is, how fast, and for how long."""

import contextlib
import json
import re
import threading

import pytest

from cluster import PATIENCE_S, Nodes, run_reshuffle, wait_until
from counted_bucket import counted_bucket, random_rows, tar_of
from launches import finish, train
from memory_bucket import bucket
from test_shares import write_rows

PACE = r", [\d.]+ k?B/s, [\dms ]+ left"


def status_of(run, *flags):
    return run_reshuffle("status", run, *flags).stdout


@pytest.fixture
def slow_store(folder, monkeypatch):
    """Yields its samples, and an event until which it holds the last shard back."""
    samples, may_end = write_rows(folder), threading.Event()
    objects = {path.name: path.read_bytes() for path in folder.iterdir()}

    def slowly(request):
        shard = re.search(r"(\d+)\.jsonl", request.path)
        if shard and request.command == "GET":
            may_end.wait(PATIENCE_S if shard[1] == "11" else 0.3 * int(shard[1]))

    with bucket(monkeypatch, objects, interfere=slowly):
        yield samples, may_end
        may_end.set()


def await_the_line_of_indexing(run):
    wait_until(
        lambda: re.search(r"index .* hashing: \d+ of 12 files, .*" + PACE, status_of(run)), "it is shown"
    )


@pytest.mark.parametrize("hosts", ["a", "ab"])
def test_status_shows_how_far_a_launch_has_indexed(site, slow_store, hosts):
    (samples, may_end), address = slow_store, f"127.0.0.1:{site.port}"
    head, *_ = machines = site.launch(hosts, "--corpus", "s3://bucket", "--job", "j")
    for run in [address, head.dir, head.dir / "j"]:
        await_the_line_of_indexing(run)
    status = json.loads(status_of(head.dir, "--json"))
    assert (status["job"], status["spec"], status["indexing"]["total_files"]) == ("j", None, 12)
    refusal = run_reshuffle("members", address, "remove", "w0")
    assert refusal.returncode == 2
    assert "still indexing" in refusal.stderr
    may_end.set()
    train(machines, 0, samples)
    assert "indexing" not in json.loads(status_of(address, "--json"))
    finish(machines)


def test_status_counts_what_each_sender_has_read_of_files_that_are_not_finished(site, monkeypatch):
    objects = {f"{number}.tar": tar_of(random_rows(number, 1)) for number in range(2)}
    shard_bytes, may_end = len(objects["0.tar"]), threading.Event()

    class LastByteWaits:
        def carry(self, request):
            write = request.wfile.write

            def write_late(data):
                write(data[:-1])
                if len(data) == shard_bytes:
                    may_end.wait(PATIENCE_S)
                write(data[-1:])

            request.wfile.write = write_late

    def is_shown():
        indexing = json.loads(status_of(machines[0].dir, "--json") or "{}").get("indexing", {})
        return indexing.get("files") == 0 and shard_bytes < indexing["bytes"] < indexing["total_bytes"]

    with counted_bucket(monkeypatch, objects) as store, contextlib.ExitStack() as stack:
        stack.callback(may_end.set)
        store.pace = lambda _request: LastByteWaits()
        machines = site.launch("ab", "--corpus", "s3://bucket")
        wait_until(is_shown, "both senders' bytes are shown")
        may_end.set()
        finish(machines)


def test_status_shows_how_far_a_master_has_indexed(slow_store, tmp_path):
    with contextlib.closing(Nodes(tmp_path)) as nodes:
        flags = ["--job", "j", "--corpus", "s3://bucket", "--workers", 1, "--dir", "m0"]
        nodes.start("master", "m0", *flags, "--listen", nodes.address, XDG_CACHE_HOME=tmp_path / "cache")
        await_the_line_of_indexing(nodes.address)
        slow_store[1].set()
        wait_until(lambda: "indexing" not in nodes.status(), "it has finished")


def test_status_and_the_terminal_show_how_far_the_disks_have_filled(site, corpus):
    bits_per_second = sum(map(len, corpus.values())) * 8 // 14
    head, _ = machines = site.launch("ab", "--rate", f"{bits_per_second}bit")
    for machine in machines:
        machine.tell(0)
    line = r"filling the disks for epoch 0: \d+%" + PACE
    wait_until(lambda: re.search(line, head.log.read_text()), "the terminal shows it")
    assert re.search(r"% of epoch 0 sent, .*" + PACE, status_of(head.dir))
    # By then a slow start has little weight in the mean.
    filling = wait_until(lambda: (it := head.status()["next"])["sent"] > 0.5 and it, "half has been sent")
    assert filling["bytes_per_second"] * 8 == pytest.approx(bits_per_second, rel=0.5)
    assert filling["left_s"] == pytest.approx(14 * (1 - filling["sent"]), rel=0.5, abs=2)
