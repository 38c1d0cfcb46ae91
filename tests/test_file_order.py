"""A first epoch under `peers` reads a store once, in large ranges, also under faults."""

import contextlib
import itertools
import json
import os
import random
import re
import signal
import subprocess
import threading

import pytest

import reshuffle
from cluster import (
    PATIENCE_S,
    Nodes,
    free_port,
    in_parallel,
    longest_wait_for_a_core_s,
    output_of,
    wait_until,
)
from counted_bucket import ROW_BYTES, TOKENS, counted_bucket, random_rows, tar_of
from launches import finish, train

SENDERS, WORKERS = ("s0", "s1", "s2"), ("w0", "w1", "w2")
# What one sender has read ahead, and loses with its work: up to four ranges of 8 MiB.
READ_AHEAD_BYTES = 36e6


def tars(megabytes, folder=""):
    """({key: object}, {key: sample}) for shards of these sizes."""
    objects, samples = {}, {}
    for number, size in enumerate(megabytes):
        rows, name = random_rows(f"{folder}{number}", size), f"{folder}{number}.tar"
        objects[name] = tar_of(rows)
        samples |= {f"{name}/{at}": row for at, row in enumerate(rows)}
    return objects, samples


def token_files(megabytes):
    files = {f"{number}.bin": random_rows(number, size) for number, size in enumerate(megabytes)}
    samples = {f"{name}#{at}": row for name, rows in files.items() for at, row in enumerate(rows)}
    return {name: b"".join(rows) for name, rows in files.items()}, samples


def assert_delivered(parts, samples):
    """A tar's sample wraps its row."""
    found = [(key, sample) for part in parts.values() for key, sample in zip(part.keys, part, strict=True)]
    assert sorted(key for key, _ in found) == sorted(samples)
    assert all(samples[key] in bytes(sample) for key, sample in found)


class Job:
    """Three senders that share a corpus in a store, and three workers. Each sender has its own server."""

    def __init__(self, folder, stack, monkeypatch, objects):
        self.nodes, self.objects, self.stores, self.urls = Nodes(folder), objects, {}, {}
        for name in SENDERS:
            self.stores[name] = stack.enter_context(counted_bucket(monkeypatch, objects))
            self.urls[name] = os.environ["AWS_ENDPOINT_URL"]
        stack.callback(self.nodes.close)
        self.addresses = {name: f"127.0.0.1:{free_port()}" for name in SENDERS}
        self.corpus_bytes = sum(map(len, objects.values()))

    def start(self, *master_flags, selection=(), has_manifest=True):
        self.corpus = ["--corpus", "s3://bucket", *selection]
        if has_manifest:
            manifest = ("--manifest", self.nodes.folder / "manifest")
            output_of("index", "s3://bucket", "--no-staging", *selection, *manifest)
            self.corpus += manifest
            for store in self.stores.values():
                store.clear()
        self.corpus += ["--senders-at", ",".join(self.addresses.values())]
        self.master_flags = ("--listen", self.nodes.address, "--dir", "m", "--job", "a", *master_flags)
        for name in SENDERS:
            self.start_sender(name)
        self.start_master()
        for name in WORKERS:
            self.nodes.start("worker", name, "--master", self.nodes.address, "--dir", name)
        wait_until(lambda: self.nodes.command("init").returncode == 0, "the job is founded")
        for name in SENDERS:
            self.nodes.await_log(name, "listening for workers")
        return self

    def start_master(self):
        flags = ("--workers", len(WORKERS), "--transport", "peers", *self.master_flags)
        self.nodes.start("master", "m", *self.corpus, *flags)

    def start_sender(self, name):
        flags = ("--master", self.nodes.address, "--answer-at", self.addresses[name])
        variables = {
            "XDG_CACHE_HOME": self.nodes.folder / f"cache-{name}",
            "AWS_ENDPOINT_URL": self.urls[name],
        }
        self.nodes.start("sender", name, *self.corpus, *flags, **variables)

    def connect(self, name):
        return reshuffle.connect(self.nodes.folder / name / "worker.sock", timeout=PATIENCE_S)

    def bytes_read(self):
        return sum(store.bytes for store in self.stores.values())

    def requests(self):
        return sum(store.requests for store in self.stores.values())

    def lost_bytes(self):
        """In a job with no fault: what senders had read ahead, if a busy machine made them slow."""
        slow = re.findall(r"sender (\w+) is slow", (self.nodes.folder / "m.log").read_text())
        is_busy = any(longest_wait_for_a_core_s(it.pid) > 0.25 for it in self.nodes.processes.values())
        return READ_AHEAD_BYTES * len(set(slow)) * is_busy

    def assert_one_pass(self, more_bytes=0):
        assert self.bytes_read() <= 1.05 * self.corpus_bytes + more_bytes
        assert self.requests() <= 0.3 * self.corpus_bytes / 1e6

    def first_epoch_with(self, fault):
        """Calls `fault` once half of the corpus has been asked for."""

        def in_mid_pass():
            wait_until(lambda: self.bytes_read() > self.corpus_bytes / 2, "half has been read")
            assert self.bytes_read() < 0.9 * self.corpus_bytes
            fault()

        return in_parallel(lambda work: work(), [lambda: self.nodes.epoch(0), in_mid_pass])[0]


