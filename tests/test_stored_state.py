"""This version resumes what each earlier one left. If one of these fails, mend the code, and not the archive.

stored_state.py made the archives, and says what is in them.
"""

import json
import re
import subprocess
import sys
import tarfile

import pyarrow.parquet as pq
import pytest

import reshuffle
from cluster import PATIENCE_S, Cluster, assert_whole
from launches import assert_refused_by_all, finish, train
from stored_state import BATCH, EPOCH, MACHINES, STORED, WORKERS, dataset_of, keys_of, keys_on, loader_of
from test_bad_files import tar_of
from test_bad_input import assert_refused
from test_formats import table_of_every_type, write_rows_whose_longest_alone_do_not_compress
from test_selection import write_files

VERSIONS = ["0.1.0", "0.2.0"]


@pytest.fixture(params=VERSIONS)
def saved(request, tmp_path):
    with tarfile.open(STORED / f"{request.param}.tar.gz") as archive:
        # Python takes no `filter=` before 3.10.12 and 3.11.4, and Debian 12 has 3.11.2.
        archive.extraction_filter = getattr(tarfile, "tar_filter", None)
        archive.extractall(tmp_path)
    return json.loads((tmp_path / "saved.json").read_text())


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
    assert [key for batch in loader for key in batch] == saved["slices"]["w1"][BATCH:]

    survivors = sorted(saved["rest"])
    resumed.command("members", "remove", *(set(resumed.workers) - set(survivors)))
    rest = resumed.epoch(EPOCH, survivors, members=survivors, checkpoint=saved["checkpoint"])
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

    machines = site.launch(MACHINES)
    train(machines, EPOCH + 1, corpus)
    finish(machines)
    assert [figures["epoch"] for figures in machines[0].status()["epochs"]] == list(range(EPOCH + 2))


def test_run_goes_on_from_its_stored_disks_though_it_cannot_see_the_corpus(site, saved):
    index = ["reshuffle", "index", "corpus", "--manifest", "manifest", *FIRST_RULES]
    subprocess.run(index, cwd=site.folder, check=True)
    (site.folder / "corpus").rename(site.folder / "on the far side")
    flags = ("--senders", 0, "--manifest", "manifest")
    assert_refused_by_all(site.launch(MACHINES, *flags, "--seed", 99, command=["true"]), "does not exist")
    assert keys_on(site.launch(MACHINES, *flags), EPOCH) == saved["run"]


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


FIRST_RULES = ("--corpus-rules", "0.1.0")
READ_AN_EPOCH = "import reshuffle; reshuffle.connect().epoch(0)"
# Corpora that are now refused or give other samples or labels: files, flags, and the job's id under 0.1.0.
CHANGED = {
    "hidden": ("cat/1.jpg cat/.DS_Store", (), "85bcdefdf05a39301156db8cae26fbda"),
    "held out": ("train.jsonl val.jsonl _b.jsonl", (), "ea13c3047a194c1c381c9e3d1b83ec1a"),
    "labels": ("train/a/1 train/b/2 val/a/3", ("--exclude", "val"), "c83f196f83128022425a81143f364815"),
    "table": (
        "a.jsonl _delta_log/0.json",
        ("--exclude", "*.json", "--exclude", "absent"),
        "6f95fa8ef7898c59e9a89246c082d263",
    ),
    "partitions": ("label=a/0.parquet", (), "1479b2521869c30a782e626813239dbd"),
    "uneven": ("a.parquet", (), "16f048dc465b129a0cbaa0109e137c9f"),
    "shard": ("0.tar", (), "db5efb84e3e67396b55eea77adbfff36"),
}


def write_changed(folder, name):
    paths, flags, job = CHANGED[name]
    write_files(folder, paths)
    if name == "partitions":
        pq.write_table(table_of_every_type(), folder / paths)
    if name == "uneven":
        # These have the same order by either size, and yet other slices.
        write_rows_whose_longest_alone_do_not_compress(folder, noise=1500)
    if name == "shard":
        (folder / paths).write_bytes(tar_of({"README": b"", "a.jpg": b"1"}) + bytes(10_240))
    return flags, job


@pytest.mark.parametrize("name", CHANGED)
def test_a_job_on_a_corpus_that_now_reads_otherwise_goes_on_only_with_the_flag(up, folder, name):
    flags, job = write_changed(folder, name)
    cluster = up(1, *flags, *FIRST_RULES, corpus=folder)
    assert cluster.epoch(0)["w0"].job == job
    cluster.stop()
    manifest = (cluster.run / "manifest").read_bytes()
    assert manifest.startswith(b"reshuffle manifest\n5")

    same_line = ["--corpus", folder, "--workers", 1, *flags]
    assert_refused(["up", "--dir", cluster.run, *same_line], " ".join(FIRST_RULES))
    master = [
        "master",
        "--dir",
        cluster.nodes["m0"]["dir"],
        "--listen",
        "127.0.0.1:0",
        "--metrics",
        "127.0.0.1:0",
    ]
    # Its warnings come from another thread, before or after the error.
    argv = ["reshuffle", *map(str, master + same_line)]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 2
    assert re.search(f"^error: .*{' '.join(FIRST_RULES)}", done.stderr, re.MULTILINE), done.stderr
    assert (cluster.run / "manifest").read_bytes() == manifest
    with Cluster(folder, cluster.run, 1, *flags, *FIRST_RULES) as resumed:
        assert resumed.epoch(1)["w0"].job == job


@pytest.mark.parametrize("name", ["hidden", "held out", "labels"])
def test_run_keeps_such_a_job_until_the_user_gives_it_up(site, name):
    flags, _ = write_changed(site.folder / "corpus", name)

    def job_after(*more):
        (machine,) = site.launch("a", *flags, *more, command=[sys.executable, "-c", READ_AN_EPOCH])
        assert machine.exit_code() == 0
        return json.loads((machine.dir / "run-0/launch.json").read_text())["job"], machine.log.read_text()

    job, _ = job_after(*FIRST_RULES)
    assert_refused_by_all(site.launch("a", *flags, command=["true"]), " ".join(FIRST_RULES))
    assert "replacing" not in job_after(*FIRST_RULES)[1]
    new_job, log = job_after("--new-job", *(["--train-on=val.jsonl", "--exclude=_*"] * (name == "held out")))
    assert new_job != job
    assert "replacing the data of an earlier job" in log


def test_a_job_on_rows_that_read_as_before_needs_no_flag(up, folder):
    write_files(folder, "a.jsonl README.md")
    cluster = up(1, *FIRST_RULES, corpus=folder)
    job = cluster.epoch(0)["w0"].job
    cluster.stop()
    (folder / "a.jsonl").write_text("{}")
    assert_refused(
        ["up", "--dir", cluster.run, "--corpus", folder, "--workers", 1], "a.jsonl changed", "undo"
    )
    write_files(folder, "a.jsonl")
    with Cluster(folder, cluster.run, 1) as resumed:
        part = resumed.epoch(1)["w0"]
        assert (part.job, reshuffle.row(part[0])) == (job, {"id": 12})
    assert len(list(cluster.run.glob("staged/*/*.samples"))) == 1
