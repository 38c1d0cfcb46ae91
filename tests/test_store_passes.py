"""A job reads a store once, on small disks and under faults. Mirrors give way to the worker."""

import contextlib
import json
import math
import os
import shutil
import signal
import subprocess
import threading
import time

import pytest

import reshuffle
from cluster import PATIENCE_S, in_parallel, wait_until
from counted_bucket import SHARD_OF, TOKENS, counted_bucket, random_rows, tar_of, write_shards
from launches import finish, train
from open_bugs import bug_shows
from test_shares import small_disk  # noqa: F401

HOSTS, ROW_BYTES = "abcd", 64 << 10
MEGABYTES = [12, 9, 8, 7, 6, 5, 4, 4, 3, 3, 2, 1]
RELAY, PEERS = ("--transport", "relay"), ("--transport", "peers")

GOES_BACK = "later epochs will go back to the store"

pytestmark = pytest.mark.root


class Job:
    """Four machines with a disk each for everything, and uneven tar shards in a bucket."""

    # The flags that say how to divide the shards.
    format = ()
    corpus = "s3://bucket"

    def __init__(self, site, mount, store, objects):
        self.site, self.mount, self.store, self.objects, self.samples = site, mount, store, objects, {}
        for number, size in enumerate(MEGABYTES):
            rows = random_rows(number, size, ROW_BYTES)
            objects[f"{number}.tar"] = shard = tar_of(rows)
            entries = (shard[at : at + 512 + ROW_BYTES] for at in range(0, len(shard), 512 + ROW_BYTES))
            self.samples |= {f"{number}.tar/{name}": next(entries) for name in range(len(rows))}
        self.bytes = sum(map(len, objects.values()))
        self.slice_bytes = self.bytes / len(HOSTS)

    def use_shards(self, ending, megabytes=MEGABYTES):
        """Replaces the shards. Their samples are as `reshuffle.open` gives them."""
        (folder := self.site.folder / "shards").mkdir()
        self.objects.clear()
        self.objects |= write_shards(folder, ending, megabytes)
        self.bytes = sum(map(len, self.objects.values()))
        self.slice_bytes, self.format = self.bytes / len(HOSTS), TOKENS if ending == "bin" else ()
        flags = {
            flag[2:].replace("-", "_"): value
            for flag, value in zip(self.format[::2], self.format[1::2], strict=True)
        }
        with reshuffle.open(folder, **flags) as corpus:
            self.samples = dict(corpus.items())

    def manifest(self):
        flags = ["--manifest", self.site.folder / "manifest"]
        subprocess.run(
            ["reshuffle", "index", "s3://bucket", "--no-staging", *map(str, self.format), *flags], check=True
        )
        self.store.clear()
        return flags

    def launch(self, *flags, slices=4.9, hosts=HOSTS):
        """Each machine's key to the store is its name."""
        self.machines, self.makes_probes = [], "auto" in flags
        for rank, host in enumerate(hosts):
            if not (disk := self.site.folder / host).exists():
                self.mount(disk, slices * self.slice_bytes)
            self.machines.append(self.start(host, rank, len(hosts), *flags))

    def start(self, host, rank, machines, *flags, **options):
        place = {"NNODES": machines, "MASTER_ADDR": "127.0.0.1", "NODE_RANK": rank}
        keys = {
            "AWS_ACCESS_KEY_ID": f"key-{host}",
            "AWS_SECRET_ACCESS_KEY": "x",
            "AWS_SKIP_SIGNATURE": "false",
        }
        own = {"XDG_CACHE_HOME": self.site.folder / host / "cache", "RESHUFFLE_CORPUS": self.corpus}
        return self.site.start(host, *self.format, *flags, **place, **keys, **own, **options)

    def train(self, *epochs):
        for epoch in epochs:
            train(self.machines, epoch, self.samples)

    def mirrors(self, host="*"):
        return list(self.site.folder.glob(f"{host}/cache/reshuffle/staged/*/*.mirror"))

    def assert_read_once(self, shares_more=0):
        assert self.store.bytes <= (1.05 + shares_more / len(HOSTS)) * self.bytes
        requests = self.store.requests - len(self.store.probes) * self.makes_probes
        assert requests <= 0.3 * (1 + shares_more / len(HOSTS)) * self.bytes / 1e6


