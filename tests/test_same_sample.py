"""A takedown knows its sample in every manifest: by either hash, or as a row of an unchanged file."""

# ruff: noqa: F811

import os
import re
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

import reshuffle
from cluster import Cluster, output_of, wait_until
from memory_bucket import bucket
from open_bugs import bug_shows
from recipes import command, refusal
from test_added_copies import rows
from test_corpus_lists import write
from test_indexing_in_place import Up
from test_takedown import listing, store, take_down, visible  # noqa: F401
from test_takedown_jobs import keys_of

TakeDown = Callable[[object, list[str]], str]
Listing = Callable[[list[str]], Path]


def save(path: Path, *, has_a_null: bool = True, compression: str | None = "snappy") -> None:
    """pandas stores integers as floats if one is missing. Indexing undoes that once a shard has integers."""
    path.parent.mkdir(parents=True, exist_ok=True)
    columns = {"text": [f"{path.name} {it}" for it in range(4)], "year": [1, None if has_a_null else 2, 3, 4]}
    pytest.importorskip("pandas").DataFrame(columns).to_parquet(path, compression=compression)


def place_named_in(error: str) -> str:
    found = re.search(r"has other bytes in ([^ ;,]+)", error)
    assert found, error
    return found[1]


@pytest.mark.parametrize(
    ("name", "inner", "is_touched"),
    [("web", "", False), ("other", "", False), ("other", "lang=de/", False), ("web", "", True)],
)
def test_an_added_row_is_taken_down_though_its_type_has_changed(
    up: Up, folder: Path, listing: Listing, take_down: TakeDown, name: str, inner: str, is_touched: bool
) -> None:
    manifest, root = folder.with_name("job"), folder / inner
    flags = ["--source", f"web={folder}", "--manifest", manifest]
    save(folder / f"{inner and 'lang=en/'}0.parquet")
    output_of("index", *flags)
    job = up(1, "--readers", 2, *flags, corpus=None)
    job.epoch(0)
    save(root / "1.parquet")
    job.command("corpus", "add", f"{name}={root}")
    everything, key = keys_of(job, 1), f"{name}/1.parquet#2"
    save(root / "2.parquet", has_a_null=False)
    if is_touched:
        os.utime(root / "1.parquet", (1e9, 1e9))
    output_of("index", *flags)
    take_down(manifest, [f"web/{inner}1.parquet#2"])
    with ThreadPoolExecutor() as pool:
        later = pool.submit(keys_of, job, 2)
        if is_touched:
            error = wait_until(lambda: "other bytes" in (it := job.command("status")) and it, "the job asks")
            keys = listing(["1.parquet#2"])
            output_of("takedown", "--manifest", place_named_in(error), "--keys", keys, *flags[:2])
    assert everything - later.result() == {key}


def test_an_added_row_is_down_though_its_file_has_a_new_name_and_reading(
    up: Up, folder: Path, take_down: TakeDown
) -> None:
    flags = ["--source", f"web={folder}/web", "--manifest", manifest := folder.with_name("job")]
    save(folder / "web/0.parquet")
    output_of("index", *flags)
    job = up(1, "--readers", 2, *flags, corpus=None)
    before = keys_of(job, 0)
    save(late := folder / "web/1.parquet")
    output_of("index", *flags)
    take_down(manifest, ["web/1.parquet#2"])
    save(folder / "news/2.parquet", has_a_null=False)
    late.rename(folder / "news/3.parquet")
    job.command("corpus", "add", f"news={folder}/news")
    assert keys_of(job, 1) - before == {f"news/{it}" for it in all_rows(2, 3) - {"3.parquet#2"}}


def test_no_takedown_is_confirmed_on_an_added_sources_manifest_in_a_jobs_folder(
    up: Callable[..., Cluster], folder: Path, listing: Listing
) -> None:
    flags = ["--source", f"web={folder}/web", "--manifest", folder.with_name("job")]
    write(folder, {"web/0.jsonl": rows([0]), "news/1.jsonl": rows([1, 2])})
    output_of("index", *flags)
    job = up(1, "--readers", 2, *flags, corpus=None)
    job.epoch(0)
    job.command("corpus", "add", f"news={folder}/news")
    (copy,) = job.run.glob("manifest.added-" + "?" * 16)
    assert "only a copy" in refusal("takedown", "--manifest", copy, "--keys", listing(["1.jsonl#0"]))


