"""A job reads every place to which its `--manifest` has led, and writes only where its manifest is."""

# ruff: noqa: F811

import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster import output_of, wait_until, write_corpus
from open_bugs import bug_shows
from recipes import command, refusal
from test_indexing_in_place import Listing, Samples, TakeDown, Up
from test_moves import flags, keys_in, refusal_of  # noqa: F401
from test_takedown import listing, path, samples, store, take_down  # noqa: F401
from test_takedown_jobs import keys_of

KeysIn = Callable[..., set[str]]
RefusalOf = Callable[..., str]


class Link:
    """`latest`, which leads to a manifest or to its folder."""

    def __init__(self, path: Path, is_of_the_file: bool) -> None:
        self.path, self.is_of_the_file = path, is_of_the_file
        self.given = path if is_of_the_file else path / "job"

    def point_at(self, manifest: Path) -> None:
        (draft := self.path.with_name("next")).symlink_to(
            manifest if self.is_of_the_file else manifest.parent
        )
        draft.replace(self.path)


@pytest.fixture(params=["of the file", "of its folder"])
def link(request: pytest.FixtureRequest, tmp_path: Path, path: Path) -> Link:
    link = Link(tmp_path / "latest", request.param == "of the file")
    link.point_at(path)
    return link


of_a_folder = pytest.mark.parametrize("link", ["of its folder"], indirect=True)
of_the_file = pytest.mark.parametrize("link", ["of the file"], indirect=True)


@pytest.fixture
def copy(tmp_path: Path, path: Path) -> Path:
    return Path(shutil.copytree(path.parent, tmp_path / "copy")) / "job"


@pytest.fixture
def other(tmp_path: Path, folder: Path, samples: Samples) -> Path:
    """The manifest of a corpus whose first key has other bytes."""
    (shutil.copytree(folder, tmp_path / "other") / next(iter(samples))).write_bytes(b"another sample")
    output_of("index", tmp_path / "other", "--manifest", manifest := tmp_path / "v2/job")
    return manifest


def bring_along(path: Path, copy: Path) -> None:
    for file in path.parent.glob("job.*"):
        shutil.copy(file, copy.parent)


@of_a_folder
def test_a_move_leaves_no_takedown_where_a_link_led_before_a_copy(
    keys_in: KeysIn,
    refusal_of: RefusalOf,
    tmp_path: Path,
    samples: Samples,
    path: Path,
    take_down: TakeDown,
    link: Link,
    copy: Path,
) -> None:
    gone, *rest = samples
    keys_in(0, "--manifest", link.given)
    take_down(link.given, [gone])
    link.point_at(copy)
    new = shutil.copytree(copy.parent, tmp_path / "new") / "job"
    line = ["--manifest", new, "--moved-from", link.given]
    assert f"are taken down from {path}" in refusal_of(*line)
    bring_along(path, new)
    assert keys_in(1, *line) == set(rest)


def test_another_name_for_a_links_target_keeps_the_earlier_places(
    keys_in: KeysIn, samples: Samples, path: Path, take_down: TakeDown, link: Link, copy: Path
) -> None:
    early, late, *rest = samples
    keys_in(0, "--manifest", link.given)
    take_down(path, [early])
    link.point_at(copy)
    assert keys_in(1, "--manifest", copy) == {late, *rest}
    take_down(path, [late])
    assert keys_in(2, "--manifest", copy) == set(rest)


@of_a_folder
def test_takedowns_count_where_a_link_led_though_the_manifest_has_left(
    keys_in: KeysIn, samples: Samples, path: Path, take_down: TakeDown, link: Link, copy: Path
) -> None:
    gone, *rest = samples
    keys_in(0, "--manifest", link.given)
    take_down(link.given, [gone])
    path.replace(copy)
    link.point_at(copy)
    assert keys_in(1, "--manifest", link.given) == set(rest)


@of_a_folder
def test_a_takedown_counts_where_a_link_had_moved_on_to_once_that_is_pointed_back(
    up: Up, folder: Path, samples: Samples, path: Path, take_down: TakeDown, link: Link, other: Path
) -> None:
    unlike, gone, *rest = samples
    job = up(1, "--job", "ours", "--manifest", link.given, "--readers", 2, corpus=folder)
    job.epoch(0)
    link.point_at(other)
    job.epoch(1)
    job.kill("m0")
    link.point_at(path)
    take_down(other, [unlike, gone])
    job.restart("m0")
    assert keys_of(job, 2) == {unlike, *rest}
    other.unlink()
    assert keys_of(job, 3) == {unlike, *rest}


