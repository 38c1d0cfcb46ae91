"""`reshuffle run --job NAME`, and `--members`."""

import re
import subprocess
import sys

import pytest

from cluster import status_at
from launches import assert_refused_by_all, finish, run_an_epoch, train

# It saves a checkpoint after five samples, or goes on from that.
RESUMES = """
import json, pathlib, reshuffle.torch
dataset, saved = reshuffle.torch.Dataset(tail="drop"), pathlib.Path("state.json")
if saved.exists():
    dataset.load_state_dict(json.loads(saved.read_text()))
dataset.set_epoch(0)
print("left", len(dataset))
if not saved.exists():
    saved.write_text(json.dumps(dataset.state_dict(consumed=len([dataset[at] for at in range(5)]))))
"""


def epochs_in(folder):
    return [figures["epoch"] for figures in status_at(folder)["epochs"]]


def go_on(site, corpus, hosts, epoch, *flags, **options):
    names = train(machines := site.launch(hosts, *flags, **options), epoch, corpus)
    finish(machines)
    return names


def test_jobs_that_differ_only_in_their_names_each_keep_their_folder_and_record(site, corpus, tmp_path):
    go_on(site, corpus, "ab", 0, "--job", "one")
    go_on(site, corpus, "ba", 5, "--job", "two")
    assert go_on(site, corpus, "ab", 6, "--job", "two") == ["w1", "w0"]
    assert go_on(site, corpus, "ab", 1, "--job", "one") == ["w0", "w1"]
    one, two = (status_at(tmp_path / "a" / name) for name in ("one", "two"))
    assert [(it["job"], it["epoch"]) for it in (one, two)] == [("one", 1), ("two", 6)]
    assert one["run"] != two["run"]
    assert "several jobs" in subprocess.getoutput(f"reshuffle status {tmp_path}/a")

    (tmp_path / "a/two").rename(tmp_path / "a/three")
    assert_refused_by_all(site.launch("a", "--job", "three"), "holds the job two")
    assert_refused_by_all(site.launch("a", "--job", "run-0"), "give another")


@pytest.mark.parametrize("theirs", [["--job", "two"], []], ids=["another name", "none"])
def test_only_machines_of_one_name_meet(site, corpus, theirs):
    head = site.start("a", "--job", "one", NNODES=2, NODE_RANK=0)
    site.start("c", *theirs, NNODES=2, NODE_RANK=1).await_line("a head with this machine's settings")
    train([head, site.start("b", "--job", "one", NNODES=2, NODE_RANK=1)], 0, corpus)


@pytest.mark.parametrize("has_etcd", [False, True])
def test_the_first_launch_with_a_name_adopts_the_job_with_its_record_and_disks(
    site, corpus, tmp_path, request, has_etcd
):
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=tmp_path, check=True)
    flags = ["--manifest", "manifest", *(["--etcd", request.getfixturevalue("etcd").url] if has_etcd else [])]
    go_on(site, corpus, "ab", 3, *flags)
    before = status_at(tmp_path / "a")
    # With no sender, the samples can only be those on the disks.
    assert go_on(site, corpus, "ab", 3, *flags, "--job", "mine", "--senders", 0) == ["w0", "w1"]
    go_on(site, corpus, "ab", 4, *flags, "--job", "mine")
    after = status_at(tmp_path / "a/mine")
    assert (after["job"], after["run"], epochs_in(tmp_path / "a")) == ("mine", before["run"], [3, 4])
    assert not list(tmp_path.glob("?/run-0"))


def test_a_named_job_leaves_the_folders_of_other_unnamed_jobs_alone(site, corpus, tmp_path):
    go_on(site, corpus, "a", 7, "--seed", 1)
    assert site.start("b", "--corpus", "synthetic:samples=9,size=99", command=["true"]).exit_code() == 0
    go_on(site, corpus, "ab", 0, "--job", "mine")
    # A replacement on which the same line was once tried.
    go_on(site, corpus, "c", 9)
    assert go_on(site, corpus, "ac", 1, "--job", "mine") == ["w0", "w1"]
    assert [epochs_in(tmp_path / host / "run-0") for host in "abc"] == [[7], [], [9]]
    assert epochs_in(tmp_path / "a/mine") == [0, 1]


@pytest.mark.parametrize(
    "other", [("--seed", 1), ("--scheme", "ring"), ("--corpus", "synthetic:samples=9,size=99")], ids=str
)
def test_a_line_that_contradicts_a_named_job_deletes_it_only_on_the_users_word(site, corpus, tmp_path, other):
    go_on(site, corpus, "ab", 0, "--job", "mine")
    for hosts in ("ab", "cb"):
        assert_refused_by_all(site.launch(hosts, "--job", "mine", *other, command=["true"]), "--new-job")
    assert epochs_in(tmp_path / "a") == [0]
    machines = site.launch("ab", "--job", "mine", *other, "--new-job", command=["true"])
    assert [machine.exit_code() for machine in machines] == [0, 0]
    assert epochs_in(tmp_path / "a") == []


