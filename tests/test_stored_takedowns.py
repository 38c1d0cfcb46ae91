"""This version heeds each release's takedowns. If this fails, mend the code, and not the archive.

stored_takedowns.py made the archives, and says what is in them.
"""

import pytest

from stored_state import EPOCH, keys_of, moved_from, unpack
from stored_takedowns import ROWS, ROWS_DOWN, job_in
from test_takedown import visible


@pytest.fixture(params=["0.6.0"])
def saved(request, tmp_path):
    return unpack(f"{request.param}-takedowns", tmp_path)


def rows_left(renamed_shard):
    kept = {f"{renamed_shard}#{row}" for row in range(ROWS) if row not in ROWS_DOWN}
    return kept | {f"c.jsonl#{row}" for row in range(ROWS)}


@pytest.mark.parametrize("run", ["up", "new"])
def test_a_job_that_has_moved_to_a_link_lacks_the_rows_on_its_disks_and_on_new_ones(tmp_path, saved, run):
    with job_in(tmp_path, run, *moved_from(tmp_path / "up") * (run == "up")) as job:
        slices = keys_of(job.epoch(EPOCH))
    assert slices == saved["slices"]
    assert {key for keys in slices.values() for key in keys} == rows_left("b.jsonl")


def test_the_former_manifest_lacks_the_same_rows(tmp_path, saved):
    (tmp_path / "corpus/b.jsonl").rename(tmp_path / "corpus/a.jsonl")
    assert visible(tmp_path / "corpus", tmp_path / "kept" / saved["former"]) == rows_left("a.jsonl")
