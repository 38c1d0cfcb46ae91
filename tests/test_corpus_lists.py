"""A corpus is held to what it says of itself: its lists of splits and files, and its shards' numbers."""

import gzip
import json
import shutil
import subprocess
import sys

import datasets
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet as pq
import pytest

from cluster import Cluster
from memory_bucket import bucket
from test_bad_files import tar_of, zstd
from test_bad_input import assert_refused
from test_formats import received
from test_selection import indexed, plan_of, write_files
from web_store import serving

pytestmark = pytest.mark.usefixtures("folder")

GAP = "--allow-missing-shards"
SHARDS = {f"shard_{number:03}.tar": tar_of({f"{number}.txt": b"text"}) for number in range(5)}
SPLITS = b"""split_parts:
  train:
  - shard_{000..002}.tar
  val: [shard_003.tar]
  test:
  - shard_004.tar
"""


def write(folder, files):
    for name, contents in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(
            contents if isinstance(contents, bytes) else json.dumps(contents).encode()
        )


def test_energons_held_out_shards_are_refused_until_the_user_says_what_they_are_for(up, folder):
    write(folder, SHARDS | {f"{name}.idx": bytes(16) for name in SHARDS})
    no_idx = ("--exclude", "*.idx")
    assert indexed(folder, *no_idx)[0] == 5
    write(folder, {".nv-meta/split.yaml": SPLITS})
    for flags in [no_idx, (*no_idx, "--exclude", ".*")]:
        assert_refused(plan_of(folder, *flags), "shard_003.tar", '"val"', "split.yaml", "--validation")
    assert indexed(folder, *no_idx, "--train-on", "*.tar")[0] == 5
    assert indexed(folder, *no_idx, "--exclude", ".nv-meta")[0] == 5
    cluster = up(2, *no_idx, "--validation", "shard_003.tar", "--exclude", "shard_004.tar", corpus=folder)
    assert sorted(received(cluster, decode=bytes)) == [f"shard_00{n}.tar/{n}" for n in range(3)]


@pytest.mark.parametrize(
    ("name", "record", "word"),
    [
        (".nv-meta/split.json", {"split_parts": {"train": ["shard_00{0,1,2,3}.tar"]}}, "not among"),
        (
            "shardindex.json",
            {"shardlist": [{"url": f"gs://b/{name}"} for name in list(SHARDS)[:4]]},
            "not among",
        ),
        ("sizes.json", dict.fromkeys(list(SHARDS)[:4], 1), "not among"),
        (
            "_info.json",
            {"splits": {"train": {"filenames": list(SHARDS)[:4]}, "val": {"filenames": ["shard_004.tar"]}}},
            "held out",
        ),
    ],
)
def test_tar_shards_in_a_bucket_are_held_to_their_list(monkeypatch, name, record, word):
    objects, corpus = SHARDS | {name: json.dumps(record).encode(), "a.json": b"{}"}, "s3://bucket"
    flags = ["--exclude", "*.json"]
    with bucket(monkeypatch, objects) as requests:
        assert_refused(["index", corpus, *flags], "shard_004.tar", name, word, "--exclude", "--train-on")
        assert [key for _, key in requests if key] == [name]
        flags += ["--exclude", "shard_004.tar"]
        assert indexed(corpus, *flags)[0] == 4
        del objects["shard_000.tar"]
        assert_refused(["index", corpus, *flags], "shard_000.tar", "is missing", name, GAP)
        assert indexed(corpus, *flags, GAP)[0] == 3


def test_a_range_of_shards_is_held_to_the_splits_beside_it(monkeypatch):
    with bucket(monkeypatch, SHARDS | {".nv-meta/split.yaml": SPLITS}):
        assert_refused(["index", "s3://bucket/shard_{000..003}.tar"], "shard_003.tar", "--validation")
        assert [indexed(f"s3://bucket/shard_{{{it}}}.tar")[0] for it in ("000..001", "003..004")] == [2, 2]


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("testing_list.txt", "yes/2.wav\n"),
        ("README.md", "---\nconfigs: [data_files: [yes/1*, {split: test, path: yes/2*}]]\n---"),
    ],
)
def test_plain_files_that_a_list_holds_out_are_refused(folder, name, text):
    write(folder, {"yes/1.wav": b"1", "yes/2.wav": b"2", name: text.encode()})
    flags = ("--exclude", "*.{txt,md}")
    assert_refused(["index", folder, *flags], "yes/2.wav", "held out", name)
    assert indexed(folder, *flags, "--validation", "2.wav")[0] == 1