def test_an_added_key_with_other_bytes_stops_the_job(
    up: Callable[..., Cluster], folder: Path, take_down: TakeDown
) -> None:
    manifest = folder.with_name("job")
    flags = ["--source", f"web={folder}/web", "--manifest", manifest]
    write(folder, {"web/0.jsonl": rows([0])})
    output_of("index", *flags)
    job = up(1, "--readers", 2, *flags, corpus=None)
    job.epoch(0)
    write(folder, {"web/1.jsonl": rows([1, 2]), "news/1.jsonl": rows([3, 4])})
    for name in "web", "news":
        job.command("corpus", "add", f"{name}={folder / name}")
    everything = keys_of(job, 1)
    write(folder, {"web/1.jsonl": rows([1, 2]).replace(b"{", b'{"score": 1, ')})
    output_of("index", *flags)
    take_down(manifest, ["web/1.jsonl#1"])
    with ThreadPoolExecutor() as pool:
        later = pool.submit(keys_of, job, 2)
        error = wait_until(lambda: "other bytes" in (it := job.command("status")) and it, "the job asks")
        take_down(place_named_in(error), ["1.jsonl#1"])
    assert everything - later.result() == {"web/1.jsonl#1"}


@pytest.mark.parametrize("is_touched", [False, True])
def test_an_earlier_view_has_a_hole_for_a_row_whose_type_has_changed(
    folder: Path, listing: Listing, take_down: TakeDown, is_touched: bool
) -> None:
    manifest = folder.with_name("job")
    save(folder / "0.parquet")
    output_of("index", folder, "--manifest", manifest, "--view", "v", "--block", listing(["0.parquet#0"]))
    save(folder / "1.parquet", has_a_null=False)
    if is_touched:
        os.utime(folder / "0.parquet", (1e9, 1e9))
    output_of("index", folder, "--manifest", manifest)
    take_down(manifest, ["0.parquet#2"])
    if is_touched:
        with pytest.raises(reshuffle.Error) as error:
            visible(folder, manifest, view="v")
        take_down(place_named_in(str(error.value)), ["0.parquet#2"])
    assert visible(folder, manifest, view="v") == {"0.parquet#1", "0.parquet#3"}


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_row_stays_down_by_the_bytes_that_other_columns_gave_it(
    folder: Path, take_down: TakeDown, is_cut: bool
) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    save(shard := folder / "0.parquet", has_a_null=False)
    output_of(*index, "--columns", "text")
    take_down(manifest, ["0.parquet#1"])
    output_of(*index)
    if is_cut:
        pytest.importorskip("pandas").read_parquet(shard).drop(1).to_parquet(shard, index=False)
    else:
        shard = shard.rename(folder / "1.parquet")
    output_of(*index)
    assert visible(folder, manifest) == {f"{shard.name}#{it}" for it in ([0, 1, 2] if is_cut else [0, 2, 3])}


def test_a_row_whose_new_bytes_are_common_takes_no_other_down(folder: Path, take_down: TakeDown) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    save(folder / "0.parquet", has_a_null=False)
    save(folder / "1.parquet", has_a_null=False)
    output_of(*index)
    take_down(manifest, ["0.parquet#1"])
    output_of(*index, "--columns", "year")
    save(folder / "2.parquet", has_a_null=False)
    output_of(*index, "--columns", "year")
    with reshuffle.open(folder, manifest, columns=["year"]) as corpus:
        assert len(corpus) == 11


