"""Open bugs in requests to a store, and in mirrors. Each test asserts what should hold."""

import os
import subprocess
import time

import pytest

from cluster import GaveUp, RigError, output_of
from counted_bucket import random_rows
from faults.device import mounted
from launches import train
from open_bugs import bug_shows
from test_shares import small_disk  # noqa: F401
from test_store_passes import HOSTS, RELAY, job  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.root]


@pytest.fixture
def stored(job):  # noqa: F811
    return job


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
    subprocess.run(["mount", "-o", "remount,bind,ro", staging], check=True)
    with bug_shows(GaveUp):
        stored.train(1, 2, 3)


def test_mirrors_leave_room_for_a_checkpoint_under_a_quota(stored, tmp_path):
    stored.use_shards("tar", [0.8] * 80)
    (image := tmp_path / "image").touch()
    os.truncate(image, 2 << 30)
    with mounted(image, home := tmp_path / "home", "mkfs.btrfs", "-q"):
        subprocess.run(["btrfs", "quota", "enable", home], check=True)
        subprocess.run(["btrfs", "qgroup", "limit", "50M", home], check=True)
        machine = stored.start("a", 0, 1, "--staging", home / "staging", *stored.manifest())
        try:
            train([machine], 0, stored.samples)
            time.sleep(8)  # Mirrors may give way late.
            with bug_shows(OSError, saying="quota"), (home / "checkpoint").open("wb") as checkpoint:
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
    with bug_shows(RigError, saying="No space left"):
        await_commands([machine])


def test_shards_of_a_few_samples_are_read_from_the_store_once(stored, monkeypatch):
    monkeypatch.setattr("counted_bucket.random_rows", lambda seed, size: random_rows(seed, size, 200_000))
    stored.use_shards("tar", [1] * 32)
    stored.launch("--senders", 4, slices=12)
    stored.train(0, 1)
    with bug_shows():
        assert stored.store.bytes <= 1.05 * stored.bytes


def test_senders_divide_the_check_of_a_corpus_that_was_indexed_before_its_upload(stored, tmp_path):
    stored.use_shards("tar", [2] * 12)
    output_of("index", tmp_path / "shards", "--manifest", tmp_path / "manifest")
    stored.launch("--senders", "auto", "--manifest", tmp_path / "manifest", slices=12)
    stored.train(0)
    with bug_shows():
        # One pass checks the copy, and one sends it.
        assert stored.store.bytes <= 2.1 * stored.bytes
