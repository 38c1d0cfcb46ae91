"""A job's `--manifest` is in its record, and moves only under `--moved-from`."""

# ruff: noqa: F811

import json
import shutil
import sys
import threading
from contextlib import closing

import pytest

from cluster import Cluster, Nodes, output_of, wait_until
from launches import assert_refused_by_all, train
from open_bugs import bug_shows
from recipes import TRAINER, command, launch
from stored_changes import job_in
from stored_state import EPOCH, MACHINES, keys_on, moved_from, unpack
from stored_state import keys_of as slices_of
from test_takedown import listing, path, samples, store, take_down, url  # noqa: F401
from test_takedown_jobs import keys_of, times_out


@pytest.fixture
def flags(folder):
    return ["--corpus", folder, "--job", "ours", "--readers", 2]


@pytest.fixture
def keys_in(tmp_path, flags):
    return lambda epoch, *more: set(launch(tmp_path, [epoch], *flags, *more, machines=1)[0][0][0])


@pytest.fixture
def refusal_of(tmp_path, flags):
    def refusal(*more):
        done = command("run", *flags, *more, "--dir", tmp_path / "m0", "--", sys.executable, "-c", TRAINER, 1)
        assert (done.returncode != 0, done.stdout) == (True, "")
        return done.stderr

    return refusal


def test_a_job_cannot_leave_its_takedowns_by_leaving_out_the_manifest(
    keys_in, refusal_of, samples, path, take_down
):
    keys_in(0, "--manifest", path)
    assert f"give --manifest {path}" in refusal_of()
    take_down(path, list(samples)[:2])
    assert "are taken down from" in refusal_of("--moved-from", path)
    assert keys_in(1, "--manifest", path) == set(list(samples)[2:])


def test_a_job_leaves_a_manifest_that_is_gone_once_we_are_told(keys_in, refusal_of, samples, path):
    keys_in(0, "--manifest", path)
    path.unlink()
    assert f"--moved-from {path}" in refusal_of()
    assert keys_in(1, "--moved-from", path) == keys_in(2) == set(samples)


def test_an_old_copy_does_not_stand_in_for_a_share_that_is_not_mounted(
    tmp_path, keys_in, refusal_of, store, samples, path, take_down
):
    keys_in(0, "--manifest", path)
    shutil.copytree(store.root, tmp_path / "copy")
    take_down(path, list(samples)[:2])
    store.root.rename(tmp_path / "moved")
    assert f"give --manifest {path}" in refusal_of("--manifest", tmp_path / "copy/job")
    assert keys_in(1, "--manifest", tmp_path / "moved/job", "--moved-from", path) == set(list(samples)[2:])


def test_a_move_is_declared_once_and_no_old_line_undoes_it(
    tmp_path, keys_in, refusal_of, store, samples, path
):
    keys_in(0, "--manifest", path)
    new = shutil.copytree(store.root, tmp_path / "new") / "job"
    assert f"--moved-from {path}" in refusal_of("--manifest", new, "--moved-from", tmp_path / "typo")
    for epoch, flag in enumerate([["--moved-from", path], ["--moved-from", path], []], start=1):
        assert keys_in(epoch, "--manifest", new, *flag) == set(samples)
    assert f"give --manifest {new}" in refusal_of("--manifest", path)


def test_another_name_for_the_same_place_is_no_move(tmp_path, keys_in, samples, path, take_down):
    keys_in(0, "--manifest", path)
    take_down(path, list(samples)[:2])
    (tmp_path / "latest").symlink_to(path)
    (tmp_path / "share").symlink_to(path.parent)
    for epoch, name in enumerate(["latest", "share/job", "kept/../kept/job"], start=1):
        assert keys_in(epoch, "--manifest", tmp_path / name) == set(list(samples)[2:])


def test_a_job_moves_only_with_its_takedowns(keys_in, refusal_of, store, samples, path, url, take_down):
    keys_in(0, "--manifest", url)
    take_down(url, list(samples)[:2])
    copy, failures = shutil.copy(path, path.with_name("copy")), iter([(503, b"")] * 10)
    line = ["--manifest", copy, "--moved-from", url]
    store.interfere = lambda _request: next(failures, None)
    assert f"are taken down from {url}" in refusal_of(*line)
    shutil.copy(f"{path}.takedown-1", f"{copy}.takedown-1")
    assert keys_in(1, *line) == set(list(samples)[2:])


