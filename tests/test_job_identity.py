"""Only something that the user typed gives a job up, and a job is never taken for another."""

import json
import re
import shutil
import subprocess
import time

import pytest

from cluster import Cluster, status_at
from launches import assert_refused_by_all, finish, train
from recipes import command, read
from test_named_launch import epochs_in, go_on

NAMED = ("--job", "mine", "--readers", 6)
UNNAMED = NAMED[2:]


def succeed(*arguments):
    done = command(*arguments)
    assert done.returncode == 0, done.stderr


# For the launch after `run_and_drop(add=True)`, which leaves the `--manifest` out.
LEAVING = ["--moved-from", "once/job"]


def run_and_drop(site, corpus, hosts, *flags, add=False):
    """Runs a job that drops a sample, after it has taken in a new file if `add`. Returns its samples."""
    if add and "--etcd" not in flags:
        # Later launches leave this out, and so find the addition only on the disks, as 0.4.0 allowed.
        succeed("index", site.folder / "corpus", "--manifest", site.folder / "once/job")
        flags = (*flags, "--manifest", site.folder / "once/job")
    train(machines := site.launch(hosts, *flags), 0, corpus)
    change = ["corpus", f"127.0.0.1:{site.port}"]
    if add:
        write_later(site.folder / "corpus/added", b"added")
        succeed(*change, "add", f"more={site.folder}/corpus")
    (site.folder / "keys").write_text(gone := min(corpus))
    succeed(*change, "drop", "--on-disks-only", "--keys", site.folder / "keys")
    left = {key: corpus[key] for key in corpus if key != gone} | ({"more/added": b"added"} if add else {})
    train(machines, 1, left)
    finish(machines)
    return left


def write_later(path, content):
    """A file's time is coarse, and this one must count as newer than all others."""
    time.sleep(0.02)
    path.write_bytes(content)


def start_elastic(site, host, *flags):
    return site.start(
        host, "--machines", "1:3", "--head", "127.0.0.1", *flags, PET_RDZV_CONF="last_call_timeout=1"
    )


def refuse(site, hosts, text, *flags, **options):
    assert_refused_by_all(machines := site.launch(hosts, *flags, command=["true"], **options), text)
    return machines[0].log.read_text()


@pytest.mark.parametrize("cause", ["a new file", "a mistyped seed"])
def test_a_machine_that_comes_late_keeps_a_job_that_nobody_has_given_up(site, corpus, tmp_path, cause):
    go_on(site, corpus, "ab", 3, *NAMED)
    write_later(tmp_path / "corpus/new", b"new")
    shutil.rmtree(tmp_path / "cache")
    flags = [*NAMED, *(["--seed", 1] if "seed" in cause else [])]
    train([first := start_elastic(site, "c", *flags)], 0, corpus | {"new": b"new"})
    late = start_elastic(site, "a", *flags)
    assert_refused_by_all([late], "--seed 0" if "seed" in cause else "nobody has given up")
    finish([first])
    shutil.rmtree(tmp_path / "c/mine")
    go_on(site, corpus, "ac", 4, *NAMED)
    assert epochs_in(tmp_path / "a") == [3, 4]


def test_a_machine_that_missed_a_new_job_rejoins_late(site, corpus):
    run_and_drop(site, corpus, "abc", *NAMED)
    go_on(site, corpus, "ab", 0, *NAMED, "--seed", 1, "--new-job")
    head, lost = machines = site.launch("ab", *NAMED, "--seed", 1)
    train(machines, 1, corpus)
    lost.cut_power()
    train([head, site.start("c", *NAMED, "--seed", 1, NNODES=2, NODE_RANK=1)], 2, corpus)


def test_a_job_that_is_outnumbered_is_set_aside_and_can_be_resumed(site, corpus):
    go_on(site, corpus, "ab", 0)
    go_on(site, corpus, "c", 7, "--scheme", "ring")
    go_on(site, corpus, "abc", 1)
    aside = re.search(r"now under (\S+);", site.machines[-1].log.read_text())[1]
    go_on(site, corpus, [str(shutil.move(aside, site.folder / "d").name)], 8)
    assert epochs_in(site.folder / "d") == [7, 8]


