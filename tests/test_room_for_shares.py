"""Under `--senders auto` a machine takes a share only if that fits beside its worker."""

import pyarrow as pa
import pytest

import test_mix_jobs
from cluster import wait_until
from counted_bucket import SHARD_OF, counted_bucket, random_rows
from launches import assert_refused_by_all, finish, train
from test_automatic_senders import AUTO, have_senders
from test_shares import small_disk  # noqa: F401
from test_store_passes import HOSTS, PEERS, RELAY, Job, job  # noqa: F401

pytestmark = pytest.mark.root

ONLY_THE_HEAD = [True, False, False, False]


class RowJob(Job):
    """Eight shards of lines, which senders must stage."""

    def __init__(self, site, mount, store, objects):
        self.site, self.mount, self.store, self.objects, self.samples = site, mount, store, objects, {}
        self.slice_bytes = 4e6

    def write(self, ending="jsonl.zst", repeats=1):
        """Rows that come several times shrink in a shard, but not in its staged copy."""
        for number in range(8):
            lines = SHARD_OF["jsonl"](random_rows(number, 2 / repeats) * repeats)
            self.objects[f"{number}.{ending}"] = pa.compress(lines, "zstd", asbytes=True)
            self.samples |= {f"{number}.{ending}#{at}": it for at, it in enumerate(lines.split(b"\n"))}
        self.bytes = sum(map(len, self.objects.values()))


@pytest.fixture
def rows(site, small_disk, monkeypatch):  # noqa: F811
    objects = {}
    with counted_bucket(monkeypatch, objects) as store:
        yield RowJob(site, small_disk, store, objects)


def give_disks(job, *slices):  # noqa: F811
    for host, size in zip(HOSTS, slices, strict=True):
        job.mount(job.site.folder / host, size * job.slice_bytes)


def give_homes(job, *slices):  # noqa: F811
    for host, size in zip(HOSTS, slices, strict=True):
        job.mount(job.site.folder / host / "cache", size * job.slice_bytes)


def staged_bytes(job, host):  # noqa: F811
    return sum(it.stat().st_size for it in job.site.folder.glob(f"{host}/cache/reshuffle/staged/*/*.samples"))


@pytest.mark.parametrize("has_a_manifest", [False, True])
def test_no_staged_share_takes_the_workers_room(rows, has_a_manifest):
    rows.write()
    give_disks(rows, 30, 1.75, 1.75, 30)
    rows.launch(*AUTO, *(rows.manifest() if has_a_manifest else ()))
    rows.train(0, 1)
    assert have_senders(rows.machines) == [True, False, False, True]
    assert "has no room for a share" in rows.machines[1].log.read_text()
    assert rows.store.bytes <= 1.05 * rows.bytes


def test_a_mix_leaves_room_for_shares_before_it_is_indexed(rows):
    rows.write()
    rows.objects |= {f"a/{name}": rows.objects.pop(name) for name in list(rows.objects)}
    rows.corpus, mix = "", ("--readers", 4, "--epoch-samples", 4, "--mix", "a=1")
    give_disks(rows, 30, 4, 4, 4)
    rows.launch(*AUTO, "--source", "a=s3://bucket/a", *mix)
    test_mix_jobs.train(rows.machines, 0, {f"a/{key}": it for key, it in rows.samples.items()})
    assert all(have_senders(rows.machines))


def test_shares_that_prove_larger_than_their_files_are_given_back(rows):
    rows.write(repeats=8)
    give_disks(rows, 30, 1.9, 1.9, 1.9)
    rows.launch(*AUTO)
    rows.train(0, 1)
    assert have_senders(rows.machines) == ONLY_THE_HEAD
    assert "the staged shares have proved too large" in rows.machines[1].log.read_text()
    assert staged_bytes(rows, "b") == 0


def test_no_staged_share_takes_an_evictions_room(rows):
    rows.write()
    give_disks(rows, 30, 2.4, 2.4, 2.4)
    rows.launch(*AUTO, *rows.manifest(), "--machines", "3:4", "--evict-after", "5s")
    rows.train(0)
    *others, lost = rows.machines
    lost.cut_power()
    wait_until(lambda: others[0].status()["members"] == ["w0", "w1", "w2"], "it is evicted")
    train(others, 1, rows.samples)
    finish(others)


def test_small_homes_do_not_have_rows_read_again(rows):
    rows.write()
    give_homes(rows, 30, 0.3, 0.3, 0.3)
    rows.launch(*AUTO)
    rows.train(0)
    assert rows.store.bytes <= 1.05 * rows.bytes


@pytest.mark.parametrize(("transport", "has_a_manifest"), [(PEERS, False), (RELAY, True)])
def test_small_homes_leave_the_mirrors_to_the_head(job, transport, has_a_manifest):  # noqa: F811
    give_homes(job, 6, 0.1, 0.1, 0.1)
    job.launch(*AUTO, *transport, *(job.manifest() if has_a_manifest else ()))
    job.train(0, 1)
    assert have_senders(job.machines) == ONLY_THE_HEAD
    assert job.store.bytes <= 1.05 * job.bytes
    assert job.store.requests < 40


def test_plain_shards_need_no_room_with_a_manifest_under_peers(job):  # noqa: F811
    give_homes(job, 6, 0.1, 0.1, 0.1)
    job.launch(*AUTO, *PEERS, *job.manifest())
    job.train(0)
    assert all(have_senders(job.machines))
    assert job.store.bytes <= 1.05 * job.bytes


@pytest.mark.parametrize("kind", ["job", "rows"])
def test_equal_machines_with_under_five_slices_all_get_shares(request, kind):
    equal = request.getfixturevalue(kind)
    if kind == "rows":
        equal.write()
    equal.launch(*AUTO)
    equal.train(0)
    assert all(have_senders(equal.machines))
    assert equal.store.bytes <= 1.05 * equal.bytes


@pytest.mark.parametrize(("senders", "slices"), [("auto", 1.75), (1, 4.6)])
def test_staged_rows_that_leave_no_room_for_a_slice_are_refused(rows, senders, slices):
    rows.write()
    rows.launch("--senders", senders, slices=slices)
    assert_refused_by_all(rows.machines, "give a --staging on another disk")
