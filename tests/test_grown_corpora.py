"""A job that has begun goes on, and takes additions, though its place has grown or fails a check."""

import hashlib
import shutil

import pytest

from cluster import RigError, set_flag
from open_bugs import bug_shows
from recipes import command, refusal
from stored_manifests import STORED
from test_additions import samples
from test_corpus_changes import change
from test_corpus_lists import write
from test_described_shards import shard
from web_store import serving

pytestmark = pytest.mark.usefixtures("folder")

# What 0.3.0 indexed as stored/0.3.0-copies.manifest, with `--validation val`.
WITH_COPIES = (
    {"t.tar": shard("t")}
    | dict.fromkeys(["val/a.tar", "val/a (1).tar"], shard("a"))
    | {f"val/b-{it}.tar": shard(it) for it in ("0-of-1", "0-of-2", "1-of-2")}
)


def shards(*numbers):
    return {f"shard-{it:04}.tar": shard(f"{it}-") for it in numbers}


def test_only_the_new_shards_of_an_addition_are_held_to_their_checksums(up, folder):
    def write_sums(of_the_new):
        write(folder, {"SHA256SUMS": f"{'0' * 64}  shard-0000.tar\n{of_the_new}  shard-0001.tar\n".encode()})

    write(folder, shards(0) | {"SHA256SUMS": b""})
    job = up(1, "--readers", 2, "--source", f"web={folder}", "--exclude", "SHA256SUMS")
    job.epoch(0)
    write(folder, shards(1))
    write_sums("0" * 64)
    assert "shard-0001.tar does not have" in refusal("corpus", job.run, "add", f"web={folder}")
    write_sums(hashlib.sha256(shard("1-")).hexdigest())
    assert len(samples(job, change(job, "add", f"web={folder}"))) == 16


def test_only_a_gap_after_the_jobs_own_shards_stops_an_addition(up, folder):
    write(folder, shards(0, 1, 3, 4))
    job = up(1, "--readers", 2, "--source", f"web={folder}", "--allow-missing-shards")
    job.epoch(0)
    write(folder, shards(6))
    assert "shard-0005.tar is missing" in refusal("corpus", job.run, "add", f"web={folder}")
    write(folder, shards(5))
    assert len(samples(job, change(job, "add", f"web={folder}"))) == 48


@pytest.mark.parametrize("own", [range(6, 12), (0, 1, 10, 11)], ids=["below", "between"])
def test_a_gap_among_new_shards_with_lower_numbers_stops_an_addition(up, folder, own):
    write(folder, shards(*own))
    job = up(1, "--readers", 2, "--source", f"web={folder}", "--allow-missing-shards")
    job.epoch(0)
    write(folder, shards(*set(range(12)) - {*own, 3, 5}))
    for late in 3, 5:
        assert f"shard-000{late}.tar is missing" in refusal("corpus", job.run, "add", f"web={folder}")
        write(folder, shards(late))
    assert len(samples(job, change(job, "add", f"web={folder}"))) == 96


@pytest.mark.parametrize("without", [0, 2], ids=["the job's first", "the first new one"])
def test_a_new_shard_in_a_range_is_held_to_its_checksum_though_another_has_none(up, folder, without):
    def write_sum(number, data):
        write(folder, {f"shard-{number:04}.tar.sha256": hashlib.sha256(data).hexdigest().encode()})

    write(folder, shards(*range(4)))
    for number in {0, 1, 2} - {without}:
        write_sum(number, shard(f"{number}-"))
    write_sum(3, b"other bytes")
    with serving(folder) as server:
        job = up(1, "--readers", 2, "--source", f"web={server.url}/shard-{{0000..0001}}.tar")
        job.epoch(0)
        write_sum(1, b"stale bytes")
        more = f"more={server.url}/shard-{{0000..0003}}.tar"
        assert "shard-0003.tar does not have" in refusal("corpus", job.run, "add", more)
        write_sum(3, shard("3-"))
        assert len(samples(job, change(job, "add", more))) == 32


def test_a_shard_that_fills_part_of_the_jobs_own_gap_is_added(up, folder):
    write(folder, shards(0, 1, 4, 5))
    job = up(1, "--readers", 2, "--source", f"web={folder}", "--allow-missing-shards")
    job.epoch(0)
    write(folder, shards(2))
    added = command("corpus", job.run, "add", f"web={folder}")
    with bug_shows():
        assert added.returncode == 0, added.stderr


