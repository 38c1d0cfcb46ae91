"""Open bugs in how a launch divides a store among its senders. Each test asserts what should hold."""

import collections
import threading
import time

import pytest

from cluster import GaveUp
from counted_bucket import SHARD_OF, random_rows
from open_bugs import bug_shows
from test_automatic_senders import AUTO, have_senders
from test_open_stores import await_commands, is_for_samples, sources
from test_shares import small_disk  # noqa: F401
from test_store_passes import HOSTS, is_from, job  # noqa: F401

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


def test_senders_that_share_a_staging_folder_stage_side_by_side(rows):
    def hold_until_all_read(request):
        if is_for_samples(request) and not is_over.is_set():
            readers.add(host_of(request))
            if len(readers) < len(HOSTS):
                is_over.wait(15)
            is_over.set()

    flags, readers, is_over = rows.manifest(), set(), threading.Event()
    rows.store.answer = hold_until_all_read
    rows.launch(*AUTO, *flags, "--staging", rows.site.folder / "shared", **ROOMY)
    rows.train(0)
    assert all(have_senders(rows.machines))
    with bug_shows():
        assert readers == set(HOSTS)


def test_a_launch_begins_though_a_sender_that_shares_its_staging_folder_loses_the_store(rows):
    def fail_the_first_to_stage(request):
        if is_from("c", request):
            return (500, b"", {}) if is_for_samples(request) else None
        if "list-type" in request.query and "max-keys" not in request.query:
            time.sleep(1.5)
        return None

    flags = rows.manifest()
    rows.store.answer = fail_the_first_to_stage
    rows.launch(*AUTO, *flags, "--staging", rows.site.folder / "shared", **ROOMY)
    with bug_shows(GaveUp):
        rows.train(0)


def test_sources_of_one_file_each_are_divided_among_the_senders(rows):
    rows.corpus = None
    rows.objects.clear()
    rows.objects |= {f"s{it}/a.jsonl": SHARD_OF["jsonl"](random_rows(it, 1)) for it in range(8)}
    read = count_bytes_by_host(rows.store)
    rows.launch(*AUTO, *sources(8), "--readers", 8, **ROOMY)
    await_commands(rows.machines)
    assert read.total() >= sum(map(len, rows.objects.values()))
    with bug_shows():
        assert max(read.values()) <= read.total() / 2, read
