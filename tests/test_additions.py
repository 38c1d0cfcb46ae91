"""Which files `reshuffle corpus add` takes, and how it reads them."""

import gzip
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import reshuffle
from cluster import PATIENCE_S, Cluster, write_corpus
from recipes import command, read, refusal
from test_bad_files import tar_of
from test_corpus_changes import change
from test_corpus_lists import write
from web_store import serving

pytestmark = pytest.mark.usefixtures("folder")


def rows(first, count=8):
    return "".join(json.dumps({"id": it}) + "\n" for it in range(first, first + count)).encode()


def samples(job, epoch):
    return sorted(sample for _, sample in read(job, epoch))


def ids(job, epoch):
    return sorted(reshuffle.row(it)["id"] for it in samples(job, epoch))


def drop(job, *keys):
    (job.run.parent / "keys").write_text("\n".join(keys))
    change(job, "drop", "--keys", job.run.parent / "keys")


def forget_added_manifests(job):
    job.kill("s0")
    for path in [*job.run.parent.rglob("*.added-*")]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    job.restart("s0")
    job.wipe("w0")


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
    first = change(job, "add", f"news={folder / place}")
    assert change(job, "add", f"news={folder / place}") == first
    again = command("corpus", job.run, "add", f"again={folder}/a")
    # One equal file in another place may be alike by chance.
    why = "late.bin may be a copy" if place.startswith("copy") else "no file that is new"
    assert (again.returncode, why in again.stderr) == (2, True)
    if place.startswith("copy"):
        rest = command("corpus", job.run, "add", f"again={folder}/a", "--exclude", "late.bin")
        assert (rest.returncode, "no file that is new" in rest.stderr) == (2, True)
    assert samples(job, first) == sorted([*corpus.values(), b"late"])
    forget_added_manifests(job)
    assert samples(job, first + 1) == sorted([*corpus.values(), b"late"])


def test_another_dataset_keeps_the_labels_that_it_shares_with_the_job(up, folder):
    for name in "ab":
        write(folder / name, {f"{it}.jpg": f"{name}{it}".encode() for it in "xyz"} | {"x.cls": b"1"})
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    assert len(read(job, change(job, "add", f"b={folder}/b"))) == 8


@pytest.mark.parametrize("how", ["gzipped", "rotated", "merged", "appended"])
def test_a_place_where_a_file_of_the_job_has_changed_is_refused(up, folder, how):
    write(folder, {"now.jsonl": rows(0)})
    job = up(1, "--readers", 2, "--source", f"web={folder}")
    job.epoch(0)
    (folder / "now.jsonl").unlink()
    files = {
        "gzipped": {"now.jsonl.gz": gzip.compress(rows(0)), "next.jsonl": rows(8)},
        "rotated": {"old.jsonl": rows(0), "now.jsonl": rows(8)},
        "merged": {"all.jsonl": rows(0, 16)},
        "appended": {"now.jsonl": rows(0, 16)},
    }
    write(folder, files[how])
    assert "now.jsonl " in refusal("corpus", job.run, "add", f"web={folder}")
    assert ids(job, 1) == [*range(8)]


def test_a_shard_is_added_once_it_has_samples_and_a_copy_of_one_never(up, folder):
    write(folder, {"a.jsonl": rows(0)})
    job = up(1, "--readers", 2, "--source", f"web={folder}")
    for files in [
        {"b.jsonl": rows(8), "c.jsonl": b""},
        {"c.jsonl": rows(16), "z.jsonl.gz": gzip.compress(rows(0))},
    ]:
        write(folder, files)
        first = change(job, "add", f"web={folder}")
    assert ids(job, first) == [*range(24)]


def test_new_shards_are_checked_together_with_the_old(up, folder):
    write(folder, {f"shard-{it:05}.jsonl": rows(8 * it) for it in (1, 2)})
    job = up(1, "--readers", 2, "--source", f"web={folder}")
    write(folder, {f"shard-{it:05}.jsonl": rows(8 * it) for it in (0, 4)})
    assert "shard-00003.jsonl is missing" in refusal("corpus", job.run, "add", f"web={folder}")
    write(folder, {"shard-00003.jsonl": rows(24)})
    assert ids(job, change(job, "add", f"web={folder}")) == [*range(40)]


def test_added_rows_have_the_types_of_their_source(up, folder):
    pandas = pytest.importorskip("pandas")

    def save(path, labels):
        (folder / path).mkdir(parents=True)
        pandas.DataFrame({"label": labels}).to_parquet(folder / path / "rows.parquet")

    save("day=1/code=en", [1, 2])
    job = up(1, "--readers", 1, "--source", f"shop={folder}")
    save("day=2/code=002", [3, None])
    added = dict(read(job, change(job, "add", f"shop={folder}")))["shop/day=2/code=002/rows.parquet#0"]
    assert repr(reshuffle.row(added)) == repr({"label": 3, "day": 2, "code": "002"})
    save("day=last/code=en", [4, 5])
    assert '"day" another type' in refusal("corpus", job.run, "add", f"shop={folder}")


