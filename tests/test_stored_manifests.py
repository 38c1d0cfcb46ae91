"""A job goes on with the manifest that an earlier version made, whatever indexing now makes of its corpus.

stored_manifests.py made the archives. If one of these fails, mend the code, and not the archive.
"""

import json
import shutil
import sys
import tarfile
import uuid

import pytest

import reshuffle
from cluster import Cluster
from stored_manifests import CORPORA, STORED
from test_bad_input import assert_refused
from test_client import contents
from test_selection import write_files

READ_AN_EPOCH = "import reshuffle; reshuffle.connect().epoch(0)"
JOBS_OF_THE_FIRST_RELEASE = {
    "hidden": "85bcdefdf05a39301156db8cae26fbda",
    "held out": "ea13c3047a194c1c381c9e3d1b83ec1a",
    "labels": "c83f196f83128022425a81143f364815",
    "table": "6f95fa8ef7898c59e9a89246c082d263",
    "partitions": "1479b2521869c30a782e626813239dbd",
    "shard": "db5efb84e3e67396b55eea77adbfff36",
}
KEYS_OF_THE_FIRST_RELEASE = {
    "a split": {"train/val/1", "train/b/2"},
    "uneven": {f"a.parquet#{row}" for row in range(24)},
    "packed shard": {"0.tar.gz/README", "0.tar.gz/a", "0.tar.gz/.hidden"},
    "packed tokens": {"a.npz#0", "a.npz#1"},
    "gap": {"a-00000-of-00003.jsonl#0", "a-00002-of-00003.jsonl#0"},
}


def unpack(version, name, folder):
    """Leaves `corpus` and `manifest` in the folder, and returns their flags."""
    with tarfile.open(STORED / f"{version}-manifests.tar.gz") as archive:
        archive.extraction_filter = getattr(tarfile, "tar_filter", None)
        archive.extractall(folder / "stored")
    shutil.rmtree(folder / "corpus", ignore_errors=True)
    for part in ("corpus", "manifest"):
        (folder / "stored" / name / part).rename(folder / part)
    return CORPORA[name][1]


def job_of(version, name, folder):
    """`up` in a folder that has the old manifest, and nothing staged."""
    flags = unpack(version, name, folder)
    (run := folder / "old").mkdir()
    (folder / "manifest").rename(run / "manifest")
    (run / "reshuffle.run").write_text(str(folder / "corpus"))
    return Cluster(folder / "corpus", run, 1, *flags)


@pytest.mark.parametrize("name", CORPORA)
def test_a_job_of_the_first_release_keeps_its_samples(tmp_path, name):
    with job_of("0.1.0", name, tmp_path) as cluster:
        part = cluster.epoch(0)["w0"]
        job, samples = part.job, contents(part)
    if name in JOBS_OF_THE_FIRST_RELEASE:
        assert job == JOBS_OF_THE_FIRST_RELEASE[name]
    else:
        assert set(samples) == KEYS_OF_THE_FIRST_RELEASE[name]
    with Cluster(tmp_path / "corpus", cluster.run, 1, *CORPORA[name][1]) as resumed:
        part = resumed.epoch(1)["w0"]
        assert (part.job, contents(part)) == (job, samples)
    assert (cluster.run / "manifest").read_bytes().startswith(b"reshuffle manifest\n5")


def test_rows_are_staged_anew_in_the_encoding_of_their_manifest(tmp_path):
    with job_of("0.1.0", "partitions", tmp_path) as cluster:
        row = reshuffle.row(contents(cluster.epoch(0)["w0"])["label=a/0.parquet#0"])
    assert "label" not in row
    assert len(list(cluster.run.glob("staged/*/*.samples"))) == 1
    with Cluster(tmp_path / "corpus", tmp_path / "new", 1) as cluster:
        row = reshuffle.row(contents(cluster.epoch(0)["w0"])["label=a/0.parquet#0"])
    assert (row["label"], row["uuid"]) == ("a", uuid.UUID(int=1))


def test_a_compressed_shard_is_staged_anew_with_the_entries_that_it_had(tmp_path):
    with job_of("0.1.0", "packed shard", tmp_path) as cluster:
        assert reshuffle.fields(contents(cluster.epoch(0)["w0"])["0.tar.gz/.hidden"]) == {"jpg": b"z"}


@pytest.mark.parametrize("name", ["hidden", "labels", "a split", "partitions", "uneven"])
def test_a_corpus_that_the_second_release_read_rightly_makes_the_same_job(tmp_path, name):
    with (
        job_of("0.2.0", name, tmp_path) as old,
        Cluster(tmp_path / "corpus", tmp_path / "new", 1, *CORPORA[name][1]) as new,
    ):
        before, now = (cluster.epoch(0)["w0"] for cluster in (old, new))
        assert (now.job, list(now.keys), contents(now)) == (before.job, list(before.keys), contents(before))


def test_a_job_of_the_second_release_goes_on_with_a_gap_in_its_shards(tmp_path):
    with job_of("0.2.0", "gap", tmp_path) as cluster:
        assert set(cluster.epoch(0)["w0"].keys) == KEYS_OF_THE_FIRST_RELEASE["gap"]


@pytest.mark.parametrize(("name", "file"), [("held out", "val.jsonl"), ("hidden", "cat/.DS_Store")])
def test_an_old_job_is_still_held_to_its_files(tmp_path, name, file):
    with job_of("0.1.0", name, tmp_path) as cluster:
        cluster.epoch(0)
    line = ["up", "--dir", cluster.run, "--corpus", tmp_path / "corpus", "--workers", 1]
    (tmp_path / "corpus" / file).write_text('{"id": 13}\n ')
    assert_refused(line, f"{file} changed", "undo")
    write_files(tmp_path / "corpus", f"{file} more.jsonl")
    assert_refused(line, "more.jsonl was added")


@pytest.mark.parametrize("name", ["hidden", "held out", "labels"])
def test_run_keeps_such_a_job_until_the_user_gives_it_up(site, name):
    flags = unpack("0.1.0", name, site.folder)

    def job_after(*more):
        (machine,) = site.launch("a", *flags, *more, command=[sys.executable, "-c", READ_AN_EPOCH])
        assert machine.exit_code() == 0
        return json.loads((machine.dir / "run-0/launch.json").read_text())["job"], machine.log.read_text()

    job, _ = job_after("--manifest", "manifest")
    same_job, log = job_after("--moved-from", "manifest")
    assert same_job == job
    assert "replacing" not in log
    new_job, log = job_after("--new-job", *(["--train-on=val.jsonl", "--exclude=_*"] * (name == "held out")))
    assert new_job != job
    assert "replacing the data of an earlier job" in log


def test_a_new_head_takes_an_unnamed_jobs_manifest_from_the_cache_with_no_new_checks(site, tmp_path):
    flags = unpack("0.2.0", "gap", tmp_path)

    def exit_codes(hosts, *more):
        machines = site.launch(hosts, *flags, *more, command=[sys.executable, "-c", READ_AN_EPOCH])
        return [machine.exit_code() for machine in machines]

    assert exit_codes("x") == [2]
    assert exit_codes("ab", "--manifest", "manifest") == [0, 0]
    (tmp_path / "manifest").rename(next((tmp_path / "cache").rglob("*.manifest.lock")).with_suffix(""))
    assert exit_codes("cb", "--moved-from", "manifest") == [0, 0]
