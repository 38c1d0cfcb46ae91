"""This version reads each release's change files whole. If this fails, mend the code, and not the archive.

stored_changes.py made the archives, and says what is in them.
"""

from pathlib import Path

import pytest

from stored_changes import job_in
from stored_state import EPOCH, keys_of, unpack


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
@pytest.mark.parametrize("run", ["up", "new"])
def test_a_job_has_its_stored_changes_on_its_own_machine_and_on_a_new_one(
    tmp_path: Path, version: str, run: str
) -> None:
    slices = unpack(f"{version}-changes", tmp_path)
    with job_in(tmp_path, run) as job:
        assert keys_of(job.epoch(EPOCH)) == slices
    assert len(list(tmp_path.glob("kept/job.change-*"))) == 3