def test_takedowns_that_a_manifest_has_left_behind_stop_its_move(
    tmp_path, keys_in, refusal_of, samples, path, take_down
):
    keys_in(0, "--manifest", path)
    take_down(path, list(samples)[:2])
    alone = path.rename(tmp_path / "alone")
    assert "bring the files beside it along" in refusal_of("--manifest", alone, "--moved-from", path)


def test_new_machines_move_only_with_the_takedowns(
    tmp_path, keys_in, refusal_of, store, samples, path, take_down
):
    keys_in(0, "--manifest", path)
    new = shutil.copytree(store.root, tmp_path / "new") / "job"
    take_down(path, list(samples)[:2])
    shutil.rmtree(tmp_path / "m0")
    line = ["--manifest", new, "--moved-from", path]
    assert f"are taken down from {path}" in refusal_of(*line)
    shutil.copytree(store.root, new.parent, dirs_exist_ok=True)
    assert keys_in(1, *line) == set(list(samples)[2:])


@pytest.mark.parametrize("has_the_record", [False, True])
def test_a_job_moves_only_with_the_drops_that_other_machines_have_made(
    tmp_path, flags, keys_in, refusal_of, store, samples, path, has_the_record
):
    if has_the_record:
        keys_in(0, "--manifest", path)
    new = shutil.copytree(store.root, tmp_path / "new") / "job"
    (tmp_path / "keys").write_text(next(iter(samples)))
    drop = ["reshuffle", "corpus", tmp_path / "other/ours", "drop", "--keys", tmp_path / "keys"]
    trainer = (
        "import reshuffle, subprocess, sys; reshuffle.connect().epoch(1); subprocess.check_call(sys.argv[1:])"
    )
    other = [*flags, "--manifest", path, "--dir", tmp_path / "other"]
    command("run", *other, "--", sys.executable, "-c", trainer, *drop).check_returncode()
    line = ["--manifest", new, "--moved-from", path]
    assert f"has added or dropped samples beside {path}" in refusal_of(*line)
    shutil.copytree(store.root, new.parent, dirs_exist_ok=True)
    assert keys_in(2, *line) == set(list(samples)[1:])


def test_a_move_takes_the_highest_epoch_along(up, tmp_path, folder, store, path):
    line = ["--job", "ours", "--readers", 2]
    old = up(1, *line, "--manifest", path, corpus=folder)
    old.epoch(0)
    new = shutil.copytree(store.root, tmp_path / "new") / "job"
    old.epoch(4)
    job = up(1, *line, "--manifest", new, "--moved-from", path, corpus=folder)
    job.epoch(0)
    assert json.loads(job.command("corpus", "add", "news=synthetic:samples=4,size=9")) == {"from_epoch": 5}


@pytest.mark.parametrize("slip", ["a grown corpus", "no readers", "a name"])
def test_a_move_does_not_get_round_the_refusal_of_another_line(
    up, tmp_path, folder, store, samples, path, listing, slip
):
    new = shutil.copytree(store.root, tmp_path / "new") / "job"
    old = up(1, *["--job", "ours"] * (slip != "a name"), "--readers", 2, "--manifest", path, corpus=folder)
    old.epoch(0)
    old.command("corpus", "drop", "--keys", listing(list(samples)[:1]))
    corpus = shutil.copytree(folder, tmp_path / "grown") if slip == "a grown corpus" else folder
    if corpus != folder:
        (corpus / "new.bin").write_bytes(b"new")
        command("index", corpus, "--manifest", new).check_returncode()
    line = ["run", "--corpus", corpus, "--job", "ours", *["--readers", 2] * (slip != "no readers")]
    line += ["--manifest", new]
    done = command(*line, "--moved-from", path, "--dir", tmp_path / "a", "--", "true")
    assert (done.returncode != 0, "would not continue it" in done.stderr) == (True, True), done.stderr
    command(*line, "--dir", tmp_path / "a", "--", "true").check_returncode()