def test_a_row_whose_new_bytes_are_common_stays_down_in_a_renamed_file(
    folder: Path, take_down: TakeDown
) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    save(folder / "0.parquet", has_a_null=False)
    save(folder / "1.parquet", has_a_null=False)
    output_of(*index)
    take_down(manifest, ["0.parquet#1"])
    output_of(*index, "--columns", "year")
    for before, shard in (0, 2), (2, 3):
        (folder / f"{before}.parquet").rename(folder / f"{shard}.parquet")
        output_of(*index, "--columns", "year")
        assert visible(folder, manifest, columns=["year"]) == all_rows(1, shard) - {f"{shard}.parquet#1"}
    save(folder / "2.parquet", has_a_null=False)
    output_of(*index, "--columns", "year")
    assert visible(folder, manifest, columns=["year"]) == all_rows(1, 2, 3) - {"3.parquet#1"}


@pytest.mark.parametrize("flags", [["--columns", "text"], ["--columns", "year"], []])
def test_a_row_stays_down_if_one_index_sees_a_new_name_and_a_new_reading(
    folder: Path, take_down: TakeDown, flags: list[str]
) -> None:
    """With no flag, the new shard changes the type of the old one's years."""
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    save(folder / "0.parquet")
    output_of(*index)
    take_down(manifest, ["0.parquet#2"])
    (folder / "0.parquet").rename(folder / "2.parquet")
    save(folder / "1.parquet", has_a_null=False)
    output_of(*index, *flags)
    assert visible(folder, manifest, columns=flags[1:]) == all_rows(1, 2) - {"2.parquet#2"}


@pytest.mark.parametrize("source", ["", "web/"])
def test_a_row_stays_down_in_a_partition_that_is_renamed(
    folder: Path, take_down: TakeDown, source: str
) -> None:
    manifest = folder.with_name("job")
    index = ["index", f"--source=web={folder}" if source else folder, "--manifest", manifest]
    keys = save_days(folder, 1, 2)
    output_of(*index)
    take_down(manifest, [f"{source}day=1/0.parquet#1"])
    (folder / "day=1").rename(folder / "day=7")
    output_of(*index)
    left = {source + it.replace("day=1", "day=7") for it in keys - {"day=1/0.parquet#1"}}
    assert visible({"web": folder} if source else folder, manifest) == left


def test_a_former_manifest_has_a_hole_for_a_row_that_was_taken_down_under_a_new_name_and_reading(
    folder: Path, listing: Listing
) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    save(folder / "0.parquet")
    output_of(*index)
    (folder / "0.parquet").rename(folder / "1.parquet")
    former = output_of(*index, "--columns", "text").split("give it --manifest ")[1].split()[0]
    line = ["takedown", "--manifest", manifest, "--keys", listing(["1.parquet#2"])]
    assert command(*line).returncode == 1
    output_of(*line, "--corpus", folder)
    (folder / "1.parquet").rename(folder / "0.parquet")
    assert visible(folder, Path(former)) == all_rows(0) - {"0.parquet#2"}


def shard_of(*ids: int) -> bytes:
    return rows(ids).replace(b"{", b'{"lang": "de", ')


def ids_under(folder: Path, manifest: Path, *columns: str) -> list[int]:
    with reshuffle.open(folder, manifest, columns=list(columns)) as data:
        return sorted(reshuffle.row(sample)["id"] for _, sample in data.items())


@pytest.mark.parametrize("is_cut_first", [False, True])
def test_a_row_that_was_followed_by_its_bytes_stays_down_under_other_columns(
    folder: Path, take_down: TakeDown, is_cut_first: bool
) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    write(folder, {"a.jsonl": shard_of(0, 2, 1)})
    output_of(*index)
    take_down(manifest, ["a.jsonl#2"])
    write(folder, {"b.jsonl": shard_of(3, 4, 1, 5)})
    if is_cut_first:
        write(folder, {"a.jsonl": shard_of(0, 2)})
    output_of(*index)
    output_of(*index, "--columns", "id")
    assert ids_under(folder, manifest, "id") == [0, 2, 3, 4, 5]


