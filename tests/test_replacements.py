"""A master goes by the job's record and needs no corpus. A sender waits until it has the job's manifest."""

import contextlib
import fcntl
import shutil
import socket
import subprocess
from pathlib import Path

import pytest

from cluster import (
    PATIENCE_S,
    Cluster,
    Process,
    assert_whole,
    drop_flags,
    flag,
    set_flag,
    wait_until,
    write_corpus,
)
from open_bugs import bug_shows
from test_two_masters import NAMED, describe_second_master, list_masters, restart, slices_within, status_of
from web_store import serving

# With the usual spare each worker would hold the whole corpus, and the sender have nothing to read.
NO_SPARE = ("--spare", 0)


@pytest.fixture
def etcd_flags(request):
    return ["--etcd", request.getfixturevalue("etcd").url] if request.param else []


def add_a_file(_corpus, folder):
    (folder / "stray").write_bytes(b"stray")
    return (folder / "stray").unlink


def change_a_file(corpus, folder):
    key = min(corpus)
    (folder / key).write_bytes(bytes(len(corpus[key])))
    return lambda: (folder / key).write_bytes(corpus[key])


def await_refusal_of_w0(cluster):
    log = cluster.run / "logs/w0.log"
    wait_until(lambda: "belongs to another job" in log.read_text(), "w0 is turned away")


def index(tmp_path, *flags):
    manifest = tmp_path / "own.manifest"
    subprocess.run(["reshuffle", "index", tmp_path / "corpus", "--manifest", manifest, *flags], check=True)
    return manifest


@pytest.mark.parametrize("change", [add_a_file, change_a_file])
@pytest.mark.parametrize("name", ["s0", "m0"])
def test_a_node_whose_manifest_is_of_another_day_makes_the_jobs(up, corpus, tmp_path, name, change):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    undo = change(corpus, tmp_path / "corpus")
    set_flag(cluster, name, "--manifest", index(tmp_path))
    undo()
    restart(cluster, name)
    assert_whole(cluster.epoch(7), corpus)


def assert_sender_waits(cluster, words):
    wait_until(lambda: words in (cluster.status()["next"]["blocked"] or ""), "status says why")
    assert [it["presence"] for it in cluster.status()["nodes"] if it["name"] == "s0"] == ["absent"]
    assert cluster.exit_status("s0") is None


def test_a_sender_of_another_corpus_takes_no_part_and_keeps_its_manifest(up, corpus, tmp_path):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    add_a_file(corpus, tmp_path / "corpus")
    set_flag(cluster, "s0", "--manifest", manifest := index(tmp_path))
    before = manifest.read_bytes()
    change_a_file(corpus, tmp_path / "corpus")
    restart(cluster, "s0")
    assert_sender_waits(cluster, "has other samples")
    assert manifest.read_bytes() == before


def unmount(_corpus, folder):
    away = folder.rename(folder.with_name("away"))
    return lambda: away.rename(folder)


def leave_the_mount_point(corpus, folder):
    undo = unmount(corpus, folder)
    folder.mkdir()
    return undo


@pytest.mark.parametrize("change", [add_a_file, change_a_file, unmount, leave_the_mount_point])
@pytest.mark.parametrize("knows_the_job_by", ["its record", "its name"])
def test_a_master_with_no_manifest_takes_over_whatever_has_become_of_the_corpus(
    up, corpus, tmp_path, knows_the_job_by, change
):
    is_blank = knows_the_job_by == "its name"
    cluster = up(3, *NO_SPARE, *NAMED * is_blank)
    cluster.epoch(0)
    undo = change(corpus, tmp_path / "corpus")
    set_flag(cluster, "m0", "--manifest", tmp_path / "own.manifest")
    for wiped in (is_blank, False):
        restart(cluster, "m0", wiped)
        assert exits_or_leads(cluster) == "leads"
    undo()
    assert_whole(cluster.epoch(7), corpus)


def test_a_master_that_has_indexed_a_changed_corpus_leads_again_after_a_restart(up, corpus, tmp_path):
    cluster = up(3, *NO_SPARE, *NAMED)
    cluster.epoch(0)
    add_a_file(corpus, tmp_path / "corpus")
    manifest = tmp_path / "masters.manifest"
    set_flag(cluster, "m0", "--manifest", manifest)
    for name in cluster.workers:
        cluster.kill(name)
    restart(cluster, "m0", wiped=True)
    wait_until(lambda: status_of(cluster, "m0").get("spec"), "the master has indexed the corpus")
    assert not manifest.exists()
    for name in cluster.workers:
        cluster.restart(name)
    assert exits_or_leads(cluster) == "leads"
    restart(cluster, "m0")
    assert exits_or_leads(cluster) == "leads"


def test_a_blank_master_of_an_unnamed_job_whose_corpus_has_changed_needs_the_manifest(up, corpus, tmp_path):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    add_a_file(corpus, tmp_path / "corpus")
    set_flag(cluster, "m0", "--manifest", tmp_path / "own.manifest")
    restart(cluster, "m0", wiped=True)
    await_refusal_of_w0(cluster)
    set_flag(cluster, "m0", "--manifest", flag(cluster, "s0", "--manifest"))
    restart(cluster, "m0")
    assert_whole(cluster.epoch(7), corpus)


