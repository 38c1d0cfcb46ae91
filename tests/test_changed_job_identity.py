"""No trial, stale folder or lost manifest makes a launch forget a job that has dropped samples."""

import shutil
import socket

import pytest

from cluster import status_at
from launches import train
from test_job_identity import LEAVING, NAMED, UNNAMED, refuse, run_and_drop, succeed
from test_named_launch import epochs_in, go_on


@pytest.fixture
def pinned(corpus, tmp_path):
    succeed("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest")
    return ["--manifest", tmp_path / "manifest"]


@pytest.mark.parametrize("home", ["change files", "etcd"])
def test_a_trials_folder_does_not_outvote_confirmed_changes(site, corpus, pinned, request, home):
    go_on(site, corpus, "t", 0, *NAMED, "--transport", "relay")
    flags = ["--etcd", request.getfixturevalue("etcd").url, "--new-job"] if home == "etcd" else pinned
    left = run_and_drop(site, corpus, "a", *NAMED, *flags)
    refuse(site, "t", "give the --scheme", *NAMED, *flags)
    go_on(site, left, "bct", 2, *NAMED, *flags)


def test_a_folder_that_missed_a_new_job_does_not_hide_that_job_in_etcd(site, corpus, etcd, tmp_path):
    go_on(site, corpus, "ab", 0, *NAMED, "--etcd", etcd.url)
    flags = [*NAMED, "--etcd", etcd.url, "--new-job", "--seed", 1]
    left = run_and_drop(site, corpus, "a", *flags, add=True)
    go_on(site, left, "cb", 2, *flags, XDG_CACHE_HOME=tmp_path / "empty")


@pytest.mark.parametrize("flags", [NAMED, (*NAMED, "--new-job")], ids=["plain", "--new-job"])
def test_a_manifest_that_cannot_be_made_again_gives_no_job_up(site, corpus, tmp_path, flags):
    left = run_and_drop(site, corpus, "ab", *flags)
    (tmp_path / "corpus" / min(corpus)).unlink()
    refuse(site, "cb", "give as --manifest", *flags, XDG_CACHE_HOME=tmp_path / "empty")
    go_on(site, left, "ba", 2, *flags, XDG_CACHE_HOME=tmp_path / "empty")


def test_a_first_name_finds_the_record_in_etcd_after_a_launch_that_failed(site, corpus, etcd):
    go_on(site, corpus, "ab", 0, *UNNAMED, "--etcd", etcd.url)
    left = run_and_drop(site, corpus, "a", *UNNAMED, "--etcd", etcd.url)
    with socket.create_server(("127.0.0.1", 0)) as taken:
        address = f"127.0.0.1:{taken.getsockname()[1]}"
        refuse(site, "b", "now has a name", *NAMED, "--etcd", etcd.url, "--metrics", address)
    go_on(site, left, "b", 2, *NAMED, "--etcd", etcd.url)


def test_a_first_name_is_refused_on_new_machines_after_a_trial_too_and_its_advice_works(site, corpus, pinned):
    left = run_and_drop(site, corpus, "a", *UNNAMED, *pinned)
    go_on(site, left, "a", 0, "--job", "trial", *UNNAMED, *pinned)
    refuse(site, "bc", "launch once without --job", *NAMED, *pinned)
    go_on(site, left, "bc", 2, *UNNAMED, *pinned)
    go_on(site, left, "bc", 3, *NAMED, *pinned)
    go_on(site, corpus, "d", 0, "--job", "other", *UNNAMED, *pinned, "--new-job")
    go_on(site, corpus, "e", 1, "--job", "other", *UNNAMED, *pinned)


def test_a_trial_of_that_name_does_not_stand_in_for_the_job_that_is_being_named(site, corpus, tmp_path):
    go_on(site, corpus, "t", 0, *NAMED)
    left = run_and_drop(site, corpus, "ab", *UNNAMED)
    refuse(site, "abt", "an unnamed one that has added or dropped samples", *NAMED)
    shutil.rmtree(tmp_path / "t/mine")
    go_on(site, left, "abt", 2, *NAMED)


