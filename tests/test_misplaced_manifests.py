"""Nodes that are started by hand, whose `--manifest` has moved, is spelled otherwise, or is out of reach."""

import re
import shutil
from contextlib import closing
from pathlib import Path

import pytest

from cluster import Nodes, launch_port, output_of, wait_until
from recipes import refusal
from test_confirmed_changes import (
    GONE,
    NEWS,
    await_no_manifest,
    by_hand,
    drop,
    end,
    founded_by_hand,
    keys_in,
    keys_on,
    master_flags,
    noted_epochs,
    up_in,
)
from test_confirmed_changes import pinned as pinned
from test_corpus_lists import write
from test_grown_corpora import shards
from web_store import serving

pytestmark = pytest.mark.usefixtures("folder", "corpus")

OURS = ["--job", "ours", "--transport", "peers"]


def start_master(nodes: Nodes, manifest: Path | None, *more: object) -> None:
    given = ["--corpus", nodes.folder / "corpus", "--manifest", manifest] if manifest else []
    nodes.start("master", "m0", *master_flags(nodes), *given, *more)


def start_sender(nodes: Nodes, manifest: Path) -> None:
    given = ["--corpus", nodes.folder / "corpus", "--manifest", manifest]
    nodes.start("sender", "s0", "--master", nodes.address, *given)


def start_worker(nodes: Nodes) -> None:
    nodes.start("worker", "w0", "--master", nodes.address, "--dir", "w0")


def found_without_a_manifest(nodes: Nodes) -> None:
    nodes.start("master", "m0", *master_flags(nodes), "--corpus", nodes.folder / "corpus")
    start_worker(nodes)
    wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")


def keys_if_any(nodes: Nodes, seconds: float) -> list[str]:
    try:
        return list(nodes.epoch(1, seconds)["w0"].keys)
    except TimeoutError:
        return []


@pytest.mark.parametrize("is_copied_alone", [False, True])
def test_an_addition_changes_no_epoch_that_was_released_after_a_move(tmp_path, pinned, is_copied_alone):
    new = tmp_path / "moved/job"
    with founded_by_hand(tmp_path, pinned[-1], pinned[-1]) as nodes:
        if is_copied_alone:
            keys_in(nodes, 0)
            new.parent.mkdir()
            shutil.copy(pinned[-1], new)
        nodes.stop("m0", "s0")
        if not is_copied_alone:
            (tmp_path / "kept").rename(new.parent)
        start_master(nodes, new, "--moved-from", pinned[-1])
        start_sender(nodes, new)
        released = keys_in(nodes, 5)
        # Which note it is depends on whether the first master had begun the job's own. Drafts do not count.
        notes = ["job.reached-" + 16 * "?" + ending for ending in ["", "-away"]]
        wait_until(
            lambda: any(it.read_text() == "6\n" for note in notes for it in new.parent.glob(note)), "the note"
        )
    with up_in(tmp_path, "new", *OURS, *pinned[:-1], new) as job:
        job.epoch(1)
        # A job that began at epoch 5 is asked how far it came. The note must outweigh too low an answer.
        job.command("corpus", "add", NEWS, *([] if is_copied_alone else ["--highest-epoch", 1]))
        assert keys_in(job, 5) == released


def test_a_drop_is_confirmed_through_a_linked_folder_before_the_first_epoch(tmp_path, pinned):
    (tmp_path / "share").symlink_to("kept")
    with founded_by_hand(tmp_path, pinned[-1], pinned[-1]) as nodes:
        start_master(nodes, tmp_path / "share/job")
        wait_until(lambda: nodes.status()["leads"], "it leads")
        assert drop(tmp_path, nodes.address, GONE).returncode == 0
    with up_in(tmp_path, "new", *OURS, *pinned) as job:
        assert GONE not in keys_in(job, 0)


def test_a_sender_that_has_heard_of_a_drop_sends_nothing_for_a_master_that_lacks_it(tmp_path, pinned):
    with by_hand(tmp_path, pinned[-1]) as nodes:
        assert drop(tmp_path, nodes.address, GONE).returncode == 0
        nodes.stop("m0", "w0", wiped=True)
        found_without_a_manifest(nodes)
        assert not keys_if_any(nodes, 3)
        wait_until(lambda: "the master lacks changes" in nodes.command("status").stdout, "status says why")
        start_master(nodes, pinned[-1])
        keys = keys_in(nodes, 1)
        assert (len(keys), GONE in keys) == (100, False)


def test_a_sender_that_has_run_through_a_drop_on_other_machines_does_not_send_its_sample(tmp_path, pinned):
    with by_hand(tmp_path, pinned[-1]) as nodes:
        nodes.stop("m0", "w0", wiped=True)
        with up_in(tmp_path, "other", *OURS, *pinned) as job:
            assert drop(tmp_path, job.run, GONE).returncode == 0
        start_master(nodes, tmp_path / "unmounted/job")
        await_no_manifest(nodes)
        start_master(nodes, pinned[-1])
        start_worker(nodes)
        wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")
        assert GONE not in keys_in(nodes, 1)


