"""What `reshuffle corpus add` does with files whose bytes the job has, or has dropped."""

import gzip
import json
import shutil
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import Cluster, write_corpus
from recipes import command, read, refusal
from test_additions import drop, ids, samples
from test_bad_files import tar_of
from test_corpus_changes import change
from test_corpus_lists import write

EQUAL, PARTLY_EQUAL = "has only bytes that the job has", "seems to have samples that the job has already"
DROPPED, PARTLY_DROPPED = "has bytes that the job has dropped", "have samples that the job has dropped"


def rows(numbers):
    """They are stored compressed, in a form that depends on their keys."""
    return "".join(json.dumps({"id": it, "text": "word " * (40 + it)}) + "\n" for it in numbers).encode()


def refused(job, *words):
    return refusal("corpus", job.run, "add", *words)


def forget_added_manifests(job):
    job.kill("s0")
    for path in [*job.run.parent.rglob("*.added-*")]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    job.restart("s0")
    job.wipe("w0")


@pytest.mark.parametrize("known", [0, 1], ids=["a shard of one row", "a row that is held out"])
def test_a_new_row_does_not_excuse_what_is_no_chance(up, folder, known):
    write(folder, {"x.jsonl": rows([0]), "val.jsonl": rows([1, 2])})
    job = up(1, "--readers", 1, "--source", f"a={folder}", "--validation", "val.jsonl")
    write(folder, {"new.jsonl": rows([known, 9])})
    assert PARTLY_EQUAL in refused(job, f"a={folder}")


@pytest.mark.parametrize("place", ["a/class0", ".", "copy", "copy/class0", "linked"])
def test_no_file_comes_twice_and_no_dropped_one_returns(up, folder, place):
    corpus = write_corpus(folder / "a", 40)
    job = up(1, "--readers", 2, corpus=folder / "a")
    drop(job, "class0/0.bin", "class0/7.bin")
    del corpus["class0/0.bin"], corpus["class0/7.bin"]
    (folder / "a/class0/7.bin").rename(folder / "a/class0/taken-down.bin")
    write(folder, {"a/class0/late.bin": b"late"})
    if place.startswith("copy"):
        shutil.copytree(folder / "a", folder / "copy")
    if place == "linked":
        (folder / place).mkdir()
        for file in (folder / "a/class0").iterdir():
            (folder / place / f"to-{file.name}").symlink_to(file)
    news = [f"news={folder / place}", "--as-copy", "*"]
    line = refused(job, news[0])
    assert DROPPED in line
    assert "taken-down.bin" in line
    first = change(job, "add", *news)
    assert change(job, "add", *news) == first
    again = command("corpus", job.run, "add", f"again={folder}/a", "--as-copy", "*")
    assert (again.returncode, "no file that is new" in again.stderr) == (2, True)
    assert samples(job, first) == sorted([*corpus.values(), b"late"])
    forget_added_manifests(job)
    assert samples(job, first + 1) == sorted([*corpus.values(), b"late"])


def test_a_copy_of_a_whole_source_needs_no_flag_and_yields_to_none(up, folder):
    write(folder / "a", {"x.jpg": b"x", "x.cls": b"1", "y.jpg": b"y"})
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    drop(job, "a/y.jpg")
    shutil.copytree(folder / "a", folder / "b")
    write(folder, {"b/z.jpg": b"z"})
    change(job, "add", f"b={folder}/b")
    (folder / "b/y.jpg").unlink()
    write(folder, {"b/z.cls": b"1"})
    assert samples(job, change(job, "add", f"b={folder}/b", "--as-new", "*")) == [b"1", b"1", b"x", b"z"]