def test_a_damaged_list_of_splits_is_not_passed_over(folder):
    write(folder, SHARDS | {".nv-meta/split.yaml": SPLITS[:5]})
    assert_refused(["index", folder], "split.yaml", "--exclude")


CARDS = {
    "held out": "  data_files:\n  - {split: train, path: a/*}\n  - split: test\n    path: [b/x.jsonl]",
    "not among": "  data_files: a/**/*.jsonl",
    "not the default": "  data_dir: a\n- config_name: sample\n  data_files: [b/*]",
}


@pytest.mark.parametrize("word", CARDS)
@pytest.mark.parametrize("newline", ["\n", "\r\n"])
def test_rows_are_held_to_their_dataset_card(folder, word, newline):
    write_files(folder, "a/x.jsonl a/y.jsonl b/x.jsonl")
    card = f"---\nlicense: mit\nconfigs:\n- config_name: default\n{CARDS[word]}\n---\n# Title\n---\n"
    (folder / "README.md").write_text(card, newline=newline)
    assert_refused(["index", folder, "--exclude", "*.md"], "b/x.jsonl", word, "README.md")
    expected = datasets.load_dataset(str(folder), split="train", streaming=True)
    assert indexed(folder, "--exclude", "b")[0] == len(list(expected))
    assert indexed(folder, "--train-on", "b")[0] == indexed(folder, "--exclude", "README.md")[0] == 3


@pytest.mark.parametrize(
    "header",
    [
        "license: mit",
        "configs: [{data_files: [a/*, '**.jsonl']}]",
        "configs: [not: {yaml",
        "configs: [{data_files: a/*}, {config_name: b, data_files: b/*}, {data_files: c.jsonl}]",
        "configs: [{data_files: [{split: en, path: a/*}, {split: dev_Latn, path: b/*}]}]",
        "configs: [{data_files: [{split: test, path: '*/*'}]}]",
        "configs: [{config_name: default, data_files: moved/train.jsonl}]",
    ],
)
def test_a_card_that_holds_nothing_out_changes_nothing(folder, header):
    write_files(folder, "a/x.jsonl b/x.jsonl")
    if "config_name: b" in header:  # configurations that share rows are refused
        write(folder, {"b/x.jsonl": {"id": 2}})
    (folder / "README.md").write_text(f"---\n{header}\n---\n")
    assert indexed(folder) == (2, "")


def test_another_configuration_is_trained_on_unless_it_repeats_the_default(folder):
    card = "---\nconfigs: [{config_name: default, data_files: a*}, {config_name: more, data_files: b*}]\n---"
    (folder / "README.md").write_text(card)
    rows = pa.table({"text": [f"the row {number} " * 20 for number in range(4000)]})
    pq.write_table(rows[:3000], folder / "a.parquet")
    pq.write_table(rows[3000:], folder / "b.parquet")
    samples, log = indexed(folder)
    assert samples == 4000
    assert '"more"' in log
    pq.write_table(rows[:3000:7], folder / "b.parquet")
    assert_refused(["index", folder], "b.parquet", "twice", "--exclude")


def test_a_card_holds_files_out_though_its_default_configuration_is_absent(folder):
    other = "{config_name: more, data_files: [b*, {split: test, path: c*}]}"
    (folder / "README.md").write_text(f"---\nconfigs: [{{default: true, data_files: a*}}, {other}]\n---")
    write_files(folder, "b.jsonl c.jsonl")
    assert_refused(["index", folder], "c.jsonl", "held out")


