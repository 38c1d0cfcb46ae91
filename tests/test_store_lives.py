"""What the store serves in each kind of a job's life. `pytest -m '' -rP` prints the figures."""

import subprocess

import pytest

from cluster import PATIENCE_S, in_parallel
from launches import finish
from open_bugs import bug_shows
from test_shares import small_disk  # noqa: F401
from test_store_passes import HOSTS, is_from, job  # noqa: F401

pytestmark = pytest.mark.root

READERS = ("--readers", 8)


def read(job, *lines):  # noqa: F811
    """Returns the keys that came. Their bytes must be right."""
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


def view(job, launch):  # noqa: F811
    job.samples = dict(list(job.samples.items())[::2])
    (keys := job.site.folder / "keys.txt").write_text("".join(f"{key}\n" for key in job.samples))
    command = [
        "index",
        "s3://bucket",
        "--no-staging",
        *job.format,
        "--manifest",
        job.site.folder / "manifest",
    ]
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


def short_epochs(job, launch):  # noqa: F811
    """One pass over the corpus takes eight."""
    job.corpus, job.format = None, ("--source", "all=s3://bucket", *job.format)
    job.samples = {f"all/{key}": sample for key, sample in job.samples.items()}
    if (manifest := job.site.folder / "manifest").exists():
        manifest.unlink()
        command = ["index", "--no-staging", *job.format, "--manifest", manifest]
        subprocess.run(["reshuffle", *map(str, command)], check=True)
    launch(*READERS, "--epoch-samples", len(job.samples) // 64 * 8, "--mix", "all=1")
    assert len(set(read(job, *range(9)))) == len(job.samples)


def cost_of(job, life, ending, transport, has_a_manifest, slices=6):  # noqa: F811
    """The passes over the store, and the requests a MB."""
    job.use_shards(ending)
    flags, ranges = ["--manifest", job.site.folder / "manifest"] * has_a_manifest, []
    if has_a_manifest and life not in MAKE_A_MANIFEST:
        job.manifest()

    def count(request, size):
        """Leaves out listings, what `index` and `corpus add` read, and each machine's probe of one byte."""
        if size == 1 or not is_from("", request):
            return 0
        ranges.append(size)
        # Trainers then ask while most shards are only in the store.
        return 1 if size > 500_000 else 0

    def launch(*more, hosts=HOSTS):
        job.launch("--job", "j", "--transport", transport, *flags, *more, slices=slices, hosts=hosts)

    job.store.delay = count
    life(job, launch)
    finish(job.machines)
    passes, requests = sum(ranges) / job.bytes, len(ranges) / job.bytes * 1e6
    print(f"LIFE {life.__name__} {ending} {transport} {has_a_manifest} {slices}: {passes:.2f} {requests:.2f}")
    return passes, requests


LIVES = [plain, early_start, readers, rounds, later_epoch, rest_of_an_epoch, short_epochs, other_ranks]
MAKE_A_MANIFEST = [view, added_source]
CASES = [
    *((life, "tar", it, has) for life in LIVES for it in ("peers", "relay") for has in (True, False)),
    *((life, "tar", it, True) for life in MAKE_A_MANIFEST for it in ("peers", "relay")),
    *((life, "tar", "multicast", True) for life in (plain, early_start, rest_of_an_epoch, added_source)),
    *(
        (life, it, "peers", True)
        for life in (rest_of_an_epoch, short_epochs)
        for it in ("bin", "mds", "parquet")
    ),
    *((plain, it, "relay", False) for it in ("bin", "mds", "parquet", "jsonl.zst")),
    *((added_source, it, "peers", True) for it in ("bin", "parquet")),
]


def depends_on_timing(life, _ending, _transport, has_a_manifest):
    """What trainers read during the pass comes on top of it, one sample at a time."""
    return life is early_start and has_a_manifest


@pytest.mark.parametrize(
    ("life", "ending", "transport", "has_a_manifest"),
    [pytest.param(*case, marks=[pytest.mark.slow] * depends_on_timing(*case)) for case in CASES],
)
def test_a_life_reads_the_store_once(job, life, ending, transport, has_a_manifest):  # noqa: F811
    passes, requests = cost_of(job, life, ending, transport, has_a_manifest)
    if depends_on_timing(life, ending, transport, has_a_manifest):
        assert passes <= 1.2
    else:
        assert passes <= 1.05
        assert requests <= 0.3


@pytest.mark.parametrize("life", [plain, later_epoch, view])
def test_so_it_does_under_peers_with_no_room_for_mirrors(job, life):  # noqa: F811
    passes, requests = cost_of(
        job, life, "tar", "peers", has_a_manifest=True, slices=1.8 if life is view else 3.4
    )
    assert passes <= 1.05
    assert requests <= 0.3


@pytest.mark.parametrize("life", [rest_of_an_epoch, added_source, short_epochs])
def test_scattered_samples_are_read_in_ranges_with_no_room_for_mirrors(job, life):  # noqa: F811
    for host in HOSTS:
        job.mount(job.site.folder / host / "cache", 0.1 * job.slice_bytes)
    _, requests = cost_of(job, life, "tar", "peers", has_a_manifest=True)
    with bug_shows():
        assert requests <= 0.3