@pytest.mark.parametrize("place", ["a", "b"])
@pytest.mark.parametrize("are_links", [False, True])
def test_new_labels_are_added_though_the_job_has_or_has_dropped_their_like(up, folder, place, are_links):
    def save(place, numbers, ending):
        for number in numbers:
            write(folder, {f"{place}/{number}/video.{ending}": f"{ending}{number}".encode(), "blob": b"1"})
            for name in ["label.txt", "camera.txt"]:
                label = folder / f"{place}/{number}/{name}"
                label.symlink_to(folder / "blob") if are_links else label.write_bytes(b"1")

    save("a", range(4), "mp4")
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    drop(job, "a/0/label.txt")
    save(place, range(4) if place == "b" else range(4, 8), "mkv")
    assert "files like it: 8," in refused(job, f"{place}={folder / place}")
    change(job, "add", f"{place}={folder / place}", "--as-new", "*.txt")
    assert len(read(job, 0)) == 23


@pytest.mark.parametrize("is_added", [False, True], ids=["left by a drop", "added by themselves"])
def test_a_source_that_needs_only_labels_proves_no_equal_label_a_copy(up, folder, is_added):
    labels = {"label": b"cat", "language": b"en"}
    write(folder / "a", {"video.mp4": b"1"} | ({} if is_added else labels))
    write(folder / "b", {"video.mkv": b"2"} | labels)
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    if is_added:
        write(folder / "a", labels)
        change(job, "add", f"a={folder}/a")
    drop(job, "a/video.mp4")
    assert f"label {EQUAL}" in refused(job, f"b={folder}/b")
    epoch = change(job, "add", f"b={folder}/b", "--as-new", "la*")
    assert samples(job, epoch) == [b"2", b"cat", b"cat", b"en", b"en"]


def test_the_flag_that_names_a_file_more_closely_settles_it_and_is_kept_for_making_it_again(up, folder):
    write(folder, {"old/x.jpg": b"x", "old/x.cls": b"1"})
    job, source = up(1, "--readers", 1, "--source", f"a={folder}"), f"a={folder}"
    write(folder, {"backup/renamed.jpg": b"x", "backup/x.cls": b"1", "new/y.jpg": b"y", "new/y.cls": b"1"})
    assert f"renamed.jpg {EQUAL}" in refused(job, source, "--train-on", "**")
    assert f"backup/x.cls {EQUAL}" in refused(job, source, "--as-copy", "backup", "--as-new", "*.cls")
    change(job, "add", source, "--as-copy", "*", "--as-new", "new")
    drop(job, "a/old/x.cls")
    forget_added_manifests(job)
    assert sorted(dict(read(job, 0))) == ["a/new/y.cls", "a/new/y.jpg", "a/old/x.jpg"]
    write(folder, {"new/z.jpg": b"y"})
    assert f"z.jpg {EQUAL}" in refused(job, source, "--as-copy", "backup")


def test_a_mislabelled_image_returns_in_its_right_class_but_only_by_its_own_path(up, folder):
    write(folder, {name: name.encode() for name in ["cat/1.jpg", "cat/2.jpg", "dog/3.jpg", "dog/4.jpg"]})
    job, source = up(1, "--readers", 1, "--source", f"pets={folder}"), f"pets={folder}"
    drop(job, "pets/cat/2.jpg")
    (folder / "cat/2.jpg").rename(folder / "dog/2.jpg")
    globs = [f"{flag}={it}" for flag in ["--as-new", "--train-on"] for it in ["*", "**", "dog", "*.jpg"]]
    assert f"dog/2.jpg {DROPPED}" in refused(job, source, *globs)
    assert "pets/dog/2.jpg" in dict(read(job, change(job, "add", source, "--as-new", "dog/2.jpg")))