@pytest.fixture
def job_on(tmp_path, monkeypatch):
    with contextlib.ExitStack() as stack:
        yield lambda objects: Job(tmp_path, stack, monkeypatch, objects)


@pytest.fixture(scope="module")
def large():
    """Several times what the senders read ahead. At `SLOWLY` a pass takes four seconds."""
    return token_files([5, 70, 20, 45, 10, 30, 60, 40, 20])


SLOWLY = ("--rate", "600Mbit")


@pytest.mark.parametrize("has_manifest", [True, False])
@pytest.mark.parametrize("flags", [(), ("--readers", 6)])
def test_uneven_shards_are_read_once_in_a_jobs_life(job_on, flags, has_manifest):
    objects, samples = tars([1, 30, 9, 17, 3, 20])
    job = job_on(objects).start(*flags, has_manifest=has_manifest)
    for epoch in (0, 1, 5):
        assert_delivered(job.nodes.epoch(epoch), samples)
    assert job.bytes_read() <= 1.05 * job.corpus_bytes + job.lost_bytes()
    # Every node that has no manifest lists the bucket first.
    assert job.requests() <= 0.3 * job.corpus_bytes / 1e6 + 10 * (not has_manifest)


def test_all_senders_read_a_part_of_one_large_file(job_on):
    objects, samples = token_files([100])
    job = job_on(objects).start("--rate", "400Mbit", selection=TOKENS)
    assert_delivered(job.nodes.epoch(0), samples)
    job.assert_one_pass()
    assert min(store.bytes for store in job.stores.values()) >= job.corpus_bytes / 6


@pytest.mark.parametrize(("chosen_one_in", "most_read"), [(2, 1.0), (64, 0.02)])
def test_a_view_is_read_in_ranges_where_it_is_dense_and_singly_where_it_is_sparse(
    up, tmp_path, monkeypatch, chosen_one_in, most_read
):
    (first, firsts), (second, seconds) = tars([20, 9], "z/"), tars([12], "a/")
    chosen = dict(list((firsts | seconds).items())[::chosen_one_in])
    (tmp_path / "keys").write_text("\n".join(chosen))
    corpus = ("--source", "z=s3://bucket/z/", "--source", "a=s3://bucket/a/", "--manifest", tmp_path / "pin")
    with counted_bucket(monkeypatch, first | second) as store:
        output_of("index", *corpus, "--no-staging", "--view", "some", "--select", tmp_path / "keys")
        job = up(1, *corpus, "--view", "some", "--readers", 1, "--transport", "peers", "--senders", 2)
        store.clear()
        assert_delivered(job.epoch(0), chosen)
    assert store.bytes <= most_read * sum(map(len, (first | second).values()))
    assert store.requests <= (20 if chosen_one_in == 2 else len(chosen) + 10)


