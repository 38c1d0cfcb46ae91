"""One fault at a time: what it costs in bytes, and what the operator is told."""

import contextlib
import errno
import os
import random
import re
import resource
import shutil
import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import reshuffle
from cluster import PATIENCE_S, Cluster, assert_whole, is_running, peak_memory_bytes, wait_until, write_corpus
from faults.power import Disks


def others_are_ready(cluster, straggler):
    status = cluster.status()
    ready = [worker["name"] for worker in status["workers"] if worker["ready"]]
    return status["stragglers"] == [straggler] and {*ready, straggler} == set(cluster.workers)


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGKILL])
def test_a_silent_worker_is_named_and_the_others_get_their_slices(up, corpus, number):
    cluster = up(6)
    cluster.epoch(0)
    cluster.signal("w1", number)
    with ThreadPoolExecutor() as threads:
        others = threads.submit(cluster.epoch, 1, [name for name in cluster.workers if name != "w1"])
        wait_until(lambda: others_are_ready(cluster, "w1"), "only w1 is behind")
        assert any("w1" in row and "straggler" in row for row in cluster.command("status").splitlines())
        assert cluster.status()["epoch"] == 0
        cluster.signal("w1", signal.SIGCONT) if number == signal.SIGSTOP else cluster.restart("w1")
        assert_whole(cluster.epoch(1, ["w1"]) | others.result(), corpus)


def test_the_wait_runs_from_the_last_trainers_request_while_its_worker_is_paused(up):
    cluster = up(2)
    cluster.epoch(0)
    trainers = [cluster.connect(name) for name in cluster.workers]
    cluster.signal("w1", signal.SIGSTOP)
    for trainer in trainers:
        last_asked = time.time()  # the clock that a request is stamped by, which may leap
        with pytest.raises(reshuffle.Timeout):
            trainer.epoch(1, 0)
    time.sleep(2)
    cluster.signal("w1", signal.SIGCONT)
    status = wait_until(lambda: (it := cluster.status())["epoch"] == 1 and it, "the epoch is released")
    assert 2 <= status["epochs"][-1]["wait_s"] <= time.time() - last_asked


def test_a_deaf_worker_is_named_and_the_others_get_their_slices(up, corpus):
    cluster = up(6, "--loss-for", "w1=1")
    for worker in cluster.workers:
        with pytest.raises(reshuffle.Timeout):
            cluster.connect(worker).epoch(0, 0)
    wait_until(lambda: others_are_ready(cluster, "w1"), "only w1 is behind")
    assert cluster.status()["epoch"] is None
    cluster.command("members", "remove", "w1")
    assert_whole(cluster.epoch(0, ["w0", "w2", "w3", "w4", "w5"]), corpus)


def test_a_full_disk_is_named_never_acknowledged_and_outlived(up, corpus):
    cluster = up(3)
    pid = cluster.nodes["w1"]["pid"]
    roomy = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (10_000, roomy[1]))
    with ThreadPoolExecutor() as threads:
        parts = threads.submit(cluster.epoch, 0)
        wait_until(lambda: "make room" in (cluster.worker_status("w1")["problem"] or ""), "w1 complains")
        wait_until(lambda: others_are_ready(cluster, "w1"), "only w1 is behind")
        assert cluster.status()["epoch"] is None
        resource.prlimit(pid, resource.RLIMIT_FSIZE, roomy)
        assert_whole(parts.result(), corpus)
    wait_until(lambda: not cluster.worker_status("w1")["problem"], "the complaint is withdrawn")


def test_a_call_that_came_while_a_worker_had_no_descriptor_left_is_accepted_later(up, corpus):
    cluster = up(1)
    cluster.epoch(0)
    pid = cluster.nodes["w0"]["pid"]
    roomy = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (0, roomy[1]))
    with socket.socket(socket.AF_UNIX) as caller:
        caller.connect(str(cluster.socket("w0")))
        caller.shutdown(socket.SHUT_WR)
        wait_until(
            lambda: "cannot accept" in (cluster.run / "logs/w0.log").read_text(), "the worker fails to accept"
        )
        resource.prlimit(pid, resource.RLIMIT_NOFILE, roomy)
        caller.settimeout(PATIENCE_S)
        while caller.recv(4096):  # the worker hangs up on a caller that has nothing to say
            pass
    assert_whole(cluster.epoch(1), corpus)


@pytest.mark.parametrize("failing", ["syncs", "writes"])
def test_a_disk_that_fails_as_the_store_opens_is_named_and_outlived(up, corpus, failing):
    with Disks() as disks, up(3, environment=disks.environment) as cluster, ThreadPoolExecutor() as threads:
        cluster.epoch(0)
        cluster.kill("w1")
        folder = Path(cluster.nodes["w1"]["dir"]).resolve()
        if failing == "syncs":
            fault = disks.intercepting_syncs(folder, lambda: errno.EIO)
        else:
            (folder / "reshuffle.header").unlink()  # or opening would write nothing
            fault = disks.failing_writes(folder, errno.ENOSPC)
        with fault:
            cluster.restart("w1")
            wait_until(lambda: "cannot open" in (cluster.worker_status("w1")["problem"] or ""), "w1 says why")
            parts = threads.submit(cluster.epoch, 7)
            wait_until(lambda: cluster.status()["next"]["epoch"] == 7, "the link turns")
            wait_until(lambda: others_are_ready(cluster, "w1"), "only w1 is behind")
            assert cluster.status()["epoch"] == 0
        assert_whole(parts.result(), corpus)
        wait_until(lambda: not cluster.worker_status("w1")["problem"], "the complaint is withdrawn")


