"""The documents: their commands run, their links lead somewhere, and their indexes are whole."""

import functools
import os
import re
import shlex
import subprocess
import sys

import pytest

from pages import ROOT, code_blocks, paste, tokens

PAGES = sorted(
    page
    for folder in ("", "docs", "journal/**", "benchmarks/*")
    for page in ROOT.glob(os.path.join(folder, "*.md"))
)
GUIDES = [page for page in PAGES if not page.is_relative_to(ROOT / "journal")]


def links(page):
    """(file, anchor) of each link and picture that is not a URL."""
    for token in (child for block in tokens(page) for child in block.children or []):
        target = token.attrs.get("href") or token.attrs.get("src")
        if target and "://" not in target:
            path, _, anchor = target.partition("#")
            yield (page.parent / path).resolve() if path else page, anchor


def anchors(page):
    """Those that GitHub gives the page's headings."""
    blocks = tokens(page)
    titles = (blocks[at + 1].content for at, block in enumerate(blocks) if block.type == "heading_open")
    return {re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles}


def test_the_quickstart_trains_as_pasted(tmp_path):
    # test_wheel.py covers the installation, whose release build would take minutes here.
    install, train = code_blocks(ROOT / "README.md", "sh", "Quickstart")
    assert 'pip install ".[torch]"' in install
    printed = paste(train, tmp_path)
    assert "on w0 w1" in printed
    assert float(re.search(r"accuracy ([\d.]+)", printed)[1]) > 0.95
    first, *later = re.findall(r"^ +\d+ +[\d.]+ (\w+)", printed, re.MULTILINE)
    assert (first, {it.removeprefix("k") for it in later}) == ("MB", {"B"}), (
        "the units of each epoch's link bytes"
    )


def test_the_guides_forecast_names_a_transport(tmp_path):
    [forecast] = code_blocks(ROOT / "docs/planning.md", "sh", "Planning a job")
    assert "use --transport peers" in paste(forecast, tmp_path)


def test_the_guides_commands_name_the_flags_that_they_need_and_only_those_that_exist():
    usage = functools.cache(lambda verb: subprocess.check_output(["reshuffle", verb, "--help"], text=True))
    lines = (
        line
        for page in GUIDES
        for block in code_blocks(page, "sh")
        for line in block.replace("\\\n", "").splitlines()
    )
    commands = [
        shlex.split(line.split(" -- ")[0], comments=True)
        for line in lines
        if re.match(r" *reshuffle \w", line)
    ]
    assert len(commands) > 20
    for _, verb, *words in commands:
        unknown = {word for word in words if word.startswith("--")} - set(
            re.findall(r"--[\w-]+", usage(verb))
        )
        assert not unknown, f"reshuffle {verb}"
        required = set(re.findall(r"--[\w-]+", re.search("^Usage: .*", usage(verb), re.MULTILINE)[0]))
        assert "..." in words or required <= set(words), f"reshuffle {verb} {' '.join(words)}"


def test_no_page_has_the_markers_of_a_merge():
    assert not [page for page in PAGES if re.search("^(<{7}|>{7}) ", page.read_text(), re.MULTILINE)]


def test_every_link_leads_somewhere():
    broken = [
        f"{page.relative_to(ROOT)}: {file}#{anchor}"
        for page in PAGES
        for file, anchor in links(page)
        if not file.exists() or (anchor and anchor not in anchors(file))
    ]
    assert not broken, "\n".join(broken)


@pytest.mark.parametrize(
    ("folder", "pages"), [("docs", "*.md"), ("journal", "*.md"), ("journal/bugs", "**/*.md")]
)
def test_the_index_names_every_page(folder, pages):
    index = ROOT / folder / "README.md"
    missing = set(index.parent.glob(pages)) - {index} - {file for file, _ in links(index)}
    assert not missing, f"give each a line in {index}"


def test_the_python_reference_is_that_of_the_source():
    made = subprocess.check_output([sys.executable, ROOT / "docs/python_api.py"], text=True)
    assert made == (ROOT / "docs/python-api.md").read_text(), "run `make format`"