def test_the_validation_split_comes_beside_a_pass_in_file_order(job_on):
    (objects, samples), (held_objects, held_out) = tars([20, 30], "train/"), tars([0.1], "val/")
    job = job_on(objects | held_objects).start(selection=("--validation", "val/*"))
    assert_delivered(job.nodes.epoch(0), samples)
    assert_delivered({name: job.connect(name).validation(PATIENCE_S) for name in WORKERS}, held_out)
    assert job.bytes_read() <= 1.05 * job.corpus_bytes + job.lost_bytes()
    assert job.requests() <= 0.3 * job.corpus_bytes / 1e6 + len(held_out)


def test_a_mixture_with_an_addition_and_a_drop_is_read_once_by_new_disks(up, tmp_path, monkeypatch):
    (first, firsts), (added, addeds) = tars([30, 9], "a/"), tars([9], "c/")
    loose = {f"b/{number}.bin": random.Random(number).randbytes(500) for number in range(4)}
    with counted_bucket(monkeypatch, first | loose | added) as store:
        corpus = (
            "--source",
            "a=s3://bucket/a/",
            "--source",
            "b=s3://bucket/b/",
            "--manifest",
            tmp_path / "pin",
        )
        output_of("index", *corpus, "--no-staging")
        flags = (*corpus, "--job", "a", "--readers", 2, "--transport", "peers")
        job = up(2, *flags)
        job.epoch(0)
        (tmp_path / "keys").write_text("a/0.tar/7\n")
        job.command("corpus", "add", "c=s3://bucket/c/")
        job.command("corpus", "drop", "--keys", tmp_path / "keys")
        job.epoch(1)
        job.stop()
        store.clear()
        job = up(2, *flags, "--senders", 2, "--staging", tmp_path / "new")
        samples = firsts | loose | addeds
        del samples["a/0.tar/7"]
        assert_delivered(job.epoch(4), samples)
    corpus_bytes = sum(map(len, (first | added).values()))
    assert store.bytes <= 1.05 * corpus_bytes
    # The launch also lists each source, and looks for tables above it.
    assert store.requests <= 0.3 * corpus_bytes / 1e6 + 30


def test_an_early_start_gets_its_first_samples_at_once_and_adds_under_a_tenth(job_on, large):
    job, have_their_first, ranges = job_on(large[0]), [], itertools.count(1)

    def hold_the_later_ranges(request):
        """So the first samples come before the pass ends, or never."""
        first, last = map(int, re.findall(r"\d+", request.headers.get("Range", "0-0")))
        if last - first > 1 << 20 and job.nodes.processes and next(ranges) > 15:
            wait_until(lambda: len(have_their_first) == len(WORKERS), "all have their first samples")

    for store in job.stores.values():
        store.answer = hold_the_later_ranges
    job.start(*SLOWLY, selection=TOKENS)

    def read_all(name):
        part = job.connect(name).epoch(0, PATIENCE_S, early_start=True)
        samples = [bytes(part[at]) for at in range(64)]
        have_their_first.append(bytes_read_by_then := job.bytes_read())
        samples += [bytes(part[at]) for at in range(64, len(part))]
        return bytes_read_by_then, list(zip(part.keys, samples, strict=True))

    results = in_parallel(read_all, WORKERS)
    assert sorted(pair for _, pairs in results for pair in pairs) == sorted(large[1].items())
    assert max(bytes_read for bytes_read, _ in results) < 0.7 * job.corpus_bytes
    assert job.bytes_read() <= 1.1 * job.corpus_bytes + job.lost_bytes()
    assert job.requests() <= len(large[1]) / 10