@pytest.mark.parametrize("ending", ["tar", "tar.gz"])
def test_what_energon_excludes_is_left_out(up, folder, ending):
    pack = gzip.compress if ending == "tar.gz" else bytes
    names = [f"{number}.{ending}" for number in range(3)]
    shard = tar_of({f"x/{stem}.txt": stem.encode() for stem in "abc"})
    write(folder, {names[0]: pack(shard), names[1]: b"damaged", names[2]: pack(shard)})
    splits = {"split_parts": {"train": names}, "exclude": [names[1], f"{names[0]}/x/{{a,c}}"]}
    write(folder, {".nv-meta/split.yaml": splits, "sizes.json": dict.fromkeys(names, 3)})
    samples, log = indexed(folder)
    assert samples == 4
    assert f"leaving out {names[1]}" in log
    assert f"leaving out 2 samples of {names[0]}" in log
    cluster = up(2, corpus=folder)
    expected = [f"{names[0]}/x/b", *(f"{names[2]}/x/{stem}" for stem in "abc")]
    assert sorted(received(cluster, decode=bytes)) == expected
    job = cluster.epoch(0)["w0"].job
    cluster.stop()
    for name in names:
        (folder / name).touch()
    with Cluster(folder, cluster.run, 2) as resumed:
        assert resumed.epoch(1)["w0"].job == job
    write(folder, {names[1]: pack(shard)})
    assert indexed(folder, "--train-on", names[1])[0] == 7
    assert indexed(folder, "--exclude", ".nv-meta")[0] == 9
    write(folder, {".nv-meta/split.yaml": splits | {"exclude": [f"{names[2]}/x/a"]}})
    assert indexed(folder)[0] == 8


def test_a_row_that_energon_excludes_is_not_trained_on(folder):
    splits = {"split_parts": {"train": ["x/a.jsonl"]}, "exclude": ["x/a.jsonl/0"]}
    write(folder, {"x/a.jsonl": {}, ".nv-meta/split.yaml": splits})
    assert_refused(["index", folder], "x/a.jsonl", 'sample "0"')


DEEP = "a/b/c/d/e"
ABOVE = {
    ".nv-meta": {".nv-meta/split.yaml": SPLITS.replace(b"shard_", f"{DEEP}/shard_".encode())},
    "README.md": {
        "README.md": b"---\nconfigs: [data_files: [a/**/*0.tar, {split: test, path: a/**/*3.tar}]]\n---"
    },
}


@pytest.mark.parametrize("name", ABOVE)
def test_a_list_above_the_corpus_holds_its_shards_out(monkeypatch, folder, name):
    objects = {f"{DEEP}/{shard}": SHARDS[shard] for shard in ("shard_000.tar", "shard_003.tar")}
    write(folder, objects)
    with bucket(monkeypatch, objects):
        corpora = [folder / DEEP, f"s3://bucket/{DEEP}"]
        assert [indexed(corpus, GAP)[0] for corpus in corpora] == [2, 2]
        objects |= ABOVE[name]
        write(folder, ABOVE[name])
        for corpus in corpora:
            assert_refused(plan_of(corpus, GAP), "shard_003.tar", "held out", name, "--validation")
            assert indexed(corpus, GAP, "--validation", "*3.tar")[0] == 1
            assert indexed(corpus, GAP, "--exclude", name)[0] == 2
            assert indexed(f"{corpus}/shard_003.tar")[0] == 1


@pytest.mark.parametrize("name", ABOVE)
@pytest.mark.parametrize("absent", [404, 403, 500, 503])
def test_a_list_above_a_corpus_on_a_web_server_holds_its_shards_out(folder, name, absent):
    write(folder, {f"{DEEP}/{shard}": contents for shard, contents in SHARDS.items()})
    with serving(folder) as server:
        server.interfere = lambda request: None if (folder / request.path[1:]).exists() else (absent, b"")
        corpus = f"{server.url}/{DEEP}/shard_{{000..003}}.tar"
        assert indexed(corpus, *["--trust-corpus"] * (absent >= 500))[0] == 4
        write(folder, ABOVE[name])
        # A slow listing logs its progress before the error.
        done = subprocess.run(["reshuffle", *map(str, plan_of(corpus))], capture_output=True, text=True)
        assert done.returncode == 2
        assert all(word in done.stderr for word in ("shard_003.tar", "held out", name, "--validation"))


