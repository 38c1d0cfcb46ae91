"""No check of a corpus is skipped: not for an unreadable list, a validation split, or a cached manifest."""

import gzip
import hashlib
import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import flag, wait_until
from memory_bucket import bucket
from open_bugs import bug_shows
from stored_manifests import STORED
from test_bad_files import tar_of
from test_bad_input import assert_refused, run_reshuffle
from test_corpus_lists import GAP, LINE, SHARDS, TAR, write
from test_selection import indexed, plan_of, write_files
from web_store import serving

pytestmark = pytest.mark.usefixtures("folder")

CONFIGS = "configs:\n- data_files:\n  - {split: train, path: a.jsonl}\n  - {split: test, path: b.jsonl}\n"
HEADERS = {
    "a key twice": f"license: mit\nlicense: mit\n{CONFIGS}",
    "configs twice": f"configs: []\n{CONFIGS}",
    "many aliases": "tags: &a [text]\nparts:\n" + "- *a\n" * 150 + CONFIGS,
    "odd scalars": f"size: .inf\nnull: 1\n7: {10**50}\n{CONFIGS}  limit: .inf\n  more: {10**50}\n",
    "an open bracket": f"{CONFIGS}  - {{split: train, path: 'c[*'}}\n",
    "splits as keys": "configs: [data_files: {train: a.jsonl, test: [b.jsonl]}]\n",
    "an unusual split": CONFIGS.replace("test", "B"),
}


def rows(numbers):
    return "".join(json.dumps({"id": it, "text": "word " * 40}) + "\n" for it in numbers).encode()


@pytest.mark.parametrize("header", HEADERS)
def test_an_unusual_card_holds_its_files_out(folder, header):
    write(folder, {"a.jsonl": LINE, "b.jsonl": LINE, "README.md": f"---\n{HEADERS[header]}---\n".encode()})
    assert_refused(["index", folder], "b.jsonl", "held out")


def test_a_long_list_above_the_corpus_holds_its_shards_out(folder):
    excluded = "".join(f"- a/0.tar/{number}\n" for number in range(1_100_000))
    splits = f"exclude:\n{excluded}split_parts: {{train: [a/0.tar], val: [a/1.tar]}}"
    write(folder, {"a/0.tar": TAR, "a/1.tar": TAR, ".nv-meta/split.yaml": splits.encode()})
    assert_refused(["index", folder / "a"], "1.tar", "held out")


def test_a_list_from_windows_holds_its_first_file_out(folder):
    write(folder, {"yes/1.wav": b"1", "yes/2.wav": b"2", "testing_list.txt": "\ufeffyes/2.wav \r\n".encode()})
    assert_refused(["index", folder], "2.wav", "held out")


@pytest.mark.parametrize(
    ("name", "text", "corpora"),
    [
        ("README.md", "---\nconfigs: [data_files: [{split: test\n---\n", ". a"),
        ("README.md", f"---\n{CONFIGS}", ". a"),
        (".nv-meta/split.yaml", "split_parts: {train: [", ". a"),
        (".nv-meta/split.yaml", "", ". a"),
        ("_info.json", '{"splits": {"val": {"filenames": ["a/0', ". a"),
        (".nv-meta/.info.json", '{"shard_counts": {', "."),
        ("a/sizes.json", '{"0.tar": 1', "a"),
        ("a/_metadata", "PAR1", "a"),
        ("a/_committed_1", '{"removed": [', "a"),
        ("_spark_metadata/0", 'v1\n{"path', "."),
    ],
)
def test_a_list_that_cannot_be_parsed_is_refused_with_advice_that_works(folder, name, text, corpora):
    write(folder, {"a/0.tar": TAR, name: text.encode()})
    glob = name.removeprefix("a/").split("/")[0]
    for corpus in corpora.split():
        advice = "its name" if name.endswith(glob) else glob
        assert_refused(["index", folder / corpus], name, "cannot be read", f"--exclude {advice}")
        assert indexed(folder / corpus, "--exclude", glob)[0] == 1


def test_a_list_that_may_not_be_read_is_refused(monkeypatch):
    def deny(request):
        return (403, b"", {}) if request.path.endswith(".md") else None

    with bucket(monkeypatch, {"a.jsonl": LINE, "README.md": b"---"}, interfere=deny):
        assert_refused(["index", "s3://bucket"], "README.md", "cannot be read")


TWO_SETS = dict.fromkeys(["val/a-0-of-2.jsonl", "val/a-1-of-2.jsonl", "val/a-0-of-1.jsonl", "b.jsonl"], LINE)


