"""`--exclude` and `--format` are settings of the job, and never come from anywhere else."""

import json
import shutil

import pytest

import reshuffle
from cluster import Cluster, Process, assert_whole, output_of, run_reshuffle, wait_until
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
    [(), ("--exclude", "/class1"), (*EXCLUDE, "--exclude", "/class1"), (*EXCLUDE, "--format", "jsonl")],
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
        "--allow-unnamed",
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
    with Process(argv, log=log):
        wait_until(lambda: RECORDED in log.read_text(), "the sender says what the job's settings are")
        assert_whole(cluster.epoch(0), selected)
        assert "s1" not in [node["name"] for node in cluster.status()["nodes"]]


def test_a_file_of_many_samples_is_taken_whole_only_on_request(up, tmp_path, corpus):
    corpus["labels.jsonl"] = b'{"label": 1}\n{"label": 2}\n'
    (tmp_path / "corpus/labels.jsonl").write_bytes(corpus["labels.jsonl"])
    start = ["up", "--corpus", tmp_path / "corpus", "--dir", tmp_path / "refused", "--workers", 2]
    assert_refused(start, "labels.jsonl", "JSONL", "--format files", "--exclude")
    assert_whole(up(2, "--format", "files").epoch(0), corpus)


def write_files(folder, paths):
    for path in paths.split():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_text('{"id": 12}\n ')


def indexed(folder, *flags):
    """How many training samples `reshuffle index` finds, and its warnings."""
    done = run_reshuffle("index", folder, *flags)
    assert done.returncode == 0, done.stderr
    return int(done.stdout.split()[0]), done.stderr


def plan_of(folder, *flags):
    """A command that takes the manifest from the cache if it can, as a job does."""
    return ["plan", "--corpus", folder, "--workers", 1, "--rate", "1Gbit", *flags]


@pytest.mark.parametrize(
    ("training", "held_out", "flags"),
    [
        ("train/cat/1.jpg", "val/cat/2.jpg", ()),
        ("Train/cat/1.jpg", "Test/cat/2.jpg", ()),
        ("data/train-0.jsonl", "data/test-0.jsonl", ()),
        ("c4-train.0-of-1.jsonl", "c4-validation.0-of-1.jsonl", ()),
        ("web_train_1.bin", "web_val_0.bin", ("--format=tokens", "--window=6", "--token-bytes=2")),
        ("train/a/1 val/a/2", "test/a/3", ("--validation", "val")),
    ],
)
def test_held_out_data_is_refused_until_the_user_says_what_it_is_for(folder, training, held_out, flags):
    write_files(folder, f"{training} {held_out}")
    for flag, samples in [("--validation", 1), ("--exclude", 1), ("--train-on", 2)]:
        assert indexed(folder, *flags, flag, held_out) == (samples, "")
    for command in (["index", folder, *flags], plan_of(folder, *flags)):
        assert_refused(command, held_out, "--validation", "--exclude", "--train-on")


@pytest.mark.parametrize("paths", ["train/test/1 train/a/2", "test/1 trainer/2", "train/1 test_tube/2"])
def test_a_class_is_not_taken_for_a_split(folder, paths):
    write_files(folder, paths)
    assert indexed(folder) == (2, "")


def test_an_exclusion_that_matches_nothing_is_refused_unless_its_job_has_begun(up, folder):
    write_files(folder, "cat/1.jpg spoilt/2.jpg")
    assert_refused(plan_of(folder, "--exclude", "spoiled"), "--exclude 'spoiled'")
    cluster = up(1, "--exclude", "spoilt", corpus=folder)
    cluster.stop()
    shutil.rmtree(folder / "spoilt")
    (folder / "cat/1.jpg").touch()
    with Cluster(folder, cluster.run, 1, "--exclude", "spoilt") as resumed:
        assert list(resumed.epoch(0)["w0"].keys) == ["cat/1.jpg"]


def test_hidden_files_are_left_out_and_counted(up, folder):
    write_files(folder, "cat/1.jpg cat/.DS_Store cat/._1.jpg .git/HEAD .cache/a.jsonl")
    samples, warning = indexed(folder)
    assert (samples, ".cache/a.jsonl (and 3 more)" in warning) == (1, True)
    assert indexed(folder, "--exclude", ".*") == (1, "")
    assert indexed(folder, "--train-on", "*")[0] == 1
    assert indexed(folder, "--train-on", ".git")[0] == 2
    cluster = up(1, corpus=folder)
    assert reshuffle.connect(cluster.socket("w0")).job().classes == ["cat"]
    assert "(and 3 more)" in cluster.log.read_text()


def test_a_name_that_only_starts_like_the_folder_above_can_be_a_sample(up, folder):
    write_files(folder, "..dots")
    assert list(up(1, "--train-on", "..dots", corpus=folder).epoch(0)["w0"].keys) == ["..dots"]


def test_a_class_named_test_needs_no_word_beside_a_validation_split(folder):
    write_files(folder, "train/test/1 train/a/2 val/a/3")
    assert indexed(folder, "--validation", "val") == (2, "")


@pytest.mark.parametrize(
    ("name", "flags"),
    [
        ("_b.jsonl", ()),
        ("_b.json", ("--format=jsonl",)),
        ("state.json", ("--format=jsonl",)),
        ("README_b.bin", ("--format=tokens", "--window=6", "--token-bytes=2")),
    ],
)
def test_data_that_is_named_like_metadata_is_not_passed_over(folder, name, flags):
    ending = name.split(".")[1]
    write_files(folder, f"a.{ending} README.md _SUCCESS _temporary/0/a.{ending} dataset_info.json")
    assert indexed(folder, *flags)[0] == 1
    write_files(folder, name)
    assert_refused(plan_of(folder, *flags), name, "--train-on", "--exclude")
    assert indexed(folder, *flags, "--train-on", name)[0] == 2
    assert indexed(folder, *flags, "--exclude", name)[0] == 1


@pytest.mark.parametrize("name", ["train.bin", "train.npy", "train.json"])
def test_a_lone_file_that_was_meant_to_be_divided_is_not_taken_for_one_sample(folder, name):
    (folder / name).write_bytes(bytes(100))
    assert_refused(["index", folder / name], name, "only sample", "--format tokens")
    assert output_of("index", folder / name, "--format", "files").startswith("1 samples")


def test_a_glob_for_a_corpus_is_pointed_to_exclude(folder):
    assert_refused(["index", folder / "train-*.parquet"], "glob", "--exclude")


def test_an_exclusion_may_match_only_inside_another(folder):
    write_files(folder, "cat/1.jpg old/a/2.jpg old/a/2.tmp")
    (folder / "old/broken").symlink_to("nowhere")
    (folder / "old/loop").symlink_to("..")
    assert_refused(plan_of(folder, "--exclude", "old", "--exclude", "*.temp"), "--exclude '*.temp'")
    assert indexed(folder, "--exclude", "old", "--exclude", "*.tmp")[0] == 1