def test_a_list_above_plain_files_holds_them_out(folder):
    write(folder / "speech", {"yes/1.wav": b"1", "yes/2.wav": b"2", "testing_list.txt": b"yes/2.wav"})
    assert_refused(["index", folder / "speech/yes"], "2.wav", "held out", "testing_list.txt")


@pytest.mark.parametrize(
    ("name", "text"),
    [
        (".nv-meta/.info.json", '{"shard_counts": {"0.tar": N}}'),
        (".nv-meta/.info.yaml", "shard_counts:\n  0.tar: N"),
        ("sizes.json", '{"0.tar": N}'),
        ("shardindex.json", '{"shardlist": [{"url": "0.tar", "nsamples": N}]}'),
        ("_info.json", '{"splits": {"train": {"filenames": ["0.tar"], "shard_lengths": [N]}}}'),
    ],
)
def test_a_shard_with_fewer_samples_than_its_list_counts_is_refused(folder, name, text):
    write(folder, {"0.tar": tar_of({"a.txt": b"a", "b.txt": b"b"})})
    for count in "12":
        write(folder, {name: text.replace("N", count).encode()})
        assert indexed(folder)[0] == 2
    write(folder, {name: text.replace("N", "3").encode()})
    assert_refused(plan_of(folder, GAP), "0.tar", "2 of the 3 samples", name, "--train-on")
    assert indexed(folder, "--train-on", "0.tar")[0] == 2


def test_parquet_files_are_held_to_their_summary(folder):
    table, footers = pa.table({"id": [1, 2, 3], "day": [1, 1, 2]}), []
    pq.write_to_dataset(table, folder, ["day"], basename_template="{i}.parquet", metadata_collector=footers)
    pq.write_metadata(table.drop("day").schema, folder / "_metadata", footers)
    assert indexed(folder) == (3, "")
    pq.write_table(pa.table({"id": [9]}), folder / "day=1/stale.parquet")
    assert_refused(["index", folder], "stale.parquet", "_metadata", "--exclude")
    rows = pyarrow.dataset.parquet_dataset(folder / "_metadata").count_rows()
    assert indexed(folder, "--exclude", "stale*")[0] == rows
    shutil.rmtree(folder / "day=1")
    assert_refused(["index", folder], "day=1/0.parquet", "is missing", GAP)


def spark_batch(name):
    return b"v1\n" + json.dumps({"path": f"s3a://b/t/day=a%20b/{name}", "action": "add"}).encode()


@pytest.mark.parametrize(
    "log",
    [
        {"_spark_metadata/8": b"gone\nbad", "_spark_metadata/9.compact": spark_batch("part-0-tid-1-a.jsonl")},
        {"day=a b/_started_1": b"", "day=a b/_committed_1": {"removed": []}, "day=a b/_started_2": b""},
        {"day=a b/_committed_1": {"added": ["part-0-tid-1-a.jsonl"], "removed": ["part-0-tid-2-b.jsonl"]}},
    ],
)
def test_files_that_spark_has_not_committed_are_refused(folder, log):
    write(folder, log | {f"day=a b/part-0-tid-{name}.jsonl": {"id": name} for name in ("1-a", "2-b")})
    assert_refused(["index", folder], "tid-2-b", "--exclude")
    assert indexed(folder, "--exclude", "*tid-2-*")[0] == 1


