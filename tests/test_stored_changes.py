"""This version reads each release's change files whole. If this fails, mend the code, and not the archive.

stored_changes.py made the archives, and says what is in them.
"""

from contextlib import closing
from pathlib import Path

import pytest

from cluster import Nodes, run_reshuffle
from stored_changes import job_in
from stored_state import EPOCH, keys_of, moved_from, unpack
from test_confirmed_changes import await_no_manifest


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0", "0.5.0", "0.6.0"])
@pytest.mark.parametrize("run", ["up", "new"])
def test_a_job_has_its_stored_changes_on_its_own_machine_and_on_a_new_one(
    tmp_path: Path, version: str, run: str
) -> None:
    slices = unpack(f"{version}-changes", tmp_path)
    with job_in(tmp_path, run, *moved_from(tmp_path / "up") * (run == "up")) as job:
        assert keys_of(job.epoch(EPOCH)) == slices
    assert len(list(tmp_path.glob("kept/job.change-*"))) == 3


def fate_of_a_drop(folder: Path, manifest: str) -> str:
    """Replaces the master of 0.3.0's job by hand, with that `--manifest` at first."""
    unpack("0.3.0-changes", folder)
    (folder / "keys").write_text(gone := "class0/0.bin")
    with closing(Nodes(folder)) as nodes:
        job, corpus = ["--job", "pinned"], ["--corpus", folder / "corpus", "--manifest"]
        settings = ["--dir", "m0", "--listen", nodes.address, "--workers", 2, "--readers", 4]
        if manifest != "kept/job":
            nodes.start("master", "m0", *job, *settings, *corpus, folder / manifest)
            await_no_manifest(nodes)
        nodes.start("master", "m0", *job, *settings, *corpus, folder / "kept/job")
        job += ["--master", nodes.address]
        nodes.start("sender", "s0", *job, *corpus, folder / "kept/job")
        nodes.start("relay", "r0", *job)
        for name in "w0", "w1":
            nodes.start("worker", name, *job, "--dir", (folder / "up/workers" / name).rename(folder / name))
        nodes.epoch(EPOCH + 1)
        if run_reshuffle("corpus", nodes.address, "drop", "--keys", folder / "keys").returncode:
            return "unconfirmed"
    with job_in(folder, "new") as requeued:
        has_returned = any(gone in keys for keys in keys_of(requeued.epoch(EPOCH + 3)).values())
    return "lost" if has_returned else "kept"


def test_a_drop_holds_if_the_upgrade_replaces_the_master(tmp_path: Path) -> None:
    assert fate_of_a_drop(tmp_path, "kept/job") == "kept"


def test_a_drop_holds_though_the_first_upgraded_master_has_a_mistyped_manifest(tmp_path: Path) -> None:
    assert fate_of_a_drop(tmp_path, "mistyped/job") == "kept"