def test_a_worker_waits_for_room_to_make_its_folder(up, corpus):
    with Disks() as disks, up(2, environment=disks.environment) as cluster:
        cluster.kill("w1")
        folder = Path(cluster.nodes["w1"]["dir"]).resolve()
        shutil.rmtree(folder)
        with disks.failing_writes(folder, errno.ENOSPC):
            cluster.restart("w1")
            wait_until(lambda: "make room" in cluster.log.read_text(), "w1 says why")
        wait_until(Path(cluster.socket("w1")).exists, "w1 listens")
        assert_whole(cluster.epoch(0), corpus)


def test_a_master_waits_for_room_to_make_its_folder(up, corpus):
    with Disks() as disks, up(2, environment=disks.environment) as cluster:
        cluster.epoch(0)
        cluster.kill("m0")
        folder = Path(cluster.nodes["m0"]["dir"]).resolve()
        shutil.rmtree(folder)
        with disks.failing_writes(folder, errno.ENOSPC):
            cluster.restart("m0")
            wait_until(lambda: re.search("make room|No space", cluster.log.read_text()), "m0 says why")
            assert "make room" in cluster.log.read_text()
        assert_whole(cluster.epoch(1), corpus)


def test_a_disk_with_room_for_little_more_than_the_slice_never_deadlocks(up, corpus):
    cluster = up(5)
    room = sum(map(len, corpus.values())) // 5 * 3 // 2
    resource.prlimit(cluster.nodes["w1"]["pid"], resource.RLIMIT_FSIZE, (room, room))
    for epoch in range(4):
        assert_whole(cluster.epoch(epoch), corpus)


def lower_the_budget_of_a_failing_disk(cluster, budget):
    cluster.epoch(0)
    cluster.epoch(1)
    cluster.kill("w0")
    node = cluster.nodes["w0"]
    node["argv"] = ["prlimit", "--fsize=0:", *node["argv"], "--disk", budget]
    cluster.restart("w0")
    return node


def test_a_disk_that_fails_writes_still_gives_back_what_is_over_its_budget(up, tmp_path):
    corpus, budget = write_corpus(tmp_path / "large", 240, 50_000), 3_000_000
    cluster = up(6, corpus=tmp_path / "large")
    node = lower_the_budget_of_a_failing_disk(cluster, budget)
    data = Path(node["dir"], "reshuffle.data")
    files, allowed = [data, data.with_suffix(".index")], budget + 128 * len(corpus) + (256 << 10)
    wait_until(lambda: sum(it.stat().st_blocks * 512 for it in files) <= allowed, "the room is given back")
    part = cluster.connect("w0").epoch(1, PATIENCE_S)
    assert list(part) == [corpus[key] for key in part.keys]

    resource.prlimit(node["pid"], resource.RLIMIT_FSIZE, resource.getrlimit(resource.RLIMIT_FSIZE))
    assert_whole(cluster.epoch(2), corpus)
    assert data.stat().st_size <= min(budget, data.stat().st_blocks * 512)


def test_a_data_file_deleted_under_a_running_worker_is_replaced(up, corpus):
    cluster = up(3)
    parts = cluster.epoch(0)
    Path(cluster.nodes["w1"]["dir"], "reshuffle.data").unlink()
    assert_whole(parts, corpus)
    assert_whole(cluster.epoch(1), corpus)


def test_a_worker_whose_program_was_replaced_still_starts_afresh(up, corpus, tmp_path):
    cluster, program = up(2), tmp_path / "reshuffle"
    cluster.kill("w1")
    argv = cluster.nodes["w1"]["argv"]
    original, argv[0] = shutil.which(argv[0]), program
    shutil.copy(original, program)
    cluster.restart("w1")
    cluster.epoch(0)
    program.unlink()
    data = Path(cluster.nodes["w1"]["dir"], "reshuffle.data")
    data.unlink()
    wait_until(data.exists, "w1 has started afresh")
    assert_whole(cluster.epoch(1), corpus)


def test_an_index_deleted_under_a_running_worker_is_replaced(up, corpus):
    cluster = up(3)
    cluster.epoch(0)
    index = Path(cluster.nodes["w1"]["dir"], "reshuffle.index")
    index.unlink()
    wait_until(index.exists, "w1 has noticed that it would hold nothing after a restart")
    assert_whole(cluster.epoch(1), corpus)


