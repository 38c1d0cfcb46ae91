"""`--exclude` and `--format` are settings of the job, and never come from anywhere else."""

import json
import subprocess

import pytest

from cluster import PATIENCE_S, Cluster, assert_whole, wait_until
from test_bad_input import assert_refused

EXCLUDE = ("--exclude", "/class0")
RECORDED = "--format auto --exclude '/class0'"
NO_FIXED_PORT = ("--metrics", "127.0.0.1:0")


@pytest.fixture(autouse=True)
def _own_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


@pytest.fixture
def selected(corpus):
    return {key: sample for key, sample in corpus.items() if not key.startswith("class0/")}


def output_of(*arguments):
    argv = ["reshuffle", *map(str, arguments)]
    return subprocess.run(argv, stdout=subprocess.PIPE, text=True, timeout=PATIENCE_S, check=True).stdout


def without(argv, *prefixes):
    return [word for word in argv if not word.startswith(prefixes)]


def test_an_exclusion_left_in_the_cache_does_not_reach_a_job(up, tmp_path, corpus):
    output_of("index", tmp_path / "corpus", *EXCLUDE)
    assert_whole(up(2).epoch(0), corpus)


def test_a_job_applies_its_own_exclusion_and_shows_it(up, tmp_path, selected):
    output_of("index", tmp_path / "corpus")
    cluster = up(2, *EXCLUDE, "--senders", 2)
    assert_whole(cluster.epoch(0), selected)
    assert cluster.status()["corpus"]["selection"] == RECORDED
    cluster.stop()
    assert RECORDED in cluster.command("status")


def test_bench_and_plan_take_the_settings(tmp_path, selected):
    job = ("--corpus", tmp_path / "corpus", "--workers", 2, "--json")
    assert json.loads(output_of("bench", *job, *EXCLUDE, "--epochs", 1))["samples_checked"] == len(selected)
    whole, part = (json.loads(output_of("plan", *job, *flags)) for flags in [(), EXCLUDE])
    assert part["pass_s"] < whole["pass_s"]


@pytest.mark.parametrize(
    "other",
    [(), ("--exclude", "/class1"), (*EXCLUDE, "--exclude", "absent"), (*EXCLUDE, "--format", "files")],
)
def test_a_restart_with_other_settings_is_refused(up, tmp_path, selected, other):
    cluster = up(2, *EXCLUDE)
    cluster.epoch(0)
    cluster.stop()
    job = ["--corpus", tmp_path / "corpus", "--workers", 2, *other]
    assert_refused(["up", "--dir", cluster.run, *job], RECORDED)
    master = ["master", "--dir", cluster.nodes["m0"]["dir"], "--listen", "127.0.0.1:0", *NO_FIXED_PORT, *job]
    assert_refused(master, "job record", RECORDED)

    with Cluster(tmp_path / "corpus", cluster.run, 2, *EXCLUDE) as resumed:
        assert_whole(resumed.epoch(1), selected)


def test_a_manifest_made_under_other_settings_is_refused(tmp_path, corpus):
    manifest = ["--manifest", tmp_path / "manifest"]
    output_of("index", tmp_path / "corpus", *manifest, *EXCLUDE)
    job = ["--corpus", tmp_path / "corpus", *manifest]
    master = [
        "master",
        "--dir",
        tmp_path / "master",
        "--listen",
        "127.0.0.1:0",
        *NO_FIXED_PORT,
        "--workers",
        2,
    ]
    assert_refused([*master, *job], tmp_path / "manifest", RECORDED)
    assert_refused(
        ["sender", "--master", "127.0.0.1:1", *NO_FIXED_PORT, *job], tmp_path / "manifest", RECORDED
    )


def test_a_sender_with_other_settings_is_told_the_jobs(up, tmp_path, selected):
    cluster = up(2, *EXCLUDE)
    argv = without(cluster.nodes["s0"]["argv"], "--exclude")
    argv[argv.index("--name") + 1] = "s1"
    argv[argv.index("--manifest") + 1] = str(tmp_path / "its-own-manifest")
    log = tmp_path / "s1.log"
    with log.open("w") as stderr, subprocess.Popen(argv, stderr=stderr) as sender:
        try:
            wait_until(lambda: RECORDED in log.read_text(), "the sender says what the job's settings are")
            assert_whole(cluster.epoch(0), selected)
            assert "s1" not in [node["name"] for node in cluster.status()["nodes"]]
        finally:
            sender.kill()


def test_a_file_of_many_samples_is_taken_whole_only_on_request(up, tmp_path, corpus):
    corpus["labels.jsonl"] = b'{"label": 1}\n{"label": 2}\n'
    (tmp_path / "corpus/labels.jsonl").write_bytes(corpus["labels.jsonl"])
    start = ["up", "--corpus", tmp_path / "corpus", "--dir", tmp_path / "refused", "--workers", 2]
    assert_refused(start, "labels.jsonl", "JSONL", "--format files", "--exclude")
    assert_whole(up(2, "--format", "files").epoch(0), corpus)


@pytest.mark.parametrize(
    ("paths", "flags", "warning"),
    [
        ("cat/1.jpg cat/.DS_Store .git/HEAD", (), ".git/HEAD (and 1 more) is hidden"),
        ("cat/1.jpg cat/.DS_Store .git/HEAD", ("--exclude", ".*"), None),
        ("data/train-0.jsonl data/test-0.jsonl", (), "test-0.jsonl is named like held-out data"),
        ("train/a/1 val/a/2 test/a/3", ("--validation", "val"), "test/a/3 is named like held-out data"),
        ("train/test/1 train/a/2 val/a/3", ("--validation", "val"), None),
        ("test/1.jpg trainer/2.jpg", (), None),
    ],
)
def test_indexing_warns_of_files_that_are_hardly_meant_for_training(folder, paths, flags, warning):
    for path in paths.split():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_text('{"id": 1}\n')
    done = subprocess.run(["reshuffle", "index", folder, *flags], capture_output=True, text=True, check=True)
    assert warning in done.stderr if warning else "WARN" not in done.stderr


@pytest.mark.parametrize("name", ["train.bin", "train.npy", "train.json"])
def test_a_lone_file_that_was_meant_to_be_divided_is_not_taken_for_one_sample(folder, name):
    (folder / name).write_bytes(bytes(100))
    assert_refused(["index", folder / name], name, "only sample", "--format tokens")
    assert output_of("index", folder / name, "--format", "files").startswith("1 samples")


def test_a_glob_for_a_corpus_is_pointed_to_exclude(folder):
    assert_refused(["index", folder / "train-*.parquet"], "glob", "--exclude")