@pytest.mark.parametrize("is_of_0_3_0", [False, True])
def test_rows_are_known_in_any_shard_and_order(up, folder, is_of_0_3_0):
    write(folder / "a", {"x.jsonl": rows(range(8)), "y.jsonl": rows(range(8, 16))})
    manifest = shutil.copy(Path(__file__).parent / "stored/0.3.0-rows.manifest", folder)
    job = up(1, "--readers", 1, *["--manifest", manifest] * is_of_0_3_0, corpus=folder / "a")
    job.epoch(0)
    drop(job, "x.jsonl#0", *[f"y.jsonl#{it}" for it in range(8)])

    def offer(numbers, *flags):
        write(folder / "b", {"z.jsonl.gz": gzip.compress(rows(numbers)), "new.jsonl": rows([30])})
        return f"b={folder}/b", *flags

    assert EQUAL in refused(job, *offer([3, 1]))
    assert PARTLY_DROPPED in refused(job, *offer([20, 0], "--as-new", "*"))
    assert DROPPED in refused(job, *offer([15]))
    job.epoch(1), job.epoch(2)
    (folder / "a/y.jsonl").unlink()
    assert PARTLY_DROPPED in refused(job, *offer(range(8, 17)))
    flags = ["--as-copy", "*"]
    if is_of_0_3_0:  # Sizes alone do not show that a file has nothing new.
        assert PARTLY_DROPPED in refused(job, *offer(range(8, 16), *flags))
        flags = ["--exclude", "z.*"]
    assert ids(job, change(job, "add", *offer(range(8, 16), *flags))) == [*range(1, 8), 30]


@pytest.mark.parametrize(("place", "flags"), [("day=1", []), ("day1", ["--columns", "id"])])
def test_a_copy_of_a_shard_is_known_though_it_would_give_other_rows(up, folder, place, flags):
    pandas = pytest.importorskip("pandas")
    for path, numbers in [(f"a/{place}/old.parquet", [0, 1]), ("b/new.parquet", [2, 3])]:
        (folder / path).parent.mkdir(parents=True)
        pandas.DataFrame({"id": numbers, "text": ["x" * 99, "y"]}).to_parquet(folder / path)
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    shutil.copy(folder / f"a/{place}/old.parquet", folder / "b")
    assert f"old.parquet {EQUAL}" in refused(job, f"b={folder}/b", *flags)
    assert ids(job, change(job, "add", f"b={folder}/b", *flags, "--as-copy", "*")) == [0, 1, 2, 3]


def test_a_dropped_tar_does_not_return_once_it_is_gzipped(up, folder):
    shards = {f"{name}.tar": tar_of({f"{name}{it}.jpg": b"image" for it in "xy"}) for name in ["bad", "good"]}
    write(folder, shards)
    job = up(1, "--readers", 1, "--source", f"a={folder}")
    drop(job, "a/bad.tar/badx", "a/bad.tar/bady")
    (folder / "bad.tar").unlink()
    write(folder, {"bad.tar.gz": gzip.compress(shards["bad.tar"])})
    assert f"bad.tar.gz {DROPPED}" in refused(job, f"a={folder}")


def test_a_shard_with_old_and_new_rows_is_no_copy(up, folder):
    write(folder / "a", {"x.jsonl": rows(range(4)), "y.jsonl": rows(range(4, 8))})
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    write(folder, {"b/grown.jsonl": rows([9, 3, 2, 1, 0]), "c/y.jsonl.gz": gzip.compress(rows([5, 9]))})
    for name in "bc":
        assert PARTLY_EQUAL in refused(job, f"{name}={folder / name}", "--as-copy", "*")
    write(folder, {"d/x.jsonl": rows([5, 9]), "d/z.jsonl": rows([0, 10])})
    assert PARTLY_EQUAL in refused(job, f"d={folder}/d")
    change(job, "add", f"d={folder}/d", "--as-new", "*")
    assert ids(job, 0) == sorted([*range(8), 0, 5, 9, 10])


def test_an_earlier_train_on_brings_no_dropped_bytes_back(up, folder):
    write(folder, {"old/x": b"x", "old/y": b"taken down"})
    job, source = up(1, "--readers", 1, "--source", f"a={folder}"), f"a={folder}"
    write(folder, {"crawl/p": b"p"})
    change(job, "add", source, "--train-on", "crawl")
    drop(job, "a/old/y")
    write(folder, {"crawl/q": b"q", "crawl/r": b"taken down"})
    assert f"crawl/r {DROPPED}" in refused(job, source)
    assert samples(job, change(job, "add", source, "--as-copy", "*")) == [b"p", b"q", b"x"]


