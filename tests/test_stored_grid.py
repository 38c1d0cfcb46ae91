"""This version resumes each release's job with readers. If this fails, mend the code, and not the archive.

stored_grid.py made the archives, and says what is in them.
"""

import pytest

from stored_grid import batches_of, job_in, loader_of, stream_of
from stored_state import EPOCH, keys_of, unpack

VERSIONS = ["0.3.0", "0.4.0", "0.5.0", "0.6.0"]


@pytest.fixture(params=VERSIONS)
def saved(request, tmp_path):
    return unpack(f"{request.param}-grid", tmp_path)


@pytest.fixture
def resumed(saved, tmp_path):
    with job_in(tmp_path) as job:
        yield job


def test_a_changed_mixture_goes_on_with_its_slices_and_its_disks(resumed, saved, tmp_path):
    assert resumed.status()["epoch"] == EPOCH
    for epoch, slices in enumerate(saved["slices"], EPOCH):
        parts = resumed.epoch(epoch)
        assert keys_of(parts) == slices
        samples = {
            key: sample for part in parts.values() for key, sample in zip(part.keys, part, strict=True)
        }
        added = {key for key in samples if key.startswith("news/")}
        assert len(added) > 0
        assert all(
            samples[key] == (tmp_path / "sources" / key).read_bytes() for key in samples.keys() - added
        )
        assert samples.keys().isdisjoint(saved["dropped"])


@pytest.mark.parametrize(("kind", "make"), [("stream", stream_of), ("loader", loader_of)])
def test_a_stored_checkpoint_goes_on_with_its_batches(resumed, saved, kind, make):
    resumed.epoch(saved[kind]["epoch"])
    loader = make(resumed)
    loader.load_state_dict(saved[kind]["state"])
    if kind == "loader":
        loader.set_epoch(loader.next_epoch)
    assert batches_of(loader, len(saved[kind]["next"])) == saved[kind]["next"]