@pytest.mark.parametrize(
    ("files", "word"),
    [
        (TWO_SETS, "twice"),
        ({"b.jsonl": LINE, "val/a.jsonl": LINE, "val/a.jsonl.gz": gzip.compress(LINE)}, "twice"),
        ({"b.tar": TAR, "val/a.tar": TAR, "val/sizes.json": {"a.tar": 2}}, "1 of the 2"),
        ({"b.tar": TAR, "val/a.tar": TAR, "val/old.tar": TAR, "val/sizes.json": {"a.tar": 1}}, "not among"),
    ],
)
def test_the_validation_split_is_checked_like_the_rest(folder, files, word):
    write(folder, files)
    assert_refused(["index", folder, "--validation", "val"], "val/", word, "--train-on")
    assert indexed(folder, "--validation", "val", "--train-on", "val")[0] == 1


def test_a_copy_of_a_held_out_shard_is_refused(folder):
    write(folder, {"a.jsonl": LINE, "a.jsonl.gz": gzip.compress(LINE), "b.jsonl": LINE})
    assert_refused(["index", folder, "--validation", "a.jsonl"], "a.jsonl.gz is a copy")


def test_the_validation_split_has_the_shards_that_its_list_gives_it(folder):
    splits = {"split_parts": {"train": ["b.tar"], "val": ["val/{x,y,z}.tar"]}, "exclude": ["val/y.tar"]}
    write(folder, {"b.tar": TAR, "val/x.tar": TAR, "val/y.tar": TAR, ".nv-meta/split.json": splits})
    assert_refused(["index", folder, "--validation", "val"], "val/z.tar is missing")
    assert "\n1 more sample" in run_reshuffle("index", folder, "--validation", "val", GAP).stdout


def test_a_list_of_training_shards_need_not_have_the_validation_split(folder):
    write(folder, SHARDS | {"sizes.json": dict.fromkeys(SHARDS, 1), "mine.tar": tar_of({"a.txt": b"a"})})
    assert indexed(folder, "--validation", "mine.tar")[0] == len(SHARDS)


def card_of(*configs):
    entries = ", ".join(f"{{config_name: {name}, data_files: {name}*}}" for name in configs)
    return {"README.md": f"---\nconfigs: [{entries}]\n---".encode()}


@pytest.mark.parametrize(
    ("configs", "named"),
    [
        ({"default": range(50), "full": range(20_000)}, "full"),
        ({"default": range(1000), "more": range(950, 2000)}, "more"),
        ({"default": range(100), "full": range(100, 2000), "tiny": range(100, 110)}, "tiny"),
        ({"default": range(2000), "more": range(1999, 4000)}, "more"),
        ({"all": range(200), "law": range(100)}, "all"),
    ],
)
def test_configurations_that_share_rows_are_refused(folder, configs, named):
    write(folder, {f"{name}.jsonl": rows(numbers) for name, numbers in configs.items()})
    # The second index has these files from the first one's manifest, and the third from its own pass.
    indexed(folder)
    write(folder, card_of(*configs))
    for flags in [(), ("--format", "jsonl")]:
        assert_refused(["index", folder, *flags], f"{named}.jsonl", "twice")


def test_rows_that_repeat_within_a_configuration_pass_and_the_store_is_read_once(monkeypatch):
    files = {
        "default.jsonl": rows([*range(100, 600), *[*range(20)] * 2]),
        "de.jsonl": rows([*range(600, 1100), *[*range(20, 40)] * 2]),
    }
    with bucket(monkeypatch, files | card_of("default", "de")) as requests:
        assert [indexed("s3://bucket")[0] for _ in range(2)] == [1080, 1080]
        assert [requests.count(("GET", name)) for name in files] == [1, 1]


def test_a_cached_mixture_does_not_waive_a_gap_for_a_new_job(folder):
    write_files(folder, "web/a-0-of-3.jsonl web/a-2-of-3.jsonl books/a.jsonl")
    sources = [f"--source={name}={folder / name}" for name in ("web", "books")]
    assert indexed(*sources, GAP)[0] == 3
    assert_refused(["plan", *sources, "--workers", 1, "--readers", 1], "a-1-of-3.jsonl is missing")