def test_a_train_on_for_everything_brings_no_copy_or_dropped_file_back(up, folder):
    write(folder / "a", {name: name.encode() for name in ["cat/x", "cat/y", "dog/x", "dog/y"]})
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    drop(job, "a/cat/x")
    shutil.copytree(folder / "a", folder / "b/train")
    write(folder, {"b/train/cat/new": b"new", "b/train/dog/newer": b"newer"})
    epoch = change(job, "add", f"b={folder}/b", "--train-on", "*", "--as-copy", "*")
    assert samples(job, epoch) == [b"cat/y", b"dog/x", b"dog/y", b"new", b"newer"]


def test_a_later_copy_gives_a_corrected_shard_and_is_refused_over_a_grown_one(up, folder):
    write(folder, {"a/x.jsonl": rows(range(8)), "a/y.jsonl": rows([90]), "a/one.jsonl": rows([24])})
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    write(folder, {"a/z.jsonl": rows(range(8, 16))})
    change(job, "add", f"a={folder}/a")
    drop(job, "a/y.jsonl#0")
    shutil.copytree(folder / "a", folder / "b")
    write(
        folder / "b",
        {"y.jsonl": rows(range(16, 24)), "z.jsonl": rows(range(8, 17)), "again.jsonl": rows([24])},
    )
    line = [f"b={folder}/b", "--as-copy", "*"]
    assert f"z.jsonl {PARTLY_EQUAL}" in refused(job, *line)
    assert ids(job, change(job, "add", *line, "--exclude", "z.jsonl")) == [*range(25)]


def test_a_folder_of_a_copy_needs_no_flag(up, folder):
    write(folder / "a", {name: name.encode() for name in ["news/x", "news/y", "books/z"]})
    shutil.copytree(folder / "a", folder / "moved")
    job = up(1, "--readers", 1, corpus=folder / "moved")
    drop(job, "news/x")
    write(folder, {"a/news/late": b"late"})
    assert samples(job, change(job, "add", f"more={folder}/a/news")) == [b"books/z", b"late", b"news/y"]


def test_a_copy_of_labels_that_repeat_is_left_out_if_it_is_named(up, folder):
    write(folder, {"labels/x": b"1", "labels/y": b"1"})
    job = up(1, "--readers", 1, "--source", f"a={folder}")
    write(folder, {"old/x": b"1", "old/y": b"1", "labels/z": b"1"})
    assert f"old/x {EQUAL}" in refused(job, f"a={folder}", "--as-new", "labels")
    assert len(read(job, change(job, "add", f"a={folder}", "--as-new", "labels", "--as-copy", "old"))) == 3


@pytest.mark.parametrize(("place", "flags"), [("lang=en", []), ("en", ["--columns", "id"])])
def test_a_grown_shard_is_known_though_it_would_give_other_rows(up, folder, place, flags):
    def save(name, count):
        pytest.importorskip("pandas").DataFrame({"id": range(count), "x": 1}).to_parquet(
            folder / place / name
        )

    (folder / place).mkdir()
    save("old.parquet", 4)
    job = up(1, "--readers", 1, "--source", f"a={folder}", *flags)
    drop(job, f"a/{place}/old.parquet#1")
    save("grown.parquet", 6)
    assert PARTLY_DROPPED in refused(job, f"b={folder / place}", "--format", "b=parquet")


def test_an_addition_of_one_label_from_a_subfolder_proves_no_copy(up, folder):
    write(folder, {"one/clip": b"1"})
    job = up(1, "--readers", 1, corpus=folder)
    write(folder, {"one/task": b"pick", "two/clip": b"2", "two/task": b"pick"})
    change(job, "add", f"fix={folder}/one")
    assert f"task {EQUAL}" in refused(job, f"more={folder}/two")


def test_a_subfolder_does_not_become_a_copy_of_its_source_by_a_drop(up, folder):
    write(folder, {"clip": b"1", "task": b"pick"})
    job = up(1, "--readers", 1, "--source", f"a={folder}")
    write(folder, {"new/other": b"2", "new/task": b"pick"})
    change(job, "add", f"more={folder}/new", "--as-new", "t*")
    drop(job, "a/clip")
    forget_added_manifests(job)
    assert samples(job, 0) == [b"2", b"pick", b"pick"]


