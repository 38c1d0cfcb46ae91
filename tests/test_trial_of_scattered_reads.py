"""Prints what the store serves under the settings of a trial: `pytest -m '' -rP`."""

import subprocess
import time

import pytest

import test_store_lives as lives
from counted_bucket import Port
from launches import finish
from test_shares import small_disk  # noqa: F401
from test_store_passes import HOSTS, MEGABYTES, job  # noqa: F401

pytestmark = [pytest.mark.root, pytest.mark.slow]


def measure(job, life, has_a_manifest, scale, has_room=True):  # noqa: F811
    job.use_shards("tar", MEGABYTES * scale)
    for host in HOSTS * (not has_room):
        job.mount(job.site.folder / host / "cache", 0.1 * job.slice_bytes)
    flags, ranges = ["--manifest", job.site.folder / "manifest"] * has_a_manifest, []
    if has_a_manifest and life not in lives.MAKE_A_MANIFEST:
        job.manifest()

    def count(request, size):
        ranges.extend([size] * (size > 1 and lives.is_from("", request)))
        return 1 if size > 500_000 and life is replaced else 0

    def launch(*more, hosts=HOSTS):
        job.launch("--job", "j", *flags, *more, slices=6, hosts=hosts)

    job.store.delay = count
    life(job, launch)
    finish(job.machines)
    print(f"COST {sum(ranges) / job.bytes:.2f} passes, {len(ranges) / job.bytes * 1e6:.2f} a MB")


def replaced(job, launch):  # noqa: F811
    launch()
    job.train(0)
    finish(job.machines)
    launch(hosts="abxd")
    job.train(1, 2)


@pytest.mark.parametrize("setting", ["NONE=0", "GAP=262144", "GAP=4194304", "MIRROR=1", "MIRROR=2"])
@pytest.mark.parametrize("has_a_manifest", [False, True])
def test_replaced(job, monkeypatch, has_a_manifest, setting):  # noqa: F811
    monkeypatch.setenv(*f"TRIAL_{setting}".split("="))
    measure(job, replaced, has_a_manifest, 1)


@pytest.mark.parametrize("gap", [None, 0, 32 << 10, 256 << 10, 4 << 20])
@pytest.mark.parametrize("life", [lives.rest_of_an_epoch, lives.added_source, lives.short_epochs])
def test_no_room(job, monkeypatch, life, gap):  # noqa: F811
    monkeypatch.setenv("TRIAL_GAP", str(gap))
    measure(job, life, True, 1, has_room=False)


@pytest.mark.parametrize("gap", [None, 256 << 10])
def test_no_room_for_a_larger_corpus(job, monkeypatch, gap):  # noqa: F811
    monkeypatch.setenv("TRIAL_GAP", str(gap))
    measure(job, lives.rest_of_an_epoch, True, 4, has_room=False)


@pytest.mark.parametrize("budget", [(16, 64), (32, 128), (10**9, 10**9)])
@pytest.mark.parametrize("epochs_a_pass", [50, 20])
def test_mix(job, monkeypatch, budget, epochs_a_pass):  # noqa: F811
    """The store needs 16 s for a pass. Single samples do not queue behind the mirrors."""
    monkeypatch.setenv("TRIAL_EARLY", str(budget[0]))
    monkeypatch.setenv("TRIAL_ARRIVALS", str(budget[1]))
    job.use_shards("tar")
    job.corpus, job.format = None, ("--source", "all=s3://bucket")
    job.samples = {f"all/{key}": sample for key, sample in job.samples.items()}
    manifest, port, ends = ("--manifest", job.site.folder / "manifest"), Port(job.bytes / 16), []
    subprocess.run(["reshuffle", "index", "--no-staging", *job.format, *manifest], check=True)
    job.store.clear()
    job.store.pace = lambda request: (
        port
        if int(request.headers["Range"].split("-")[1]) - int(request.headers["Range"][6:].split("-")[0])
        > 100_000
        else None
    )
    began, length = time.time(), len(job.samples) // epochs_a_pass // 8 * 8
    job.launch("--job", "j", *manifest, *lives.READERS, "--epoch-samples", length, "--mix", "all=1")
    for epoch in range(8):
        lives.read(job, epoch)
        ends.append(round(time.time() - began, 1))
    finish(job.machines)
    print(
        f"COST {job.store.bytes / job.bytes:.3f} passes, {job.store.requests / job.bytes * 1e6:.1f} a MB, {ends}"
    )
