"""Senders' copies on disks that are shared, full or damaged, and what is dealt to which."""

import os
import subprocess
import threading
import time

import pytest

from cluster import PATIENCE_S, output_of, wait_until
from counted_bucket import SHARD_OF, random_rows
from faults.device import mounted
from launches import finish, train
from test_automatic_senders import AUTO
from test_shares import small_disk  # noqa: F401
from test_store_passes import HOSTS, RELAY, is_from, job  # noqa: F401
from test_store_requests import is_for_samples

pytestmark = pytest.mark.root

ROOMY = {"slices": 20}


@pytest.fixture
def stored(job):  # noqa: F811
    return job


@pytest.fixture
def rows(stored):
    """A job whose shards must be staged."""
    stored.use_shards("jsonl", [0.4] * 24)
    return stored


def host_of(request):
    return next((host for host in HOSTS if is_from(host, request)), None)


def await_commands(machines):
    for machine in machines:
        machine.tell("hello")
    for machine in machines:
        machine.answer()


def test_a_job_goes_on_though_a_damaged_mirror_cannot_be_deleted(stored):
    stored.mount(staging := stored.site.folder / "staging", stored.bytes)
    flags = ("--senders", 4, *RELAY, *stored.manifest())
    stored.machines = [
        stored.start(host, rank, len(HOSTS), *flags, *["--staging", staging] * (host == "c"))
        for rank, host in enumerate(HOSTS)
    ]
    stored.train(0)
    with next(staging.rglob("*.mirror")).open("r+b") as mirror:
        mirror.seek(5000)
        mirror.write(bytes(900_000))
    remount = ["mount", "-o", "remount,bind,ro", staging]
    wait_until(lambda: subprocess.run(remount).returncode == 0, "nothing is being written there")
    stored.train(1, 2, 3)


@pytest.mark.slow
@pytest.mark.parametrize("has_a_manifest", [False, True])
def test_mirrors_leave_room_for_a_checkpoint_under_a_quota(stored, tmp_path, has_a_manifest):
    stored.use_shards("tar", [0.8] * 80)
    (image := tmp_path / "image").touch()
    os.truncate(image, 2 << 30)
    with mounted(image, home := tmp_path / "home", "mkfs.btrfs", "-q"):
        subprocess.run(["btrfs", "quota", "enable", home], check=True)
        subprocess.run(["btrfs", "qgroup", "limit", "50M", home], check=True)
        flags = (*RELAY, *(stored.manifest() if has_a_manifest else ()))
        machine = stored.start("a", 0, 1, "--staging", home / "staging", *flags)
        try:
            train([machine], 0, stored.samples)
            assert list(home.rglob("*.mirror"))
            with (home / "checkpoint").open("wb") as checkpoint:
                checkpoint.write(os.urandom(2_000_000))
                os.fsync(checkpoint)
        finally:
            machine.cut_power()


def test_mirrors_give_way_to_the_manifest_of_a_first_launch(stored):
    stored.objects.clear()
    stored.objects |= {f"{it}.bin": b"\1\0" + random_rows(it, 0.8, 799_998)[0] for it in range(120)}
    stored.format = ("--format", "tokens", "--window", 125, "--token-bytes", 2)
    stored.mount(stored.site.folder / "a/cache", 80 << 20)
    machine = stored.site.start(
        "disk", *stored.format, "--corpus", stored.corpus, XDG_CACHE_HOME=stored.site.folder / "a/cache"
    )
    await_commands([machine])


def test_shards_of_a_few_samples_are_read_from_the_store_once(stored, monkeypatch):
    monkeypatch.setattr("counted_bucket.random_rows", lambda seed, size: random_rows(seed, size, 200_000))
    stored.use_shards("tar", [1] * 32)
    stored.launch("--senders", 4, slices=12)
    stored.train(0, 1)
    assert stored.store.bytes <= 1.05 * stored.bytes


def test_senders_divide_the_check_of_a_corpus_that_was_indexed_before_its_upload(stored, tmp_path):
    stored.use_shards("tar", [2] * 12)
    output_of("index", tmp_path / "shards", "--manifest", tmp_path / "manifest")
    stored.launch("--senders", 4, "--manifest", tmp_path / "manifest", slices=12)
    stored.train(0)
    finish(stored.machines)
    # The check's pass leaves the mirrors that the first epoch is sent from.
    assert stored.store.bytes <= 1.5 * stored.bytes


def test_senders_that_share_a_staging_folder_stage_side_by_side(rows):
    def hold_until_all_read(request):
        if is_for_samples(request):
            readers.add(host_of(request))
            if readers == set(HOSTS):
                are_all_reading.set()
            are_all_reading.wait(PATIENCE_S)

    flags, readers, are_all_reading = rows.manifest(), set(), threading.Event()
    rows.store.answer = hold_until_all_read
    rows.launch("--senders", 4, *flags, "--staging", rows.site.folder / "shared", **ROOMY)
    wait_until(are_all_reading.is_set, "all read before any has an answer")
    rows.train(0)


@pytest.mark.slow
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
    rows.train(0)


def test_sources_of_one_file_each_are_divided_among_the_senders(rows):
    rows.corpus = None
    rows.objects.clear()
    rows.objects |= {f"s{it}/a.jsonl": SHARD_OF["jsonl"](random_rows(it, 1)) for it in range(8)}
    sources = [word for it in range(8) for word in ("--source", f"s{it}=s3://bucket/s{it}")]
    rows.launch("--senders", 4, *sources, "--readers", 8, **ROOMY)
    await_commands(rows.machines)
    for host in HOSTS:
        assert len(list(rows.site.folder.glob(f"{host}/cache/reshuffle/staged/*/*.samples"))) == 2