def test_a_takedown_that_is_made_while_index_follows_another_is_followed_too(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path, take_down: TakeDown
) -> None:
    index = ["index", "s3://bucket", "--no-staging", "--manifest", manifest := tmp_path / "job"]
    objects, late = {"a.jsonl": shard_of(0, 1, 2, 3)}, ["a.jsonl#2"]

    def take_down_once_following_has_begun(request: Any) -> None:
        if "b.jsonl" in request.path and late and any(tmp_path.glob("job.found-*")):
            take_down(manifest, [late.pop()])

    with bucket(monkeypatch, objects, interfere=take_down_once_following_has_begun):
        output_of(*index)
        take_down(manifest, ["a.jsonl#1"])
        objects["b.jsonl"] = objects.pop("a.jsonl")
        output_of(*index, "--columns", "id")
        assert not late
        assert visible("s3://bucket", manifest, columns=["id"]) == {"b.jsonl#0", "b.jsonl#3"}


def test_index_demands_no_manifest_that_a_failed_one_never_published(
    store: Any, folder: Path, take_down: TakeDown
) -> None:
    index = ["index", folder, "--manifest", manifest := f"{store.url}/job"]
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    output_of(*index)
    take_down(manifest, ["a.jsonl#2"])
    store.interfere = lambda it: it.command == "PUT" and it.path == "/job" and (403, b"")
    refusal(*index, "--columns", "id")
    store.interfere = lambda _: None
    write(folder, {"b.jsonl": shard_of(3, 4)})
    output_of(*index)
    assert len(visible(folder, manifest)) == 4


@pytest.mark.parametrize("has_more_columns", [False, True])
def test_a_takedown_on_a_former_manifest_has_a_later_copy_under_other_columns(
    folder: Path, listing: Listing, has_more_columns: bool
) -> None:
    """Under more columns equal bytes show the copy. Under fewer, the takedown must read its file."""
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    before, after = (["--columns", "id"], [])[:: 1 if has_more_columns else -1]
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    output_of(*index, *before)
    write(folder, {"b.jsonl": shard_of(3, 4, 1, 5)})
    former = output_of(*index, *after).split("give it --manifest ")[1].split()[0]
    line = ["takedown", "--manifest", former, "--keys", listing(["a.jsonl#1"])]
    assert command(*line).returncode == (0 if has_more_columns else 1)
    if not has_more_columns:
        output_of(*line, "--corpus", folder)
    assert ids_under(folder, manifest, *after[1:]) == [0, 2, 3, 4, 5]


def test_a_row_stays_down_in_shards_of_one_size_that_swap_names_under_other_columns(
    folder: Path, take_down: TakeDown
) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    write(folder, {"a.jsonl": shard_of(1, 2, 3), "b.jsonl": shard_of(4, 5, 6)})
    output_of(*index)
    take_down(manifest, ["a.jsonl#1"])
    (folder / "b.jsonl").rename(folder / "c.jsonl")
    (folder / "a.jsonl").rename(folder / "b.jsonl")
    os.utime(folder / "b.jsonl", (1e9, 1e9))
    output_of(*index, "--columns", "id")
    assert ids_under(folder, manifest, "id") == [1, 3, 4, 5, 6]


def test_a_deleted_files_twin_in_another_partition_keeps_its_rows(folder: Path, take_down: TakeDown) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    save(first := folder / "lang=de/0.parquet")
    save(twin := folder / "lang=en/0.parquet")
    output_of(*index)
    take_down(manifest, ["lang=de/0.parquet#2"])
    first.unlink()
    os.utime(twin, (1e9, 1e9))
    output_of(*index)
    assert len(visible(folder, manifest)) == 4


@pytest.mark.parametrize("is_lost", [False, True])
def test_indexing_at_a_new_place_asks_for_the_manifest_that_shows_a_row(
    tmp_path: Path, folder: Path, take_down: TakeDown, is_lost: bool
) -> None:
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    output_of("index", folder, "--manifest", manifest := folder.with_name("job"))
    take_down(manifest, ["a.jsonl#1"])
    (new := tmp_path / "new").mkdir()
    for file in [*manifest.parent.glob("job.takedown-*"), *manifest.parent.glob("job.made-taken-*")]:
        shutil.copy(file, new)
    if is_lost:
        write(folder, {"a.jsonl": shard_of(0, 2)})
    index = ["index", f"--source=web={folder}", "--columns", "id", "--manifest", new / "job"]
    former = Path(refusal(*index).split("taken down from to ")[1].split(",")[0])
    former.write_bytes(b"{}" if is_lost else manifest.read_bytes())
    output_of(*index)
    assert visible({"web": folder}, new / "job") == {"web/a.jsonl#0", f"web/a.jsonl#{1 if is_lost else 2}"}