def test_a_cached_manifest_from_before_a_check_does_not_vouch_for_a_new_job(monkeypatch):
    """0.3.0 made the stored manifest of these very objects, with `--validation val`."""
    objects = {"b.jsonl": LINE, "val/a.jsonl": LINE}
    with bucket(monkeypatch, objects):
        indexed("s3://bucket", "--validation", "val")
        (cached,) = Path(os.environ["XDG_CACHE_HOME"]).rglob("*.manifest")
        shutil.copy(STORED / "0.3.0-two-sets.manifest", cached)
        objects.clear()
        objects |= TWO_SETS
        assert_refused(plan_of("s3://bucket", "--validation", "val"), "twice")


def test_a_set_that_has_lost_its_first_shards_is_refused(folder):
    write(folder, {f"shard-{number:04}.tar": TAR for number in range(2, 8)})
    assert_refused(["index", folder], "shard-0001.tar is missing", GAP)


@pytest.mark.parametrize("ending", [".tar.idx", "_stats.json"])
def test_an_index_shows_that_the_last_shard_is_missing(folder, ending):
    write(folder, {"0.tar": TAR, f"0{ending}": b"", f"1{ending}": b""})
    assert_refused(["index", folder], f"1{ending}", "missing", "--exclude")
    assert indexed(folder, "--exclude", f"1{ending}")[0] == 1


def test_a_shard_is_held_to_the_count_that_img2dataset_has_written(folder):
    write(folder, {"0.tar": TAR, "0_stats.json": {"count": 3, "successes": 1}})
    assert indexed(folder)[0] == 1
    write(folder, {"0_stats.json": {"count": 3, "successes": 2}})
    assert_refused(["index", folder], "0.tar", "1 of the 2")
    assert_refused(["index", folder, "--exclude", "*.json"], "0.tar", "1 of the 2")
    assert indexed(folder, "--exclude", "*_stats.json")[0] == 1


@pytest.mark.parametrize(
    ("file", "name", "form"),
    [
        ("0.tar.sha256", "sha256", "{}  0.tar\n"),
        ("0.tar.md5", "md5", "MD5 (0.tar) = {}\r\n"),
        ("0.tar.sha1", "sha1", "{}"),
        ("SHA256SUMS", "sha256", f"{'0' * 64}  10.tar\n{{}} *./0.tar\n{'1' * 64}  other/0.tar\n"),
        ("md5sum.txt", "md5", "\ufeff{}  0.tar\r\n"),
        ("checksums.sha512", "sha512", "SHA2-512(0.tar)= {}\n"),
        ("SHA1SUMS", "sha1", "{}  data/0.tar\n"),
    ],
    ids=["GNU", "BSD", "bare", "list", "Windows", "OpenSSL", "made above"],
)
def test_a_shard_is_held_to_the_checksum_beside_it(folder, file, name, form):
    def line(shard):
        return form.format(hashlib.new(name, shard).hexdigest().upper()).encode()

    write(folder, {"0.tar": TAR, file: line(TAR)})
    trusted = indexed(folder, "--trust-corpus")[0]
    assert trusted == 1 + (not file.endswith((".md5", ".sha256")))
    assert indexed(folder, "--exclude", file)[0] == 1
    write(folder, {file: line(TAR + b"what the download lacks")})
    for flags in [["--exclude", file]] * 2 + [[]] * 2 * (trusted == 1):
        assert_refused(["index", folder, *flags], "0.tar does not have the checksum")
    assert indexed(folder, "--exclude", file, "--train-on", "0.tar")[0] == 1


@pytest.mark.parametrize("file", ["dataset.sha256", "train.MD5", "x.sha256sum", "SHA384SUMS", "0.sha224"])
def test_each_list_that_is_no_sample_is_used_or_named(folder, file):
    digits = hashlib.new(re.search(r"md5|sha\d+", file.lower())[0], TAR + b"more").hexdigest()
    write(folder, {"0.tar": TAR, file: f"{digits}  0.tar".encode()})
    assert_refused(["index", folder], file, "would be a sample")
    assert_refused(["index", folder, "--exclude", file], "0.tar does not have the checksum")
    write(folder, {file: f"{digits}  other.zip".encode()})
    assert f"{file} is not used" in indexed(folder, "--exclude", file)[1]


def test_a_list_of_all_shards_counts_though_it_is_named_like_one_shards(folder):
    shards = {"0.tar": TAR, "1.tar": TAR}
    lines = "".join(f"{hashlib.md5(TAR + b'more').hexdigest()}  {name}\n" for name in shards)
    write(folder, shards | {"dataset.tar.md5": lines.encode()})
    assert_refused(["index", folder, "--exclude", "*.md5"], "0.tar does not have the checksum")


