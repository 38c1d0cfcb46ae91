"""A confirmed takedown holds for every manifest of its place, also one that `index` is still making."""

# ruff: noqa: F811

import os
import shutil
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import reshuffle
from cluster import output_of
from memory_bucket import bucket
from open_bugs import bug_shows
from recipes import command
from test_corpus_lists import write
from test_indexing_in_place import Listing, TakeDown, Up
from test_links import Link
from test_same_sample import ids_under, shard_of
from test_takedown import listing, store, take_down, visible  # noqa: F401
from test_takedown_jobs import keys_of

Index = Callable[..., Path]
DENIAL = 403, b"<Error><Code>AccessDenied</Code></Error>", {}


@pytest.fixture
def manifest(folder: Path) -> Path:
    return folder.with_name("job")


@pytest.fixture
def index(folder: Path, manifest: Path) -> Index:
    """Returns where the former manifest now lies."""

    def index(*columns: str) -> Path:
        said = output_of("index", folder, "--manifest", manifest, *[f"--columns={it}" for it in columns])
        return Path(said.split("give it --manifest ")[1].split()[0]) if "give it" in said else manifest

    return index


@pytest.fixture
def take_down_reading(listing: Listing) -> Callable[[object, str, object], None]:
    """Gives the corpus if the command asks for it."""

    def take_down(manifest: object, key: str, corpus: object) -> None:
        line = ["takedown", "--manifest", manifest, "--keys", listing([key])]
        if (done := command(*line)).returncode:
            assert (done.returncode, "--corpus" in done.stderr) == (1, True), done.stderr
            output_of(*line, "--corpus", corpus)

    return take_down


def swap(folder: Path, one: str, other: str) -> None:
    for old, new in (one, "away"), (other, one), ("away", other):
        (folder / old).rename(folder / new)


@pytest.mark.parametrize("is_at_a_url", [False, True])
def test_a_takedown_on_a_manifest_that_has_just_been_replaced_holds_for_the_new_one(
    store: Any, folder: Path, take_down_reading: Any, is_at_a_url: bool
) -> None:
    line = ["index", folder, "--manifest", manifest := f"{store.url if is_at_a_url else store.root}/job"]
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    output_of(*line)
    (folder / "a.jsonl").rename(folder / "b.jsonl")
    former = output_of(*line, "--columns", "id").split("give it --manifest ")[1].split()[0]
    take_down_reading(former, "a.jsonl#1", folder)
    assert visible(folder, manifest, columns=["id"]) == {"b.jsonl#0", "b.jsonl#2"}


@pytest.mark.parametrize("is_the_first", [False, True])
def test_a_takedown_holds_though_index_fails_once_it_has_replaced_the_manifest(
    monkeypatch: pytest.MonkeyPatch,
    manifest: Path,
    take_down: TakeDown,
    take_down_reading: Any,
    is_the_first: bool,
) -> None:
    line = ["index", "s3://bucket", "--no-staging", "--manifest", manifest]
    objects, late, former = {"a.jsonl": shard_of(0, 1, 2, 3)}, ["a.jsonl#2"], [b""]

    def interfere(request: Any) -> object:
        if not former or "b.jsonl" not in request.path:
            return None
        if late and (is_the_first or any(manifest.parent.glob("job.found-*"))):
            take_down_reading(manifest, late.pop(), "s3://bucket")
        return manifest.read_bytes() != former[0] and DENIAL

    with bucket(monkeypatch, objects, interfere=interfere):
        output_of(*line)
        if not is_the_first:
            take_down(manifest, ["a.jsonl#1"])
        former[0], objects["b.jsonl"] = manifest.read_bytes(), objects.pop("a.jsonl")
        command(*line, "--columns", "id")
        former.clear()
        assert not late
        left = visible("s3://bucket", manifest, columns=["id"])
    assert left == {f"b.jsonl#{it}" for it in ([0, 1, 3] if is_the_first else [0, 3])}


def test_a_takedown_holds_though_index_fails_once_it_has_uploaded_the_manifest(
    store: Any, folder: Path, take_down_reading: Any
) -> None:
    line, late = ["index", folder, "--manifest", manifest := f"{store.url}/job"], ["a.jsonl#1"]
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    output_of(*line)
    former = (store.root / "job").read_bytes()
    (folder / "a.jsonl").rename(folder / "b.jsonl")

    def interfere(request: Any) -> object:
        if (request.command, request.path) == ("PUT", "/job") and late:
            take_down_reading(manifest, late.pop(), folder)
        return (store.root / "job").read_bytes() != former and DENIAL

    store.interfere = interfere
    assert command(*line, "--columns", "id").returncode
    store.interfere = lambda _: None
    assert not late
    assert visible(folder, manifest, columns=["id"]) == {"b.jsonl#0", "b.jsonl#2"}