@pytest.mark.parametrize("seed", range(3))
def test_new_job_resumes_a_job_that_ties_with_a_later_trial(site, corpus, tmp_path, seed):
    flags = [*NAMED, "--new-job", "--seed", seed]
    left = run_and_drop(site, corpus, "a", *flags)
    (tmp_path / "corpus" / min(corpus)).unlink()
    go_on(site, left, "t", 0, *flags, XDG_CACHE_HOME=tmp_path / "empty")
    go_on(site, left, "at", 2, *flags)
    assert epochs_in(tmp_path / "a") == [0, 1, 2]


def test_new_job_resumes_a_job_whose_corpus_has_moved_under_another_head(site, corpus, tmp_path):
    left = run_and_drop(site, corpus, "ab", *NAMED)
    (tmp_path / "corpus" / min(corpus)).unlink()
    (tmp_path / "corpus").rename(tmp_path / "moved")
    go_on(site, left, "ba", 2, *NAMED, "--new-job", "--corpus", "moved", XDG_CACHE_HOME=tmp_path / "empty")
    # The new head has fetched the manifest, and has run the master.
    assert status_at(tmp_path / "b")["run"] == status_at(tmp_path / "a")["run"]
    assert epochs_in(tmp_path / "b")[-1] == 2


def test_a_job_that_starts_over_has_all_its_masters(site, corpus, tmp_path):
    run_and_drop(site, corpus, "a", *NAMED)
    (tmp_path / "corpus" / max(corpus)).write_bytes(b"other")
    machines = site.launch("abc", *NAMED, "--new-job", "--masters", 3, XDG_CACHE_HOME=tmp_path / "empty")
    train(machines, 0, corpus | {max(corpus): b"other"})
    assert all("master" in machine.nodes() for machine in machines)


def test_a_former_head_that_lacks_an_additions_manifest_fetches_it(site, corpus, tmp_path):
    go_on(site, corpus, "ab", 0, *NAMED)
    run_and_drop(site, corpus, "ba", *NAMED, add=True)
    (tmp_path / "corpus/added").unlink()
    machines = site.launch("ab", *NAMED, *LEAVING, XDG_CACHE_HOME=tmp_path / "empty")
    for machine in machines:
        machine.tell("hello")
        machine.answer()  # Commands begin once the launch has taken effect.
    assert ["master" in machine.nodes() for machine in machines] == [True, False]


def test_a_head_that_sets_a_trial_aside_keeps_the_manifest_that_both_share(site, corpus):
    go_on(site, corpus, "t", 0, *NAMED, "--seed", 5)
    go_on(site, corpus, "ab", 0, *NAMED)
    go_on(site, corpus, "tab", 1, *NAMED)


def test_replace_needs_no_corpus_for_a_job_with_a_manifest(site, corpus, pinned, tmp_path):
    train(site.launch("a", *NAMED, *pinned), 0, corpus)
    (tmp_path / "corpus").rename(tmp_path / "unmounted")
    (tmp_path / "corpus").mkdir()
    go_on(site, corpus, "a", 0, *NAMED, *pinned, "--replace")


def test_new_job_writes_nothing_beside_the_changes_of_an_unrelated_job(site, corpus, pinned, tmp_path):
    run_and_drop(site, corpus, "a", *UNNAMED, *pinned)
    before = {path: path.read_bytes() for path in tmp_path.glob("manifest*")}
    go_on(site, corpus, "b", 0, *NAMED, *pinned, "--seed", 6, "--new-job")
    # A job that cannot note its epoch there runs all the same.
    new = set(tmp_path.glob("manifest*")) - set(before)
    assert [path.name[:-16] for path in new] in ([], ["manifest.reached-"])
    assert {path: path.read_bytes() for path in before} == before
