"""This version resumes what each earlier one left. If one of these fails, mend the code, and not the archive.

stored_state.py made the archives, and says what is in them.
"""

import re
import shutil
import subprocess

import pytest

from as_saved import only_as_saved
from cluster import Cluster, assert_whole, status_at
from launches import assert_refused_by_all, finish, train
from stored_state import BATCH, EPOCH, MACHINES, WORKERS, dataset_of, keys_of, keys_on, loader_of, unpack

VERSIONS = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"]


@pytest.fixture(params=VERSIONS)
def saved(request, tmp_path):
    return unpack(request.param, tmp_path)


@pytest.fixture
def corpus(saved, tmp_path):
    folder = tmp_path / "corpus"
    return {str(file.relative_to(folder)): file.read_bytes() for file in folder.glob("*/*")}


@pytest.fixture
def resumed(saved, tmp_path):
    with Cluster(tmp_path / "corpus", tmp_path / "up", WORKERS, "--seed", 7) as cluster:
        yield cluster


def test_up_goes_on_from_its_stored_folder(resumed, saved, corpus):
    assert resumed.status()["epoch"] == EPOCH
    parts = resumed.epoch(EPOCH)
    assert keys_of(parts) == saved["up"]["slices"]
    assert_whole(parts, corpus)
    assert_whole(resumed.epoch(EPOCH + 1), corpus)
    assert [figures["epoch"] for figures in resumed.status()["epochs"]] == list(range(EPOCH + 2))


def test_stored_checkpoints_resume_at_their_sample(resumed, saved):
    saved = saved["up"]
    dataset = dataset_of(resumed, "w0")
    dataset.load_state_dict(saved["dataset"])
    dataset.set_epoch(EPOCH)
    assert [dataset[at] for at in range(len(dataset))] == saved["slices"]["w0"][BATCH:]

    loader = loader_of(resumed, "w1")
    loader.load_state_dict(saved["loader"])
    loader.set_epoch(loader.next_epoch)
    assert [key for batch in loader for key in batch] == saved["slices"]["w1"][BATCH:]

    survivors = sorted(saved["rest"])
    resumed.command("members", "remove", *(set(resumed.workers) - set(survivors)))
    # Each release made this text from bare names, so it names no epoch.
    rest = only_as_saved(resumed.epoch, EPOCH, survivors, members=survivors, checkpoint=saved["checkpoint"])
    assert keys_of(rest) == saved["rest"]


def test_run_goes_on_from_its_stored_disks(site, saved, corpus):
    # With no sender, the samples can only come from the disks.
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=site.folder, check=True)
    machines = site.launch(MACHINES, "--senders", 0, "--manifest", "manifest")
    assert keys_on(machines, EPOCH) == saved["run"]
    train(machines, EPOCH, corpus)
    finish(machines)
    # A worker can do without its header, but would forget its copy of the job record.
    for log in (machine.dir / f"run-0/logs/w{rank}.log" for rank, machine in enumerate(machines)):
        assert re.search(r"origin: Own, kept: \d+, dropped: 0", log.read_text())

    machines = site.launch(MACHINES, "--moved-from", "manifest")
    train(machines, EPOCH + 1, corpus)
    finish(machines)
    assert [figures["epoch"] for figures in machines[0].status()["epochs"]] == list(range(EPOCH + 2))


def test_the_first_launch_with_a_name_adopts_a_stored_job(site, saved):
    machines = site.launch(MACHINES, "--job", "mine")
    assert keys_on(machines, EPOCH) == saved["run"]
    finish(machines)
    for log in (machine.dir / f"mine/logs/w{rank}.log" for rank, machine in enumerate(machines)):
        assert re.search(r"origin: Own, kept: \d+, dropped: 0", log.read_text())
    assert [figures["epoch"] for figures in machines[0].status()["epochs"]] == list(range(EPOCH + 1))


def stored_place(site):
    """The `--corpus` of the stored job's line. Any other that is out of sight may be another corpus."""
    return status_at(site.folder / MACHINES[0])["corpus"]["location"]


@pytest.mark.parametrize("saved", ["0.1.0", "0.2.0"], indirect=True)
def test_run_goes_on_from_its_stored_disks_though_it_cannot_see_the_corpus(site, saved):
    shutil.copy(site.folder / "up/manifest", site.folder)
    (site.folder / "corpus").rename(site.folder / "on the far side")
    flags = ("--senders", 0, "--manifest", "manifest", "--corpus", stored_place(site))
    assert_refused_by_all(site.launch(MACHINES, *flags, "--seed", 99, command=["true"]), "does not exist")
    assert keys_on(site.launch(MACHINES, *flags), EPOCH) == saved["run"]


@pytest.mark.parametrize("saved", ["0.3.0", "0.4.0", "0.5.0", "0.6.0"], indirect=True)
def test_with_no_corpus_in_sight_a_job_goes_on_and_a_new_seed_keeps_its_samples(site, saved):
    shutil.copy(site.folder / "up/manifest", site.folder)
    (site.folder / "corpus").rename(site.folder / "on the far side")
    flags = ("--senders", 0, "--manifest", "manifest", "--corpus", stored_place(site))
    machines = site.launch(MACHINES, *flags)
    assert keys_on(machines, EPOCH) == saved["run"]
    finish(machines)
    for machine in site.launch(MACHINES, *flags, "--seed", 99, command=["true"]):
        assert machine.exit_code() == 0
        assert "but for its samples" in machine.log.read_text()


@pytest.mark.parametrize("saved", ["0.1.0"], indirect=True)
def test_a_launch_that_has_begun_keeps_the_first_release_out_of_its_folder(site, saved):
    """0.1.0 refuses a folder that lacks this file. It would delete a job whose corpus it reads otherwise."""

    def marked():
        return sorted(path.parts[-3] for path in site.folder.glob("*/run-0/launch.lock"))

    assert_refused_by_all(site.launch(MACHINES[0], "--manifest", "missing"), "missing")
    assert marked() == sorted(MACHINES)
    machines = site.launch([*MACHINES, "new"], command=["true"])
    assert [machine.exit_code() for machine in machines] == [0] * len(machines)
    assert marked() == []