def test_a_job_goes_back_to_its_manifest_once_its_link_leaves_a_copy_of_a_later_one(
    up: Up,
    folder: Path,
    tmp_path: Path,
    samples: Samples,
    path: Path,
    listing: Listing,
    link: Link,
    other: Path,
) -> None:
    dropped, *rest = samples
    job = up(1, "--job", "ours", "--manifest", link.given, "--readers", 2, corpus=folder)
    job.epoch(0)
    (folder / "new.bin").write_bytes(b"new")
    output_of("index", folder, "--manifest", path)
    (tmp_path / "copy").mkdir()
    link.point_at(Path(shutil.copy(path, tmp_path / "copy")))
    job.epoch(1)
    link.point_at(other)
    job.command("corpus", "drop", "--keys", listing([dropped]))
    assert keys_of(job, 2) == set(rest)


@of_a_folder
def test_a_job_goes_on_once_a_place_that_never_had_its_manifest_is_deleted(
    up: Up, folder: Path, tmp_path: Path, samples: Samples, path: Path, link: Link, other: Path
) -> None:
    job = up(1, "--job", "ours", "--manifest", link.given, "--readers", 2, corpus=folder)
    job.epoch(0)
    (folder / "new.bin").write_bytes(b"new")
    output_of("index", folder, "--manifest", path)
    (tmp_path / "copy").mkdir()
    link.point_at(Path(shutil.copy(path, tmp_path / "copy")))
    job.epoch(1)
    link.point_at(other)
    job.epoch(2)
    job.kill("m0")
    shutil.rmtree(tmp_path / "copy")
    job.restart("m0")
    assert keys_of(job, 3) == set(samples)


@of_a_folder
def test_a_job_heeds_a_takedown_where_its_link_led_only_while_it_was_down(
    keys_in: KeysIn, samples: Samples, path: Path, take_down: TakeDown, link: Link, copy: Path
) -> None:
    gone, *rest = samples
    keys_in(0, "--manifest", link.given)
    link.point_at(copy)
    take_down(link.given, [gone])
    link.point_at(path)
    keys = keys_in(1, "--manifest", link.given)
    with bug_shows():
        assert keys == set(rest)


def test_another_manifests_key_stops_neither_a_job_nor_its_move(
    up: Up,
    keys_in: KeysIn,
    folder: Path,
    samples: Samples,
    path: Path,
    take_down: TakeDown,
    link: Link,
    other: Path,
) -> None:
    keys_in(0, "--manifest", link.given)
    job = up(1, "--job", "running", "--manifest", link.given, "--readers", 2, corpus=folder)
    job.epoch(0)
    link.point_at(other)
    take_down(link.given, [next(iter(samples))])
    assert keys_of(job, 1) == set(samples)
    assert keys_in(1, "--manifest", path, "--moved-from", link.given) == set(samples)


@of_a_folder
def test_a_job_heeds_a_takedown_of_its_sample_in_another_encoding_behind_its_link(
    up: Up, folder: Path, samples: Samples, take_down: TakeDown, link: Link, other: Path
) -> None:
    gone, *rest = samples
    job = up(1, "--job", "ours", "--manifest", link.given, "--readers", 2, corpus=folder)
    job.epoch(0)
    link.point_at(other)
    take_down(link.given, [gone])
    with bug_shows():
        assert keys_of(job, 1) == set(rest)


@of_a_folder
def test_a_job_writes_nothing_where_another_manifest_has_replaced_its_own(
    up: Up,
    tmp_path: Path,
    folder: Path,
    samples: Samples,
    path: Path,
    listing: Listing,
    take_down: TakeDown,
    link: Link,
) -> None:
    gone, dropped, *rest = samples
    take_down(path, [gone])
    job = up(1, "--job", "ours", "--manifest", link.given, "--readers", 2, corpus=folder)
    job.epoch(0)
    link.point_at(shutil.copytree(path.parent, tmp_path / "copy") / "job")
    job.epoch(1)
    write_corpus(tmp_path / "other", 7, 300)
    output_of("index", tmp_path / "other", "--manifest", other := tmp_path / "v2/job")
    other.replace(path)
    job.epoch(2)
    for file in path.parent.glob("job.*"):
        file.unlink()
    job.command("corpus", "drop", "--keys", listing([dropped]))
    assert keys_of(job, 3) == set(rest)
    assert not list(path.parent.glob("job.*"))


@of_a_folder
def test_a_job_writes_its_changes_to_a_stale_copy_that_its_link_goes_to(
    up: Up, tmp_path: Path, folder: Path, samples: Samples, listing: Listing, link: Link, copy: Path
) -> None:
    dropped, *rest = samples
    line = [1, "--job", "ours", "--manifest", link.given, "--readers", 2]
    job = up(*line, corpus=folder)
    job.epoch(0)
    (news := tmp_path / "news").mkdir()
    (news / "new.bin").write_bytes(b"new")
    job.command("corpus", "drop", "--keys", listing([dropped]))
    job.command("corpus", "add", f"news={news}")
    link.point_at(copy)
    job.epoch(1)
    wait_until(copy.with_name("job.made-1").exists, "the copy has the changes")
    assert list(copy.parent.glob("job.added-*"))
    assert keys_of(up(*line, corpus=folder), 2) == {*rest, "news/new.bin"}