def test_a_job_with_changes_is_not_outnumbered(site, corpus, tmp_path):
    left = run_and_drop(site, corpus, "ab", *NAMED)
    write_later(tmp_path / "corpus/new", b"new")
    go_on(site, corpus | {"new": b"new"}, "cd", 0, *NAMED, XDG_CACHE_HOME=tmp_path / "empty")
    refuse(site, "cdb", "has added or dropped samples", *NAMED)
    for host in "cd":
        shutil.rmtree(tmp_path / host / "mine")
    go_on(site, left, "cdb", 2, *NAMED)


def test_a_machine_that_has_dropped_samples_in_a_later_launch_does_not_rejoin_an_earlier_one(site, corpus):
    head, lost = machines = site.launch("ab", *NAMED)
    train(machines, 0, corpus)
    port = site.port
    site.new_port()
    left = run_and_drop(site, corpus, "c", *NAMED)
    site.port = port
    lost.cut_power()
    assert_refused_by_all([site.start("c", *NAMED, NNODES=2, NODE_RANK=1)], "launch again on all machines")
    head.cut_power()
    go_on(site, left, "ac", 2, *NAMED)


def test_votes_that_no_master_has_sealed_do_not_replace_the_heads_job(site, corpus, tmp_path):
    succeed("credentials", tmp_path / "credentials")
    flags = ["--job", "mine", "--credentials", tmp_path / "credentials"]
    go_on(site, corpus, "abc", 5, *flags)
    go_on(site, corpus, "d", 0, "--job", "mine", "--scheme", "ring")
    other = json.loads((tmp_path / "d/mine/launch.json").read_text())["job"]
    for note in (tmp_path / host / "mine/launch.json" for host in "bc"):
        note.write_text(json.dumps(json.loads(note.read_text()) | {"job": other}))
        shutil.rmtree(note.parent / "worker")
    refuse(site, "abc", "that a master has sealed", *flags)
    for host in "bc":
        shutil.rmtree(tmp_path / host / "mine")
    go_on(site, corpus, "abc", 6, *flags)
    assert epochs_in(tmp_path / "a") == [5, 6]


@pytest.mark.parametrize("flags", [(), ("--job", "mine")], ids=["unnamed", "named"])
def test_a_new_head_finds_the_jobs_samples_beside_files_that_indexing_refuses(site, corpus, tmp_path, flags):
    go_on(site, corpus, "ab", 0, *flags)
    for name in ["new-0", "new-1.jsonl", "new-2", "new-3", "new-4"]:
        write_later(tmp_path / "corpus" / name, b'{"cut": ')
    flags = flags or ("--exclude", "new-*")
    go_on(site, corpus, "cb", 1, *flags, XDG_CACHE_HOME=tmp_path / "empty")
    assert status_at(tmp_path / "c")["run"] == status_at(tmp_path / "a")["run"]


def test_other_flags_give_an_unnamed_job_up_only_once_its_manifest_shows_other_samples(
    site, corpus, tmp_path
):
    go_on(site, corpus, "ab", 4)
    key, empty = min(corpus), tmp_path / "empty"
    write_later(tmp_path / "corpus/new", b"new")
    # The files' times now mislead, so a new head cannot make the manifest again.
    (tmp_path / "corpus" / key).unlink()
    write_later(tmp_path / "corpus" / key, corpus[key])
    refuse(site, "cb", "give as --manifest", "--exclude", "new", XDG_CACHE_HOME=empty)
    go_on(site, corpus, "cb", 5, "--exclude", "new", "--manifest", "a/run-0/manifest", XDG_CACHE_HOME=empty)
    assert status_at(tmp_path / "c")["run"] == status_at(tmp_path / "a")["run"]
    del corpus[key]
    go_on(site, corpus, "cb", 0, "--exclude", "new", "--exclude", key)


def test_new_job_resumes_a_job_whose_own_changes_explain_the_corpus(site, corpus):
    left = run_and_drop(site, corpus, "ab", *NAMED, "--new-job", add=True)
    go_on(site, left, "ab", 2, *NAMED, "--new-job", *LEAVING)