@pytest.mark.parametrize("name", [None, "mistyped"])
def test_old_disks_miss_no_drop_under_a_master_that_lacks_the_jobs_manifest(tmp_path, pinned, name):
    with by_hand(tmp_path, pinned[-1]) as nodes:
        nodes.stop("s0", "w0")
        nodes.stop("m0", wiped=not name)
        with up_in(tmp_path, "other", *OURS, *pinned) as job:
            assert drop(tmp_path, job.run, GONE).returncode == 0
        start_master(nodes, name and tmp_path / "kept" / name)
        if name:
            await_no_manifest(nodes)
            start_master(nodes, None)
        start_sender(nodes, pinned[-1])
        start_worker(nodes)
        assert GONE not in keys_in(nodes, 1)


@pytest.mark.parametrize("master", ["with its record", "blank, with no manifest", "blank, and keeps trying"])
def test_a_master_waits_for_a_share_that_is_mounted_late(tmp_path, pinned, master):
    with by_hand(tmp_path, pinned[-1]) as nodes:
        nodes.stop("s0", "w0")
        nodes.stop("m0", wiped="blank" in master)
        with up_in(tmp_path, "other", *OURS, *pinned) as job:
            assert drop(tmp_path, job.run, GONE).returncode == 0
        share = (tmp_path / "kept").rename(tmp_path / "unmounted")
        (tmp_path / "kept").mkdir()
        given = ["--corpus", tmp_path / "corpus", *pinned[2:]] * ("no manifest" not in master)
        nodes.start("master", "m0", *master_flags(nodes), *given, *["--keep-trying"] * ("trying" in master))
        start_sender(nodes, pinned[-1])
        start_worker(nodes)
        nodes.await_log("m0", "there is no manifest at")
        if "trying" not in master:
            wait_until(lambda: "there is no manifest at" in nodes.command("status").stdout, "status says why")
        assert not keys_if_any(nodes, 1)
        share.rename(tmp_path / "kept")  # fails unless the mount point is still empty
        keys = keys_in(nodes, 1)
        assert (len(keys), GONE in keys) == (100, False)


def test_a_sender_that_lacks_the_share_finds_a_grown_corpus_manifest_and_writes_none_there(tmp_path, pinned):
    with by_hand(tmp_path, pinned[-1]) as nodes:
        (tmp_path / "corpus/class0/new.bin").write_text("new")
        nodes.command("corpus", "add", f"more={tmp_path}/corpus").check_returncode()
        nodes.stop("s0")
        nodes.stop("w0", wiped=True)
        shutil.rmtree(tmp_path / "cache", ignore_errors=True)
        start_sender(nodes, tmp_path / "unmounted/job")
        start_worker(nodes)
        assert len(keys_in(nodes, 1)) == 102
        assert not (tmp_path / "unmounted").exists()


@pytest.mark.parametrize("is_mounted", [False, True])
def test_a_job_that_takes_another_order_confirms_changes_only_at_its_own_place(tmp_path, pinned, is_mounted):
    with by_hand(tmp_path, pinned[-1]) as nodes:
        wait_until(lambda: noted_epochs(tmp_path) == ["1\n"], "the note")
        nodes.stop("m0", "w0")
        if not is_mounted:
            (tmp_path / "kept").rename(tmp_path / "unmounted")
            output_of("index", tmp_path / "corpus", *pinned[2:])
        given = ["--corpus", tmp_path / "corpus", *pinned[2:], "--order-seed", 1]
        nodes.start("master", "m0", *master_flags(nodes), *given)
        start_worker(nodes)
        wait_until(lambda: nodes.status()["spec"]["grid"]["order_seed"] == 1, "it has the other order")
        if is_mounted:
            wait_until(lambda: noted_epochs(tmp_path) == ["1\n", "1\n"], "each order has a note")
            nodes.start("master", "m0", *master_flags(nodes), *given)
        keys_in(nodes, 0)
        assert drop(tmp_path, nodes.address, GONE).returncode == (0 if is_mounted else 1)


