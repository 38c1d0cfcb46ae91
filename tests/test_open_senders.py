"""Open bugs in how a launch divides a store among its senders. Each test asserts what should hold."""

import collections
import shutil
import time

import pytest

from cluster import wait_until
from counted_bucket import Port
from launches import finish, train
from open_bugs import bug_shows
from test_automatic_senders import AUTO, have_senders
from test_shares import small_disk  # noqa: F401
from test_store_passes import HOSTS, is_from, job  # noqa: F401
from test_store_requests import error, is_for_samples
from web_store import serving

pytestmark = [pytest.mark.slow, pytest.mark.root]

ROOMY = {"slices": 20}


@pytest.fixture
def rows(job):  # noqa: F811
    """A job whose shards must be staged."""
    job.use_shards("jsonl", [0.4] * 24)
    return job


def host_of(request):
    return next((host for host in HOSTS if is_from(host, request)), None)


def count_bytes_by_host(store):
    def count(request, asked):
        with store.lock:
            read[host_of(request)] += asked
        return 0

    read, store.delay = collections.Counter(), count
    return read


def test_senders_stay_when_the_head_restarts_while_they_index(rows):
    def copies(host):
        return list(rows.site.folder.glob(f"{host}/cache/reshuffle/staged/*/*.samples"))

    def hold_back_the_last_shards(request):
        if is_for_samples(request) and int(request.path.split("/")[-1].split(".")[0]) >= 12:
            return ports[host_of(request)]
        return None

    ports, rows.store.pace = {host: Port(200_000) for host in HOSTS}, hold_back_the_last_shards
    rows.launch(*AUTO, "--job", "j", **ROOMY)
    wait_until(lambda: all(map(copies, HOSTS)), "each has staged a shard")
    assert "worker" not in rows.machines[0].nodes()
    rows.machines[0].cut_power()
    time.sleep(2)
    rows.machines[0] = rows.start("a", 0, len(HOSTS), *AUTO, "--job", "j")
    rows.train(0)
    with bug_shows():
        assert have_senders(rows.machines) == [True] * len(HOSTS)


def test_senders_stay_when_the_store_throttles_the_start_of_a_relaunch(rows):
    def throttle_at_first(_request):
        asked_at.append(time.monotonic())
        return error(503, "SlowDown") if asked_at[-1] < asked_at[0] + 7 else None

    rows.launch(*AUTO, "--job", "j", **ROOMY)
    rows.train(0)
    assert all(have_senders(rows.machines))
    finish(rows.machines)
    asked_at, rows.store.answer = [], throttle_at_first
    rows.launch(*AUTO, "--job", "j")
    rows.train(1)
    with bug_shows():
        assert have_senders(rows.machines) == [True] * len(HOSTS)


def test_with_a_manifest_a_new_machine_takes_over_the_share_of_the_one_that_it_replaces(rows):
    flags = (*AUTO, "--job", "j", *rows.manifest())
    rows.launch(*flags, **ROOMY)
    rows.train(0)
    assert all(have_senders(rows.machines))
    finish(rows.machines)
    rows.launch(*flags, hosts="abcx", **ROOMY)
    rows.train(1)
    with bug_shows():
        assert have_senders(rows.machines) == [True] * len(HOSTS)


def test_requests_to_a_web_server_do_not_grow_with_the_senders(rows):
    requests, shards = [], len(rows.objects)
    with serving(rows.site.folder / "shards") as server:
        server.interfere, rows.corpus = requests.append, f"{server.url}/{{0..{shards - 1}}}.jsonl"
        rows.launch(*AUTO, hosts="abcdef", **ROOMY)
        rows.train(0)
        assert all(have_senders(rows.machines))
    with bug_shows():
        # The head may list a shard, and its sender check and read it.
        assert sum(it.path == f"/{shards - 1}.jsonl" for it in requests) <= 4


def test_the_replacement_of_a_masters_machine_does_not_read_the_whole_store(job):  # noqa: F811
    flags = (*AUTO, "--masters", 3)
    job.use_shards("tar", [1] * 12)
    machines = [job.start(host, rank, len(HOSTS), *flags) for rank, host in enumerate(HOSTS)]
    train(machines, 0, job.samples)
    assert "master" in machines[2].nodes()
    machines[2].cut_power()
    shutil.rmtree(machines[2].dir)
    read = count_bytes_by_host(job.store)
    machines[2] = job.start("c", 2, len(HOSTS), *flags)
    train(machines, 1, job.samples)
    wait_until(lambda: "master" in machines[2].nodes(), "it has taken over the master")
    with bug_shows():
        assert read["c"] <= job.bytes / 2