@pytest.mark.parametrize("first", [0, 10], ids=["dropped", "held out"])
@pytest.mark.parametrize("place", ["new", "new/export=2"])
def test_a_grown_shard_is_known_outside_its_partition(up, folder, first, place):
    def shard(path, numbers):
        (folder / path).parent.mkdir(parents=True)
        pq.write_table(pa.table({"text": [f"row {it}" for it in numbers]}), folder / path)

    shard("a/lang=de/x.parquet", range(4))
    shard("a/lang=en/val.parquet", range(10, 14))
    shard(f"{place}/y.parquet", [*range(first, first + 4), 99])
    job = up(1, "--readers", 1, "--validation", "val.parquet", corpus=folder / "a")
    drop(job, "lang=de/x.parquet#0")
    assert (PARTLY_EQUAL if first else PARTLY_DROPPED) in refused(job, f"new={folder}/new")


def test_what_described_a_deleted_shard_is_no_new_file(folder):
    for name in "01":
        write(
            folder,
            {f"{name}/{name}.tar": tar_of({"a.txt": name.encode()}), f"{name}/{name}.tar.idx": b"index"},
        )
    write(folder, {"1/_SUCCESS": b""})
    with Cluster(folder, folder.parent / "run", 1, "--readers", 1) as job:
        drop(job, "1/1.tar/a")
    (folder / "1/1.tar").unlink()
    with Cluster(folder, folder.parent / "run", 1, "--readers", 1) as job:
        write(folder, {"0/2.tar": tar_of({"a.txt": b"2"})})
        change(job, "add", f"more={folder}")
        assert [key for key, _ in read(job, 0)] == ["0/0.tar/a", "more/0/2.tar/a"]


@pytest.mark.parametrize(("count", "taken"), [(4, 4), (20, 8)], ids=["a whole shard", "a part of one"])
def test_old_rows_that_were_shuffled_among_new_ones_are_asked_about(up, folder, count, taken):
    write(folder, {"x.jsonl": rows(range(count))})
    job = up(1, "--readers", 1, "--source", f"a={folder}")
    write(folder, {"p.jsonl": rows([*range(0, taken, 2), 28]), "q.jsonl": rows([*range(1, taken, 2), 29])})
    assert PARTLY_EQUAL in refused(job, f"a={folder}")
    change(job, "add", f"a={folder}", "--as-new", "[pq].jsonl")
    assert ids(job, 0) == sorted([*range(count), *range(taken), 28, 29])


def test_a_copy_that_looks_like_chance_does_not_come_twice(up, folder):
    write(folder, {"x.jsonl": rows(range(4))})
    job = up(1, "--readers", 1, "--source", f"a={folder}")
    write(folder, {"p.jsonl": rows([0, 2, 8]), "q.jsonl": rows([1, 9])})
    line = refused(job, f"a={folder}")
    assert (f"p.jsonl {PARTLY_EQUAL}" in line, "2 of its 3 samples" in line) == (True, True)
    assert ids(job, 0) == [0, 1, 2, 3]


@pytest.mark.parametrize(("offered", "inside"), [("b/v2", ""), ("b", "v2/"), ("b/v2/x", None)])
def test_a_snapshot_brings_no_file_that_its_original_excludes_or_holds_out(up, folder, offered, inside):
    write(folder / "a", {name: name.encode() for name in ["x/good/1", "x/good/2", "x/bad/1", "x/kept/1"]})
    job = up(1, "--readers", 1, "--exclude", "x/bad/*", "--validation", "x/kept/*", corpus=folder / "a")
    shutil.copytree(folder / "a", folder / "b/v2")
    write(folder / "b/v2", {"x/good/3": b"new", "x/kept/2": b"held out"})
    line, start = [f"b={folder / offered}", "--as-copy", "*"], "" if inside is None else f"{inside}x/"
    for name in "bad/1", "kept/2":
        assert f"{name} is excluded" in refused(job, *line)
        line += ["--exclude", f"{start}{name}"]
    assert samples(job, change(job, "add", *line)) == [b"new", b"x/good/1", b"x/good/2"]
