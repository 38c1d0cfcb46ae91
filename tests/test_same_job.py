"""Whoever is given a manifest or a view holds the job to it, and all its orders share a highest epoch."""

# ruff: noqa: F811

import json
import shutil
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest

from cluster import Nodes, Site, assert_whole, output_of, wait_until
from test_confirmed_changes import NEWS, keys_in, pinned, up_in  # noqa: F401
from test_views import make_view, some_of  # noqa: F401

pytestmark = pytest.mark.usefixtures("folder", "corpus")

MakeView = Callable[..., list[object]]


@pytest.mark.parametrize("slip", ["no view", "no manifest", "a copy"])
def test_a_machine_joins_no_head_with_another_manifest_or_view(
    tmp_path: Path, site: Site, corpus: dict[str, bytes], make_view: MakeView, slip: str
) -> None:
    view = make_view("clean", select=some_of(corpus))
    copy = ["--manifest", shutil.copy(tmp_path / "manifest", tmp_path / "copy")]
    heads, others = {"no view": (view[:2], view), "no manifest": ([], view[:2]), "a copy": (copy, view[:2])}[
        slip
    ]
    place = {"NNODES": 2, "MASTER_ADDR": "127.0.0.1"}
    site.start("a", *heads, command=["true"], NODE_RANK=0, **place)
    other = site.start("b", *others, "--launch-timeout", "4s", command=["true"], NODE_RANK=1, **place)
    assert other.exit_code() == 2
    other.await_line("a head with this machine's settings")


@pytest.mark.parametrize("names_the_corpus", [True, False])
def test_a_blank_master_takes_no_record_of_other_samples_from_workers(
    tmp_path: Path, corpus: dict[str, bytes], make_view: MakeView, names_the_corpus: bool
) -> None:
    view, given = make_view("clean", select=some_of(corpus)), ["--corpus", tmp_path / "corpus"]
    with closing(Nodes(tmp_path)) as nodes:
        master = [
            "--dir",
            "m0",
            "--listen",
            nodes.address,
            "--workers",
            1,
            "--job",
            "j",
            "--transport",
            "peers",
        ]
        nodes.start("master", "m0", *master, *given, *view[:2])
        nodes.start("sender", "s0", "--master", nodes.address, "--job", "j", *given, *view[:2])
        nodes.start("worker", "w0", "--dir", "w0", "--master", nodes.address)
        wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")
        assert_whole(nodes.epoch(0), corpus)

        # The job goes on with the manifest that indexing has set aside.
        (tmp_path / "corpus/class0/new.bin").write_bytes(b"new")
        output_of("index", tmp_path / "corpus", *view[:2])
        nodes.stop("m0", wiped=True)
        nodes.start("master", "m0", *master, *given, *view[:2])
        assert_whole(nodes.epoch(1), corpus)

        nodes.stop("m0", wiped=True)
        nodes.start("master", "m0", *master, *(given if names_the_corpus else []), *view)
        nodes.await_log("w0", "belongs to another job")
        assert nodes.status()["epoch"] is None


@pytest.mark.parametrize("machines", ["the same", "new ones"])
@pytest.mark.parametrize("orders", [(None, 1), (1, None), (1, 2)])
def test_an_addition_changes_no_epoch_of_another_order(
    tmp_path: Path, pinned: list[object], orders: tuple[int | None, ...], machines: str
) -> None:
    first, second = ([] if it is None else ["--order-seed", it] for it in orders)
    flags = pinned if machines == "new ones" else pinned[:2]
    with up_in(tmp_path, "first", *flags, *first) as job:
        for epoch in range(4):
            keys_in(job, epoch)
        if machines == "new ones":
            notes = (tmp_path / "kept").glob
            wait_until(lambda: "4\n" in map(Path.read_text, notes("job.reached-" + 16 * "?")), "it is noted")
    with up_in(tmp_path, "new" if machines == "new ones" else "first", *flags, *second) as job:
        keys_in(job, 0)
        assert json.loads(job.command("corpus", "add", NEWS, "--on-disks-only")) == {"from_epoch": 4}