def test_new_files_go_by_the_source_of_their_name(up, folder):
    write(folder, {name: name.encode() for name in ["code-old", "web-old"]})
    sources = ["--source", f"code={folder}", "--source", f"web={folder}", "--repeat", "code=3"]
    job = up(1, "--readers", 1, *sources, "--exclude", "code/web-*", "--exclude", "web/code-*")
    write(folder, {name: name.encode() for name in ["code-new", "web-new"]})
    assert samples(job, change(job, "add", f"code={folder}")) == [b"code-new"] * 3 + [b"code-old"] * 3 + [
        b"web-old"
    ]


def test_a_new_source_is_read_with_the_jobs_flags_unless_it_has_a_format_of_its_own(up, folder):
    names = ["a/x.bin", "a/keep.bin", "a/bad.bin", "b/y.bin", "b/keep.bin"]
    write(folder, {name: bytes([number]) * 32 for number, name in enumerate(names)} | {"c/bad.bin": b"whole"})
    flags = [
        "--format",
        "tokens",
        "--window",
        8,
        "--token-bytes",
        2,
        "--validation",
        "keep.bin",
        "--exclude",
        "bad.bin",
    ]
    job = up(1, "--readers", 1, "--source", f"a={folder}/a", *flags)
    change(job, "add", f"b={folder}/b")
    first = change(job, "add", f"c={folder}/c", "--format", "files")
    assert [*dict(read(job, first))] == ["a/x.bin#0", "a/x.bin#1", "b/y.bin#0", "b/y.bin#1", "c/bad.bin"]


@pytest.mark.parametrize(
    "settings",
    [
        {"source": "web={}/web", "validation": "web/val.jsonl", "format": "web=jsonl"},
        {"validation": "val.jsonl"},
    ],
)
def test_an_addition_may_be_made_under_the_jobs_settings_file(up, tmp_path, folder, settings):
    write(folder, {"web/a.jsonl": rows(0), "web/val.jsonl": rows(50), "news/b.jsonl": rows(8)})
    settings, file = {name: it.format(folder) for name, it in settings.items()}, tmp_path / "job.toml"
    file.write_text("".join(f'{name} = ["{it}"]\n' for name, it in settings.items()))
    flags = [word for name, it in settings.items() for word in (f"--{name}", it)]
    job = up(1, "--readers", 2, *flags, corpus=folder / "web")
    assert ids(job, change(job, "add", f"news={folder}/news", "--config", file)) == [*range(16)]


def test_the_jobs_own_files_never_become_samples(up, tmp_path, folder):
    write(folder, {"a/x": b"x", "a/y": b"y", "b/z": b"z"})
    command("index", folder / "a", "--manifest", folder / "b/job").check_returncode()
    job = up(1, "--readers", 1, "--manifest", folder / "b/job", corpus=folder / "a")
    job.epoch(0)
    drop(job, "x")
    assert change(job, "add", f"b={folder}/b") == change(job, "add", f"b={folder}/b") == 1
    assert samples(job, 1) == [b"y", b"z"]
    assert "inside" in refusal("corpus", job.run, "add", f"c={job.run}")


def test_a_mixtures_manifest_may_not_lie_inside_a_source(folder):
    with serving(folder) as server:
        line = refusal("index", "--source", f"a={server.url}/a", "--manifest", f"{server.url}/a/job")
    assert "inside the corpus" in line


@pytest.mark.parametrize("is_pinned", [False, True])
def test_an_addition_that_another_overtakes_is_worked_out_again(up, folder, is_pinned):
    write(folder, {"a/0.jsonl": rows(0), "b/0.jsonl": rows(8), "b/1.jsonl": rows(16)})
    command("index", folder / "a", "--manifest", folder / "job").check_returncode()
    job = up(1, "--readers", 2, *["--manifest", folder / "job"] * is_pinned, corpus=folder / "a")
    job.epoch(0)
    has_begun, may_end = threading.Event(), threading.Event()

    def hold(request):
        if request.path.endswith("1.jsonl"):
            has_begun.set()
            may_end.wait(PATIENCE_S)

    with serving(folder) as server, ThreadPoolExecutor() as pool:
        server.interfere = hold
        slow = pool.submit(change, job, "add", f"both={server.url}/b/{{0..1}}.jsonl")
        assert has_begun.wait(PATIENCE_S)
        change(job, "add", f"one={server.url}/b/0.jsonl")
        may_end.set()
        assert ids(job, slow.result()) == [*range(24)]