def test_a_running_job_loses_a_row_that_is_taken_down_under_a_new_name_and_reading(
    up: Up, folder: Path, manifest: Path, index: Index, take_down_reading: Any
) -> None:
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    index()
    job = up(1, "--job", "ours", "--manifest", manifest, "--readers", 2, corpus=folder)
    job.epoch(0)
    (folder / "a.jsonl").rename(folder / "b.jsonl")
    index("id")
    take_down_reading(manifest, "b.jsonl#1", folder)
    assert keys_of(job, 1) == {"a.jsonl#0", "a.jsonl#2"}


@pytest.mark.parametrize("may_list", [False, True])
def test_an_added_row_is_taken_down_under_a_later_name_and_reading(
    up: Up, store: Any, folder: Path, take_down_reading: Any, may_list: bool
) -> None:
    flags = ["--manifest", manifest := f"{store.url}/job"]
    write(folder, {"web/a.jsonl": shard_of(0), "news/b.jsonl": shard_of(1, 2, 3)})
    output_of("index", corpus := folder / "web", *flags)
    job = up(1, "--job", "ours", "--readers", 2, *flags, corpus=corpus)
    job.epoch(0)
    job.command("corpus", "add", f"news={folder}/news")
    everything = keys_of(job, 1)
    shutil.copy(folder / "news/b.jsonl", corpus / "c.jsonl")
    output_of("index", corpus, *flags, "--columns", "id")
    store.may_list = may_list
    take_down_reading(manifest, "c.jsonl#1", corpus)
    assert everything - keys_of(job, 2) == {"news/b.jsonl#1"}


def test_a_file_that_has_taken_a_former_ones_name_is_not_read_as_that(
    folder: Path, manifest: Path, index: Index, take_down_reading: Any
) -> None:
    write(folder, {"a.jsonl": shard_of(1, 2, 3), "b.jsonl": shard_of(4, 5, 6)})
    os.utime(folder / "a.jsonl", (1e9, 1e9))
    index()
    swap(folder, "a.jsonl", "b.jsonl")
    former = index("id")
    take_down_reading(manifest, "b.jsonl#1", folder)
    swap(folder, "a.jsonl", "b.jsonl")
    with pytest.raises(reshuffle.Error, match=r'"b.jsonl#1" seems to have been taken down'):
        ids_under(folder, former)


@pytest.fixture
def before_a_touch(folder: Path, index: Index) -> Path:
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    index()
    os.utime(folder / "a.jsonl", (1e9, 1e9))
    return index("id")


def test_a_takedown_that_may_read_a_touched_file_stops_nothing_on_a_former_manifest(
    folder: Path, manifest: Path, listing: Listing, before_a_touch: Path
) -> None:
    output_of("takedown", "--manifest", manifest, "--keys", listing(["a.jsonl#1"]), "--corpus", folder)
    assert ids_under(folder, before_a_touch) == [0, 2]


def test_a_takedown_in_a_touched_file_stops_nothing_on_a_former_manifest(
    folder: Path, manifest: Path, take_down: TakeDown, before_a_touch: Path
) -> None:
    take_down(manifest, ["a.jsonl#1"])
    with bug_shows(reshuffle.Error, saying="has other bytes"):
        assert ids_under(folder, before_a_touch) == [0, 2]


def test_a_takedown_warns_of_a_row_whose_file_has_neither_manifests_name(
    folder: Path, manifest: Path, index: Index, listing: Listing
) -> None:
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    index()
    (folder / "a.jsonl").rename(folder / "b.jsonl")
    former = index("id")
    (folder / "b.jsonl").unlink()
    done = command("takedown", "--manifest", manifest, "--keys", listing(["b.jsonl#1"]), "--corpus", folder)
    assert (done.returncode, f"{former} may have these rows" in done.stderr) == (0, True)