def test_rows_are_not_indexed_anew_past_a_takedown_that_cannot_be_read(
    folder: Path, take_down: TakeDown
) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    output_of(*index)
    take_down(manifest, ["a.jsonl#1"])
    (folder / "a.jsonl").rename(folder / "b.jsonl")
    (file := manifest.with_name("job.takedown-1")).rename(away := file.with_name("away"))
    assert "is missing" in refusal(*index, "--columns", "id")
    away.rename(file)
    output_of(*index, "--columns", "id")
    assert ids_under(folder, manifest, "id") == [0, 2]


def test_another_row_that_was_equal_under_fewer_columns_returns_with_the_others(
    folder: Path, take_down: TakeDown
) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    output_of(*index)
    take_down(manifest, ["a.jsonl#1"])
    output_of(*index, "--columns", "id")
    write(folder, {"b.jsonl": shard_of(3, 1, 4).replace(b'"de"', b'"en"')})
    output_of(*index, "--columns", "id")
    output_of(*index)
    assert ids_under(folder, manifest) == [0, 1, 2, 3, 4]


def test_a_copy_that_came_under_fewer_columns_stays_down_under_others(
    folder: Path, take_down: TakeDown
) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    write(folder, {"a.jsonl": shard_of(0, 2, 1)})
    output_of(*index)
    take_down(manifest, ["a.jsonl#2"])
    output_of(*index, "--columns", "id")
    write(folder, {"a.jsonl": shard_of(0, 2), "b.jsonl": shard_of(3, 4, 1, 5)})
    output_of(*index, "--columns", "id")
    output_of(*index, "--columns", "id,lang")
    assert ids_under(folder, manifest, "id", "lang") == [0, 2, 3, 4, 5]


def test_rows_that_only_move_need_no_further_takedown(folder: Path, take_down: TakeDown) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    for count in 3, 4, 5:
        write(folder, {"a.jsonl": shard_of(*range(count))})
        output_of(*index)
        if count == 3:
            take_down(manifest, ["a.jsonl#1"])
    assert [it.name for it in manifest.parent.glob("job.takedown-*")] == ["job.takedown-1"]


def test_a_manifest_is_not_replaced_before_its_takedowns_have_followed(
    folder: Path, take_down: TakeDown
) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    output_of(*index)
    take_down(manifest, ["a.jsonl#1"])
    (folder / "a.jsonl").rename(folder / "b.jsonl")
    former = manifest.read_bytes()
    # It reads as absent, and cannot be made.
    (obstacle := manifest.with_name("job.takedown-2")).symlink_to("nowhere")
    assert command(*index, "--columns", "id").returncode != 0
    assert manifest.read_bytes() == former
    obstacle.unlink()
    output_of(*index, "--columns", "id")
    assert ids_under(folder, manifest, "id") == [0, 2]
    assert not list(manifest.parent.glob("job.anew*"))


def test_a_name_with_a_suffix_outlasts_a_change_that_is_undone(folder: Path) -> None:
    index = ["index", folder, "--manifest", folder.with_name("job")]
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    output_of(*index)
    former = Path(output_of(*index, "--columns", "id").split("give it --manifest ")[1].split()[0])
    output_of(*index)
    output_of(*index)
    assert ids_under(folder, former) == [0, 1, 2]


def all_rows(*shards: int) -> set[str]:
    return {f"{shard}.parquet#{row}" for shard in shards for row in range(4)}


@pytest.mark.parametrize("column", ["text", "year"])
def test_a_new_file_of_a_deleted_ones_size_keeps_its_rows_under_other_columns(
    folder: Path, take_down: TakeDown, column: str
) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    save(old := folder / "0.parquet", has_a_null=False, compression=None)
    save(folder / "1.parquet", has_a_null=False)
    output_of(*index)
    take_down(manifest, ["0.parquet#1"])
    save(new := folder / "2.parquet", has_a_null=False, compression=None)
    assert new.stat().st_size == old.stat().st_size
    old.unlink()
    output_of(*index, "--columns", column)
    assert visible(folder, manifest, columns=[column]) == all_rows(1, 2)