@pytest.mark.parametrize("epoch", [0, 3])
def test_a_launch_sends_its_copies_before_any_trainer_asks(site, monkeypatch, epoch):
    objects, samples = token_files([3, 9, 5])
    with counted_bucket(monkeypatch, objects) as store:
        machines = site.launch("ab", "--senders", 2, *TOKENS, RESHUFFLE_CORPUS="s3://bucket")
        for machine in machines:
            machine.tell("hello")
            machine.answer()

        def held_bytes():
            return sum(worker["disk_used_bytes"] for worker in machines[0].status()["workers"])

        wait_until(lambda: held_bytes() >= ROW_BYTES * len(samples), "the workers hold the corpus")
        train(machines, epoch, samples)
        finish(machines)
    assert store.bytes <= 1.05 * sum(map(len, objects.values()))


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_the_others_finish_the_pass_of_a_sender_that_is_lost(job_on, large, number):
    job = job_on(large[0]).start(*SLOWLY, selection=TOKENS)
    assert_delivered(job.first_epoch_with(lambda: job.nodes.processes["s1"].send_signal(number)), large[1])
    job.assert_one_pass(READ_AHEAD_BYTES)


def test_a_sender_that_slows_to_a_crawl_is_not_waited_for(job_on, large):
    job = job_on(large[0]).start(*SLOWLY, selection=TOKENS)

    def slow_down():
        # The sender would wait longer than the test does, and only reports a store that has failed for good.
        job.stores["s1"].delay = lambda *_: 20

    parts = job.first_epoch_with(slow_down)
    assert job.stores["s1"].waiting > 0
    job.assert_one_pass(READ_AHEAD_BYTES)
    assert_delivered(parts, large[1])


def test_a_new_master_goes_on_with_the_pass(job_on, large):
    job = job_on(large[0]).start(*SLOWLY, selection=TOKENS)
    assert_delivered(job.first_epoch_with(job.start_master), large[1])
    job.assert_one_pass()


def test_a_store_that_throttles_is_still_read_once(job_on, large):
    job, refusals = job_on(large[0]).start(*SLOWLY, selection=TOKENS), [(503, b"", {"Retry-After": 1})] * 12

    def throttle():
        for store in job.stores.values():
            store.answer = lambda _: refusals.pop() if refusals else None

    assert_delivered(job.first_epoch_with(throttle), large[1])
    assert not refusals
    job.assert_one_pass()


def test_an_object_that_changes_stops_the_pass_until_it_is_put_back(job_on, large):
    objects = dict(large[0])
    job = job_on(objects).start(*SLOWLY, selection=TOKENS)
    first_request = threading.Lock()

    def change_what_is_asked_for(request):
        """Which objects are still to be read depends on the senders' speeds."""
        if "Range" in request.headers and first_request.acquire(blocking=False):
            name = request.path.rpartition("/")[2]
            objects[name] = objects[name][: -(1 << 20)] + bytes(1 << 20)

    def change_and_put_back():
        for store in job.stores.values():
            store.answer = change_what_is_asked_for
        wait_until(lambda: "changed after" in json.dumps(job.nodes.status()), "the job says why it waits")
        objects.update(large[0])

    assert_delivered(job.first_epoch_with(change_and_put_back), large[1])
    assert job.bytes_read() <= job.corpus_bytes + len(SENDERS) * READ_AHEAD_BYTES


@pytest.mark.root
def test_a_pass_needs_no_room_on_the_senders_disks(job_on, large, tmp_path):
    caches = [tmp_path / f"cache-{name}" for name in SENDERS]
    with contextlib.ExitStack() as mounts:
        for cache in caches:
            cache.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={200 * ROW_BYTES}", "none", cache], check=True
            )
            mounts.callback(subprocess.run, ["umount", "--lazy", cache], check=True)
        job = job_on(large[0]).start(*SLOWLY, selection=TOKENS)

        def fill():
            for cache in caches:
                with pytest.raises(OSError, match="No space"):
                    (cache / "filler").write_bytes(bytes(1 << 24))

        assert_delivered(job.first_epoch_with(fill), large[1])
    job.assert_one_pass()