def test_a_former_manifest_has_a_hole_for_a_row_whose_renamed_file_was_deleted_first(
    folder: Path, manifest: Path, index: Index, take_down_reading: Any
) -> None:
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    index()
    (folder / "a.jsonl").rename(folder / "b.jsonl")
    former = index("id")
    (folder / "b.jsonl").unlink()
    take_down_reading(manifest, "b.jsonl#1", folder)
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    with bug_shows():
        assert ids_under(folder, former) == [0, 2]


@pytest.fixture
def swapped_twins(folder: Path, manifest: Path, index: Index, take_down: TakeDown) -> None:
    """Row 2 is down, and has moved to `b.jsonl`. Under the last columns, both files are equal."""
    write(folder, {"a.jsonl": shard_of(1, 2, 3), "b.jsonl": shard_of(4, 5, 6)})
    os.utime(folder / "a.jsonl", (1e9, 1e9))
    index()
    take_down(manifest, ["a.jsonl#1"])
    index("lang")
    swap(folder, "a.jsonl", "b.jsonl")
    index("lang")


@pytest.mark.usefixtures("swapped_twins")
def test_a_hole_moves_when_files_that_look_equal_swap_names(folder: Path, manifest: Path) -> None:
    left = visible(folder, manifest, columns=["lang"])
    with bug_shows():
        assert ("a.jsonl#1" in left, "b.jsonl#1" in left) == (True, False)


@pytest.mark.usefixtures("swapped_twins")
def test_the_right_row_is_down_once_files_that_have_swapped_names_look_different(
    folder: Path, manifest: Path, index: Index
) -> None:
    (folder / "a.jsonl").rename(folder / "c.jsonl")
    index("id")
    assert ids_under(folder, manifest, "id") == [1, 3, 4, 5, 6]


def test_a_link_keeps_what_ties_its_takedown_to_a_row_once_its_target_is_deleted(
    up: Up, tmp_path: Path, folder: Path, take_down: TakeDown
) -> None:
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    first, second, third = (tmp_path / f"v{it}/job" for it in (1, 2, 3))
    for path, flags in (first, []), (second, ["--columns", "id"]), (third, ["--columns", "lang"]):
        output_of("index", folder, "--manifest", path, *flags)
    (link := Link(tmp_path / "latest", is_of_the_file=True)).point_at(first)
    job = up(1, "--job", "ours", "--manifest", link.given, "--readers", 2, corpus=folder)
    job.epoch(0)
    link.point_at(second)
    job.epoch(1)
    job.kill("m0")
    take_down(link.given, ["a.jsonl#1"])
    link.point_at(third)
    shutil.rmtree(second.parent)
    job.restart("m0")
    assert keys_of(job, 2) == {"a.jsonl#0", "a.jsonl#2"}


@pytest.mark.parametrize("kind", ["takedown-", "found-"])
def test_takedowns_and_their_notes_are_read_side_by_side(
    store: Any, folder: Path, take_down: TakeDown, kind: str
) -> None:
    line = ["index", folder, "--manifest", manifest := f"{store.url}/job"]
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    output_of(*line)
    take_down(manifest, ["a.jsonl#0"])
    take_down(manifest, ["a.jsonl#1"])
    write(folder, {"b.jsonl": shard_of(3)})
    output_of(*line)
    asked, are_both_asked, were_together = set(), threading.Event(), []

    def answer_both_together(request: Any) -> None:
        if request.command == "GET" and request.path.startswith(f"/job.{kind}"):
            asked.add(request.path)
            if len(asked) == 2:
                are_both_asked.set()
            were_together.append(are_both_asked.wait(30))

    store.interfere = answer_both_together
    assert visible(folder, manifest) == {"a.jsonl#2", "b.jsonl#0"}
    assert set(were_together) == {True}


@pytest.fixture
def former(store: Any, folder: Path) -> Path:
    """The file of a manifest at a URL, since which a shard has got a new name and reading."""
    line = ["index", folder, "--manifest", f"{store.url}/job"]
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    output_of(*line)
    (folder / "a.jsonl").rename(folder / "b.jsonl")
    return (
        store.root
        / output_of(*line, "--columns", "id").split("give it --manifest ")[1].split()[0].split("/")[-1]
    )


@pytest.mark.parametrize("status", [400, 403])
def test_a_takedown_is_not_confirmed_past_a_former_manifest_that_it_cannot_open(
    store: Any, folder: Path, listing: Listing, former: Path, status: int
) -> None:
    line = [
        "takedown",
        "--manifest",
        f"{store.url}/job",
        "--keys",
        listing(["b.jsonl#1"]),
        "--corpus",
        folder,
    ]
    store.interfere = lambda it: (it.command, it.path) == ("GET", f"/{former.name}") and (status, b"")
    done = command(*line)
    assert (done.returncode, "write {} in its place" in done.stderr) == (1, True)
    store.interfere = lambda _: None
    former.write_text("{}")
    output_of(*line)


