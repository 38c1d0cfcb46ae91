"""A job that has begun goes on, and takes additions, though its place has grown or fails a check."""

import hashlib

import pytest

from cluster import set_flag
from recipes import refusal
from test_additions import samples
from test_corpus_changes import change
from test_corpus_lists import write
from test_described_shards import shard

pytestmark = pytest.mark.usefixtures("folder")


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