def save_days(folder: Path, *days: int) -> set[str]:
    """Returns their keys. All files have one size, and the same values in row 1."""
    for day in days:
        (folder / f"day={day}").mkdir(parents=True)
        table = pytest.importorskip("pyarrow").table({"value": [10 * day, 0, 10 * day + 2]})
        pytest.importorskip("pyarrow.parquet").write_table(
            table, folder / f"day={day}/0.parquet", compression=None, write_statistics=False
        )
    assert len({it.stat().st_size for it in folder.glob("*/0.parquet")}) == 1
    return {f"day={day}/0.parquet#{row}" for day in days for row in range(3)}


def test_a_new_partition_keeps_a_row_that_is_like_a_deleted_ones(folder: Path, take_down: TakeDown) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    save_days(folder, 1)
    keys = save_days(folder, 2)
    output_of(*index)
    take_down(manifest, ["day=1/0.parquet#1"])
    keys |= save_days(folder, 3)
    shutil.rmtree(folder / "day=1")
    output_of(*index)
    assert visible(folder, manifest) == keys


def test_a_takedown_in_a_new_partition_stops_no_job_on_an_old_one(
    up: Up, folder: Path, listing: Listing
) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    keys = save_days(folder, 1, 2)
    output_of(*index)
    job = up(1, "--job", "ours", "--manifest", manifest, "--readers", 2, corpus=folder)
    job.epoch(0)
    save_days(folder, 3)
    output_of(*index, "--exclude", "day=1/0.parquet")
    output_of(
        "takedown", "--manifest", manifest, "--keys", listing(["day=3/0.parquet#2"]), "--corpus", folder
    )
    assert keys_of(job, 1) == keys


def test_the_marks_of_new_bytes_cast_no_doubt_on_a_row_that_had_moved(
    folder: Path, take_down: TakeDown
) -> None:
    def index(numbers: list[int], *flags: str) -> str:
        write(folder, {"a.jsonl": rows(numbers).replace(b"{", b'{"lang": "de", ')})
        return output_of("index", folder, "--manifest", manifest, *flags)

    manifest = folder.with_name("job")
    index([0, 1, 2, 3])
    first = index([9, 0, 1, 2, 3]).split("give it --manifest ")[1].split()[0]
    take_down(manifest, ["a.jsonl#2"])
    output_of("index", folder, "--manifest", manifest, "--columns", "id")
    assert manifest.with_name("job.takedown-2").exists()
    write(folder, {"a.jsonl": rows([0, 1, 2, 3]).replace(b"{", b'{"lang": "de", ')})
    assert ids_in(folder, Path(first)) == [0, 2, 3]


def test_a_row_that_has_followed_new_columns_stops_jobs_once_it_is_rewritten(
    folder: Path, take_down: TakeDown
) -> None:
    index = ["index", folder, "--manifest", manifest := folder.with_name("job")]
    write(folder, {"a.jsonl": rows([0, 1, 2]).replace(b"{", b'{"lang": "de", ')})
    output_of(*index)
    take_down(manifest, ["a.jsonl#1"])
    output_of(*index, "--columns", "id")
    write(folder, {"a.jsonl": rows([0, 100, 2]).replace(b"{", b'{"lang": "de", ')})
    assert '"a.jsonl#1"' in command(*index, "--columns", "id").stderr


def test_equal_files_of_other_partitions_keep_their_rows(folder: Path, take_down: TakeDown) -> None:
    manifest = folder.with_name("job")
    save(first := folder / "lang=de/0.parquet")
    (folder / "lang=en").mkdir()
    os.link(first, folder / "lang=en/0.parquet")
    output_of("index", folder, "--manifest", manifest)
    take_down(manifest, ["lang=de/0.parquet#2"])
    save(folder / "lang=fr/1.parquet", has_a_null=False)
    output_of("index", folder, "--manifest", manifest)
    left = visible(folder, manifest)
    assert (len(left), "lang=de/0.parquet#2" in left) == (11, False)