def test_a_source_with_the_jobs_classes_at_another_depth_is_refused(up, folder):
    names = ["a/train/cat/1", "a/train/dog/2", "a/val/cat/3", "b/train/cat/4", "b/train/dog/5"]
    write(folder, {name: name.encode() for name in names})
    job = up(1, "--readers", 1, "--source", f"a={folder}/a", "--validation", "a/val")
    assert "no labels" in refusal("corpus", job.run, "add", f"b={folder}/b/train")
    assert len(read(job, change(job, "add", f"b={folder}/b"))) == 4


@pytest.mark.parametrize("place", ["a", "b"])
@pytest.mark.parametrize("are_links", [False, True])
def test_new_labels_are_added_though_the_job_has_or_has_dropped_their_like(up, folder, place, are_links):
    def save(place, numbers, ending):
        for number in numbers:
            write(folder, {f"{place}/{number}/video.{ending}": f"{ending}{number}".encode(), "blob": b"1"})
            for name in ["label", "camera"]:
                label = folder / f"{place}/{number}/{name}"
                label.symlink_to(folder / "blob") if are_links else label.write_bytes(b"1")

    save("a", range(4), "mp4")
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    drop(job, "a/0/label")
    save(place, range(4) if place == "b" else range(4, 8), "mkv")
    assert len(read(job, change(job, "add", f"{place}={folder / place}"))) == 23


def test_a_copy_of_a_folder_is_named_and_left_out_and_a_part_of_one_is_for_the_user_to_settle(up, folder):
    write(folder, {f"a/{name}": name.encode() for name in ["cat/x", "cat/y", "dog/x", "dog/z"]})
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    shutil.copytree(folder / "a/cat", folder / "a/backup")
    write(folder, {"a/wolf/z": b"dog/z"})
    assert "wolf/z may be a copy" in refusal("corpus", job.run, "add", f"a={folder}/a")
    assert (
        "backup/x are left out"
        in command("corpus", job.run, "add", f"a={folder}/a", "--train-on", "z").stderr
    )
    assert [*dict(read(job, 0))] == ["a/cat/x", "a/cat/y", "a/dog/x", "a/dog/z", "a/wolf/z"]


@pytest.mark.parametrize(("place", "flags"), [("day=1", []), ("day1", ["--columns", "id"])])
def test_a_copy_of_a_shard_is_known_though_it_would_give_other_rows(up, folder, place, flags):
    pandas = pytest.importorskip("pandas")
    for path, numbers in [(f"a/{place}/old.parquet", [0, 1]), ("b/new.parquet", [2, 3])]:
        (folder / path).parent.mkdir(parents=True)
        pandas.DataFrame({"id": numbers, "text": ["x", "y"]}).to_parquet(folder / path)
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    shutil.copy(folder / f"a/{place}/old.parquet", folder / "b")
    assert ids(job, change(job, "add", f"b={folder}/b", *flags)) == [0, 1, 2, 3]


def test_a_dropped_tar_does_not_return_once_it_is_gzipped(up, folder):
    shards = {f"{name}.tar": tar_of({f"{name}{it}.jpg": b"image" for it in "xy"}) for name in ["bad", "good"]}
    write(folder, shards)
    job = up(1, "--readers", 1, "--source", f"a={folder}")
    drop(job, "a/bad.tar/badx", "a/bad.tar/bady")
    (folder / "bad.tar").unlink()
    write(folder, {"bad.tar.gz": gzip.compress(shards["bad.tar"])})
    assert "bad.tar.gz may be a copy" in refusal("corpus", job.run, "add", f"a={folder}")


def test_an_addition_is_made_again_by_the_drops_that_came_before_it(up, folder):
    write(folder, {"x.jpg": b"x", "x.cls": b"1", "y.jpg": b"y"})
    job = up(1, "--readers", 1, "--source", f"a={folder}")
    drop(job, "a/x.jpg")
    write(folder, {"copy.jpg": b"x", "z.jpg": b"z", "z.cls": b"1"})
    change(job, "add", f"a={folder}")
    drop(job, "a/x.cls")
    forget_added_manifests(job)
    assert samples(job, 0) == [b"1", b"y", b"z"]
    assert samples(job, change(job, "add", f"a={folder}", "--train-on", "copy.jpg")) == [
        b"1",
        b"x",
        b"y",
        b"z",
    ]


def test_a_job_resumes_after_it_has_added_a_shard_that_was_empty_at_first(tmp_path, folder):
    write(folder, {"a.jsonl": rows(0), "b.jsonl": b""})
    line = [None, tmp_path / "run", 1, "--readers", 2, "--source", f"web={folder}"]
    with Cluster(*line) as job:
        write(folder, {"b.jsonl": rows(8)})
        change(job, "add", f"web={folder}")
    with Cluster(*line) as job:
        assert ids(job, 1) == [*range(16)]


