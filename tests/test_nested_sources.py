"""A corpus or mixture has no file twice, none of reshuffle's own, and tokens of one width."""

from pathlib import Path

import numpy as np
import pytest

from test_bad_input import assert_refused
from test_corpus_lists import write
from test_selection import indexed


@pytest.mark.parametrize("inner", ["", "books"])
def test_no_file_is_in_two_sources_unasked(folder: Path, inner: str) -> None:
    write(folder, {"web/a.jsonl": {"id": 1}, "books/b.jsonl": {"id": 2}})
    sources = [f"--source=all={folder}", f"--source=part={folder / inner}"]
    assert_refused(["index", *sources], "books/b.jsonl", "sources all and part", "twice")
    assert indexed(*sources, "--exclude=all/books", *["--exclude=part/web"] * (not inner))[0] == 2
    assert indexed(*sources, "--train-on=part/**")[0] == (3 if inner else 4)


@pytest.mark.parametrize("ending", ["jsonl", "jpg"])
@pytest.mark.parametrize("is_to_a_folder", [True, False])
@pytest.mark.parametrize("other", ["books", "wiki"])
def test_no_link_puts_a_file_into_two_sources_unasked(
    folder: Path, ending: str, is_to_a_folder: bool, other: str
) -> None:
    write(folder, {f"web/a.{ending}": {"id": 1}, f"{other}/b.{ending}": {"id": 2}})
    link, target = ("web/more", other) if is_to_a_folder else (f"web/more.{ending}", f"{other}/b.{ending}")
    (folder / link).symlink_to(folder / target)
    assert indexed(folder / "web")[0] == 2
    sources = [f"--source={it}={folder / it}" for it in ("web", other)]
    assert_refused(["index", *sources], "web", other, "twice")
    assert [indexed(*sources, f"{flag}={link}")[0] for flag in ("--exclude", "--train-on")] == [2, 3]


def test_two_sources_may_link_to_one_label_but_not_to_one_shard(folder: Path) -> None:
    write(folder, {"blobs/label": b"7", "blobs/shard": {"id": 1}})
    for name in "a", "b":
        for blob, file in ("label", "labels/0.cls"), ("shard", "rows/0.jsonl"):
            (folder / name / file).parent.mkdir(parents=True)
            (folder / name / file).symlink_to(folder / "blobs" / blob)
    assert indexed(*(f"--source={it}={folder / it}/labels" for it in "ab"))[0] == 2
    assert_refused(["index", *(f"--source={it}={folder / it}/rows" for it in "ab")], "0.jsonl", "twice")


def test_no_source_is_staged_inside_another(folder: Path) -> None:
    write(folder, {"text/a.jsonl": {"id": 1}, "disk/0.jpg": b"image"})
    sources = [f"--source=a={folder}/text", f"--source=b={folder}/disk"]
    assert_refused(["index", *sources, "--staging", folder / "disk/cache"], "inside the corpus")
    assert [it.name for it in (folder / "disk").iterdir()] == ["0.jpg"]


def test_the_sources_have_tokens_of_one_width(folder: Path) -> None:
    for name, kind in {"web": np.uint16, "code": np.uint32}.items():
        (folder / name).mkdir(parents=True)
        np.save(folder / name / "a.npy", np.arange(8, dtype=kind))
    line = [*(f"--source={it}={folder / it}" for it in ("web", "code")), "--format=tokens", "--window=4"]
    assert_refused(["index", *line], "uint16", "uint32", "--trust-corpus")
    assert indexed(*line, "--trust-corpus")[0] == 4


@pytest.mark.parametrize(
    ("file", "link", "target"),
    [
        ("may/a.jsonl", "latest", "may"),
        ("may/a.jpg", "latest", "may"),
        ("a.jsonl", "latest.jsonl", "a.jsonl"),
    ],
)
def test_no_link_doubles_a_file_unasked(folder: Path, file: str, link: str, target: str) -> None:
    write(folder, {file: {"id": 1}})
    (folder / link).symlink_to(target)
    assert_refused(["index", folder], "latest", "twice")
    assert [indexed(folder, flag, link)[0] for flag in ("--exclude", "--train-on")] == [1, 2]