@pytest.mark.parametrize(("name", "wiped"), [("s0", False), ("m0", False), ("m0", True)])
def test_a_job_takes_back_its_manifest_from_a_later_job_on_a_corpus_that_has_grown(
    up, corpus, tmp_path, name, wiped
):
    first = up(3, *NO_SPARE, *NAMED * wiped)
    first.epoch(0)
    add_a_file(corpus, tmp_path / "corpus")
    (tmp_path / "cache").mkdir()
    second = up(1, environment={"XDG_CACHE_HOME": str(tmp_path / "cache")})
    set_flag(second, "s0", "--manifest", flag(first, name, "--manifest"))
    restart(second, "s0")
    wait_until(lambda: "manifest anew" in second.log.read_text(), "the second job's sender has its own")
    restart(first, name, wiped)
    assert_whole(first.epoch(7), corpus)


def test_a_sender_makes_a_damaged_manifest_anew(up, corpus, tmp_path):
    cluster = up(3, *NO_SPARE)
    manifest = Path(shutil.copy(flag(cluster, "s0", "--manifest"), tmp_path / "own.manifest"))
    set_flag(cluster, "s0", "--manifest", manifest)
    restart(cluster, "s0")
    cluster.epoch(0)
    with manifest.open("r+b") as file:
        file.seek(40)
        file.write(bytes(1000))
    assert_whole(cluster.epoch(7), corpus)
    assert cluster.exit_status("s0") is None


@pytest.mark.parametrize("zeros", [0, 512, 100_000])
@pytest.mark.parametrize("name", ["s0", "m0"])
def test_a_node_makes_a_manifest_anew_that_has_lost_its_start(up, corpus, tmp_path, name, zeros):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    set_flag(cluster, name, "--manifest", manifest := index(tmp_path))
    manifest.write_bytes(bytes(zeros) + manifest.read_bytes()[zeros:] if zeros else b"")
    restart(cluster, name)
    assert_goes_on(cluster, name, corpus)


def test_another_file_that_starts_with_zeros_is_not_taken_for_a_manifest(corpus, tmp_path):
    (tmp_path / "own.manifest").write_bytes(image := bytes(100_000) + b"a disk's image")
    with pytest.raises(subprocess.CalledProcessError):
        index(tmp_path)
    assert (tmp_path / "own.manifest").read_bytes() == image


def assert_goes_on(cluster, name, corpus):
    def is_over():
        return cluster.exit_status(name) is not None or all(slices_within(cluster, 7, cluster.workers, 1))

    wait_until(is_over, f"{name} serves or exits")
    assert cluster.exit_status(name) is None
    assert_whole(cluster.epoch(7), corpus)


def await_a_wait_or_exit(cluster, name):
    """Only a sender has anything to wait for."""
    if name == "m0":
        assert exits_or_leads(cluster) == "leads"
        return
    wait_until(
        lambda: "waiting for the corpus" in cluster.log.read_text() or cluster.exit_status(name) is not None,
        f"{name} has missed the corpus",
    )


@pytest.mark.parametrize("mount_point_stays", [False, True])
@pytest.mark.parametrize("name", ["s0", "m0"])
def test_a_node_with_no_manifest_outlasts_a_lost_mount_in_mid_job(
    up, corpus, tmp_path, name, mount_point_stays
):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    set_flag(cluster, name, "--manifest", tmp_path / "own.manifest")
    away = (tmp_path / "corpus").rename(tmp_path / "away")
    if mount_point_stays:
        (tmp_path / "corpus").mkdir()
    restart(cluster, name)
    await_a_wait_or_exit(cluster, name)
    away.rename(tmp_path / "corpus")
    assert_goes_on(cluster, name, corpus)


@pytest.mark.parametrize("mount_point_stays", [False, True])
def test_a_blank_master_of_an_unnamed_job_takes_over_with_neither_manifest_nor_mount(
    up, corpus, tmp_path, mount_point_stays
):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    set_flag(cluster, "m0", "--manifest", tmp_path / "own.manifest")
    away = (tmp_path / "corpus").rename(tmp_path / "away")
    if mount_point_stays:
        (tmp_path / "corpus").mkdir()
    restart(cluster, "m0", wiped=True)
    await_a_wait_or_exit(cluster, "m0")
    away.rename(tmp_path / "corpus")
    assert_goes_on(cluster, "m0", corpus)


@pytest.mark.parametrize("etcd_flags", [True], indirect=True)
def test_a_standby_takes_over_with_no_mount_at_another_path_than_the_leaders(
    up, corpus, tmp_path, etcd_flags
):
    cluster = up(3, *NO_SPARE, *etcd_flags)
    cluster.epoch(0)
    address = describe_second_master(cluster)
    set_flag(cluster, "m1", "--corpus", tmp_path / "not mounted")
    set_flag(cluster, "m1", "--manifest", tmp_path / "own.manifest")
    cluster.restart("m1")
    cluster.kill("m0")
    list_masters(cluster, address)
    assert_whole(cluster.epoch(1), corpus)


