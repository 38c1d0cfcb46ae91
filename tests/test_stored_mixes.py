"""This version resumes each release's job with mixes. If this fails, mend the code, and not the archive.

stored_mixes.py made the archives, and says what is in them.
"""

import pytest

from stored_grid import batches_of, loader_of
from stored_mixes import BLOCKED, TAKEN_DOWN, job_in
from stored_state import EPOCH, keys_of, moved_from, unpack


@pytest.mark.parametrize("version", ["0.5.0", "0.6.0"])
@pytest.mark.parametrize("run", ["up", "new"])
def test_a_view_its_mixes_and_a_takedown_hold_on_the_stored_disks_and_on_new_ones(tmp_path, version, run):
    saved = unpack(f"{version}-mixes", tmp_path)
    with job_in(tmp_path, run, *moved_from(tmp_path / "up") * (run == "up")) as job:
        job.epoch(EPOCH)
        loader = loader_of(job)
        loader.load_state_dict(saved["loader"]["state"])
        loader.set_epoch(loader.next_epoch)
        assert batches_of(loader, 3) == saved["loader"]["next"]
        for epoch, slices in enumerate(saved["slices"], EPOCH):
            parts = job.epoch(epoch)
            assert keys_of(parts) == slices
            for part in parts.values():
                assert set(part.keys).isdisjoint(BLOCKED + TAKEN_DOWN)
                assert list(part) == [(tmp_path / "sources" / key).read_bytes() for key in part.keys]
