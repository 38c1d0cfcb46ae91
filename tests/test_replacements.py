"""A manifest or a scheme that a node has come by on its own gives way to the job's."""

import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import assert_whole, wait_until
from etcd_server import Etcd
from test_two_masters import flag, restart, set_flag, status_of

# With the usual spare each worker would hold the whole corpus, and the sender have nothing to read.
NO_SPARE = ("--spare", 0)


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


def index(tmp_path):
    manifest = tmp_path / "own.manifest"
    subprocess.run(["reshuffle", "index", tmp_path / "corpus", "--manifest", manifest], check=True)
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


def test_a_sender_of_another_corpus_is_refused_and_keeps_its_manifest(up, corpus, tmp_path):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    add_a_file(corpus, tmp_path / "corpus")
    set_flag(cluster, "s0", "--manifest", manifest := index(tmp_path))
    before = manifest.read_bytes()
    change_a_file(corpus, tmp_path / "corpus")
    restart(cluster, "s0")
    assert wait_until(lambda: cluster.exit_status("s0"), "the sender exits") == 2
    assert "reads another corpus" in cluster.log.read_text()
    assert manifest.read_bytes() == before


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_blank_master_that_indexed_a_changed_corpus_goes_on_once_that_is_put_back(
    up, corpus, tmp_path, is_restarted
):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    undo = add_a_file(corpus, tmp_path / "corpus")
    set_flag(cluster, "m0", "--manifest", tmp_path / "own.manifest")
    restart(cluster, "m0", wiped=True)
    await_refusal_of_w0(cluster)
    if is_restarted:
        cluster.kill("m0")
    undo()
    if is_restarted:
        cluster.restart("m0")
    assert_whole(cluster.epoch(7), corpus)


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


def leave_the_scheme_to_its_default(cluster):
    """The job began with `ring`, and the default under `peers` is `lookahead`."""
    argv = cluster.nodes["m0"]["argv"]
    del argv[argv.index("--scheme") : argv.index("--scheme") + 2]


@pytest.mark.parametrize("has_etcd", [False, True])
def test_a_blank_master_that_is_given_no_scheme_takes_the_jobs(up, corpus, tmp_path, request, has_etcd):
    flags = []
    if has_etcd:
        etcd = Etcd(tmp_path / "etcd")
        request.addfinalizer(etcd.kill)
        flags = ["--etcd", etcd.url]
    cluster = up(3, "--transport", "peers", "--scheme", "ring", *flags)
    cluster.epoch(0)
    leave_the_scheme_to_its_default(cluster)
    restart(cluster, "m0", wiped=True)
    assert_whole(cluster.epoch(1), corpus)
    assert cluster.status()["spec"]["scheme"] == "ring"


@pytest.mark.parametrize("is_named", [False, True])
def test_a_scheme_is_taken_neither_from_a_minority_nor_over_a_flag(up, is_named):
    cluster = up(3, "--transport", "peers", "--scheme", "ring")
    cluster.epoch(0)
    if is_named:
        set_flag(cluster, "m0", "--scheme", "lookahead")
    else:
        leave_the_scheme_to_its_default(cluster)
        cluster.kill("w1")
        cluster.kill("w2")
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
    add_a_file(corpus, tmp_path / "corpus")
    for name in names:
        cluster.restart(name)


def assert_refuses_the_added_file(cluster):
    ended = wait_until(
        lambda: cluster.exit_status("m0") or status_of(cluster, "m0").get("leads"), "m0 exits or leads"
    )
    assert ended == 2
    assert "stray was added" in cluster.log.read_text().rpartition("error: ")[2]


def test_a_new_job_refuses_a_changed_corpus_each_time_whatever_nodes_run_on(up, corpus, tmp_path):
    cluster = up(3)
    cluster.epoch(0)
    start_a_new_job_after_a_file_was_added(cluster, corpus, tmp_path)
    for _ in range(2):
        assert_refuses_the_added_file(cluster)
        cluster.restart("m0")


def test_a_new_job_that_was_refused_begins_once_the_corpus_is_indexed(up, corpus, tmp_path):
    cluster = up(3)
    cluster.kill("r0")
    cluster.kill("s0")
    start_a_new_job_after_a_file_was_added(cluster, corpus, tmp_path)
    assert_refuses_the_added_file(cluster)
    set_flag(cluster, "m0", "--manifest", index(tmp_path))
    for name in ("m0", "r0", "s0"):
        cluster.restart(name)
    assert_whole(cluster.epoch(0), corpus | {"stray": b"stray"})


def test_a_blank_master_takes_over_while_the_corpus_is_missing(up, corpus, tmp_path):
    cluster = up(3, *NO_SPARE)
    cluster.epoch(0)
    away = (tmp_path / "corpus").rename(tmp_path / "away")
    restart(cluster, "m0", wiped=True)
    wait_until(
        lambda: cluster.exit_status("m0") or status_of(cluster, "m0").get("leads"), "m0 exits or leads"
    )
    assert cluster.exit_status("m0") is None
    away.rename(tmp_path / "corpus")
    assert_whole(cluster.epoch(7), corpus)