@pytest.fixture
def job(site, small_disk, monkeypatch):  # noqa: F811
    objects = {}
    with counted_bucket(monkeypatch, objects) as store:
        yield Job(site, small_disk, store, objects)


def is_from(host, request):
    return f"key-{host}" in request.headers.get("Authorization", "")


@pytest.mark.parametrize("has_a_manifest", [False, True])
@pytest.mark.parametrize("transport", [RELAY, PEERS], ids=["relay", "peers"])
def test_machines_with_under_five_slices_of_disk_read_the_store_once(job, transport, has_a_manifest):
    job.launch("--senders", 4, *transport, *(job.manifest() if has_a_manifest else ()))
    job.train(0, 1, 2)
    finish(job.machines)
    job.assert_read_once()
    assert not any(GOES_BACK in machine.log.read_text() for machine in job.machines)


def test_so_does_a_lone_sender_with_a_manifest(job):
    job.launch("--senders", 1, *RELAY, *job.manifest(), slices=8.5)
    job.train(0, 1)
    job.assert_read_once()


@pytest.mark.parametrize("ending", [*(it for it in SHARD_OF if it != "tar"), "mds"])
def test_a_pass_in_file_order_reads_shards_of_every_format_once(job, ending):
    job.use_shards(ending)
    job.launch("--senders", 4, *PEERS, *job.manifest())
    job.train(0, 1)
    finish(job.machines)
    job.assert_read_once()


@pytest.mark.parametrize(("senders", "hosts"), [(1, "abcd"), ("auto", "abcde"), ("auto", "axcd")])
def test_machines_that_did_not_index_a_job_read_nothing_when_it_resumes(job, senders, hosts):
    job.launch("--job", "j", "--senders", senders)
    job.train(0)
    finish(job.machines)
    job.store.clear()
    began = time.monotonic()
    job.launch("--job", "j", "--senders", "auto", hosts=hosts)
    job.train(1)
    # A probe is repeated only once it has had no answer for 5 s: each second, and at the head's word.
    repeats = 3 * max(0, math.ceil(time.monotonic() - began - 5))
    assert sum(job.store.probes) <= len(hosts) * (1 + repeats)
    # A replacement takes the vacant share.
    had_senders = f"{HOSTS}x" if senders == "auto" else "a"
    assert ["sender" in it.nodes() for it in job.machines] == [host in had_senders for host in hosts]
    # The slice of a machine that was replaced is gone.
    assert job.store.bytes <= (0.3 * job.bytes if "x" in hosts else sum(job.store.probes))


@pytest.mark.parametrize("has_a_manifest", [False, True])
def test_as_many_mirrors_are_kept_as_leave_the_worker_its_room(job, has_a_manifest):
    job.launch("--senders", 1, *RELAY, *(job.manifest() if has_a_manifest else ()), slices=6)
    job.train(0)
    kept = sum(path.stat().st_size for path in job.mirrors())
    assert 1.5 * job.slice_bytes <= kept <= (6 * 0.95 - 3) * job.slice_bytes
    asked = set()
    job.store.answer = lambda request: asked.add(len(job.objects[request.path.split("/")[-1]]))
    job.train(1)
    assert GOES_BACK in job.machines[0].log.read_text()
    # Epoch 1 may have come before the counting began.
    wait_until(lambda: asked, "a later epoch goes back to the store")
    assert len(asked) <= len(MEGABYTES) - len(job.mirrors())


def plan(*flags):
    command = ["reshuffle", "plan", "--corpus", "s3://bucket", "--workers", len(HOSTS), *flags]
    return subprocess.run([*map(str, command)], check=True, stdout=subprocess.PIPE, text=True).stdout


