"""Only `reshuffle index` writes a manifest that a user has named, and the name keeps its takedowns."""

# ruff: noqa: F811

import shutil
from collections.abc import Callable, Iterable
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from cluster import Cluster, Nodes, output_of, wait_until
from recipes import launch, refusal
from test_takedown import listing, manifest, path, samples, store, take_down, url, visible  # noqa: F401
from test_takedown_jobs import keys_of

Samples = dict[str, bytes]
Listing = Callable[[Iterable[str]], Path]
TakeDown = Callable[[object, Iterable[str]], str]
Up = Callable[..., Cluster]


def test_a_grown_corpus_keeps_its_takedowns_its_views_and_its_jobs(
    up: Up, folder: Path, samples: Samples, manifest: str, listing: Listing, take_down: TakeDown
) -> None:
    gone, blocked, later, *rest = samples
    take_down(manifest, [gone])
    (folder / "class0/new").write_text("new")
    said = output_of("index", folder, "--manifest", manifest, "--block", listing([blocked]), "--view", "v")
    assert visible(folder, manifest, view="v") == {later, *rest, "class0/new"}
    former = said.partition("give it --manifest ")[2].split()[0]
    take_down(manifest, [later])
    assert keys_of(up(1, "--manifest", former, "--readers", 2, corpus=folder), 0) == {blocked, *rest}


def test_a_job_is_told_where_its_manifest_has_gone(
    tmp_path: Path, folder: Path, samples: Samples, manifest: str, take_down: TakeDown
) -> None:
    gone, *rest = samples
    flags = ["--job", "ours", "--corpus", folder, "--readers", 2, "--manifest"]
    launch(tmp_path, [0], *flags, manifest, machines=1)
    (folder / "class0/new").write_text("new")
    output_of("index", folder, "--manifest", manifest)
    take_down(manifest, [gone])
    line = refusal("run", "--dir", tmp_path / "m0", *flags, manifest, "--", "true")
    former = line.partition("give --manifest ")[2].partition(". ")[0]
    assert set(launch(tmp_path, [1], *flags, former, machines=1)[0][0][0]) == set(rest)


def test_a_former_manifest_has_the_views_and_serves_keys_that_only_read(
    folder: Path, samples: Samples, store: Any, url: str, listing: Listing
) -> None:
    blocked, *rest = samples
    output_of("index", folder, "--manifest", url, "--block", listing([blocked]), "--view", "v")
    (folder / "class0/new").write_text("new")
    former = output_of("index", folder, "--manifest", url).partition("give it --manifest ")[2].split()[0]
    store.interfere = lambda it: (
        (it.command == "PUT" or not (store.root / it.path[1:]).exists()) and (403, b"")
    )
    assert (visible(folder, former), visible(folder, former, view="v")) == (set(samples), set(rest))


def test_making_a_view_leads_to_no_other_manifest(
    tmp_path: Path, folder: Path, samples: Samples, manifest: str, listing: Listing
) -> None:
    output_of("index", folder, "--manifest", manifest, "--exclude", "class0")
    view = ["--view", "v", "--block", listing([max(samples)])]
    assert "class0" in refusal("index", folder, "--manifest", manifest, *view)
    line = ["--corpus", folder, "--dir", tmp_path / "run", "--manifest", f"{manifest}-moved", *view[:2]]
    assert "Only if the corpus has never had one" in refusal("run", *line, "--", "true")


def test_a_link_is_never_replaced_and_has_its_targets_views(
    tmp_path: Path, folder: Path, samples: Samples, path: Path, listing: Listing, take_down: TakeDown
) -> None:
    gone, blocked, *rest = samples
    (link := tmp_path / "link").symlink_to(path)
    output_of("index", folder, "--manifest", link, "--block", listing([blocked]), "--view", "mine")
    output_of("index", folder, "--manifest", path, "--block", listing([blocked]), "--view", "theirs")
    take_down(path, [gone])
    assert visible(folder, link, view="mine") == visible(folder, link, view="theirs") == set(rest)
    (folder / "class0/new").write_text("new")
    assert f"give --manifest {path}" in refusal("index", folder, "--manifest", link)
    output_of("index", folder, "--manifest", path)
    assert visible(folder, link) == {blocked, *rest, "class0/new"}


def test_a_new_file_under_a_name_that_was_taken_down_is_not_passed_over(
    folder: Path, samples: Samples, manifest: str, take_down: TakeDown
) -> None:
    take_down(manifest, [gone := min(samples)])
    (folder / gone).write_text("another sample")
    assert gone in refusal("index", folder, "--manifest", manifest)


def test_a_new_job_leaves_new_files_out(
    tmp_path: Path, folder: Path, samples: Samples, manifest: str
) -> None:
    (folder / "class0/new").write_text("new")
    for readers in (2, 4):
        flags = [
            "--job",
            "ours",
            "--new-job",
            "--corpus",
            folder,
            "--manifest",
            manifest,
            "--readers",
            readers,
        ]
        ((keys,),), _, said = launch(tmp_path, [0], *flags, machines=1)
        assert (set(keys), "1 file is new" in said) == (set(samples), True)


@pytest.mark.parametrize(
    ("manifest", "trouble"),
    [
        ("path", "set aside"),
        ("url", "set aside"),
        ("url", "set aside, and the master is new"),
        ("path", "damaged"),
    ],
    indirect=["manifest"],
)
def test_nodes_that_restart_leave_the_manifest_as_it_is(
    tmp_path: Path, folder: Path, samples: Samples, path: Path, manifest: str, trouble: str
) -> None:
    def start() -> None:
        nodes.start("master", "m0", "--listen", nodes.address, "--dir", "m0", "--workers", 1, *job, *corpus)
        nodes.start("sender", "s0", "--master", nodes.address, "--job", "ours", *corpus)
        nodes.start("worker", "w0", "--master", nodes.address, "--job", "ours", "--dir", "w0")

    job = ["--job", "ours", "--transport", "peers", "--readers", 2]
    corpus = ["--corpus", folder, "--manifest", manifest]
    with closing(Nodes(tmp_path)) as nodes:
        start()
        wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")
        nodes.epoch(0)
        nodes.stop("s0")
        nodes.stop("m0", wiped="master" in trouble)
        nodes.stop("w0", wiped="master" not in trouble)
        shutil.rmtree(tmp_path / "cache", ignore_errors=True)
        if "set aside" in trouble:
            (folder / "class0/new").write_text("new")
            output_of("index", folder, "--manifest", manifest)
        else:
            path.write_bytes(path.read_bytes()[:100])
        before = path.read_bytes()
        start()
        assert set(nodes.epoch(1)["w0"].keys) == set(samples)
        if trouble == "set aside":
            assert nodes.command("slice", "--epoch", 1, "--worker", "w0").stdout.count("\n") == len(samples)
    assert path.read_bytes() == before
