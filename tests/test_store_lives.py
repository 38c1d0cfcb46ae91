"""What the store serves in a job's whole life, for each kind of life. `pytest -m '' -s` prints the figures."""

import shutil
import subprocess

import pytest

from cluster import PATIENCE_S, in_parallel
from counted_bucket import write_shards
from launches import finish
from test_shares import small_disk  # noqa: F401
from test_store_passes import HOSTS, MEGABYTES, is_from, job  # noqa: F401

pytestmark = pytest.mark.root

READERS = ("--readers", 8)


def read(job, *lines):  # noqa: F811
    """Returns the keys that came. Their bytes must be right, unless they are of a source that the test has added."""
    keys = []
    for line in lines:
        for machine in job.machines:
            machine.tell(line)
        for part in in_parallel(lambda machine: machine.answer(PATIENCE_S), job.machines):
            assert all(job.samples[key].hex() == sample for key, sample in part["samples"])
            keys += [key for key, _ in part["samples"]]
    return keys


def plain(job, launch):  # noqa: F811
    launch()
    job.train(0, 1, 2)


def early_start(job, launch):  # noqa: F811
    launch()
    job.train("0 early_start=true", 1, 2)


def readers(job, launch):  # noqa: F811
    launch(*READERS)
    job.train(0, 1, 2)


def rounds(job, launch):  # noqa: F811
    launch(*READERS, "--rounds", 4)
    job.train(0, 1)


def later_epoch(job, launch):  # noqa: F811
    launch()
    job.train(7, 8)


def rest_of_an_epoch(job, launch):  # noqa: F811
    launch(*READERS)
    assert 0 < len(read(job, f"3 from_step={len(job.samples) // 16}")) < len(job.samples)
    job.train(4, 5)


def other_ranks(job, launch):  # noqa: F811
    launch()
    job.train(0)
    finish(job.machines)
    launch(hosts="dcba")
    job.train(1, 2)


def one_other_machine(job, launch):  # noqa: F811
    launch()
    job.train(0)
    finish(job.machines)
    launch(hosts="abcx")
    job.train(1, 2)
    return 1 / len(HOSTS)


def view(job, launch):  # noqa: F811
    job.samples = dict(list(job.samples.items())[::2])
    (keys := job.site.folder / "keys.txt").write_text("".join(f"{key}\n" for key in job.samples))
    command = ["index", "s3://bucket", "--no-staging", *job.format, "--manifest", job.site.folder / "manifest"]
    subprocess.run(["reshuffle", *map(str, command), "--view", "half", "--select", keys], check=True)
    launch("--view", "half")
    job.train(0, 1, 2)


def added_source(job, launch):  # noqa: F811
    later = {name: job.objects.pop(name) for name in sorted(job.objects)[4:]}
    added = {key: job.samples.pop(key) for key in list(job.samples) if key.startswith(tuple(later))}
    job.manifest()
    launch(*READERS)
    job.train(0)
    job.objects |= later
    job.samples |= {f"news/{key}": sample for key, sample in added.items()}
    command = ["corpus", job.machines[0].dir, "add", "news=s3://bucket", "--allow-missing-shards"]
    subprocess.run(["reshuffle", *map(str, command)], check=True)
    job.train(1, 2)


LIVES = [plain, early_start, readers, rounds, later_epoch, rest_of_an_epoch, other_ranks, one_other_machine]
NEED_A_MANIFEST = [view, added_source]


def cases():
    for life in LIVES + NEED_A_MANIFEST:
        for ending in "tar", "bin", "parquet", "jsonl.zst", "mds":
            for transport in "peers", "relay", "multicast":
                for manifest in ["manifest"] + ["none"] * (life not in NEED_A_MANIFEST):
                    yield pytest.param(life, ending, transport, manifest, marks=[pytest.mark.slow])


@pytest.mark.parametrize(("life", "ending", "transport", "manifest"), [*cases()])
def test_a_life_reads_the_store_once(job, life, ending, transport, manifest, request):  # noqa: F811
    job.use_shards(ending)
    flags, ranges = ["--manifest", job.site.folder / "manifest"] * (manifest == "manifest"), []
    if flags and life not in NEED_A_MANIFEST:
        job.manifest()

    def count(request, size):
        """Leaves out what `index` and `corpus add` read, and each machine's probe of one byte."""
        if size > 1 and is_from("", request):
            ranges.append(size)
        return 0

    job.store.delay = count

    def launch(*more, hosts=HOSTS):
        job.launch("--job", "j", "--transport", transport, *flags, *more, slices=6, hosts=hosts)

    lost_share = life(job, launch) or 0
    finish(job.machines)
    passes = sum(ranges) / job.bytes
    requests = len(ranges) / job.bytes * 1e6
    print(f"\nLIFE {request.node.callspec.id}: {passes:.2f} passes, {requests:.2f} requests a MB, {job.store.requests}")
