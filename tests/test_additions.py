"""Which files `reshuffle corpus add` takes, and how it reads them."""

import gzip
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import reshuffle
from cluster import PATIENCE_S, Cluster
from recipes import command, read, refusal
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
        first = change(job, "add", f"web={folder}", "--as-copy", "*")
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


def test_folders_of_images_and_of_labels_are_no_classes(up, folder):
    names = ["a/train/images/x.jpg", "a/train/labels/x.txt", "b/images/y.jpg", "b/labels/y.txt"]
    write(folder, {name: name.encode() for name in names})
    job = up(1, "--readers", 1, "--source", f"a={folder}/a")
    assert len(read(job, change(job, "add", f"b={folder}/b"))) == 4


def save_labels(folder, labels):
    folder.mkdir()
    pytest.importorskip("pandas").DataFrame({"label": labels}).to_parquet(folder / "rows.parquet")


def test_a_source_can_grow_once_its_only_partition_with_a_word_is_deleted(up, folder):
    save_labels(folder / "code=en", [1])
    save_labels(folder / "code=1", [2, 3])
    job = up(1, "--readers", 1, "--source", f"shop={folder}")
    drop(job, "shop/code=en/rows.parquet#0")
    shutil.rmtree(folder / "code=en")
    save_labels(folder / "code=2", [4, 5])
    codes = [reshuffle.row(it)["code"] for it in samples(job, change(job, "add", f"shop={folder}"))]
    assert sorted(codes) == ["1", "1", "2", "2"]


def test_added_integers_become_floats_where_their_source_has_those(up, folder):
    save_labels(folder / "old", [3, None])
    job = up(1, "--readers", 1, "--source", f"shop={folder}")
    save_labels(folder / "new", [1, 2])
    labels = [reshuffle.row(it)["label"] for _, it in read(job, change(job, "add", f"shop={folder}"))]
    assert len({type(it) for it in labels if it is not None}) == 1, labels
    assert sorted(filter(None, labels)) == [1, 2, 3]
    save_labels(folder / "vast", [2**53 + 1])
    assert "floats cannot hold" in refusal("corpus", job.run, "add", f"shop={folder}")


def test_a_shard_that_was_dropped_and_deleted_is_not_missing(up, folder):
    write(folder, {f"shard-{it:05}.jsonl": rows(8 * it) for it in range(3)})
    job = up(1, "--readers", 1, "--source", f"web={folder}")
    drop(job, *(f"web/shard-00001.jsonl#{it}" for it in range(8)))
    (folder / "shard-00001.jsonl").unlink()
    write(folder, {"shard-00003.jsonl": rows(24)})
    assert ids(job, change(job, "add", f"web={folder}")) == [*range(8), *range(16, 32)]


def test_a_file_that_was_excluded_by_its_path_is_not_added_under_another_source(up, folder):
    write(folder, {"web/good.jsonl": rows(0), "web/bad.jsonl": rows(100), "later/x.jsonl": rows(24)})
    job = up(1, "--readers", 1, "--source", f"a={folder}", "--exclude=a/web/bad.jsonl", "--exclude=a/later")
    write(folder, {"web/new.jsonl": rows(8)})
    assert "bad.jsonl is excluded" in refusal("corpus", job.run, "add", f"b={folder}/web")
    change(job, "add", f"b={folder}/web", "--exclude", "bad.jsonl")
    write(folder, {"web/newer.jsonl": rows(16)})
    change(job, "add", f"b={folder}/web")
    assert ids(job, change(job, "add", f"c={folder}/later")) == [*range(32)]
