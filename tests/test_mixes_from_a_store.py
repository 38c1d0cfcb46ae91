"""One pass over a store in the short epochs of a mix reads it about once, in large ranges."""

import subprocess
from collections import Counter

import pytest

from launches import finish
from test_mix_jobs import train
from test_shares import small_disk  # noqa: F401
from test_store_passes import PEERS, RELAY, job  # noqa: F401

pytestmark = pytest.mark.root

SOURCES = ("--source", "a=s3://bucket/a", "--source", "b=s3://bucket/b")
MIXES = ("--readers", 8, "--epoch-samples", 128, "--mix", "a=3,b=1", "--mix", "a=1,b=2@4ep")


@pytest.mark.parametrize(("transport", "has_a_manifest"), [(PEERS, True), (PEERS, False), (RELAY, True)])
def test_short_epochs_read_the_store_once(job, transport, has_a_manifest):  # noqa: F811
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
    asked = []
    job.store.answer = lambda request: asked.append(request.path)
    job.launch(*SOURCES, *MIXES, "--senders", 4, *transport, *manifest, slices=2.5)
    read = Counter(key for epoch in range(8) for key in train(job.machines, epoch, samples))
    finish(job.machines)
    assert len(read) > 0.95 * len(samples)
    assert job.store.bytes <= 1.05 * job.bytes
    # The other requests list each source, and look for lists of its files.
    assert sum(path.endswith(".tar") for path in asked) <= 0.3 * job.bytes / 1e6
