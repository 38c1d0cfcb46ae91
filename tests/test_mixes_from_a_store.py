"""One pass over a store in the short epochs of a mix reads it about once, in large ranges."""

import subprocess
from collections import Counter

import pytest

from cluster import wait_until
from counted_bucket import Port
from launches import finish
from test_mix_jobs import train
from test_shares import small_disk  # noqa: F401
from test_store_passes import MEGABYTES, PEERS, RELAY, ROW_BYTES, job  # noqa: F401

pytestmark = pytest.mark.root

SOURCES = ("--source", "a=s3://bucket/a", "--source", "b=s3://bucket/b")
MIXES = ("--readers", 8, "--epoch-samples", 128, "--mix", "a=3,b=1", "--mix", "a=1,b=2@4ep")


def divide_into_sources(job, *, has_a_manifest):  # noqa: F811
    """Returns the samples, and the flags for any manifest."""

    def under_a_source(key):
        number, rest = key.split(".", 1)
        return f"{'ab'[int(number) % 2]}/{int(number) // 2}.{rest}"

    for name in list(job.objects):
        job.objects[under_a_source(name)] = job.objects.pop(name)
    samples = {under_a_source(key): sample for key, sample in job.samples.items()}
    manifest = ["--manifest", job.site.folder / "manifest"] if has_a_manifest else []
    if manifest:
        subprocess.run(["reshuffle", "index", *SOURCES, "--no-staging", *manifest], check=True)
        job.store.clear()
    return samples, manifest


@pytest.mark.parametrize(("transport", "has_a_manifest"), [(PEERS, True), (PEERS, False), (RELAY, True)])
def test_short_epochs_read_the_store_once(job, transport, has_a_manifest):  # noqa: F811
    samples, manifest = divide_into_sources(job, has_a_manifest=has_a_manifest)
    asked = []
    job.store.answer = lambda request: asked.append(request.path)
    job.launch(*SOURCES, *MIXES, "--senders", 4, *transport, *manifest, slices=2.5)
    read = Counter(key for epoch in range(8) for key in train(job.machines, epoch, samples))
    finish(job.machines)
    assert len(read) > 0.95 * len(samples)
    assert job.store.bytes <= 1.05 * job.bytes
    # The other requests list each source, and look for lists of its files.
    assert sum(path.endswith(".tar") for path in asked) <= 0.3 * job.bytes / 1e6


@pytest.mark.parametrize("transport", [PEERS, RELAY], ids=["peers", "relay"])
def test_the_first_of_many_epochs_waits_for_no_mirror(job, transport):  # noqa: F811
    def is_for_a_shard(request):
        first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
        return last - first > 4 * ROW_BYTES

    samples, manifest = divide_into_sources(job, has_a_manifest=True)
    # Mirrors get on, so no sender gives them up, but they would take a quarter of an hour.
    port = Port(job.bytes / 900)
    job.store.pace = lambda request: port if is_for_a_shard(request) else None
    mix = "--readers", 8, "--epoch-samples", 16, "--mix", "a=1,b=1"
    job.launch(*SOURCES, *mix, "--senders", 2, *transport, *manifest)
    train(job.machines, 0, samples)
    port.bytes_per_second = float("inf")
    for epoch in range(1, 6):
        train(job.machines, epoch, samples)
    wait_until(lambda: len(job.mirrors()) > len(MEGABYTES) / 2, "senders have mirrors")
    finish(job.machines)
    # The seven epochs that were fetched may all have outrun the mirrors.
    assert job.store.bytes <= 1.01 * job.bytes + 7 * 16 * (ROW_BYTES + 512)