def test_a_typed_format_auto_is_a_format_of_its_own(up, folder):
    write(folder, {"a/x.bin": b"ab" * 8, "b/y.txt": b"text" * 8})
    job = up(
        1,
        "--readers",
        1,
        "--source",
        f"a={folder}/a",
        "--format",
        "tokens",
        "--window",
        8,
        "--token-bytes",
        2,
    )
    assert samples(job, change(job, "add", f"b={folder}/b", "--format", "auto")) == [b"ab" * 8, b"text" * 8]


def test_an_earlier_train_on_brings_no_dropped_bytes_back(up, folder):
    write(folder, {"old/x": b"x", "old/y": b"taken down"})
    job = up(1, "--readers", 1, "--source", f"a={folder}")
    write(folder, {"crawl/p": b"p"})
    change(job, "add", f"a={folder}", "--train-on", "crawl")
    drop(job, "a/old/y")
    write(folder, {"crawl/q": b"q", "crawl/r": b"taken down"})
    assert samples(job, change(job, "add", f"a={folder}")) == [b"p", b"q", b"x"]


def test_a_later_copy_gives_a_corrected_shard_and_is_refused_over_a_grown_one(up, folder):
    write(folder, {"a/x.jsonl": rows(0), "a/y.jsonl": rows(90, 1), "a/one.jsonl": rows(24, 1)})
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    write(folder, {"a/z.jsonl": rows(8)})
    change(job, "add", f"a={folder}/a")
    drop(job, "a/y.jsonl#0")
    shutil.copytree(folder / "a", folder / "b")
    write(folder, {"b/y.jsonl": rows(16), "b/z.jsonl": rows(8, 9), "b/again.jsonl": rows(24, 1)})
    assert "z.jsonl may be a copy" in refusal("corpus", job.run, "add", f"b={folder}/b")
    assert ids(job, change(job, "add", f"b={folder}/b", "--exclude", "z.jsonl")) == [*range(25)]


@pytest.mark.parametrize("files", [{"new/label": b"dog"}, {"new/x": b"1", "new/y": b"1"}])
def test_a_folder_of_mere_labels_that_equals_one_of_the_jobs_is_for_the_user_to_settle(up, folder, files):
    write(folder, {"clip/label": b"dog", "labels/x": b"1", "labels/y": b"1"})
    job = up(1, "--readers", 1, "--source", f"a={folder}")
    write(folder, files)
    assert "may be a copy" in refusal("corpus", job.run, "add", f"a={folder}")
    assert len(read(job, change(job, "add", f"a={folder}", "--train-on", "new"))) == 3 + len(files)


def test_folders_of_images_and_of_labels_are_no_classes(up, folder):
    names = ["a/train/images/x.jpg", "a/train/labels/x.txt", "b/images/y.jpg", "b/labels/y.txt"]
    write(folder, {name: name.encode() for name in names})
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    assert len(read(job, change(job, "add", f"b={folder}/b"))) == 4


@pytest.mark.parametrize("count", [9, 1], ids=["grown", "cut"])
def test_a_wholly_dropped_shard_that_has_grown_in_a_copy_is_for_the_user_to_settle(up, folder, count):
    write(
        folder,
        {"a/x.jsonl": rows(0), "a/y.jsonl": rows(8), "b/x.jsonl": rows(0), "b/y.jsonl": rows(8, count)},
    )
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    drop(job, *[f"a/y.jsonl#{it}" for it in range(8)])
    assert "y.jsonl may be a copy" in refusal("corpus", job.run, "add", f"b={folder}/b")


def test_a_source_that_needs_only_one_label_proves_no_equal_label_a_copy(up, folder):
    write(folder, {"a/x": b"x", "b/label": b"cat", "b/video": b"1", "c/label": b"cat", "c/video": b"2"})
    job = up(1, "--readers", 1, "--source", f"a={folder}/a", "--source", f"b={folder}/b")
    drop(job, "b/video")
    assert "label may be a copy" in refusal("corpus", job.run, "add", f"c={folder}/c")
    epoch = change(job, "add", f"c={folder}/c", "--train-on", "label")
    assert samples(job, epoch) == [b"2", b"cat", b"cat", b"x"]


def test_a_train_on_for_everything_brings_no_copy_or_dropped_file_back(up, folder):
    write(folder / "a", {name: name.encode() for name in ["cat/x", "cat/y", "dog/x", "dog/y"]})
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    drop(job, "a/cat/x")
    shutil.copytree(folder / "a", folder / "b/train")
    write(folder, {"b/train/cat/new": b"new", "b/train/dog/newer": b"newer"})
    epoch = change(job, "add", f"b={folder}/b", "--train-on", "*")
    assert samples(job, epoch) == [b"cat/y", b"dog/x", b"dog/y", b"new", b"newer"]