def test_plan_forecasts_what_a_job_with_no_mirrors_asks_of_the_store(job):
    forecast = json.loads(plan(*RELAY, "--store-requests", 100, "--json"))["store"]
    assert forecast["first_pass"]["bytes"] == forecast["mirror_bytes"] == job.store.bytes
    assert forecast["first_pass"]["requests"] == len(MEGABYTES)
    later = forecast["later_epoch_without_mirrors"]
    assert later["time_s"] == pytest.approx(later["requests"] / 100, rel=0.01)
    assert "assume mirrors" in plan(*RELAY)
    assert json.loads(plan(*PEERS, "--json"))["store"]["later_epoch_without_mirrors"]["requests"] == 0

    job.launch("--senders", 1, *RELAY, *job.manifest(), slices=3.4)
    job.train(0, 1, 2)
    finish(job.machines)
    assert not job.mirrors()
    assert f"since {len(job.samples)} samples" in job.machines[0].log.read_text()
    # The epoch after the last may have been sent in part.
    first = forecast["first_epoch_without_mirrors"]["bytes"]
    assert 0.95 * (first + 2 * later["bytes"]) <= job.store.bytes <= 1.05 * (first + 3 * later["bytes"])


def test_run_says_that_loose_objects_have_no_mirrors_with_a_manifest(job):
    job.objects.clear()
    job.objects |= {f"{number}.jpg": row for number, row in enumerate(random_rows(0, 9, ROW_BYTES))}
    job.launch("--senders", 1, *RELAY, *job.manifest())
    job.machines[0].await_line(f"{len(job.objects)} samples of this machine's share are loose objects")


def test_mirrors_leave_room_for_as_few_machines_as_the_launch_goes_on_with(job):
    job.launch("--senders", 4, *RELAY, "--spare", 0, "--scheme", "uncoded", "--machines", "2:4", slices=2.8)
    job.train(0)
    for host in HOSTS:
        assert sum(path.stat().st_size for path in job.mirrors(host)) <= 0.8 * job.slice_bytes


def test_an_earlier_launchs_mirrors_give_way_on_a_machine_that_runs_no_sender(job):
    job.launch("--senders", 1, "--spare", 0, *PEERS, slices=6)
    job.train(0)
    finish(job.machines)
    assert len(job.mirrors("a")) == len(MEGABYTES)
    job.launch("--senders", 1, *RELAY, "--job", "other", hosts="bacd")
    job.train(0)
    assert sum(path.stat().st_size for path in job.mirrors("a")) <= 3 * job.slice_bytes


def test_mirrors_give_way_as_the_disk_fills(job):
    job.launch("--senders", 4, *RELAY)
    job.train(0)
    before, disk = len(job.mirrors("b")), job.site.folder / "b"

    def fill():
        """It fails if the worker reserves room at the same moment."""
        with (disk / "checkpoint").open("wb") as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - 100_000)
            return True
        return False

    wait_until(fill, "the disk is full")
    wait_until(lambda: len(job.mirrors("b")) < before, "mirrors are deleted")
    job.train(1, 2)
    job.machines[1].await_line("to keep room for the worker")
    assert sum(path.stat().st_size for host in "acd" for path in job.mirrors(host)) > 2.9 * job.slice_bytes


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_a_sender_that_is_lost_in_mid_pass_adds_only_its_share(job, fault):
    has_asked = threading.Event()

    def hold_the_first(request, _):
        if is_from("c", request) and not has_asked.is_set():
            has_asked.set()
            job.machines[2].nodes()["sender"].send_signal(fault)
        return 0

    flags = job.manifest()
    job.store.delay = hold_the_first
    job.launch("--senders", 4, *RELAY, *flags, slices=5.5)
    job.train(0, 1)
    assert has_asked.is_set()
    job.assert_read_once(shares_more=1)


