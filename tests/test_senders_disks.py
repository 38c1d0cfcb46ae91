"""Senders' copies on disks that are shared, full or damaged, and what is dealt to which."""

# ruff: noqa: F811

import subprocess
import threading
import time

import pytest

from cluster import PATIENCE_S, RigError, output_of, wait_until
from counted_bucket import SHARD_OF, random_rows
from launches import finish
from open_bugs import bug_shows
from test_automatic_senders import AUTO, have_senders
from test_lasting_shares import ROOMY, count_bytes_by_host, host_of, is_for_samples, rows  # noqa: F401
from test_shares import small_disk  # noqa: F401
from test_store_passes import HOSTS, PEERS, RELAY, is_from, job  # noqa: F401

pytestmark = pytest.mark.root

# On a busy machine, a probe may be too late for its machine to become an automatic sender.
with_four_senders = pytest.mark.parametrize("senders", [4, pytest.param("auto", marks=pytest.mark.slow)])


@pytest.fixture
def stored(job):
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
    # The damage comes through another mount, and last, so that the sender cannot mend it in between.
    (writable := stored.site.folder / "writable").mkdir()
    subprocess.run(["mount", "--bind", staging, writable], check=True)
    try:
        remount = ["mount", "-o", "remount,bind,ro", staging]
        wait_until(lambda: subprocess.run(remount).returncode == 0, "nothing is being written there")
        with next(writable.rglob("*.mirror")).open("r+b") as mirror:
            mirror.seek(5000)
            mirror.write(bytes(900_000))
    finally:
        subprocess.run(["umount", "--lazy", writable], check=True)
    stored.train(1, 2, 3)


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


@with_four_senders
def test_senders_divide_the_check_of_a_corpus_that_was_indexed_before_its_upload(stored, tmp_path, senders):
    stored.use_shards("tar", [2] * 12)
    output_of("index", tmp_path / "shards", "--manifest", tmp_path / "manifest")
    stored.launch("--senders", senders, "--manifest", tmp_path / "manifest", slices=12)
    stored.train(0)
    finish(stored.machines)
    # The check's pass leaves the mirrors that the first epoch is sent from.
    assert stored.store.bytes <= 1.5 * stored.bytes


@with_four_senders
def test_senders_that_share_a_staging_folder_stage_side_by_side(rows, senders):
    def hold_until_all_read(request):
        if is_for_samples(request):
            readers.add(host_of(request))
            if readers == set(HOSTS):
                are_all_reading.set()
            are_all_reading.wait(PATIENCE_S)

    flags, readers, are_all_reading = rows.manifest(), set(), threading.Event()
    rows.store.answer = hold_until_all_read
    rows.launch("--senders", senders, *flags, "--staging", rows.site.folder / "shared", **ROOMY)
    wait_until(are_all_reading.is_set, "all read before any has an answer")
    rows.train(0)
    assert all(have_senders(rows.machines))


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


@with_four_senders
def test_sources_of_one_file_each_are_divided_among_the_senders(rows, senders):
    rows.corpus = None
    rows.objects.clear()
    rows.objects |= {f"s{it}/a.jsonl": SHARD_OF["jsonl"](random_rows(it, 1)) for it in range(8)}
    sources = [word for it in range(8) for word in ("--source", f"s{it}=s3://bucket/s{it}")]
    read = count_bytes_by_host(rows.store)
    rows.launch("--senders", senders, *sources, "--readers", 8, **ROOMY)
    await_commands(rows.machines)
    assert read.total() >= sum(map(len, rows.objects.values()))
    assert max(read.values()) <= read.total() / 2, read
    for host in HOSTS:
        assert len(list(rows.site.folder.glob(f"{host}/cache/reshuffle/staged/*/*.samples"))) == 2


@pytest.mark.slow
def test_one_compressed_shard_that_only_all_disks_together_can_hold_is_read_once(stored):
    stored.use_shards("jsonl.zst", [64])
    stored.launch("--senders", 4, *RELAY)
    with bug_shows(RigError, saying="staged copies take"):
        stored.train(0, 1)
    stored.assert_read_once()


@pytest.mark.slow
def test_senders_with_unequal_disks_that_together_have_room_read_the_store_once(stored):
    stored.mount(stored.site.folder / "d", 3.4 * stored.slice_bytes)
    stored.launch("--senders", 4, *RELAY, slices=12)
    stored.train(0, 1, 2)
    with bug_shows():
        stored.assert_read_once()