@pytest.mark.parametrize("on_the_view", ["the job that moves", "the other"])
def test_an_unnamed_job_moves_without_the_drops_of_one_on_another_view(
    up, tmp_path, folder, store, samples, path, listing, on_the_view
):
    first, blocked, *_ = samples
    output_of("index", folder, "--manifest", path, "--view", "v", "--block", listing([blocked]))
    ours, theirs = [["--view", "v"] * (on_the_view == it) for it in ["the job that moves", "the other"]]
    other = up(1, "--readers", 2, "--manifest", path, *theirs, corpus=folder)
    other.epoch(0)
    other.command("corpus", "drop", "--keys", listing([first]))
    new = shutil.copytree(store.root, tmp_path / "new") / "job"
    job = up(1, "--readers", 2, "--manifest", new, "--moved-from", path, *ours, corpus=folder)
    assert keys_of(job, 0) == set(samples) - ({blocked} if ours else set())


def test_a_move_leaves_no_takedown_where_a_link_once_led(
    tmp_path, keys_in, refusal_of, folder, store, samples, take_down
):
    (tmp_path / "latest").symlink_to(store.root)
    output_of("index", folder, "--manifest", given := tmp_path / "latest/ours")
    keys_in(0, "--manifest", given)
    shutil.copytree(store.root, tmp_path / "archive")
    gone, *rest = samples
    take_down(given, [gone])
    (shutil.copytree(folder, tmp_path / "grown") / "new.bin").write_bytes(b"new")
    output_of("index", tmp_path / "grown", "--manifest", tmp_path / "v2/ours")
    (tmp_path / "next").symlink_to(tmp_path / "v2")
    (tmp_path / "next").replace(tmp_path / "latest")
    line = ["--manifest", tmp_path / "archive/ours", "--moved-from", given]
    assert "are taken down from" in refusal_of(*line)
    shutil.copytree(store.root, tmp_path / "archive", dirs_exist_ok=True)
    assert keys_in(1, *line) == set(rest)


def test_a_forgotten_manifest_is_named_before_any_other_advice(keys_in, refusal_of, folder, samples, path):
    keys_in(0, "--manifest", path)
    other_settings = refusal_of("--seed", 99)
    (folder / next(iter(samples))).write_text("rewritten")
    for said in other_settings, refusal_of():
        assert (f"give --manifest {path}" in said, "--new-job" in said) == (True, False), said


def test_up_names_a_forgotten_manifest_before_any_other_advice(tmp_path, folder, samples, path):
    with Cluster(folder, tmp_path / "up", 1, "--readers", 2, "--manifest", path) as job:
        job.epoch(0)
    (folder / next(iter(samples))).write_text("rewritten")
    done = command("up", "--corpus", folder, "--dir", tmp_path / "up", "--workers", 1, "--readers", 2)
    assert (done.returncode, f"give --manifest {path}" in done.stderr) == (2, True), done.stderr


@pytest.mark.slow
def test_a_former_place_that_serves_its_manifest_is_not_gone(
    keys_in, refusal_of, store, samples, path, url, take_down
):
    keys_in(0, "--manifest", url)
    take_down(url, list(samples)[:2])
    store.interfere = lambda request: request.path.endswith(".takedown-1") and (403, b"")
    said = refusal_of("--manifest", shutil.copy(path, path.with_name("copy")), "--moved-from", url)
    assert f"{url}, whose takedowns or changes cannot be read" in said


@pytest.mark.slow
def test_a_former_place_whose_side_files_hang_is_not_gone(
    keys_in, refusal_of, store, samples, path, url, take_down
):
    keys_in(0, "--manifest", url)
    take_down(url, list(samples)[:2])
    is_over = threading.Event()
    store.interfere = lambda request: ".takedown-" in request.path and is_over.wait() and None
    try:
        said = refusal_of("--manifest", shutil.copy(path, path.with_name("copy")), "--moved-from", url)
    finally:
        is_over.set()
    assert f"{url}, whose takedowns or changes cannot be read" in said


@pytest.mark.slow
def test_a_job_moves_from_a_store_that_is_gone(keys_in, store, samples, path, url):
    keys_in(0, "--manifest", url)
    store.interfere = lambda _request: (403, b"")
    assert keys_in(1, "--manifest", path, "--moved-from", url) == set(samples)