@pytest.mark.parametrize("lose_record", [False, True])
def test_a_new_master_resumes_the_epoch_and_resends_nothing(up, tmp_path, lose_record):
    corpus = write_corpus(tmp_path / "larger", 499, 16_000)
    cluster = up(7, "--disk", "6MB", corpus=tmp_path / "larger")
    cluster.command("members", "remove", "w6")
    members = cluster.workers[:6]

    def all_are_ready():
        workers = cluster.status()["workers"]
        return [worker["name"] for worker in workers if worker["ready"] and worker["member"]] == members

    cluster.epoch(3, members)
    wait_until(all_are_ready, "the next epoch is fetched")
    term = cluster.status()["term"]
    # With no sender, nothing can be sent again.
    cluster.kill("s0")
    for _ in range(2):
        cluster.kill("m0")
        if lose_record:
            shutil.rmtree(cluster.nodes["m0"]["dir"], ignore_errors=True)
        cluster.restart("m0")
    assert_whole(cluster.epoch(4, members), corpus)
    status = cluster.status()
    assert (status["epoch"], status["members"]) == (4, members)
    assert status["term"] > term


def test_a_confirmed_change_of_membership_outlives_the_record(up):
    cluster = up(3)
    cluster.epoch(0)
    for change in ["remove", "add"] * 10:
        argv = [cluster.program, "members", cluster.run, change, "w2"]
        with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True) as command:
            confirmed = command.stdout.readline().strip().split(",")
            cluster.wipe("m0")
        cluster.await_address("m0")
        wait_until(lambda: (cluster.status()["next"] or {}).get("epoch") == 1, "the job goes on")
        assert cluster.status()["members"] == confirmed


def listening_ports(pid):
    inodes = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            inodes.add(os.readlink(descriptor))
    rows = [row.split() for row in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]
    return [int(row[1][-4:], 16) for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in inodes]


def test_a_change_of_membership_outlives_a_start_that_failed(up, corpus, tmp_path):
    with up(3) as first:
        first.command("members", "remove", "w2")
    (stray := first.run / "workers/w1/notes.txt").touch()
    with pytest.raises(AssertionError, match="notes"):
        Cluster(tmp_path / "corpus", first.run, 3)
    stray.unlink()
    with Cluster(tmp_path / "corpus", first.run, 3) as again:
        assert again.status()["members"] == ["w0", "w1"]
    with Cluster(tmp_path / "corpus", first.run, 4) as larger:
        assert larger.status()["members"] == larger.workers


def assert_goes_on_without(folders, first, workers, corpus):
    for folder in folders:
        shutil.rmtree(first.run / folder)
    with Cluster(first.run.parent / "corpus", first.run, workers) as again:
        assert again.status()["epoch"] == 3
        assert_whole(again.epoch(4), corpus)


def test_up_takes_more_workers_though_its_master_has_lost_the_record(up, corpus):
    with up(2) as first:
        first.epoch(3)
    assert_goes_on_without(["masters"], first, 5, corpus)


def test_up_takes_fewer_workers_after_a_removal_though_its_master_has_lost_the_record(up, corpus):
    with up(5) as first:
        first.command("members", "remove", "w4")
        first.epoch(3, first.workers[:4])
    assert_goes_on_without(["masters"], first, 2, corpus)


def test_up_takes_fewer_workers_though_its_master_and_one_of_them_have_lost_their_folders(
    up, corpus, monkeypatch
):
    with up(3) as first:
        first.epoch(3)
    monkeypatch.setattr("cluster.PATIENCE_S", 30)
    assert_goes_on_without(["masters", "workers/w0"], first, 2, corpus)


def test_garbage_on_every_port_harms_nobody(up, corpus):
    cluster, rng = up(3), random.Random(0)
    cluster.epoch(0)
    doors = [(socket.AF_UNIX, cluster.socket("w0"))]
    for node in cluster.nodes.values():
        doors += [(socket.AF_INET, ("127.0.0.1", port)) for port in listening_ports(node["pid"])]
    assert len(doors) >= 3

    def framed(body):
        return struct.pack("<I", len(body)) + body

    garbage = [b"", b"GET / HTTP/1.1\r\n\r\n", b"\xff" * 64, bytes(100_000), rng.randbytes(1_000_000)]
    garbage += [framed(bytes([tag]) + b"\xff" * 9 + b"\x01") for tag in range(16)]
    garbage += [framed(bytes([rng.randrange(12)]) + rng.randbytes(rng.randrange(40))) for _ in range(300)]
    # These promise a long message, begin it, and stay connected.
    unfinished = [struct.pack("<I", 30_000_000) + bytes(5_000_000)] * 60
    with contextlib.ExitStack() as still_open:
        for family, address in doors:
            for payload in garbage + unfinished:
                peer = still_open.enter_context(socket.socket(family))
                peer.connect(address)
                with contextlib.suppress(ConnectionError):
                    peer.sendall(payload)
                if payload is not unfinished[0]:
                    peer.close()
        assert_whole(cluster.epoch(1), corpus)
    assert all(is_running(node["pid"]) for node in cluster.nodes.values())
    peaks = {name: peak_memory_bytes(node["pid"]) for name, node in cluster.nodes.items()}
    assert max(peaks.values()) < 150_000_000, peaks