@pytest.mark.parametrize("known_by", ["folders", "etcd"])
def test_a_new_head_resumes_a_job_that_has_taken_in_new_files(site, corpus, tmp_path, request, known_by):
    flags = [*NAMED, "--etcd", request.getfixturevalue("etcd").url] if known_by == "etcd" else UNNAMED
    left = run_and_drop(site, corpus, "ab", *flags, add=True)
    go_on(
        site,
        left,
        "cd" if known_by == "etcd" else "ba",
        2,
        *flags,
        *LEAVING,
        XDG_CACHE_HOME=tmp_path / "empty",
    )


def test_a_head_that_missed_a_drop_excuses_the_deleted_file(site, corpus, tmp_path):
    go_on(site, corpus, "abc", 0, *NAMED)
    left = run_and_drop(site, corpus, "bc", *NAMED)
    (tmp_path / "corpus" / min(corpus)).unlink()
    go_on(site, left, "abc", 2, *NAMED)


SLOW_CLOCK = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int outcome = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec -= DAYS * 86400L;
    return outcome;
}
"""


@pytest.mark.parametrize("days", [2, 300])
def test_a_new_heads_slow_clock_costs_the_survivor_nothing(site, corpus, tmp_path, days):
    compiler = ["cc", "-shared", "-fPIC", f"-DDAYS={days}", "-o", tmp_path / "slow.so", "-xc", "-"]
    subprocess.run(compiler, input=SLOW_CLOCK, text=True, check=True)
    left = run_and_drop(site, corpus, "ab", *NAMED)
    head = site.start("c", *NAMED, command=["true"], NNODES=2, NODE_RANK=0, LD_PRELOAD=tmp_path / "slow.so")
    survivor = site.start("b", *NAMED, command=["true"], NNODES=2, NODE_RANK=1)
    if days == 2:
        assert (head.exit_code(), survivor.exit_code()) == (0, 0)
    else:
        assert_refused_by_all([head, survivor], "set the clocks")
    go_on(site, left, "cb", 2, *NAMED)


@pytest.mark.parametrize("flags", [["--replace"], ["--job", "mine"], ["--job", "mine", "--replace"]], ids=str)
def test_an_unnamed_folder_that_is_in_use_is_replaced_or_awaited(site, corpus, tmp_path, flags):
    train(first := site.launch("ab"), 3, corpus)
    site.new_port()
    second = site.launch("ab", *flags)
    if "--replace" in flags:
        assert_refused_by_all(first, "has replaced this one")
    else:
        second[0].await_line("an earlier launch of this job to end")
        finish(first)
    train(second, 4, corpus)
    finish(second)
    assert epochs_in(tmp_path / "a") == [3, 4]


def test_a_drop_in_a_second_folder_is_not_passed_over(site, corpus, tmp_path):
    train(leftover := site.launch("a", *UNNAMED), 0, corpus)
    site.new_port()
    left = run_and_drop(site, corpus, "a", *UNNAMED)
    finish(leftover)
    refuse(site, "a", "the second has added or dropped", *UNNAMED)
    shutil.rmtree(tmp_path / "a/run-0")
    go_on(site, left, "a", 2, *UNNAMED)


@pytest.mark.parametrize("slip", [("--seed", 71), ("--corpus", "corpsu")], ids=str)
def test_a_line_that_is_refused_replaces_no_launch(site, corpus, slip):
    train(machines := site.launch("a", "--job", "mine"), 0, corpus)
    assert site.launch("a", "--job", "mine", "--replace", *slip)[0].exit_code() == 2
    train(machines, 1, corpus)
    finish(machines)


@pytest.mark.parametrize("slip", ["a changed file", "no such manifest"])
def test_replace_stops_no_launch_for_a_line_that_the_jobs_files_contradict(network, corpus, tmp_path, slip):
    train(machines := network.launch("ab", "--job", "mine"), 0, corpus)
    if "file" in slip:
        (tmp_path / "corpus" / min(corpus)).write_bytes(b"changed")
    flags = ["--job", "mine", "--replace", *(["--manifest", "manifets"] if "manifest" in slip else [])]
    head, other = network.launch("ab", *flags)
    assert head.exit_code() == 2
    assert machines[0].process.poll() is None
    other.await_line("waiting for an earlier launch")
    train(machines, 0, corpus)
    finish(machines)


@pytest.mark.parametrize("field", [rb'"seed":\d', rb'"job":\{"id":\D*\d+'], ids=["seed", "id"])
def test_a_flipped_bit_in_the_note_of_the_last_launch_locks_no_job_out(site, corpus, tmp_path, field):
    left = run_and_drop(site, corpus, "a", *NAMED)
    text = bytearray((note := tmp_path / "a/mine/launch.json").read_bytes())
    text[re.search(field, text).end() - 1] ^= 1
    note.write_bytes(text)
    go_on(site, left, "a", 2, *NAMED)


def test_a_former_heads_folder_leads_to_the_launch_that_it_is_in(site, corpus, tmp_path):
    go_on(site, corpus, "ab", 0)
    train(site.launch("ba"), 1, corpus)
    assert status_at(tmp_path / "a")["epoch"] == 1


def test_slice_does_not_divide_an_earlier_epoch_among_later_members(site, corpus, tmp_path):
    go_on(site, corpus, "abc", 0)
    for epoch in (1, 2):
        go_on(site, corpus, "ab", epoch)
    line = ["slice", tmp_path / "a", "--worker", "w0", "--epoch"]
    assert "give --members" in command(*line, 0).stderr
    succeed(*line, 0, "--members", "w0,w1,w2")
    succeed(*line, 1)


def test_a_first_name_goes_on_from_the_unnamed_jobs_record_in_etcd(site, corpus, etcd):
    go_on(site, corpus, "abc", 0, *UNNAMED, "--etcd", etcd.url)
    left = run_and_drop(site, corpus, "abd", *UNNAMED, "--etcd", etcd.url)
    refuse(site, "efg", "launch once without --job", *NAMED, "--etcd", etcd.url)
    go_on(site, corpus, "h", 0, "--job", "other", *UNNAMED, "--etcd", etcd.url, "--new-job")
    go_on(site, left, "efc", 2, *NAMED, "--etcd", etcd.url)


def test_a_name_whose_changes_are_under_other_settings_takes_new_job_once(site, corpus, tmp_path):
    succeed("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest")
    flags = [*NAMED, "--manifest", "manifest"]
    left = run_and_drop(site, corpus, "a", *flags)
    refuse(site, "b", "--new-job", *flags, "--seed", 1)
    go_on(site, left, "c", 2, *flags, "--transport", "relay")
    go_on(site, corpus, "d", 0, *flags, "--seed", 1, "--new-job")
    go_on(site, corpus, "e", 1, *flags, "--seed", 1)
    refuse(site, "f", "was last begun under other settings", *flags, "--seed", 2)


def test_no_flag_lets_a_new_job_begin_with_a_mistyped_exclude(site, corpus):
    refuse(site, "a", "matches nothing", *NAMED, "--exclude", "clas3", "--trust-corpus")


def test_a_larger_corpus_in_another_place_is_not_the_named_jobs(site, corpus, tmp_path):
    go_on(site, corpus, "a", 0, "--job", "mine")
    shutil.copytree(tmp_path / "corpus", tmp_path / "full")
    (tmp_path / "full/new").write_bytes(b"new")
    refuse(site, "a", "--new-job", "--job", "mine", "--corpus", "full")
    go_on(site, corpus, "a", 1, "--job", "mine", "--corpus", "full", "--exclude", "new")
    go_on(site, corpus | {"new": b"new"}, "a", 0, "--job", "mine", "--corpus", "full", "--new-job")


def test_with_no_senders_a_manifest_does_not_pass_for_another_corpus(site, corpus, tmp_path):
    succeed("index", tmp_path / "corpus", "--manifest", tmp_path / "manifest")
    go_on(site, corpus, "a", 0, "--manifest", "manifest")
    shutil.rmtree(tmp_path / "corpus")
    refuse(site, "a", "keep the former --corpus", "--manifest", "manifest", "--senders", 0, "--corpus", "far")
    go_on(site, corpus, "a", 1, "--manifest", "manifest", "--senders", 0)


def test_a_mixture_with_a_manifest_is_told_its_flags_and_outlasts_an_absent_source(site, corpus, tmp_path):
    (tmp_path / "tokens").mkdir()
    (tmp_path / "tokens/0.bin").write_bytes(bytes(range(256)) * 4)
    sources = ["--source", f"t={tmp_path}/tokens", "--source", f"a={tmp_path}/corpus"]
    sources += ["--format", "t=tokens", "--token-bytes", 2]
    succeed("index", *sources, "--window", 16, "--manifest", tmp_path / "manifest")

    def launch(*flags, host="a"):
        machine = site.start(
            host, *NAMED, *sources, *flags, command=["true"], prefix=["env", "-uRESHUFFLE_CORPUS"]
        )
        return machine.exit_code(), machine.log.read_text()

    pinned = ["--window", 16, "--manifest", "manifest"]
    assert launch(*pinned)[0] == 0
    code, said = launch("--window", 8)
    assert (code, f"give --manifest {tmp_path}/manifest" in said, "--new-job" in said) == (2, True, False)
    assert launch("--window", 16, host="b")[0] == 0
    for host, slip in [("b", ["--window", 8]), ("a", [*pinned, "--source", "z=synthetic:samples=9,size=99"])]:
        code, said = launch(*slip, host=host)
        assert (code, "--format t=tokens" in said, "delete it and run" in said) == (2, True, False)
    (tmp_path / "corpus").rename(tmp_path / "unmounted")
    assert launch(*pinned)[0] == 0
    (tmp_path / "corpus").mkdir()
    (tmp_path / "corpus/.README").write_text("Mount the corpus here.")
    assert launch(*pinned)[0] == 0
    (tmp_path / "tokens/0.bin").write_bytes(bytes(1024))
    assert launch(*pinned)[0] == 2


def test_machines_of_an_outdated_launch_do_not_outvote_a_survivor_on_the_names(site, corpus):
    go_on(site, corpus, "abcd", 0, "--job", "mine")
    names = go_on(site, corpus, "cde", 1, "--job", "mine")
    assert sorted(go_on(site, corpus, "cab", 1, "--job", "mine")) == sorted(names)


def test_a_former_head_names_no_offset(site, corpus):
    go_on(site, corpus, "ab", 0, *NAMED)
    go_on(site, corpus, "ba", 4, *NAMED)
    assert [re.findall(r"--epoch-offset (\d+)", it.log.read_text()) for it in site.machines[2:]] == [
        ["5"],
        [],
    ]


def test_two_machines_wild_ids_do_not_keep_later_launches_from_taking_effect(site, corpus, tmp_path):
    go_on(site, corpus, "abc", 0)
    for note in (tmp_path / host / "run-0/launch.json" for host in "bc"):
        note.write_text(json.dumps(json.loads(note.read_text()) | {"id": 2**60 - 1}))
    go_on(site, corpus, "abc", 1)
    go_on(site, corpus, "a", 2)


def test_slice_does_not_answer_from_a_former_heads_record_of_a_job_with_readers(site, corpus, tmp_path):
    go_on(site, corpus, "ab", 0, *NAMED)
    run_and_drop(site, corpus, "ba", *NAMED)
    question = ["--epoch", 2, "--worker", "w0", "--members", "w0"]
    assert "later launch" in command("slice", tmp_path / "a", *question).stderr
    assert len(command("slice", tmp_path / "b", *question).stdout.splitlines()) == len(corpus) - 1


@pytest.mark.parametrize("masters", [1, 2])
def test_slice_follows_a_former_masters_folder_to_the_launch_that_runs(site, corpus, tmp_path, masters):
    go_on(site, corpus, "abc", 0, *NAMED, "--masters", masters)
    train(machines := site.launch("cab", *NAMED), 1, corpus)
    said = [
        command("slice", tmp_path / host, "--epoch", 1, "--worker", "w0") for host in "cab"[: masters + 1]
    ]
    assert [(it.returncode, it.stdout) for it in said] == [(0, said[0].stdout)] * len(said), said
    finish(machines)


def test_slice_gives_the_epoch_in_training_as_it_was_released(up):
    job = up(3)
    keys = list(job.epoch(0)["w0"].keys)
    job.command("members", "remove", "w2")
    assert len(command("slice", job.run, "--epoch", 0, "--worker", "w0").stdout.splitlines()) == len(keys)


def test_a_backup_of_up_that_is_restored_twice_goes_on_from_etcds_latest_record(corpus, tmp_path, etcd):
    def start():
        return Cluster(tmp_path / "corpus", tmp_path / "run", 1, *NAMED, "--etcd", etcd.url)

    def restore():
        shutil.rmtree(tmp_path / "run")
        subprocess.run(["cp", "-a", tmp_path / "backup", tmp_path / "run"], check=True)

    with start() as job:
        read(job, 0)
    subprocess.run(["cp", "-a", tmp_path / "run", tmp_path / "backup"], check=True)
    restore()
    (tmp_path / "keys").write_text(min(corpus))
    with start() as job:
        read(job, 1)
        succeed("corpus", job.run, "drop", "--on-disks-only", "--keys", tmp_path / "keys")
    restore()
    with start() as job:
        assert len(read(job, 2)) == len(corpus) - 1


def test_a_snapshot_of_etcd_that_has_a_job_which_was_given_up_stops_no_launch(site, corpus, etcd):
    flags = ["--job", "mine", "--etcd", etcd.url]
    go_on(site, corpus, "a", 0, *flags)
    record = [key for key in etcd.list_keys() if "/record/" in key]
    snapshot = {key: etcd.ctl("get", key, "--print-value-only").removesuffix("\n") for key in record}
    go_on(site, corpus, "a", 0, *flags, "--seed", 1, "--new-job")
    etcd.ctl("del", "--prefix", "/reshuffle/")
    for key, value in snapshot.items():
        etcd.ctl("put", key, value)
    go_on(site, corpus, "a", 1, *flags, "--seed", 1)


@pytest.mark.usefixtures("corpus")
def test_a_signal_just_after_the_heads_leaves_the_command_its_time_to_save(site, tmp_path):
    def start(host, rank, on_signal):
        script = f"trap '{on_signal}; exit' TERM; echo ready; while :; do sleep 0.1; done"
        return site.start(host, command=["sh", "-c", script], NNODES=2, NODE_RANK=rank)

    head, other = start("a", 0, ":"), start("b", 1, "echo saving; sleep 42; touch saved")
    for machine in (head, other):
        machine.await_line("ready")
    head.process.terminate()
    other.await_line("saving")
    other.process.terminate()
    other.process.wait(120)
    assert (tmp_path / "saved").exists()


def resume_with_no_manifest(site, *flags):
    shutil.rmtree(site.folder / "cache")
    (site.folder / "a/mine/manifest").unlink()
    machine = site.start("a", "--job", "mine", *flags, command=["true"])
    assert machine.exit_code() == 0, machine.log.read_text()


@pytest.mark.parametrize("change", ["rewritten", "chmod", "copied with its times"])
def test_a_lost_manifest_is_made_again_though_the_times_in_a_grown_corpus_mislead(
    site, corpus, tmp_path, change
):
    go_on(site, corpus, "a", 0, "--job", "mine")
    write_later(tmp_path / "corpus/class3/new.bin", b"new")
    old = tmp_path / "corpus" / min(corpus)
    write_later(copy := tmp_path / "copy", b"")
    if change == "rewritten":
        old.write_bytes(corpus[min(corpus)])
    elif change == "chmod":
        old.chmod(0o600)
    else:
        shutil.copy2(old, copy).rename(old)
    resume_with_no_manifest(site)


@pytest.mark.parametrize("has_grown", [False, True])
@pytest.mark.parametrize("excluded", ["class3/bad.bin", "bad/bad.bin"])
def test_a_lost_manifest_is_made_again_though_an_excluded_file_is_gone(
    site, corpus, tmp_path, excluded, has_grown
):
    (bad := tmp_path / "corpus" / excluded).parent.mkdir(exist_ok=True)
    bad.write_bytes(b"bad")
    go_on(site, corpus, "a", 0, "--job", "mine", "--exclude", excluded)
    bad.unlink()
    if has_grown:
        write_later(tmp_path / "corpus/class3/new.bin", b"new")
    resume_with_no_manifest(site, "--exclude", excluded)