@pytest.mark.parametrize(
    ("names", "missing"),
    [
        ("train-00000-of-00003 train-00002-of-00003", "train-00001-of-00003"),
        ("c4.00000-of-00003 c4.00001-of-00003", "c4.00002-of-00003"),
        ("part_2_of_3 part_3_of_3", "part_1_of_3"),
        ("de/a-0-of-2 de/a-1-of-2 en/a-0-of-2", "en/a-1-of-2"),
        ("a-00000-of-00003-0123456789abcdef a-00002-of-00003-fedcba9876543210", "a-00001-of-00003"),
        ("shard-000000 shard-000001 shard-000003", "shard-000002"),
        ("00 01 03", "02"),
        (" ".join(f"shard_{number}" for number in range(12) if number != 9), "shard_9"),
        ("shard-8 shard-9 shard-11", "shard-10"),
        ("part-1 part-3", "part-2"),
        ("s-0 s-2", "s-1"),
        ("wiki_98 wiki_99 wiki_101", "wiki_100"),
        ("001 002 004", "003"),
        ("c4-0.utf8 c4-1.utf8 c4-3.utf8", "c4-2.utf8"),
        ("a_1_of_2", "a_0_of_2"),
        ("part1of3 part3of3", "part2of3"),
        ("T-0-OF-3 T-1-OF-3", "T-2-OF-3"),
    ],
)
def test_a_gap_in_numbered_shards_is_refused_unless_it_is_meant(folder, names, missing):
    write(folder, {f"{name}.jsonl": {"id": name} for name in names.split()})
    assert_refused(plan_of(folder), folder / missing, "is missing", GAP)
    for flags in [(GAP,), ("--exclude", f"{missing}*")]:
        assert indexed(folder, *flags) == (len(names.split()), "")
    # The manifest that is now in the cache does not speak for another job.
    assert_refused(plan_of(folder), folder / missing, GAP)


@pytest.mark.parametrize(
    "paths",
    [
        "a-1-of-2.jsonl a-2-of-2.jsonl b-0-of-1.jsonl",
        "a-0-of-2.jsonl a-1-of-2.jsonl a-2-of-2.jsonl",
        "x/a-0-of-2.jsonl y/a-1-of-2.jsonl z/a-0-of-1.jsonl",
        "2019.jsonl 2021.jsonl 2020-01.jsonl 2020-03.jsonl speaker_001.jsonl speaker_003.jsonl",
        "best_1_of_10.jsonl best_1_of_20.jsonl train_1k.jsonl train_2k.jsonl train_4k.jsonl",
        "train-2019.jsonl train-2020.jsonl train-2022.jsonl",
        "2020-01-01.jsonl 2020-01-02.jsonl 2020-01-04.jsonl",
        "train-100.jsonl train-360.jsonl rank0_shard0.jsonl rank1_shard0.jsonl rank1_shard1.jsonl",
        *(
            " ".join(f"{form % day}.jsonl" for day in (6, 7, 8, 11, 12))
            for form in ("01-%02d-2021", "21-01-%02d", "2101%02d", "2021-Jan-%02d", "FY%02d", "books_18%02d")
        ),
        "0.jsonl 3.jsonl 2015Q1.jsonl 2015Q2.jsonl 2015Q4.jsonl",
        "20210104T00.jsonl 20210104T01.jsonl 20210104T03.jsonl",
        "offset-00000.jsonl offset-01000.jsonl part-00000.jsonl part-00002.jsonl",
        "cat/0000.jpg cat/0002.jpg scan/page-00001-of-00003.jpg scan/page-00001-of-00002.jpg",
    ],
)
def test_other_numbers_in_names_are_no_gap(folder, paths):
    write_files(folder, paths)
    assert indexed(folder) == (len(paths.split()), "")


def test_a_long_gap_is_refused_too(folder):
    write_files(folder, "shard-1.jsonl shard-2.jsonl shard-40.jsonl")
    assert_refused(["index", folder], "shard-3.jsonl", "3 of 40", GAP)


def test_folders_that_are_shards_are_held_to_their_numbers_too(folder):
    write_files(folder, "shard_0/a.jsonl shard_1/a.jsonl shard_2/a.jsonl")
    assert indexed(folder, "--exclude", "/shard_1/a.jsonl")[0] == 2
    shutil.rmtree(folder / "shard_1")
    assert_refused(["index", folder], folder / "shard_1", "is missing", GAP)