class ByHand(Nodes):
    def __init__(self, root, corpus, manifest, *readers):
        super().__init__(root)
        self._master = ["--job", "ours", "--dir", "m0", "--workers", 1, "--transport", "peers", *readers]
        corpus = ["--corpus", corpus, "--manifest", manifest]
        self.start_master(*corpus)
        self.start("sender", "s0", "--master", self.address, *corpus)
        self.start("worker", "w0", "--master", self.address, "--dir", "w0")
        wait_until(lambda: self.command("init").returncode == 0, "the job is founded")

    def start_master(self, *flags):
        self.start("master", "m0", *self._master, "--listen", self.address, *flags)


def test_a_master_that_restarts_on_a_bare_copy_releases_nothing(tmp_path, folder, samples, path, take_down):
    with closing(ByHand(tmp_path, folder, path, "--readers", 2)) as nodes:
        nodes.epoch(0)
        nodes.stop("m0")
        take_down(path, list(samples)[:1])
        nodes.start_master("--corpus", folder, "--manifest", shutil.copy(path, tmp_path / "copy"))
        wait_until(lambda: times_out(nodes, 1) and nodes.processes.ended(), "the master has refused")
        nodes.await_log("m0", f"give --manifest {path}")


@pytest.mark.parametrize("readers", [[], ["--readers", 2]])
@pytest.mark.parametrize("names_it", [False, True])
def test_a_masters_folder_from_before_a_move_does_not_undo_it(
    tmp_path, store, folder, samples, path, take_down, readers, names_it
):
    with closing(ByHand(tmp_path, folder, path, *readers)) as nodes:
        nodes.epoch(0)
        nodes.stop("m0")
        shutil.copytree(tmp_path / "m0", tmp_path / "backup")
        new = shutil.copytree(store.root, tmp_path / "new") / "job"
        nodes.start_master("--manifest", new, "--moved-from", path)
        nodes.epoch(1)
        nodes.stop("m0", wiped=True)
        (tmp_path / "backup").rename(tmp_path / "m0")
        nodes.start_master(*["--manifest", new] * names_it)
        nodes.epoch(2)
        take_down(new, list(samples)[:2])
        if readers:
            assert keys_of(nodes, 3) == set(list(samples)[2:])
        else:
            wait_until(lambda: times_out(nodes, 3) and nodes.processes.ended(), "the master has refused")
            nodes.await_log("m0", f"--manifest {new} --block")


def test_a_standby_with_an_old_line_exits_before_it_is_needed(tmp_path, store, folder, samples, path):
    new = shutil.copytree(store.root, tmp_path / "new") / "job"
    with closing(ByHand(tmp_path, folder, new, "--readers", 2)) as nodes, closing(Nodes(tmp_path)) as other:
        line = ["--job", "ours", "--dir", "m1", "--workers", 1, "--transport", "peers", "--manifest", path]
        other.start("master", "m1", *line, "--listen", other.address)
        nodes.start("worker", "w0", "--master", f"{nodes.address},{other.address}", "--dir", "w0")
        assert keys_of(nodes, 0) == set(samples)
        assert other.processes["m1"].exit_code() == 2
        other.await_log("m1", f"give --manifest {new}")


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0", "0.5.0"])
def test_a_stored_job_that_is_unpacked_elsewhere_opens_by_the_step_that_the_error_names(tmp_path, version):
    """Under 0.3.0 only the master's logbook has the place. A refused start must not wipe that out."""
    slices = unpack(f"{version}-changes", tmp_path)
    line = [
        "--corpus",
        tmp_path / "corpus",
        "--dir",
        tmp_path / "up",
        "--workers",
        2,
        "--job",
        "pinned",
        "--readers",
        4,
    ]
    step = moved_from(tmp_path / "up")
    for manifest in [], ["--manifest", tmp_path / "kept/job"]:
        done = command("up", *line, *manifest)
        assert (done.returncode, " ".join(step) in done.stderr) == (2, True), done.stderr
    for flags in step, []:
        with job_in(tmp_path, "up", *flags) as job:
            assert slices_of(job.epoch(EPOCH)) == slices


