"""Whoever is given a manifest or a view holds the job to it, and all its orders share a highest epoch."""

# ruff: noqa: F811

import json
import shutil
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest

from cluster import Nodes, Site, assert_whole, output_of, wait_until
from launches import assert_refused_by_all
from open_bugs import bug_shows
from recipes import refusal
from test_confirmed_changes import GONE, GONE_TOO, NEWS, drop, keys_in, pinned, up_in  # noqa: F401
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
        master = [*nodes.master_flags(1), "--job", "j"]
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


def test_a_job_that_resumes_beyond_its_note_says_once_how_far_it_had_come(
    tmp_path: Path, pinned: list[object]
) -> None:
    with up_in(tmp_path, "run", *pinned) as job:
        keys_in(job, 3)
        assert "--highest-epoch" in refusal("corpus", job.run, "add", NEWS)
        assert json.loads(job.command("corpus", "add", NEWS, "--highest-epoch", 5)) == {"from_epoch": 6}
        assert json.loads(job.command("corpus", "add", "more=synthetic:samples=4,size=9")) == {
            "from_epoch": 6
        }


def line_of_up(tmp_path: Path, run: str, *flags: object) -> list[object]:
    return ["up", "--corpus", tmp_path / "corpus", "--dir", tmp_path / run, "--workers", 1, *flags]


def test_a_line_that_has_lost_its_readers_is_refused_on_new_machines(
    tmp_path: Path, site: Site, pinned: list[object]
) -> None:
    with up_in(tmp_path, "first", *pinned, "--job", "j") as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0
    line = [*pinned[2:], "--job", "j"]
    assert "under other settings" in refusal(*line_of_up(tmp_path, "new", *line))
    assert_refused_by_all(site.launch("a", *line, command=["true"]), "under other settings")
    with closing(Nodes(tmp_path)) as nodes:
        master = ["--dir", "m0", "--listen", nodes.address, "--workers", 1, "--corpus", tmp_path / "corpus"]
        nodes.start("master", "m0", *master, *line)
        nodes.start("worker", "w0", "--dir", "w0", "--master", nodes.address)
        wait_until(lambda: nodes.command("init") and nodes.processes["m0"].poll(), "the master refuses")
        nodes.await_log("m0", "under other settings")
    for host, flags in [("b", ["--new-job"]), ("c", [])]:
        assert site.launch(host, *line, *flags, command=["true"])[0].exit_code() == 0


def test_a_trial_under_another_scheme_misses_no_drop_of_its_namesake(
    tmp_path: Path, pinned: list[object]
) -> None:
    line = [*pinned, "--job", "j"]
    with up_in(tmp_path, "trial", *line) as trial:
        keys_in(trial, 0)
        with up_in(tmp_path, "real", *line, "--transport", "peers") as job:
            assert drop(tmp_path, job.run, GONE).returncode == 0
        assert drop(tmp_path, trial.run, GONE_TOO).returncode != 0
    assert "under --scheme uncoded" in refusal(*line_of_up(tmp_path, "trial", *line))
    with up_in(tmp_path, "new", *line) as job:
        assert GONE not in keys_in(job, 1)


@pytest.mark.parametrize("transport", ["relay", "peers"])
def test_a_running_trial_serves_no_sample_that_its_namesake_drops(
    tmp_path: Path, pinned: list[object], transport: str
) -> None:
    line = [*pinned, "--job", "j"]
    with up_in(tmp_path, "trial", *line, "--transport", transport) as trial:
        everything = keys_in(trial, 0)
        with up_in(tmp_path, "real", *line, "--transport", "peers") as job:
            assert drop(tmp_path, job.run, GONE).returncode == 0
        assert keys_in(trial, 1) == everything - {GONE}


def test_a_running_unnamed_job_serves_no_sample_that_its_twin_drops(
    tmp_path: Path, pinned: list[object]
) -> None:
    with up_in(tmp_path, "one", *pinned) as one:
        everything = keys_in(one, 0)
        with up_in(tmp_path, "twin", *pinned) as twin:
            assert drop(tmp_path, twin.run, GONE).returncode == 0
        assert keys_in(one, 1) == everything - {GONE}


def test_an_unnamed_jobs_line_is_refused_once_its_corpus_is_indexed_anew(
    tmp_path: Path, site: Site, pinned: list[object]
) -> None:
    with up_in(tmp_path, "first", *pinned) as job:
        assert drop(tmp_path, job.run, GONE).returncode == 0
    (tmp_path / "corpus/class0/new.bin").write_bytes(b"new")
    output_of("index", tmp_path / "corpus", *pinned[2:])
    (former,) = (tmp_path / "kept").glob("job." + "[0-9a-f]" * 16)
    assert f"--manifest {former}." in refusal(*line_of_up(tmp_path, "new", *pinned))
    with up_in(tmp_path, "again", *pinned[:3], former) as job:
        assert GONE not in keys_in(job, 0)
    for host, flags in [("a", ["--new-job"]), ("b", [])]:
        [machine] = site.launch(host, *pinned, *flags, command=["true"])
        assert machine.exit_code() == 0
        machine.await_line("has dropped samples that this job may train on")


def test_an_addition_changes_no_epoch_that_read_only_machines_reached_before_a_rollback(
    tmp_path: Path, pinned: list[object]
) -> None:
    with up_in(tmp_path, "first", *pinned) as job:
        released = keys_in(job, 5)
    for note in (tmp_path / "kept").glob("job.reached-*"):  # as if those machines could not write there
        note.unlink()
    with up_in(tmp_path, "new", *pinned) as job:
        keys_in(job, 0)
        job.command("corpus", "add", NEWS)
        with bug_shows():
            assert keys_in(job, 5) == released