def test_keys_that_may_not_list_take_down_past_a_deleted_manifest(
    store: Any, take_down: TakeDown, former: Path
) -> None:
    former.unlink()
    store.may_list = False
    store.interfere = lambda it: (
        it.command in ("GET", "HEAD")
        and ("?" not in it.path and not (store.root / it.path[1:]).exists() and DENIAL)
    )
    assert "took down 1" in take_down(f"{store.url}/job", ["b.jsonl#1"])


def test_a_takedown_that_was_carried_over_needs_no_former_manifest(
    store: Any, folder: Path, take_down_reading: Any, former: Path
) -> None:
    take_down_reading(manifest := f"{store.url}/job", "b.jsonl#1", folder)
    store.interfere = lambda it: it.path == f"/{former.name}" and DENIAL
    assert visible(folder, manifest, columns=["id"]) == {"b.jsonl#0", "b.jsonl#2"}


def test_a_takedown_reads_a_file_that_was_only_copied_onto_itself(
    monkeypatch: pytest.MonkeyPatch, manifest: Path, take_down_reading: Any
) -> None:
    line = ["index", "s3://bucket", "--no-staging", "--manifest", manifest]
    with bucket(monkeypatch, objects := {"a.jsonl": shard_of(0, 1, 2)}, headers := {"b.jsonl": {}}):
        output_of(*line)
        objects["b.jsonl"] = objects.pop("a.jsonl")
        former = output_of(*line, "--columns", "id").split("give it --manifest ")[1].split()[0]
        headers["b.jsonl"]["ETag"] = '"another"'
        take_down_reading(manifest, "b.jsonl#1", "s3://bucket")
        objects["a.jsonl"] = objects.pop("b.jsonl")
        assert visible("s3://bucket", former) == {"a.jsonl#0", "a.jsonl#2"}


@pytest.mark.parametrize("release", ["now", "earlier"])
def test_keys_that_may_not_list_find_a_manifest_that_was_set_aside_in_a_folder(
    store: Any, folder: Path, take_down_reading: Any, release: str
) -> None:
    line = ["index", folder, "--manifest", store.root / "job"]
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    output_of(*line)
    (folder / "a.jsonl").rename(folder / "b.jsonl")
    former = Path(output_of(*line, "--columns", "id").split("give it --manifest ")[1].split()[0])
    if release == "earlier":
        (store.root / "job.made-aside").unlink()
    store.may_list = False
    take_down_reading(f"{store.url}/job", "b.jsonl#1", folder)
    (folder / "b.jsonl").rename(folder / "a.jsonl")
    with bug_shows():
        assert ids_under(folder, former) == [0, 2]


def test_a_touch_after_a_takedown_stops_nothing_on_a_former_manifest(
    tmp_path: Path, folder: Path, index: Index, listing: Listing
) -> None:
    write(folder, {"a.jsonl": shard_of(0, 1, 2)})
    index()
    output_of("takedown", "--manifest", index("id"), "--keys", listing(["a.jsonl#1"]), "--corpus", folder)
    snapshot = shutil.copytree(folder, tmp_path / "snapshot")
    os.utime(folder / "a.jsonl", (1e9, 1e9))
    second = index()
    write(folder, {"b.jsonl": shard_of(5, 6, 7, 8)})
    index()
    with bug_shows(reshuffle.Error, saying="has other bytes"):
        assert ids_under(snapshot, second, "id") == [0, 2]


def test_indexing_a_mixture_of_rows_again_reads_only_its_new_files(
    monkeypatch: pytest.MonkeyPatch, manifest: Path
) -> None:
    line = ["index", "--source=web=s3://bucket", "--no-staging", "--manifest", manifest]
    with bucket(monkeypatch, objects := {"a.jsonl": shard_of(0, 1)}) as log:
        output_of(*line)
        for name, ids in ("b.jsonl", [2]), ("c.jsonl", [3, 4, 5]):
            log.clear()
            objects[name] = shard_of(*ids)
            output_of(*line)
            assert {key for _, key in log if key.endswith(".jsonl")} == {name}
    assert not list(manifest.parent.glob("job.anew*"))