def test_an_old_job_with_no_home_keeps_its_takedowns_though_its_masters_folder_is_new(tmp_path):
    """Under 0.3.0 only that folder had the place."""
    key = next(it for it in unpack("0.3.0-changes", tmp_path)["w0"] if it.startswith("class"))
    shutil.rmtree(tmp_path / "up/masters")
    copy = shutil.copytree(tmp_path / "kept", tmp_path / "copy") / "job"
    (tmp_path / "keys").write_text(key)
    takedown = [
        "--manifest",
        tmp_path / "kept/job",
        "--keys",
        tmp_path / "keys",
        "--corpus",
        tmp_path / "corpus",
    ]
    command("takedown", *takedown).check_returncode()
    flags = ["--job", "pinned", "--readers", 4, "--manifest", copy]
    with Cluster(tmp_path / "corpus", tmp_path / "up", 2, *flags) as job:
        slices = slices_of(job.epoch(EPOCH + 1))
    with bug_shows():
        assert not any(key in keys for keys in slices.values())


def test_the_advice_for_other_samples_names_the_takedowns(
    tmp_path, keys_in, refusal_of, folder, samples, path
):
    keys_in(0, "--manifest", path)
    (folder / "new").write_text("new")
    command("index", folder, "--manifest", tmp_path / "other").check_returncode()
    assert "only the takedowns beside its own --manifest" in refusal_of("--manifest", tmp_path / "other")


@pytest.mark.parametrize("line", [[], ["--manifest", "copy"], ["--manifest", "copy", "--moved-from", "typo"]])
def test_replace_stops_nothing_for_a_line_that_would_leave_the_manifest(site, corpus, tmp_path, line):
    command("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest").check_returncode()
    shutil.copy(tmp_path / "manifest", tmp_path / "copy")
    train(machines := site.launch("a", "--job", "ours", "--manifest", "manifest"), 0, corpus)
    assert_refused_by_all(site.launch("a", "--job", "ours", "--replace", *line), "has not stopped")
    train(machines, 1, corpus)
    moving = ["--replace", "--manifest", "copy", "--moved-from", "manifest"]
    train(site.launch("a", "--job", "ours", *moving), 2, corpus)


def test_replace_stops_nothing_for_a_move_that_would_leave_takedowns_behind(site, corpus, tmp_path):
    command("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest").check_returncode()
    shutil.copy(tmp_path / "manifest", tmp_path / "copy")
    (tmp_path / "keys").write_text(gone := min(corpus))
    command("takedown", "--manifest", tmp_path / "manifest", "--keys", tmp_path / "keys").check_returncode()
    flags, left = ["--job", "ours", "--readers", 2], {key: corpus[key] for key in corpus if key != gone}
    train(machines := site.launch("a", *flags, "--manifest", "manifest"), 0, left)
    moving = [*flags, "--replace", "--manifest", "copy", "--moved-from", "manifest"]
    assert_refused_by_all(site.launch("a", *moving), "are taken down from")
    train(machines, 1, left)
    shutil.copy(tmp_path / "manifest.takedown-1", tmp_path / "copy.takedown-1")
    train(site.launch("a", *moving), 2, left)


def test_a_job_of_0_4_0_keeps_its_manifest_though_its_head_is_new(site):
    """The stored job had no `--manifest`. With one, only the notes of its launch would differ."""
    slices = unpack("0.4.0", site.folder)["run"]
    shutil.copy(site.folder / "up/manifest", site.folder / "manifest")
    for note in site.folder.glob("*/run-0/launch.json"):
        fields = json.loads(note.read_text()) | {"pinned": "manifest"}
        note.write_text(json.dumps({name: value for name, value in fields.items() if name != "checksum"}))
    shutil.rmtree(site.folder / MACHINES[0] / "run-0/master")
    for _ in range(2):
        assert_refused_by_all(site.launch(MACHINES, command=["true"]), "give --manifest manifest")
    assert keys_on(site.launch(MACHINES, "--manifest", "manifest"), EPOCH) == slices


def test_a_master_with_no_manifest_does_not_choose_between_the_two_places_of_an_old_folder(tmp_path):
    unpack("0.5.0-changes", tmp_path)
    ledger = tmp_path / "up/masters/m0/job.json"
    saved = json.loads(ledger.read_text())
    saved["logbook"]["corpus"]["pinned"] = "/moved/job"
    ledger.write_text(json.dumps(saved))
    line = ["--job", "pinned", "--dir", ledger.parent, "--workers", 2, "--listen", "127.0.0.1:0"]
    done = command("master", *line, "--metrics", "127.0.0.1:0")
    assert (done.returncode, "--manifest /moved/job --moved-from" in done.stderr) == (2, True)