def test_a_sender_that_is_killed_as_it_downloads_frees_the_room_that_it_had_reserved(job):
    flags, may_answer = job.manifest(), threading.Event()

    def drafts():
        return list(job.site.folder.glob("c/cache/reshuffle/staged/*/*.unfinished"))

    def kill_once_reserved():
        wait_until(lambda: len(drafts()) >= 2, "room is reserved")
        job.machines[2].nodes()["sender"].send_signal(signal.SIGKILL)
        may_answer.set()

    job.store.delay = lambda request, _: not may_answer.wait(PATIENCE_S) if is_from("c", request) else 0
    job.launch("--senders", 4, *RELAY, *flags)
    in_parallel(lambda step: step(), [kill_once_reserved, lambda: job.train(0, 1)])
    assert not drafts()
    job.assert_read_once(shares_more=1)


def test_a_slow_senders_mirrors_are_waited_for(job):
    flags = job.manifest()
    job.store.delay = lambda request, _: 7 if is_from("c", request) else 0.35
    job.launch("--senders", 4, *RELAY, *flags)
    job.train(0, 1)
    job.assert_read_once()


@pytest.mark.parametrize(("senders", "slices"), [(1, 8.5), pytest.param(4, 4.9, marks=pytest.mark.slow)])
def test_a_download_that_outlasts_the_launch_timeout_is_no_standstill(job, senders, slices):
    flags, one_at_a_time = job.manifest(), threading.Lock()

    def take_a_turn(*_):
        with one_at_a_time:
            time.sleep(1.6)
        return 0

    job.store.delay = take_a_turn
    job.launch("--senders", senders, *RELAY, *flags, "--launch-timeout", "10s", slices=slices)
    job.train(0)
    job.assert_read_once()


def test_a_store_that_throttles_is_read_once(job):
    flags, refused = job.manifest(), []

    def throttle(request):
        if "Range" in request.headers and (
            len(refused) <= len(MEGABYTES) or time.monotonic() < refused[0] + 3
        ):
            refused.append(time.monotonic())
            return 503, b"<Error><Code>SlowDown</Code></Error>", {}
        return None

    job.store.answer = throttle
    job.launch("--senders", 4, *RELAY, *flags)
    job.train(0, 1)
    assert len(refused) > len(MEGABYTES)
    job.assert_read_once()


def test_an_object_that_changes_before_it_is_mirrored_is_named_and_waited_for(job):
    flags, sound = job.manifest(), job.objects["11.tar"]
    changes, one_at_a_time = {"11.tar": tar_of(random_rows(99, MEGABYTES[11], ROW_BYTES))}, threading.Lock()

    def change_once(request):
        if "Range" in request.headers:
            with one_at_a_time:
                job.objects |= changes
                changes.clear()

    job.store.answer = change_once
    job.launch("--senders", 4, *RELAY, *flags)

    def put_back_once_named():
        logs = lambda: job.site.folder.glob("*/*/logs/s*.log")  # noqa: E731
        wait_until(lambda: any("11.tar changed" in log.read_text() for log in logs()), "the object is named")
        job.objects["11.tar"] = sound

    (putting := threading.Thread(target=put_back_once_named)).start()
    job.train(0)
    putting.join()
    assert job.objects["11.tar"] is sound
    assert job.store.bytes <= 1.1 * job.bytes
    job.objects["0.tar"] = tar_of(random_rows(98, MEGABYTES[0], ROW_BYTES))
    job.train(1)


def test_an_automatic_sender_that_withdraws_keeps_no_copy_that_a_drop_would_miss(job):
    """The third sender's share has four files."""

    def fail_once_the_others_are_mirrored(request):
        if is_from("c", request) and request.path.endswith("/2.tar") and "Range" in request.headers:
            wait_until(lambda: len(job.mirrors("c")) == 3 or has_failed.is_set(), "its others are mirrored")
            has_failed.set()
            return 403, b"", {}
        return None

    has_failed, job.store.answer = threading.Event(), fail_once_the_others_are_mirrored
    job.launch("--senders", "auto")
    job.train(0)
    assert has_failed.is_set()
    assert "sender" not in job.machines[2].nodes()
    wait_until(lambda: not job.mirrors("c"), "its mirrors are deleted")