@pytest.mark.parametrize("change", [add_a_file, change_a_file])
def test_a_sender_with_no_manifest_waits_until_the_jobs_corpus_is_put_back(up, corpus, tmp_path, change):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    set_flag(cluster, "s0", "--manifest", tmp_path / "own.manifest")
    undo = change(corpus, tmp_path / "corpus")
    restart(cluster, "s0")
    await_a_wait_or_exit(cluster, "s0")
    undo()
    assert_goes_on(cluster, "s0", corpus)


def restart_until_it_waits(cluster, name):
    def waits():
        return cluster.log.read_text().count("waiting for the corpus")

    if cluster.is_running(name):
        cluster.kill(name)
    before = waits()
    cluster.restart(name)
    wait_until(lambda: waits() > before or cluster.exit_status(name) is not None, f"{name} waits or exits")
    assert cluster.exit_status(name) is None


@pytest.mark.usefixtures("folder")
@pytest.mark.parametrize("is_named", [False, True])
def test_a_sender_that_waits_for_the_corpus_waits_again_after_a_restart(up, corpus, tmp_path, is_named):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    argv = cluster.nodes["s0"]["argv"]
    at = argv.index("--manifest")
    argv[at : at + 2] = ["--manifest", str(tmp_path / "own.manifest")] if is_named else []
    undo = add_a_file(corpus, tmp_path / "corpus")
    restart_until_it_waits(cluster, "s0")
    restart_until_it_waits(cluster, "s0")
    undo()
    assert_goes_on(cluster, "s0", corpus)


def test_a_sender_with_no_manifest_waits_until_its_own_copy_is_put_back(up, corpus, tmp_path):
    cluster = up(3)
    cluster.epoch(0)
    set_flag(cluster, "s0", "--corpus", copy := shutil.copytree(tmp_path / "corpus", tmp_path / "copy"))
    set_flag(cluster, "s0", "--manifest", tmp_path / "own.manifest")
    change_a_file(corpus, copy)
    restart_until_it_waits(cluster, "s0")


