"""Leaks, hangs, needless refusals and missed promises. Each test is one of the known issues."""

import contextlib
import math
import os
import resource
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import pytest
import torch.distributed as dist

import reshuffle
from cluster import (
    PATIENCE_S,
    free_port,
    output_of,
    run_reshuffle,
    wait_until,
    write_corpus,
)
from open_bugs import bug_shows
from reshuffle.torch._stream import laggards, share
from streams import open_stream, write_documents
from test_job_names import nodes  # noqa: F401
from test_logins import OBJECTS, cloud, export  # noqa: F401
from test_one_fault import lower_the_budget_of_a_failing_disk
from test_other_users import socket_of_another_user
from test_stream_ranks import on_ranks
from test_two_masters import slices_within

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("folder")]

NAMED = ("--job", "mine")


# A direct child would inherit the peak of pytest's own process.


def test_no_job_runs_under_a_folder_that_anybody_may_rename(site, corpus, tmp_path):
    (tmp_path / "open/ours").mkdir(parents=True)
    (tmp_path / "open").chmod(0o777)
    place = ("--dir", tmp_path / "open/ours/job", "--port", site.port)
    with bug_shows():
        assert run_reshuffle("run", "--corpus", tmp_path / "corpus", *place, "--", "true").returncode == 2


@pytest.mark.root
def test_metrics_on_loopback_are_closed_to_other_users(up):
    cluster = up(1)
    cluster.epoch(0)
    with socket_of_another_user() as link:
        link.connect(("127.0.0.1", int(cluster.nodes["m0"]["metrics"].rpartition(":")[2])))
        link.sendall(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n")
        with bug_shows():
            assert not link.recv(1000).startswith(b"HTTP/1.1 200")


def test_one_init_is_enough_though_a_listed_master_is_silent(nodes):  # noqa: F811
    nodes.master(*NAMED, "--corpus", "corpus")
    wait_until(lambda: "begins once" in nodes.command("init").stdout, "the master has taken it")
    masters = ("--master", f"{nodes.address},127.0.0.1:{free_port()}", *NAMED)
    nodes.start("sender", "s0", *masters, "--corpus", "corpus")
    for name in ("w0", "w1"):
        nodes.start("worker", name, *masters, "--dir", name)
    with contextlib.suppress(reshuffle.Timeout):
        nodes.epoch(0, timeout=20)
    with bug_shows():
        assert nodes.status()["epoch"] == 0, nodes.status()["next"]["blocked"]


def test_a_member_whose_folder_is_of_a_lost_run_is_taken_in(up):
    lost, job = up(3, *NAMED), up(3, *NAMED)
    lost.epoch(0)
    lost.stop()
    job.epoch(0)
    job.kill("w2")
    shutil.rmtree(job.nodes["w2"]["dir"])
    shutil.move(lost.nodes["w2"]["dir"], job.nodes["w2"]["dir"])
    job.restart("w2")
    with bug_shows():
        assert all(slices_within(job, 1, job.workers, 20)), job.status()["next"]["blocked"]


def outrun_a_rank_with_no_memory(rank, worker):
    laggards.IDLE_S, share.MEMORY_FRACTION, error = 0.5, 0, None
    batches = iter(open_stream(worker, transform=lambda key, _: key))
    next(batches)
    for turn in range(2):
        try:
            list(islice(batches, 79 * (turn == rank)))
        except reshuffle.Error as raised:
            error = str(raised)
        dist.barrier()
    return error


def test_a_stream_with_no_spill_dir_goes_on_though_a_slow_ranks_rest_outgrows_its_memory(up, folder):
    write_documents(folder / "documents")
    cluster = up(2, corpus=folder / "documents")
    with bug_shows():
        assert on_ranks(cluster, ["w0", "w1"], outrun_a_rank_with_no_memory) == [None, None]


def test_a_disk_that_fails_writes_has_no_file_longer_than_a_lowered_budget(up, folder):
    write_corpus(folder, 240, 50_000)
    cluster, budget = up(6, corpus=folder), 3_000_000
    node = lower_the_budget_of_a_failing_disk(cluster, budget)
    cluster.connect("w0").epoch(1, PATIENCE_S)
    time.sleep(10)
    with bug_shows():
        assert Path(node["dir"], "reshuffle.data").stat().st_size <= budget


def test_an_impersonated_google_login_keeps_to_retry_after(cloud, monkeypatch):  # noqa: F811
    export(monkeypatch, cloud.log_in("gs impersonated"))
    refused = []

    def throttle(request):
        now = time.monotonic()
        if "generateAccessToken" in request.path and (left := min(refused, default=now) + 12 - now) > 0:
            refused.append(now)
            return 429, b"", {"Retry-After": math.ceil(left)}

    cloud.quota = throttle
    output_of("index", f"gs://{OBJECTS}")
    with bug_shows():
        assert len(refused) == 1


def test_more_threads_may_wait_for_an_epoch_than_their_worker_may_open_files(up):
    cluster = up(1)
    cluster.epoch(0)
    pid, master = (cluster.nodes[it]["pid"] for it in ("w0", "m0"))
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (64, 64))
    with cluster.connect("w0") as worker, ThreadPoolExecutor(150) as threads:
        os.kill(master, signal.SIGSTOP)
        parts = [threads.submit(worker.epoch, 1, timeout=20) for _ in range(150)]
        wait_until(
            lambda: "cannot accept" in (cluster.run / "logs/w0.log").read_text(), "w0 has no file left"
        )
        os.kill(master, signal.SIGCONT)
        with bug_shows(reshuffle.Error):
            assert all(it.result() for it in parts)
