"""A mixture has no file twice, and none of reshuffle's own."""

from pathlib import Path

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


def test_no_source_is_staged_inside_another(folder: Path) -> None:
    write(folder, {"text/a.jsonl": {"id": 1}, "disk/0.jpg": b"image"})
    sources = [f"--source=a={folder}/text", f"--source=b={folder}/disk"]
    assert_refused(["index", *sources, "--staging", folder / "disk/cache"], "inside the corpus")
    assert [it.name for it in (folder / "disk").iterdir()] == ["0.jpg"]