@pytest.fixture
def of_0_3_0(folder: Path) -> Path:
    write(folder, {"x.jsonl": rows(range(8)), "y.jsonl": rows(range(8, 16))})
    return Path(shutil.copy(Path(__file__).parent / "stored/0.3.0-rows.manifest", folder.with_name("job")))


def ids_in(folder: Path, manifest: Path) -> list[int]:
    with reshuffle.open(folder, manifest) as data:
        return sorted(reshuffle.row(sample)["id"] for _, sample in data.items())


@pytest.mark.parametrize("is_staged", [False, True])
def test_a_row_of_a_manifest_of_0_3_0_stays_down_under_any_key(
    folder: Path, of_0_3_0: Path, listing: Listing, is_staged: bool
) -> None:
    line = ["takedown", "--manifest", of_0_3_0, "--keys", listing(["x.jsonl#2"])]
    if is_staged:
        output_of("index", folder)
    else:
        assert "--corpus" in refusal(*line)
    output_of(*line, *["--corpus", folder] * (not is_staged))
    (folder / "x.jsonl").rename(folder / "renamed.jsonl")
    write(folder, {"z.jsonl": rows([20, 2])})
    output_of("index", folder, "--manifest", of_0_3_0)
    assert ids_in(folder, of_0_3_0) == [0, 1, *range(3, 16), 20]


def test_a_new_row_is_not_taken_down_without_its_copy_in_a_shard_of_0_3_0(
    folder: Path, of_0_3_0: Path, listing: Listing
) -> None:
    write(folder, {"z.jsonl": rows([20, 2])})
    output_of("index", folder, "--manifest", of_0_3_0)
    done = command("takedown", "--manifest", of_0_3_0, "--keys", listing(["z.jsonl#1"]), "--corpus", folder)
    assert (done.returncode, done.stdout) == (2, '"x.jsonl#2"\n')


def test_a_row_that_could_not_be_read_stops_jobs_when_its_file_returns_under_another_name(
    folder: Path, of_0_3_0: Path, listing: Listing, take_down: TakeDown
) -> None:
    """Its mark has only the stored hash, as in every takedown that 0.5.0 made on such a manifest."""
    (folder / "x.jsonl").rename(folder / "renamed.jsonl")
    output_of("takedown", "--manifest", of_0_3_0, "--keys", listing(["x.jsonl#2"]), "--corpus", folder)
    done = command("index", folder, "--manifest", of_0_3_0)
    assert (done.returncode, '"renamed.jsonl#2"' in done.stderr) == (2, True)
    take_down(of_0_3_0, ["renamed.jsonl#2"])
    assert ids_in(folder, of_0_3_0) == [0, 1, *range(3, 16)]


def test_index_learns_the_bytes_of_a_row_that_has_only_its_stored_hash(
    folder: Path, of_0_3_0: Path, listing: Listing
) -> None:
    (folder / "x.jsonl").rename(away := folder.with_name("away"))
    output_of("takedown", "--manifest", of_0_3_0, "--keys", listing(["x.jsonl#2"]), "--corpus", folder)
    away.rename(folder / "x.jsonl")
    for name, new in ("z.jsonl", 20), ("zz.jsonl", 21):
        write(folder, {name: rows([new, 2])})
        output_of("index", folder, "--manifest", of_0_3_0)
        assert ids_in(folder, of_0_3_0) == [0, 1, *range(3, 16), *range(20, new + 1)]
    assert len(list(of_0_3_0.parent.glob("job.takedown-*"))) == 2


def test_a_row_that_could_not_be_read_is_known_in_another_shard(
    folder: Path, of_0_3_0: Path, listing: Listing
) -> None:
    (folder / "x.jsonl").unlink()
    output_of("takedown", "--manifest", of_0_3_0, "--keys", listing(["x.jsonl#2"]), "--corpus", folder)
    write(folder, {"z.jsonl": rows([20, 2])})
    output_of("index", folder, "--manifest", of_0_3_0)
    with bug_shows():
        assert 2 not in ids_in(folder, of_0_3_0)