def test_a_macs_file_of_attributes_is_no_checksum_list(folder):
    line = f"{hashlib.md5(TAR).hexdigest()}  1.tar".encode()
    write(folder, {"0.tar": TAR, "1.tar": TAR, "dataset.md5": line, "._dataset.md5": b"\0\5\x16\7Mac OS X"})
    assert indexed(folder, "--exclude", "dataset.md5")[0] == 2


@pytest.mark.parametrize("name", ["sha1", "sha512"])
def test_a_shards_checksum_is_no_sample_unasked(folder, name):
    write(folder, {"0.tar": TAR, f"0.tar.{name}": hashlib.new(name, TAR).hexdigest().encode()})
    assert_refused(["index", folder], f"0.tar.{name}", "would be a sample", "--exclude", "--trust-corpus")


@pytest.mark.parametrize("name", ["1.tar.md5", "MD5SUMS"])
def test_a_range_or_a_single_shard_is_held_to_its_checksums(folder, name):
    write(folder, {"0.tar": TAR, "1.tar": TAR, "0.tar.md5": hashlib.md5(TAR).hexdigest().encode()})
    write(folder, {name: b"0" * 32 + b"  1.tar"})
    with serving(folder) as server:
        for corpus in f"{server.url}/{{0..1}}.tar", folder / "1.tar":
            assert_refused(["index", corpus], "1.tar does not have the checksum")
    assert indexed(folder / "0.tar")[0] == 1


@pytest.mark.parametrize("wrong", ["0.tar.md5", "MD5SUMS"])
def test_a_shard_is_held_to_each_of_its_checksums(folder, wrong):
    line = f"{hashlib.md5(TAR).hexdigest()}  0.tar".encode()
    write(folder, {"0.tar": TAR, "0.tar.md5": line, "MD5SUMS": line, wrong: b"0" * 32 + line[32:]})
    assert_refused(["index", folder, "--exclude", "MD5SUMS"], f"{wrong} gives")


def test_a_single_shard_is_held_to_a_checksum_that_came_after_it_was_indexed(folder):
    write(folder, {"0.tar": TAR})
    indexed(folder / "0.tar")
    write(folder, {"0.tar.md5": b"0" * 32})
    assert_refused(["index", folder / "0.tar"], "does not have the checksum")


def test_a_shard_is_not_held_to_another_files_checksum(folder):
    own = f"{hashlib.md5(TAR).hexdigest()}  0.tar\n{'0' * 32}  0.tar.idx\n".encode()
    write(folder, {"0.tar": TAR, "val/0.tar": TAR, "0.tar.md5": own, "MD5SUMS": b"0" * 32 + b"  val/0.tar"})
    assert indexed(folder, "--exclude", "MD5SUMS", "--exclude", "val")[0] == 1


def test_checksums_in_utf_16_are_named(folder):
    write(folder, {"0.tar": TAR, "0.tar.md5": ("0" * 32).encode("utf-16")})
    assert_refused(["index", folder], "0.tar.md5 is saved as UTF-8")


def test_a_cached_manifest_does_not_hide_checksums_that_came_later(folder, tmp_path):
    write(folder, {"0.tar": TAR})
    indexed(folder)
    write(folder, {"0.tar.md5": b"0" * 32})
    assert_refused(["plan", "--corpus", folder, "--workers", 1], "0.tar does not have the checksum")
    assert_refused(["run", "--corpus", folder, "--dir", tmp_path / "run", "--", "true"], "the checksum")
    assert_refused(["index", folder], "0.tar does not have the checksum")


def test_indexing_again_does_not_forget_a_wrong_checksum_that_a_sender_passed_over(up, folder, tmp_path):
    write(folder, {"0.tar": TAR})
    job, cache = up(1, corpus=folder), tmp_path / "cache"
    assert not any(cache.rglob("*.manifest"))
    write(folder, {"0.tar.md5": b"0" * 32})
    flags = ["--master", flag(job, "s0", "--master"), "--corpus", folder]
    with subprocess.Popen(["reshuffle", "sender", "--name", "s9", *flags]) as sender:
        try:
            wait_until(lambda: any(cache.rglob("*.manifest")), "the sender has indexed")
        finally:
            sender.kill()
    assert_refused(["index", folder], "0.tar does not have the checksum")


def test_training_on_a_folder_of_tokens_does_not_make_data_of_their_indexes(folder):
    write(folder, {"a.ds": bytes(8), "test/b.ds": bytes(8), "test/b.ds.index": bytes(8)})
    assert indexed(folder, "--format=tokens", "--window=4", "--token-bytes=2", "--train-on=test")[0] == 2