def test_a_sender_with_no_manifest_serves_a_corpus_that_has_grown_by_an_addition(up, folder, tmp_path):
    write(folder, shards(0, 1))
    job = up(2, "--readers", 2, "--source", f"web={folder}")
    job.epoch(0)
    write(folder, shards(2))
    job.kill("s0")
    first = change(job, "add", f"web={folder}")
    set_flag(job, "s0", "--manifest", manifest := tmp_path / "own.manifest")
    job.nodes["s0"]["argv"][:0] = ["env", f"XDG_CACHE_HOME={tmp_path}/blank"]
    job.restart("s0")
    assert len(samples(job, first + 5)) == 24
    assert manifest.exists()


def splits(train, val=()):
    parts = {"train": list(shards(*train)), "val": list(shards(*val))}
    return {".nv-meta/split.yaml": {"split_parts": parts}}


def test_only_the_new_shards_of_an_addition_are_held_to_a_list_of_splits(up, folder):
    write(folder, shards(0, 1, 2))
    job = up(1, "--readers", 2, "--source", f"web={folder}")
    job.epoch(0)
    write(folder, shards(3) | splits(train=[0], val=[1, 3]))
    assert "shard-0003.tar is held out" in refusal("corpus", job.run, "add", f"web={folder}")
    write(folder, splits(train=[0, 3], val=[1]))
    assert len(samples(job, change(job, "add", f"web={folder}"))) == 32


@pytest.mark.parametrize("name", ["web", "more"])
def test_an_addition_leaves_out_the_jobs_validation_shard_that_a_list_holds_out(up, folder, name):
    write(folder, shards(0, 1) | splits(train=[0], val=[1]))
    job = up(1, "--readers", 2, "--source", f"web={folder}", "--validation", "shard-0001.tar")
    job.epoch(0)
    write(folder, shards(2) | splits(train=[0, 2], val=[1]))
    assert len(samples(job, change(job, "add", f"{name}={folder}"))) == 16


@pytest.mark.parametrize(("new", "words"), [("a (2).tar", "is a copy of"), ("b-0-of-3.tar", "another set")])
def test_only_a_new_copy_stops_an_addition_to_a_job_of_0_3_0(up, folder, tmp_path, new, words):
    write(folder, WITH_COPIES)
    manifest = shutil.copy(STORED / "0.3.0-copies.manifest", tmp_path)
    job = up(1, "--readers", 2, "--manifest", manifest, "--validation", "val", corpus=folder)
    job.epoch(0)
    write(folder, {f"val/{new}": shard("a")})
    assert words in refusal("corpus", job.run, "add", f"more={folder}")
    (folder / "val" / new).unlink()
    write(folder, {"c.tar": shard("c")})
    assert len(samples(job, change(job, "add", f"more={folder}"))) == 16


def test_a_listed_shard_that_the_job_began_without_stops_no_addition(up, folder):
    write(folder, shards(0, 2) | splits(train=range(3)))
    job = up(1, "--readers", 2, "--source", f"web={folder}", "--allow-missing-shards")
    job.epoch(0)
    write(folder, shards(3) | splits(train=range(5)))
    assert "shard-0004.tar is missing" in refusal("corpus", job.run, "add", f"web={folder}")
    write(folder, shards(4))
    assert len(samples(job, change(job, "add", f"web={folder}"))) == 32


def test_an_unnumbered_shard_that_the_job_began_without_stops_no_addition(up, folder):
    def listing(*names):
        return {".nv-meta/split.yaml": {"split_parts": {"train": [f"{it}.tar" for it in names]}}}

    write(folder, {"a.tar": shard("a")} | listing("a", "b"))
    job = up(1, "--readers", 2, "--source", f"web={folder}", "--allow-missing-shards")
    job.epoch(0)
    write(folder, {"c.tar": shard("c")} | listing("a", "b", "c"))
    added = command("corpus", job.run, "add", f"web={folder}")
    with bug_shows(saying="b.tar is missing"):
        assert added.returncode == 0, added.stderr


def test_up_resumes_a_job_of_0_3_0_that_fails_a_new_check_on_new_disks(up, folder, tmp_path):
    write(folder, {"t.tar": shard("t"), "val/a.tar": shard("a")})
    command("index", folder, "--validation", "val").check_returncode()
    (cached,) = tmp_path.glob("cache/**/*.manifest")
    shutil.copy(STORED / "0.3.0-copies.manifest", cached)
    write(folder, WITH_COPIES)
    with bug_shows(RigError, saying="another set of shards"):
        job = up(1, "--job", "j", "--validation", "val", corpus=folder)
    assert len(samples(job, 1)) == 8
