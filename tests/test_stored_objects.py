"""Datasets and loaders that were pickled whole still load and read. Mend the code, and not the archive."""

import pickle

import pytest
import torch

from stored_objects import first_keys, job_in, make_objects
from stored_state import unpack


@pytest.mark.parametrize("version", ["0.4.0", "0.5.0", "0.6.0"])
def test_stored_objects_and_this_versions_give_the_same_keys(tmp_path, version):
    saved = unpack(f"{version}-objects", tmp_path)
    assert saved["begun"][0] == saved["new"][1]
    with job_in(tmp_path) as job:
        objects = torch.load(tmp_path / "objects.pt", weights_only=False)
        for it in objects.values():  # the job's folder has moved
            (it._dataset if it is objects["validation"] else it.dataset)._socket = str(job.socket("w0"))
        assert first_keys(objects) == saved
        assert first_keys(pickle.loads(pickle.dumps(make_objects(job.socket("w0"))))) == saved