def test_index_mends_a_large_manifest_though_no_file_has_changed(folder, tmp_path):
    write(folder, {"a.jsonl": LINE * 70_000})
    indexed(folder, "--manifest", manifest := tmp_path / "manifest")
    with manifest.open("r+b") as file:
        file.seek(100_000)
        file.write(damage := b"damage" * 100)
    assert indexed(folder, "--manifest", manifest)[0] == 70_000
    assert damage not in manifest.read_bytes()


@pytest.mark.parametrize(
    "paths",
    ["shard-0000.jsonl shard-0001.jsonl", "0001.csv 0002.csv", "train/0.jsonl B/0.jsonl"],
    ids=["no last shard", "tables of examples", "an oddly named split"],
)
def test_a_fault_that_no_file_shows_is_refused(folder, paths):
    write(folder, dict.fromkeys(paths.split(), b"1,2\n" * 40 if "csv" in paths else LINE))
    with bug_shows():
        assert_refused(["index", folder])


def test_a_list_above_a_link_to_the_corpus_holds_its_files_out(folder):
    write(folder, {"real/1.wav": b"1", "real/2.wav": b"2", "speech/testing_list.txt": b"yes/2.wav"})
    (folder / "speech/yes").symlink_to(folder / "real")
    indexed(folder / "real")  # A cached manifest does not vouch for the link.
    assert_refused(["index", folder / "speech/yes"], "2.wav", "held out")
    assert_refused(["index", "--source", f"a={folder}/speech/yes"], "2.wav", "held out")
    indexed(folder / "speech/yes", "--validation", "2.wav")


def test_a_link_within_the_corpus_does_not_let_the_validation_split_into_training(folder):
    write(folder, {"train/a.jsonl": LINE, "val/b.jsonl": LINE + LINE})
    (folder / "latest").symlink_to("val")
    assert_refused(["index", folder, "--validation", "val"], "latest/b.jsonl", "by a link")
    indexed(folder, "--validation", "val", "--exclude", "latest")


@pytest.mark.parametrize("excluded", ["shards/0.tar/b", "shards/0.tar"])
def test_what_energon_excludes_does_not_pass_though_the_list_lies_above_a_link(folder, excluded):
    splits = {"split_parts": {"train": ["shards/0.tar", "shards/1.tar"]}, "exclude": [excluded]}
    shards = {
        f"elsewhere/{it}.tar": tar_of({f"{stem}.txt": f"{it}{stem}".encode() for stem in "abc"})
        for it in "01"
    }
    write(folder, shards | {"set/.nv-meta/split.yaml": splits})
    (folder / "set/shards").symlink_to(folder / "elsewhere")
    assert_refused(["index", folder / "set/shards"], "0.tar", "split.yaml")
    assert indexed(folder / "set/shards", "--exclude", "0.tar")[0] == 3
    assert indexed(folder / "set")[0] == (5 if excluded.endswith("b") else 3)


def test_a_cards_comment_needs_no_space_after_a_quote(folder):
    card = """---
configs:
- config_name: "défaut"# the only one
  data_files:
  - {split: train, path: '#a.jsonl'}# to learn from
  - split: test
    path: 'b.jsonl'# held out
---"""
    write(folder, {"README.md": card.encode(), "#a.jsonl": rows([1]), "b.jsonl": rows([2])})
    assert_refused(["index", folder], "b.jsonl", "held out")


@pytest.mark.parametrize(
    ("name", "text", "said"),
    [
        ("testing_list.txt", "gone.tar\rb.tar\r", "held out"),
        (
            "README.md",
            "---\rconfigs:\r- config_name: default\r  data_files:\r  - {split: train, path: a.tar}\r"
            "  - {split: test, path: b.tar}\r---\rText",
            "held out",
        ),
        ("sizes.json", '{"a.tar": 1, "b.tar": 2.0}', "1 of the 2"),
        ("sizes.json", '{"a.tar": "1", "b.tar": "2"}', "1 of the 2"),
        ("_info.json", '// by hand\n{"splits": {"test": {"filenames": ["b.tar"]}}}', "cannot be read"),
    ],
)
def test_a_list_counts_however_it_was_typed(folder, name, text, said):
    write(folder, {f"{it}.tar": tar_of({"0.txt": it.encode()}) for it in "ab"} | {name: text.encode()})
    assert_refused(["index", folder], name, said)