@of_a_folder
def test_new_machines_heed_a_takedown_where_a_link_led_before_a_stale_copy(
    up: Up, keys_in: KeysIn, folder: Path, samples: Samples, take_down: TakeDown, link: Link, copy: Path
) -> None:
    gone, *rest = samples
    keys_in(0, "--manifest", link.given)
    take_down(link.given, [gone])
    link.point_at(copy)
    job = up(1, "--job", "ours", "--manifest", link.given, "--readers", 2, corpus=folder)
    with bug_shows():
        assert keys_of(job, 1) == set(rest)


@of_a_folder
def test_a_job_heeds_a_takedown_at_an_earlier_place_that_is_not_mounted(
    keys_in: KeysIn, tmp_path: Path, samples: Samples, path: Path, take_down: TakeDown, link: Link, copy: Path
) -> None:
    gone, *rest = samples
    keys_in(0, "--manifest", link.given)
    link.point_at(copy)
    take_down(path, [gone])
    path.parent.rename(tmp_path / "away")
    keys = keys_in(1, "--manifest", link.given)
    with bug_shows():
        assert keys == set(rest)


@of_a_folder
def test_slice_goes_by_the_places_of_its_job(
    keys_in: KeysIn, tmp_path: Path, samples: Samples, path: Path, take_down: TakeDown, link: Link, copy: Path
) -> None:
    gone, *rest = samples
    keys_in(0, "--manifest", link.given)
    link.point_at(copy)
    take_down(path, [gone])
    printed = output_of("slice", tmp_path / "m0/ours", "--epoch", 1, "--worker", "w0")
    assert set(printed.replace('"', "").split()) == set(rest)


@of_the_file
def test_the_views_of_a_links_target_are_listed(
    folder: Path, samples: Samples, listing: Listing, link: Link
) -> None:
    output_of(
        "index", folder, "--manifest", link.given, "--view", "good", "--block", listing([next(iter(samples))])
    )
    line = ["--corpus", folder, "--manifest", link.given, "--view", "typo"]
    assert "(it has good)" in refusal("run", *line, "--", "true")


@of_the_file
def test_new_machines_move_from_a_link_whose_target_has_moved_with_an_added_source(
    up: Up, tmp_path: Path, folder: Path, samples: Samples, path: Path, take_down: TakeDown, link: Link
) -> None:
    gone, *rest = samples
    line = [1, "--job", "ours", "--readers", 2, "--manifest"]
    job = up(*line, link.given, corpus=folder)
    job.epoch(0)
    added = write_corpus(tmp_path / "news", 3, 77)
    job.command("corpus", "add", f"news={tmp_path}/news")
    take_down(link.given, [gone])
    job.stop()
    for copy in tmp_path.glob("cache/**/*.added-*"):
        copy.unlink()
    new = path.parent.rename(tmp_path / "new") / "job"
    job = up(*line, new, "--moved-from", link.given, corpus=folder)
    assert keys_of(job, 2) == {*rest, *(f"news/{it}" for it in added)}


def test_a_takedown_through_a_link_to_an_added_sources_manifest_binds_the_job(
    up: Up, tmp_path: Path, folder: Path, samples: Samples, path: Path, take_down: TakeDown
) -> None:
    job = up(1, "--manifest", path, "--readers", 2, corpus=folder)
    job.epoch(0)
    gone, *rest = write_corpus(tmp_path / "news", 3, 77)
    job.command("corpus", "add", f"news={tmp_path}/news")
    (tmp_path / "link").symlink_to(*path.parent.glob("job.added-" + "?" * 16))
    take_down(tmp_path / "link", [gone])
    assert keys_of(job, 1) - set(samples) == {f"news/{it}" for it in rest}


@of_a_folder
@pytest.mark.parametrize("lacking", ["all", "takedown-1"])
def test_replace_stops_no_launch_for_a_move_that_lacks_a_takedown(
    tmp_path: Path,
    flags: list[object],
    samples: Samples,
    path: Path,
    take_down: TakeDown,
    link: Link,
    copy: Path,
    other: Path,
    lacking: str,
) -> None:
    take_down(path, [list(samples)[1]])
    line = ["run", *flags, "--dir", tmp_path / "m0"]
    trainer = "import reshuffle, sys; reshuffle.connect().epoch(0); print(flush=True); sys.stdin.read()"
    words = ["reshuffle", *map(str, [*line, "--manifest", link.given, "--", sys.executable, "-c", trainer])]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as earlier:
        assert earlier.stdout
        assert earlier.stdout.readline()
        if lacking == "all":
            link.point_at(other)
        else:
            bring_along(path, copy)
            copy.with_name(f"job.{lacking}").unlink()
        done = command(*line, "--manifest", copy, "--moved-from", link.given, "--replace", "--", "true")
        assert "--replace has not stopped the earlier launch" in done.stderr
    assert earlier.returncode == 0