def test_machines_that_missed_a_new_job_do_not_bring_the_deleted_one_back(site, corpus, tmp_path):
    go_on(site, corpus, "abc", 0, "--job", "mine")
    (tmp_path / "corpus/new").write_bytes(b"new")
    grown = corpus | {"new": b"new"}
    go_on(site, grown, "ad", 0, "--job", "mine", "--new-job")
    for hosts in ("abc", "ba"):
        assert_refused_by_all(
            site.launch(hosts, "--job", "mine", command=["true"]), "two jobs have this --job"
        )
    assert epochs_in(tmp_path / "a") == [0]
    go_on(site, grown, "adb", 1, "--job", "mine")


def test_a_new_name_on_new_machines_takes_nothing_from_an_unnamed_job_in_etcd(site, corpus, etcd):
    go_on(site, corpus, "a", 0, "--etcd", etcd.url, "--members", "w7")
    assert go_on(site, corpus, "b", 0, "--etcd", etcd.url, "--job", "mine") == ["w0"]


@pytest.mark.parametrize("known_by", ["its head", "a worker's machine", "the cache", "etcd"])
def test_a_requeue_goes_on_with_the_jobs_own_samples(site, corpus, tmp_path, request, known_by):
    flags = [
        "--job",
        "mine",
        *(["--etcd", request.getfixturevalue("etcd").url] if known_by == "etcd" else []),
    ]
    go_on(site, corpus, "ab", 0, *flags)
    for name, sample in (new := {"0-first": b"first", "z-last": b"last"}).items():
        (tmp_path / "corpus" / name).write_bytes(sample)
    hosts = {"its head": "ab", "a worker's machine": "cb"}.get(known_by, "cd")
    cache = tmp_path / ("cache" if known_by == "the cache" else "empty")
    train(machines := site.launch(hosts, *flags, XDG_CACHE_HOME=cache), 1, corpus)
    assert "2 files are new" in machines[0].log.read_text()
    finish(machines)

    go_on(site, corpus | new, "a", 0, "--job", "next")
    (tmp_path / "corpus" / min(corpus)).write_bytes(b"changed")
    assert_refused_by_all(site.launch(hosts, *flags, command=["true"]), min(corpus))


@pytest.mark.parametrize("flags", [(), ("--job", "mine")], ids=["unnamed", "named"])
def test_a_new_head_keeps_a_job_under_flags_that_select_the_same_samples(site, corpus, tmp_path, flags):
    go_on(site, corpus, "ab", 0, *flags)
    (tmp_path / "corpus/new").write_bytes(b"new")
    go_on(site, corpus, "cb", 1, *flags, "--exclude", "new", XDG_CACHE_HOME=tmp_path / "empty")
    before, after = (status_at(tmp_path / host) for host in "ac")
    assert (after["run"], after["spec"]) == (before["run"], before["spec"])


def test_new_machines_find_a_named_job_in_etcd(site, corpus, tmp_path, etcd):
    flags = ["--job", "mine", "--etcd", etcd.url]
    go_on(site, corpus, "ab", 0, *flags, "--members", "x,y")
    assert all(key.startswith("/reshuffle/mine/") for key in etcd.list_keys())
    assert_refused_by_all(site.launch("c", *flags, "--seed", 1), "the job mine began with --seed 0")
    assert go_on(site, corpus, "cd", 1, *flags) == ["x", "y"]
    assert epochs_in(tmp_path / "c") == [0, 1]
    go_on(site, corpus, "e", 0, *flags, "--seed", 1, "--new-job")


def test_a_launch_waits_for_the_earlier_one_that_holds_its_folder_or_replaces_it(site, corpus):
    train(first := site.launch("ab", "--job", "mine"), 0, corpus)
    for machine in (second := site.launch("ba", "--job", "mine")):
        machine.await_line("an earlier launch of this job to end")
    train(first, 1, corpus)
    finish(first)
    assert train(second, 2, corpus) == ["w1", "w0"]
    assert train(site.launch("ab", "--job", "mine", "--replace"), 3, corpus) == ["w0", "w1"]
    assert_refused_by_all(second, "a later launch of this job has replaced this one")


def test_each_of_a_hosts_tasks_has_a_folder_of_its_own(site, corpus):
    step = {"SLURM_STEP_NODELIST": "localhost", "SLURM_STEP_NUM_TASKS": 2}
    tasks = [site.start("a", "--job", "mine", SLURM_PROCID=at, SLURM_LOCALID=at, **step) for at in range(2)]
    assert train(tasks, 0, corpus) == ["w0", "w1"]


def test_a_checkpoint_names_the_members_with_which_new_machines_can_resume_it(site, corpus):
    def launch(host, *flags):
        machine = site.start(host, "--job", "mine", *flags, command=[sys.executable, "-c", RESUMES])
        return machine.exit_code(), machine.log.read_text()

    run_an_epoch(site, corpus, "ab", "--job", "mine")
    assert launch("b")[0] == 0
    code, said = launch("c")
    assert code == 1
    code, said = launch("c", "--members", re.search(r"StateMismatch.*members\W+(w\d)", said)[1])
    assert (code, said.splitlines()[-1]) == (0, f"left {len(corpus) - 5}")
    assert_refused_by_all(site.launch("c", "--members", "w0,w1"), "--members names 2 workers")