def test_a_sender_sends_nothing_from_a_store_for_a_master_that_lacks_a_drop(tmp_path, pinned, folder):
    write(folder, shards(0, 1))
    with serving(folder) as server, closing(Nodes(tmp_path)) as nodes:
        corpus = ["--corpus", f"{server.url}/shard-{{0000..0001}}.tar", "--manifest"]

        def found(manifest):
            output_of("index", *corpus[1:], tmp_path / manifest)
            nodes.start("master", "m0", *master_flags(nodes), *corpus, tmp_path / manifest)
            nodes.start("sender", "s0", "--master", nodes.address, *corpus, tmp_path / "kept/web")
            start_worker(nodes)
            wait_until(lambda: nodes.command("init").returncode == 0, "the job is founded")

        found("kept/web")
        assert drop(tmp_path, nodes.address, min(keys_in(nodes, 0))).returncode == 0
        nodes.stop("s0")
        nodes.stop("m0", "w0", wiped=True)
        found("unmounted/web")
        assert not keys_if_any(nodes, 3)
        wait_until(lambda: "the master lacks changes" in nodes.command("status").stdout, "status says why")


def test_a_master_confirms_no_drop_in_a_mount_point_that_the_command_cannot_see(tmp_path, pinned):
    """`/proc/self/cwd` leads each process to another folder, as a path does on another machine."""
    manifest = "/proc/self/cwd/kept/job"
    with by_hand(tmp_path, manifest) as nodes:
        nodes.stop("m0", wiped=True)
        share = (tmp_path / "kept").rename(tmp_path / "unmounted")
        output_of("index", tmp_path / "corpus", *pinned[2:])
        start_master(nodes, manifest)
        keys_in(nodes, 1)
        done = drop(tmp_path, nodes.address, GONE, "--manifest", share / "job")
        assert (done.returncode, "are not noted beside" in done.stderr) == (1, True)


def test_a_master_goes_on_beside_a_manifest_that_0_4_0_made_of_a_grown_corpus(tmp_path, pinned):
    with by_hand(tmp_path, pinned[-1]) as nodes:
        nodes.stop("m0")
        (tmp_path / "corpus/class0/new.bin").write_text("new")
        output_of("index", tmp_path / "corpus", "--manifest", own := tmp_path / "own/job")
        with up_in(tmp_path, "other", "--manifest", own) as other:
            (tmp_path / "own/job.as-found").write_bytes(bytes(other.status()["spec"]["corpus"]))
        start_master(nodes, own, "--moved-from", pinned[-1])
        wait_until(
            lambda: nodes.processes["m0"].poll() or nodes.command("status").returncode == 0, "it decides"
        )
        assert nodes.processes["m0"].poll() is None
        assert len(keys_in(nodes, 1)) == 101

        nodes.stop("m0")
        output_of("index", tmp_path / "corpus", "--manifest", own)  # now the user has chosen it
        start_master(nodes, own)
        assert nodes.processes["m0"].exit_code() == 2


def test_a_launch_advises_no_new_manifest_for_a_job_that_may_have_changed(tmp_path):
    line = [
        "--corpus",
        tmp_path / "corpus",
        "--dir",
        tmp_path / "run",
        "--manifest",
        tmp_path / "unmounted/job",
    ]
    assert "mount its share" in refusal("up", *line, "--workers", 1)
    assert "mount its share" in refusal("run", *line, "--port", launch_port(), "--", "true")


def test_the_advice_for_an_addition_under_run_works_for_a_grown_corpus(tmp_path, site, pinned):
    flags, more = ["--job", "ours", "--readers", 4], f"more={tmp_path}/corpus"
    keys_on(machines := site.launch("a", *flags), 0)
    (tmp_path / "corpus/class0/new.bin").write_text("new")
    own = re.search("the master's (.*), in a place", refusal("corpus", tmp_path / "a", "add", more))[1]
    end(machines)
    keys_on(machines := site.launch("a", *flags, "--manifest", shutil.copy(own, tmp_path / "shared")), 1)
    output_of("corpus", tmp_path / "a", "add", more)
    assert len(keys_on(machines, 2)) == 102


def test_no_drop_is_confirmed_in_a_mount_point_that_another_job_has_used(tmp_path, pinned):
    manifest = pinned[-1]
    with by_hand(tmp_path, manifest) as nodes:
        nodes.command("corpus", "add", NEWS).check_returncode()
        keys_in(nodes, 1)
        nodes.stop("m0", wiped=True)
        nodes.stop("s0")
        manifest.parent.rename(tmp_path / "unmounted")
        shutil.rmtree(tmp_path / "cache", ignore_errors=True)
        output_of("index", tmp_path / "corpus", "--manifest", manifest)
        with up_in(tmp_path, "other", "--job", "other", *pinned) as other:
            keys_in(other, 0)
            wait_until(lambda: noted_epochs(tmp_path), "its note")
        start_sender(nodes, manifest)
        start_master(nodes, manifest)
        keys_in(nodes, 2)
        assert drop(tmp_path, nodes.address, GONE).returncode == 1
        # The place may be right after all, so an addition on new machines must still learn of that epoch.
        assert [it.read_text() for it in tmp_path.glob("kept/*-away")] == ["3\n"]