@pytest.mark.parametrize("name", ["s0", "m0"])
def test_a_node_with_no_manifest_outlasts_a_shard_that_is_copied_again(up, corpus, folder, tmp_path, name):
    subprocess.run(["tar", "-C", tmp_path / "corpus", "-czf", shard := folder / "0.tar.gz", "."], check=True)
    cluster = up(3, *NO_SPARE, corpus=folder)
    samples = {key: it for part in cluster.epoch(0).values() for key, it in zip(part.keys, part, strict=True)}
    assert len(samples) == len(corpus)
    set_flag(cluster, name, "--manifest", tmp_path / "own.manifest")
    whole = shard.read_bytes()
    shard.write_bytes(whole[: len(whole) // 2])
    restart(cluster, name)
    await_a_wait_or_exit(cluster, name)
    shard.write_bytes(whole)
    assert_goes_on(cluster, name, samples)


def test_a_master_whose_corpus_has_changed_does_not_hold_up_another_after_a_power_cut(up, corpus, tmp_path):
    cluster = up(3, *NAMED)
    cluster.epoch(0)
    standby = describe_second_master(cluster)
    cluster.restart("m1")
    wait_until(lambda: status_of(cluster, "m1"), "the standby listens")
    cluster.kill("m0")
    set_flag(cluster, "m0", "--manifest", tmp_path / "own.manifest")
    add_a_file(corpus, tmp_path / "corpus")
    cluster.restart("m0")
    await_a_wait_or_exit(cluster, "m0")
    list_masters(cluster, flag(cluster, "m0", "--listen"), standby)
    assert all(slices_within(cluster, 1, cluster.workers, 20))


def test_a_sender_with_no_manifest_refuses_another_selection_in_mid_job(up, corpus, tmp_path):
    (tmp_path / "corpus/a.tmp").write_bytes(b"left out")
    cluster = up(3, "--exclude", "*.tmp")
    cluster.epoch(0)
    argv = cluster.nodes["s0"]["argv"]
    argv[:] = [word for word in argv if not word.startswith("--exclude") and word != "*.tmp"]
    set_flag(cluster, "s0", "--manifest", tmp_path / "own.manifest")
    restart(cluster, "s0")
    assert wait_until(lambda: cluster.exit_status("s0"), "it exits") == 2


def has_open(pid, path):
    with contextlib.suppress(OSError):
        return any(file.samefile(path) for file in Path(f"/proc/{pid}/fd").iterdir())


def test_a_sender_takes_the_manifest_that_another_node_puts_back(up, corpus, tmp_path):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    jobs = Path(shutil.copy(flag(cluster, "s0", "--manifest"), tmp_path / "the job's"))
    add_a_file(corpus, tmp_path / "corpus")
    set_flag(cluster, "s0", "--manifest", manifest := index(tmp_path))
    with open(f"{manifest}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        restart(cluster, "s0")
        wait_until(lambda: has_open(cluster.nodes["s0"]["pid"], lock.name), "s0 wants the lock")
        jobs.rename(manifest)
    assert_goes_on(cluster, "s0", corpus)


def test_a_sender_that_waits_for_the_corpus_serves_the_next_job(up, corpus, tmp_path):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    add_a_file(corpus, tmp_path / "corpus")
    set_flag(cluster, "s0", "--manifest", tmp_path / "the sender's")
    restart(cluster, "s0")
    await_a_wait_or_exit(cluster, "s0")
    others = [name for name in cluster.nodes if name != "s0"]
    for name in others:
        cluster.kill(name)
    for name in ["m0", *cluster.workers]:
        shutil.rmtree(cluster.nodes[name]["dir"])
    set_flag(cluster, "m0", "--manifest", index(tmp_path))
    for name in others:
        cluster.restart(name)
    assert_whole(cluster.epoch(0), corpus | {"stray": b"stray"})


def reboot_the_head_before_the_mount(up, tmp_path, *names):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    (tmp_path / "corpus").rename(tmp_path / "away")
    for name in ("m0", "s0"):
        cluster.kill(name)
        set_flag(cluster, name, "--manifest", tmp_path / "own.manifest")

    for name in names:
        if name == "m0":
            cluster.restart(name)
        else:
            restart_until_it_waits(cluster, name)
    return cluster


def test_a_sender_with_no_manifest_waits_for_a_mount_beside_a_master_with_none(up, corpus, tmp_path):
    cluster = reboot_the_head_before_the_mount(up, tmp_path, "m0", "s0")
    (tmp_path / "away").rename(tmp_path / "corpus")
    assert_goes_on(cluster, "s0", corpus)


def test_a_sender_with_no_manifest_waits_for_a_mount_while_no_master_runs(up, tmp_path):
    reboot_the_head_before_the_mount(up, tmp_path, "s0")


def exit_code_within(seconds, argv):
    with Process(argv) as process, contextlib.suppress(subprocess.TimeoutExpired):
        return process.wait(seconds)
    return None


def test_a_master_goes_on_though_a_sender_has_made_their_manifest_of_the_changed_corpus(up, corpus, tmp_path):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    for name in ("m0", "s0"):
        cluster.kill(name)
        set_flag(cluster, name, "--manifest", tmp_path / "shared.manifest")
    undo = add_a_file(corpus, tmp_path / "corpus")
    address = flag(cluster, "s0", "--master")
    with socket.create_server(("127.0.0.1", 0)) as master:
        master.settimeout(PATIENCE_S)
        set_flag(cluster, "s0", "--master", f"127.0.0.1:{master.getsockname()[1]}")
        cluster.restart("s0")
        master.accept()[0].close()  # It calls once it has indexed the corpus.
        cluster.kill("s0")
    cluster.restart("m0")
    await_a_wait_or_exit(cluster, "m0")
    assert cluster.exit_status("m0") is None
    undo()
    set_flag(cluster, "s0", "--master", address)
    cluster.restart("s0")
    assert_goes_on(cluster, "m0", corpus)


@pytest.mark.usefixtures("folder")
def test_a_master_goes_on_though_a_sender_has_indexed_the_changed_corpus_in_its_cache(up, corpus, tmp_path):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    undo = add_a_file(corpus, tmp_path / "corpus")
    subprocess.run(["reshuffle", "index", tmp_path / "corpus"], check=True)
    argv = cluster.nodes["m0"]["argv"]
    del argv[argv.index("--manifest") : argv.index("--manifest") + 2]
    restart(cluster, "m0")
    await_a_wait_or_exit(cluster, "m0")
    undo()
    assert_goes_on(cluster, "m0", corpus)


def test_a_master_that_is_given_the_manifest_of_other_samples_names_its_dir(up, corpus, tmp_path):
    cluster = up(3)
    cluster.epoch(0)
    add_a_file(corpus, tmp_path / "corpus")
    set_flag(cluster, "m0", "--manifest", index(tmp_path))
    restart(cluster, "m0")
    assert exits_or_leads(cluster) == 2
    assert "or a new --dir" in cluster.log.read_text()


def test_up_refuses_a_changed_corpus_though_its_manifest_was_made_again(up, corpus, tmp_path):
    cluster = up(3)
    cluster.epoch(0)
    cluster.stop()
    add_a_file(corpus, folder := tmp_path / "corpus")
    subprocess.run(
        ["reshuffle", "index", folder, "--manifest", flag(cluster, "m0", "--manifest")], check=True
    )
    argv = ["reshuffle", "up", "--corpus", folder, "--dir", cluster.run, "--workers", "3"]
    assert exit_code_within(30, argv) == 2


@pytest.mark.parametrize("chooser", ["up", "index"])
def test_a_manifest_that_a_sender_has_made_is_refused_once_somebody_asks_for_it(
    up, corpus, tmp_path, chooser
):
    cluster = up(3)
    cluster.epoch(0)
    (manifest := Path(flag(cluster, "s0", "--manifest"))).unlink()
    add_a_file(corpus, folder := tmp_path / "corpus")
    restart_until_it_waits(cluster, "s0")
    if chooser == "up":
        cluster.stop()
        argv = ["reshuffle", "up", "--corpus", folder, "--dir", cluster.run, "--workers", "3"]
    else:
        cluster.kill("s0")
        subprocess.run(["reshuffle", "index", folder, "--manifest", manifest], check=True)
        cluster.kill("m0")
        argv = cluster.nodes["m0"]["argv"]
    assert exit_code_within(30, argv) == 2


def test_a_master_goes_on_though_a_standby_has_made_their_manifest_of_the_changed_corpus(
    up, corpus, tmp_path
):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    cluster.kill("m0")
    set_flag(cluster, "m0", "--manifest", tmp_path / "shared.manifest")
    undo = add_a_file(corpus, tmp_path / "corpus")
    describe_second_master(cluster)
    cluster.restart("m1")
    wait_until(lambda: status_of(cluster, "m1").get("spec"), "the standby has indexed the corpus")
    cluster.kill("m1")
    cluster.restart("m0")
    assert exits_or_leads(cluster) == "leads"
    undo()
    assert_goes_on(cluster, "m0", corpus)


def test_up_refuses_a_changed_corpus_though_its_folder_has_lost_the_manifest(up, corpus, tmp_path):
    cluster = up(3)
    cluster.epoch(0)
    cluster.stop()
    Path(flag(cluster, "m0", "--manifest")).unlink()
    add_a_file(corpus, tmp_path / "corpus")
    argv = ["reshuffle", "up", "--corpus", tmp_path / "corpus", "--dir", cluster.run, "--workers", "3"]
    assert exit_code_within(30, argv) == 2


@pytest.mark.parametrize("mistake", ["a stray", "another corpus", "other settings", "a stray, and no master"])
def test_up_resumes_after_it_was_refused_in_a_folder_that_had_lost_the_manifest(
    up, corpus, tmp_path, mistake
):
    cluster = up(3)
    before = {name: list(part.keys) for name, part in cluster.epoch(0).items()}
    cluster.stop()
    Path(flag(cluster, "m0", "--manifest")).unlink()
    if mistake.endswith("no master"):
        shutil.rmtree(cluster.nodes["m0"]["dir"])
    write_corpus(tmp_path / "other", 50)
    undo = add_a_file(corpus, tmp_path / "corpus")
    folder = tmp_path / ("other" if mistake == "another corpus" else "corpus")
    flags = ["--exclude", "stray"] if mistake == "other settings" else []
    argv = ["reshuffle", "up", "--corpus", folder, "--dir", cluster.run, "--workers", "3", *flags]
    assert exit_code_within(30, argv) == 2
    undo()
    with Cluster(tmp_path / "corpus", cluster.run, 3) as again:
        assert {name: list(part.keys) for name, part in again.epoch(0).items()} == before


def test_up_resumes_with_no_manifest_though_what_was_excluded_is_gone(up, corpus, tmp_path):
    (left_out := tmp_path / "corpus/upload.tmp").write_bytes(b"left out")
    cluster = up(3, "--exclude", "*.tmp")
    cluster.epoch(0)
    cluster.stop()
    left_out.unlink()
    Path(flag(cluster, "m0", "--manifest")).unlink()
    with Cluster(tmp_path / "corpus", cluster.run, 3, "--exclude", "*.tmp") as again:
        assert_whole(again.epoch(1), corpus)


@pytest.mark.parametrize(("folder", "words"), [("other", "has other samples"), ("typo", "does not exist")])
def test_status_says_why_a_sender_with_the_wrong_corpus_takes_no_part(up, tmp_path, folder, words):
    cluster = up(3)
    cluster.epoch(0)
    write_corpus(tmp_path / "other", 50)
    set_flag(cluster, "s0", "--manifest", tmp_path / "own.manifest")
    set_flag(cluster, "s0", "--corpus", tmp_path / folder)
    restart(cluster, "s0")
    assert_sender_waits(cluster, words)


@pytest.mark.parametrize(("name", "wiped"), [("s0", False), ("m0", False), ("m0", True)])
def test_a_node_with_no_manifest_outlasts_an_outage_of_the_store(up, folder, tmp_path, name, wiped):
    corpus = {f"{number}.bin": bytes([number]) * 2000 for number in range(10)}
    for key, sample in corpus.items():
        (folder / key).write_bytes(sample)
    with serving(folder) as server:
        cluster, honest = up(3, *NO_SPARE, corpus=server.url + "/{0..9}.bin"), server.tamper
        cluster.epoch(0)
        set_flag(cluster, name, "--manifest", tmp_path / "own.manifest")
        server.tamper = lambda *_: (503, b"", {})
        restart(cluster, name, wiped)
        if name == "m0" and not wiped:
            assert exits_or_leads(cluster) == "leads"
        else:
            wait_until(lambda: "503 Service Unavailable" in cluster.log.read_text(), f"{name} says so")
        server.tamper = honest
        assert_goes_on(cluster, name, corpus)


def leave_the_scheme_to_its_default(cluster):
    """The job began with `ring`, and the default under `peers` is `lookahead`."""
    argv = cluster.nodes["m0"]["argv"]
    del argv[argv.index("--scheme") : argv.index("--scheme") + 2]


@pytest.mark.parametrize("etcd_flags", [False, True], indirect=True)
def test_a_blank_master_that_is_given_no_scheme_takes_the_jobs(up, corpus, etcd_flags):
    cluster = up(3, "--transport", "peers", "--scheme", "ring", *etcd_flags)
    cluster.epoch(0)
    leave_the_scheme_to_its_default(cluster)
    restart(cluster, "m0", wiped=True)
    assert_whole(cluster.epoch(1), corpus)
    assert cluster.status()["spec"]["scheme"] == "ring"


def test_up_takes_the_scheme_from_its_workers_if_it_has_lost_the_record(up, corpus, tmp_path):
    cluster = up(3, "--transport", "peers", "--scheme", "ring")
    cluster.epoch(0)
    cluster.stop()
    shutil.rmtree(cluster.run / "masters")
    with Cluster(tmp_path / "corpus", cluster.run, 3, "--transport", "peers") as resumed:
        assert_whole(resumed.epoch(1), corpus)
        assert resumed.status()["spec"]["scheme"] == "ring"


def test_a_scheme_is_not_taken_over_a_flag(up):
    cluster = up(3, "--transport", "peers", "--scheme", "ring")
    cluster.epoch(0)
    set_flag(cluster, "m0", "--scheme", "lookahead")
    restart(cluster, "m0", wiped=True)
    await_refusal_of_w0(cluster)
    with pytest.raises(TimeoutError):
        cluster.connect("w0").epoch(1, 3)
    assert status_of(cluster, "m0")["spec"]["scheme"] == "lookahead"


def start_a_new_job_after_a_file_was_added(cluster, corpus, tmp_path):
    """By hand. It leaves the relay and the sender, which keep no state, as they are."""
    names = ["m0", *cluster.workers]
    for name in names:
        cluster.kill(name)
        shutil.rmtree(cluster.nodes[name]["dir"])
    # A --manifest would pin the new job to the old samples.
    drop_flags(cluster, "m0", "--manifest")
    subprocess.run(["reshuffle", "index", tmp_path / "corpus"], check=True)
    add_a_file(corpus, tmp_path / "corpus")
    for name in names:
        cluster.restart(name)


def exits_or_leads(cluster):
    """The exit code of m0, or "leads"."""
    return wait_until(
        lambda: cluster.exit_status("m0") or (status_of(cluster, "m0").get("leads") and "leads"),
        "m0 exits or leads",
    )


def assert_refuses_the_added_file(cluster):
    assert exits_or_leads(cluster) == 2
    assert "stray was added" in cluster.log.read_text().rpartition("error: ")[2]


@pytest.mark.parametrize("etcd_flags", [True], indirect=True)
def test_a_job_in_etcd_resumes_on_empty_folders_beside_a_stray_file(up, corpus, tmp_path, etcd_flags):
    cluster = begin_and_add_a_file(up, corpus, tmp_path, etcd_flags)
    cluster.kill("m0")
    shutil.rmtree(cluster.nodes["m0"]["dir"])
    list_masters(cluster, flag(cluster, "m0", "--listen"), wiped=cluster.workers)
    cluster.restart("m0")
    assert exits_or_leads(cluster) == "leads"
    assert cluster.status()["epoch"] == 0
    assert_whole(cluster.epoch(1), corpus)


def begin_and_add_a_file(up, corpus, tmp_path, flags):
    cluster = up(3, *flags)
    cluster.epoch(0)
    add_a_file(corpus, tmp_path / "corpus")
    return cluster


@pytest.mark.parametrize("etcd_flags", [True], indirect=True)
def test_a_standby_that_has_seen_the_job_go_on_resumes_it_beside_a_stray_file(
    up, corpus, tmp_path, etcd_flags
):
    cluster = begin_and_add_a_file(up, corpus, tmp_path, etcd_flags)
    address = describe_second_master(cluster)
    folder = Path(flag(cluster, "m1", "--dir"))
    cluster.restart("m1")
    wait_until((folder / "job.json").exists, "m1 has copied the record")
    cluster.epoch(1)
    cluster.kill("m0")
    list_masters(cluster, address, wiped=cluster.workers)
    assert_whole(cluster.epoch(2), corpus)


def test_a_blank_master_takes_over_beside_a_stray_file_while_newcomers_are_awaited(up, corpus, tmp_path):
    cluster = up(2)
    cluster.epoch(0)
    cluster.command("members", "add", "w2", "w3")
    add_a_file(corpus, tmp_path / "corpus")
    restart(cluster, "m0", wiped=True)
    assert exits_or_leads(cluster) == "leads"


@pytest.mark.usefixtures("folder")
def test_a_new_job_refuses_a_changed_corpus_each_time_until_that_is_indexed(up, corpus, tmp_path):
    cluster = up(3)
    start_a_new_job_after_a_file_was_added(cluster, corpus, tmp_path)
    assert_refuses_the_added_file(cluster)
    cluster.restart("m0")
    assert_refuses_the_added_file(cluster)
    subprocess.run(["reshuffle", "index", tmp_path / "corpus"], check=True)
    cluster.restart("m0")
    for name in ("r0", "s0"):
        restart(cluster, name)
    assert_whole(cluster.epoch(0), corpus | {"stray": b"stray"})


def test_a_blank_master_takes_over_while_the_corpus_is_missing(up, corpus, tmp_path):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    away = (tmp_path / "corpus").rename(tmp_path / "away")
    restart(cluster, "m0", wiped=True)
    assert exits_or_leads(cluster) == "leads"
    away.rename(tmp_path / "corpus")
    assert_whole(cluster.epoch(7), corpus)


def test_a_blank_master_with_a_damaged_manifest_takes_over_beside_a_changed_file(up, corpus, tmp_path):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    set_flag(cluster, "m0", "--manifest", manifest := index(tmp_path))
    with manifest.open("r+b") as file:
        file.seek(manifest.stat().st_size // 2)
        file.write(bytes(1000))
    change_a_file(corpus, tmp_path / "corpus")
    restart(cluster, "m0", wiped=True)
    assert exits_or_leads(cluster) == "leads"


def test_a_blank_master_takes_over_beside_a_folder_that_a_new_job_would_refuse(up, corpus, tmp_path):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    write_corpus(tmp_path / "corpus/val", 3)
    restart(cluster, "m0", wiped=True)
    assert_whole(cluster.epoch(7), corpus)


def test_a_blank_master_takes_the_scheme_of_a_job_that_has_shrunk(up, corpus):
    cluster = up(4, "--transport", "peers", "--scheme", "ring")
    cluster.epoch(0)
    cluster.command("members", "remove", "w2", "w3")
    cluster.epoch(1, ["w0", "w1"])
    leave_the_scheme_to_its_default(cluster)
    for name in ("m0", "w2", "w3"):
        cluster.kill(name)
    shutil.rmtree(cluster.nodes["m0"]["dir"])
    cluster.restart("m0")
    assert_whole(cluster.epoch(2, ["w0", "w1"]), corpus)


def test_a_new_job_begins_if_its_corpus_is_back_by_the_time_that_its_workers_come(up, corpus, tmp_path):
    cluster = up(3)
    for name in ("m0", *cluster.workers):
        cluster.kill(name)
        shutil.rmtree(cluster.nodes[name]["dir"])
    away = (tmp_path / "corpus").rename(tmp_path / "away")
    cluster.restart("m0")
    wait_until(lambda: "cannot begin one" in cluster.log.read_text(), "the master has missed the corpus")
    away.rename(tmp_path / "corpus")
    for name in cluster.workers:
        cluster.restart(name)
    assert_whole(cluster.epoch(0), corpus)


def test_a_sender_makes_the_jobs_manifest_though_what_was_excluded_is_gone(up, corpus, tmp_path):
    (excluded := tmp_path / "corpus/a.tmp").write_bytes(b"left out")
    cluster = up(3, *NO_SPARE, "--exclude", "*.tmp")
    cluster.epoch(0)
    undo = add_a_file(corpus, tmp_path / "corpus")
    set_flag(cluster, "s0", "--manifest", index(tmp_path, "--exclude", "*.tmp"))
    undo()
    excluded.unlink()
    restart(cluster, "s0")
    assert_whole(cluster.epoch(7), corpus)


def lose_the_manifest_and_what_was_excluded(up, tmp_path, name, wiped):
    (excluded := tmp_path / "corpus/a.tmp").write_bytes(b"left out")
    cluster = up(3, *NO_SPARE, "--exclude", "*.tmp")
    cluster.epoch(0)
    excluded.unlink()
    set_flag(cluster, name, "--manifest", tmp_path / "own.manifest")
    restart(cluster, name, wiped)
    return cluster


@pytest.mark.parametrize("name", ["s0", "m0"])
def test_a_node_that_has_lost_its_manifest_goes_on_though_what_was_excluded_is_gone(
    up, corpus, tmp_path, name
):
    assert_whole(lose_the_manifest_and_what_was_excluded(up, tmp_path, name, wiped=False).epoch(7), corpus)


def test_a_blank_master_with_no_manifest_takes_over_though_what_was_excluded_is_gone(up, corpus, tmp_path):
    assert exits_or_leads(lose_the_manifest_and_what_was_excluded(up, tmp_path, "m0", wiped=True)) == "leads"


@pytest.mark.parametrize("etcd_flags", [True], indirect=True)
def test_with_etcd_a_blank_master_with_no_manifest_takes_over_beside_a_stray_file(
    up, corpus, tmp_path, etcd_flags
):
    cluster = begin_and_add_a_file(up, corpus, tmp_path, etcd_flags)
    set_flag(cluster, "m0", "--manifest", tmp_path / "own.manifest")
    restart(cluster, "m0", wiped=True)
    assert_whole(cluster.epoch(7), corpus)


def test_a_master_refuses_an_exclude_that_matches_nothing_once_no_node_of_a_job_has_called(corpus, tmp_path):
    place = ["--dir", tmp_path / "m0", "--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0"]
    job = ["--corpus", tmp_path / "corpus", "--workers", "1", "--exclude", "*.tpm", "--allow-unnamed"]
    done = subprocess.run(
        ["reshuffle", "master", *place, *job], capture_output=True, text=True, timeout=PATIENCE_S
    )
    assert done.returncode == 2
    assert "matches nothing" in done.stderr.splitlines()[-1]


def test_a_blank_master_takes_the_scheme_from_half_of_the_workers(up):
    cluster = up(2, "--transport", "peers", "--scheme", "ring")
    cluster.epoch(0)
    leave_the_scheme_to_its_default(cluster)
    cluster.kill("w1")
    shutil.rmtree(cluster.nodes["w1"]["dir"])
    restart(cluster, "m0", wiped=True)
    cluster.restart("w1")
    assert all(slices_within(cluster, 1, cluster.workers, 8))


@pytest.mark.parametrize("etcd_flags", [True], indirect=True)
def test_with_etcd_a_blank_standby_finds_the_job_by_its_name_though_the_corpus_has_changed(
    up, corpus, tmp_path, etcd_flags
):
    cluster = up(3, *NAMED, *etcd_flags)
    drop_flags(cluster, "m0", "--etcd-job")
    restart(cluster, "m0")
    cluster.epoch(0)
    address = describe_second_master(cluster)
    cluster.kill("m0")
    add_a_file(corpus, tmp_path / "corpus")
    set_flag(cluster, "m1", "--manifest", tmp_path / "own.manifest")
    list_masters(cluster, address, wiped=cluster.workers)
    cluster.restart("m1")
    assert_whole(cluster.epoch(1), corpus)
    assert [it["epoch"] for it in status_of(cluster, "m1")["epochs"]] == [0, 1]


def index_again_after_a_file_was_added(cluster, corpus, tmp_path, *names):
    """On the machines of these nodes, which have had the job's manifest in their cache."""
    manifest = index(tmp_path)
    for name in names:
        set_flag(cluster, name, "--manifest", manifest)
    add_a_file(corpus, tmp_path / "corpus")
    index(tmp_path)


@pytest.mark.parametrize(("name", "wiped"), [("s0", False), ("m0", False), ("m0", True)])
def test_a_job_goes_on_though_its_corpus_has_grown_and_was_indexed_again(up, corpus, tmp_path, name, wiped):
    cluster = up(3, *NO_SPARE, *NAMED * wiped)
    cluster.epoch(0)
    index_again_after_a_file_was_added(cluster, corpus, tmp_path, name)
    restart(cluster, name, wiped)
    assert_whole(cluster.epoch(7), corpus)


@pytest.mark.parametrize("etcd_flags", [True], indirect=True)
def test_a_blank_standby_joins_a_job_in_etcd_though_its_corpus_was_indexed_again(
    up, corpus, tmp_path, etcd_flags
):
    cluster = up(3, *etcd_flags)
    cluster.epoch(0)
    address = describe_second_master(cluster)
    index_again_after_a_file_was_added(cluster, corpus, tmp_path, "m1")
    cluster.restart("m1")
    record = Path(flag(cluster, "m1", "--dir")) / "job.json"
    wait_until(
        lambda: cluster.exit_status("m1") or (record.exists() and b'"serial":1' in record.read_bytes()),
        "m1 exits or has copied the record",
    )
    assert cluster.exit_status("m1") is None
    cluster.kill("m0")
    list_masters(cluster, address)
    assert_whole(cluster.epoch(1), corpus)


def test_folders_that_are_left_bring_no_old_manifest_back_once_the_corpus_is_indexed_again(
    up, corpus, tmp_path
):
    cluster = up(3)
    cluster.epoch(0)
    for name in ("m0", *cluster.workers):
        cluster.kill(name)
    shutil.rmtree(cluster.nodes["m0"]["dir"])
    index_again_after_a_file_was_added(cluster, corpus, tmp_path, "m0")
    for name in ("m0", *cluster.workers):
        cluster.restart(name)
    wait_until(lambda: "w0 belongs to another job" in cluster.log.read_text(), "w0 is turned away")
    with pytest.raises(TimeoutError):
        cluster.connect("w0").epoch(1, 3)
    assert status_of(cluster, "m0")["epoch"] is None


def test_a_new_jobs_master_refuses_a_corpus_at_a_mistyped_port(tmp_path):
    place = ["--dir", tmp_path / "m0", "--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0"]
    job = ["--corpus", "http://127.0.0.1:1/{0..9}.bin", "--workers", "1", "--allow-unnamed"]
    assert exit_code_within(45, ["reshuffle", "master", *place, *job]) == 2


@pytest.mark.slow
def test_a_sender_refuses_a_corpus_at_a_mistyped_port():
    job = ["--corpus", "http://127.0.0.1:1/{0..9}.bin", "--master", "127.0.0.1:1"]
    with bug_shows():
        assert exit_code_within(30, ["reshuffle", "sender", "--metrics", "127.0.0.1:0", *job]) == 2