def test_shards_that_are_taken_whole_are_held_to_their_numbers_too(folder):
    write_files(folder, "a.tfrecord-00000-of-00003 a.tfrecord-00002-of-00003")
    assert_refused(["index", folder, "--format", "files"], "a.tfrecord-00001-of-00003", GAP)


def test_a_gap_that_the_user_has_made_is_meant(monkeypatch, folder):
    write_files(folder, "x/a-0-of-3.jsonl x/a-1-of-3.jsonl y/a-2-of-3.jsonl")
    assert indexed(folder, "--exclude", "y")[0] == indexed(folder, "--validation", "y")[0] == 2
    assert indexed(folder / "x/a-1-of-3.jsonl")[0] == 1
    with bucket(monkeypatch, {f"a-{number}-of-3.jsonl": b"{}" for number in range(3)}):
        assert indexed("s3://bucket/a-{0..1}-of-3.jsonl")[0] == 2


def test_a_job_with_a_gap_goes_on_without_the_flag(up, folder):
    write_files(folder, "a-0-of-3.jsonl a-2-of-3.jsonl")
    cluster = up(1, GAP, corpus=folder)
    job = cluster.epoch(0)["w0"].job
    cluster.stop()
    with Cluster(folder, cluster.run, 1) as resumed:
        part = resumed.epoch(1)["w0"]
        assert (part.job, len(part)) == (job, 2)


def test_run_resumes_a_job_with_a_gap_without_the_flag(site):
    write_files(site.folder / "corpus", "a-0-of-3.jsonl a-2-of-3.jsonl")
    jobs, trainer = [], [sys.executable, "-c", "import reshuffle; reshuffle.connect().epoch(0)"]
    for flags in [(GAP,), ()]:
        (machine,) = site.launch("a", *flags, command=trainer)
        assert machine.exit_code() == 0
        jobs.append(json.loads((machine.dir / "run-0/launch.json").read_text())["job"])
    assert jobs[0] == jobs[1]


LINE, TAR = b'{"id": 1}\n', tar_of({"a.txt": b"text"})


@pytest.mark.parametrize(
    "files",
    [
        {"a-0-of-2.jsonl": LINE, "a-1-of-2.jsonl": LINE, "a-0-of-1.jsonl": LINE},
        {"a-0-of-1-0123456789abcdef.jsonl": LINE, "a-0-of-1-fedcba9876543210.jsonl": LINE},
        {"a.jsonl": LINE, "a.jsonl.gz": gzip.compress(LINE)},
        {"a.jsonl.zst": zstd(LINE), "a.jsonl.gz": gzip.compress(LINE)},
        {"a.jsonl": LINE, "a.json.gz": gzip.compress(LINE)},
        {"a.tar": TAR, "a.tgz": gzip.compress(TAR)},
        {"a.tar": TAR, "a (1).tar": TAR},
    ],
    ids=" ".join,
)
def test_shards_that_are_there_twice_are_refused(folder, files):
    write(folder, files)
    *_, second = files
    assert_refused(["index", folder, GAP], second, "twice", "--exclude", "--train-on")
    assert indexed(folder, "--exclude", second)[0] == len(files) - 1
    assert indexed(folder, "--train-on", second)[0] == len(files)


def test_files_that_are_only_named_like_copies_both_count(folder):
    write(folder, {"a.jsonl": LINE, "a.jsonl.gz": gzip.compress(b"{}"), "a (1).jsonl": b'{"id": 2}'})
    assert indexed(folder) == (3, "")


def test_a_saved_dataset_holds_out_all_splits_beside_that_for_training(folder):
    for split in "train", "devel":
        write(folder, {f"{split}/state.json": {"_data_files": [{"filename": "0.arrow"}]}})
        with pa.ipc.new_stream(
            folder / split / "0.arrow", (table := pa.table({"in": [split]})).schema
        ) as file:
            file.write_table(table)
    write(folder, {"dataset_dict.json": {"splits": ["train", "devel"]}})
    assert_refused(["index", folder], "devel/0.arrow", "held out", "dataset_dict.json")
    assert [indexed(folder, flag, "devel")[0] for flag in ("--validation", "--train-on")] == [1, 2]