@pytest.mark.parametrize("returns", ["late", "in a relaunch"])
def test_a_machine_that_is_killed_while_it_indexes_keeps_no_copy_that_a_drop_would_miss(job, returns):
    def hold_one_file(request):
        if is_from("c", request) and request.path.endswith("/2.tar") and "Range" in request.headers:
            is_killed.wait(PATIENCE_S)

    def start(host, *flags):
        elastic = ("--machines", "3:4", "--readers", 4, *flags)
        return job.start(host, HOSTS.index(host), "3:4", *elastic, PET_RDZV_CONF="last_call_timeout=8")

    is_killed, job.store.answer = threading.Event(), hold_one_file
    machines = {host: start(host, "--senders", "auto") for host in HOSTS}
    wait_until(lambda: len(job.mirrors("c")) >= 2, "some of its files are mirrored")
    for host in "c" if returns == "late" else "cdba":
        machines[host].cut_power()
    is_killed.set()
    if returns == "late":
        wait_until(lambda: all("worker" in machines[it].nodes() for it in "abd"), "the others begin")
        assert job.mirrors("c")
        machines["c"] = start("c", "--senders", "auto")
    else:
        machines = {host: start(host, "--senders", 1) for host in HOSTS}
    wait_until(lambda: "worker" in machines["c"].nodes(), "it is back")
    assert "sender" not in machines["c"].nodes()
    wait_until(lambda: not job.mirrors("c"), "its mirrors are deleted")
    assert job.mirrors("a")


def test_machines_with_no_manifest_leave_the_copies_of_a_sender_that_shares_their_staging(job):
    staging = job.site.folder / "staging"
    for _launch in range(2):
        job.launch("--job", "j", "--readers", 4, "--senders", 1, "--staging", staging)
        wait_until(lambda: all("worker" in it.nodes() for it in job.machines), "all begin")
        finish(job.machines)
        assert len(list(staging.glob("*/*.mirror"))) == len(MEGABYTES)
    job.assert_read_once()


def test_one_file_that_only_all_disks_together_can_hold_is_read_once(job):
    job.use_shards("tar", [64])
    job.launch("--senders", 4, *PEERS)
    job.train(0)
    job.assert_read_once()


@pytest.mark.parametrize("has_a_manifest", [False, True])
def test_a_coded_job_reads_very_uneven_shards_once(job, has_a_manifest):
    job.use_shards("tar", [60, 12, 8])
    job.launch("--senders", 4, *RELAY, *(job.manifest() if has_a_manifest else ()))
    job.train(0, 1, 2)
    finish(job.machines)
    job.assert_read_once()
    assert not any(GOES_BACK in machine.log.read_text() for machine in job.machines)


def test_a_lost_sender_of_one_large_file_adds_only_its_share(job):
    job.use_shards("tar", [300])
    job.launch("--senders", 4, *RELAY, slices=5.5)
    job.train(0)
    job.machines[2].nodes()["sender"].send_signal(signal.SIGSTOP)
    job.train(1, 2, 3)
    job.assert_read_once(shares_more=1)


def test_a_relaunch_whose_head_is_new_reads_only_the_lost_share_again(job):
    for epoch, hosts in enumerate([HOSTS, "xbcd"]):
        job.launch("--job", "j", "--senders", "auto", hosts=hosts)
        job.train(epoch)
        finish(job.machines)
    assert job.store.bytes <= (1.05 + 1 / len(HOSTS)) * job.bytes


@pytest.mark.slow
def test_a_share_that_changes_hands_during_indexing_is_read_once(job):
    def deny_the_third_machine(request):
        is_for_samples = request.headers.get("Range", "bytes=0-0") != "bytes=0-0"
        return (403, b"", {}) if is_for_samples and is_from("c", request) else None

    job.use_shards("jsonl", [0.4] * 24)
    job.store.answer = deny_the_third_machine
    job.launch("--senders", "auto", slices=20)
    job.train(0)
    assert "sender" not in job.machines[2].nodes()
    with bug_shows():
        assert job.store.bytes <= 1.05 * job.bytes
