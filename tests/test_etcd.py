"""Standby masters, elected through a real etcd, while masters and etcd fail under asking trainers."""

import base64
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import trustme

from cluster import (
    PATIENCE_S,
    Cluster,
    assert_whole,
    describe_copy,
    free_port,
    in_parallel,
    set_flag,
    wait_until,
)
from cluster import run_reshuffle as reshuffle
from etcd_server import Etcd
from launches import train
from reshuffle import Timeout
from test_two_masters import await_advice, list_masters, slices_within, status_of


@pytest.fixture
def members(tmp_path):
    """An etcd of three, with a quota of 2 MB."""
    peers = {name: f"http://127.0.0.1:{free_port()}" for name in ("e0", "e1", "e2")}
    quota = ("--quota-backend-bytes", "2000000")
    members = in_parallel(lambda name: Etcd(tmp_path / name, *quota, peers=peers), peers)
    yield members
    for member in members:
        member.kill()


@pytest.fixture
def job(up, etcd, corpus):
    """Three masters, of which m0 leads and has released epochs 0 and 1."""
    cluster = up(3, "--masters", 3, "--etcd", etcd.url)
    for epoch in (0, 1):
        check_epoch(cluster, corpus, epoch)
    assert etcd.value("/leader") == "m0"
    return cluster


def check_epoch(cluster, corpus, epoch, workers=None):
    parts = cluster.epoch(epoch, workers)
    delivered = [(key, part[index]) for part in parts.values() for index, key in enumerate(part.keys)]
    assert sorted(delivered) == sorted(corpus.items())
    for worker, part in parts.items():
        planned = cluster.command("slice", "--epoch", epoch, "--worker", worker).splitlines()
        assert list(part.keys) == [json.loads(line) for line in planned]


def history(cluster):
    return [figures["epoch"] for figures in cluster.status()["epochs"]]


def log_of(cluster, name):
    return (cluster.run / "logs" / f"{name}.log").read_text()


def hangs_up(cluster, name):
    host, port = cluster.nodes[name]["address"].split(":")
    with socket.create_connection((host, int(port)), PATIENCE_S) as link:
        link.sendall(b"\1\0\0\0\0")  # A leader would answer with its version.
        try:
            return link.recv(1) == b""
        except ConnectionResetError:
            return True


def test_standbys_take_over_from_killed_leaders_one_after_another(job, etcd, corpus):
    assert hangs_up(job, "m1")
    for epoch in (2, 3):
        job.kill(etcd.value("/leader"))
        check_epoch(job, corpus, epoch)
    assert history(job) == [0, 1, 2, 3]
    assert job.status()["term"] >= 3

    job.stop()
    assert history(job) == [0, 1, 2, 3]


def test_a_paused_leader_is_replaced_and_changes_nothing_when_it_wakes(job, etcd, corpus):
    job.signal("m0", signal.SIGSTOP)
    check_epoch(job, corpus, 2)
    assert job.command("members", "remove", "w2").strip() == "w0,w1"
    # This change waits in the old leader's socket, and is the first thing that it hears on waking.
    assert reshuffle("members", job.nodes["m0"]["address"], "remove", "w1").returncode != 0

    revision = etcd.revision()
    job.signal("m0", signal.SIGCONT)
    wait_until(lambda: "standing by" in log_of(job, "m0").partition("stepped down")[2], "m0 stands by")
    assert etcd.revision() == revision
    assert hangs_up(job, "m0")
    check_epoch(job, corpus, 3, ["w0", "w1"])
    assert job.status()["members"] == ["w0", "w1"]


def test_a_leader_whose_key_was_taken_saves_nothing(job, etcd, corpus):
    """The change races the leader's next look at its lease, and must lose either way."""
    (key,) = [key for key in etcd.list_keys() if key.endswith("/leader")]
    etcd.ctl("put", key, "usurper")
    assert reshuffle("members", job.run, "remove", "w2").returncode != 0
    assert etcd.value("/leader") == "usurper"
    etcd.ctl("del", key)
    check_epoch(job, corpus, 2)
    assert job.status()["members"] == job.workers


@pytest.mark.parametrize("fault", ["killed", "paused", "wiped", "wiped with the leader"])
def test_losing_etcd_only_pauses_the_job(job, etcd, corpus, fault):
    if fault == "paused":
        etcd.process.send_signal(signal.SIGSTOP)
        # On a busy machine its threads can serve one more save before they all have stopped.
        os.waitid(os.P_PID, etcd.process.pid, os.WSTOPPED)
    elif fault == "killed":
        etcd.kill()
    else:
        etcd.wipe()
    if fault == "killed":
        # With nothing to save, only the lease can tell it.
        wait_until(lambda: "stepped down" in log_of(job, "m0"), "the leader steps down")

    with ThreadPoolExecutor() as threads:
        next_epoch = threads.submit(check_epoch, job, corpus, 2)
        wait_until(lambda: "waiting for etcd" in log_of(job, "m0"), "the leader steps down")
        assert not next_epoch.done()
        assert job.status()["epoch"] == 1
        if fault == "wiped with the leader":
            job.kill("m0")
        if fault == "paused":
            etcd.process.send_signal(signal.SIGCONT)
        else:
            etcd.start()
        next_epoch.result()

    check_epoch(job, corpus, 3)
    release = json.loads(etcd.value("/record/release"))
    assert (release["epoch"], release["serial"]) == (3, 4)
    if fault != "wiped with the leader":
        assert history(job) == [0, 1, 2, 3]


@pytest.mark.parametrize("copy", ["stale", "stale, and put into etcd", "lost"])
def test_after_a_wipe_a_stale_copy_and_empty_workers_evict_nobody(up, etcd, corpus, tmp_path, copy):
    job = up(3, "--etcd", etcd.url, "--evict-after", "2s")

    def folder(name):
        return job.nodes[name]["dir"]

    check_epoch(job, corpus, 0)
    # A standby's copy of the record lags like this.
    shutil.copytree(folder("m0"), tmp_path / "stale")
    check_epoch(job, corpus, 1)
    lost = ["m0", "w0", "w1"]
    for name in lost:
        job.kill(name)
        shutil.rmtree(folder(name))
    job.signal("w2", signal.SIGSTOP)
    etcd.wipe()
    etcd.start()
    if copy == "lost":
        # They would give the loss away.
        lost += ["r0", "s0"]
        job.kill("r0")
        job.kill("s0")
    else:
        shutil.copytree(tmp_path / "stale", folder("m0"))
    if copy == "stale, and put into etcd":
        job.restart("m0")
        wait_until(lambda: etcd.value("/record/job"), "the master is elected")
        job.kill("m0")
    for name in lost:
        job.restart(name)

    with pytest.raises(Timeout):
        in_parallel(lambda name: job.connect(name).epoch(1, timeout=12), ["w0", "w1"])
    job.signal("w2", signal.SIGCONT)
    # One folder of three cannot vouch for the job beside a blank etcd.
    wait_until(lambda: await_advice(job)[-2:] == ["keep", "--force"], "the master hears w2")
    subprocess.run(await_advice(job), check=True)
    assert (job.status()["epoch"], job.status()["members"]) == (1, job.workers)
    check_epoch(job, corpus, 1)


def test_a_leader_notices_that_etcd_has_gone_back_under_its_lease(job, etcd, corpus):
    record = [key for key in etcd.list_keys() if "/record/" in key]
    snapshot = {key: etcd.ctl("get", key, "--print-value-only").removesuffix("\n") for key in record}
    job.command("members", "remove", "w2")
    check_epoch(job, corpus, 2, ["w0", "w1"])
    for key, value in snapshot.items():
        etcd.ctl("put", key, value)
    check_epoch(job, corpus, 3, ["w0", "w1"])
    assert json.loads(etcd.value("/record/released-members")) == ["w0", "w1"]


def test_restarted_workers_wait_for_a_silent_standby_since_etcd_may_have_gone_back(job, corpus):
    job.signal("m2", signal.SIGSTOP)
    for name in job.workers:
        job.kill(name)
    for name in job.workers:
        job.restart(name)
    with pytest.raises(Timeout):
        in_parallel(lambda name: job.connect(name).epoch(2, timeout=5), job.workers)
    job.signal("m2", signal.SIGCONT)
    check_epoch(job, corpus, 2)
    assert history(job) == [0, 1, 2]


def test_a_lost_worker_is_evicted_after_a_power_cut_only_once_every_master_answers(up, etcd, corpus):
    job, rest = up(3, "--masters", 2, "--etcd", etcd.url, "--evict-after", "2s"), ["w0", "w1"]
    check_epoch(job, corpus, 0)
    for name in ("m1", *job.workers):
        job.kill(name)
    for name in rest:
        job.restart(name)
    assert "--force" in await_advice(job)
    with pytest.raises(Timeout):
        in_parallel(lambda name: job.connect(name).epoch(1, timeout=4), rest)
    job.restart("m1")
    check_epoch(job, corpus, 1, rest)


def go_on_from_the_copy_of(job, etcd, keeper):
    """With every worker wiped, that takes an operator's word."""
    address = job.nodes[keeper]["address"]
    wait_until(lambda: etcd.value("/leader") == keeper and job.status()["next"], "it has the lease")
    assert not job.status()["leads"]
    wait_until(lambda: reshuffle("members", address, "keep", "--force").returncode == 0, "it goes on")


def test_a_blank_leader_does_not_begin_again_the_job_that_a_standby_alone_remembers(up, etcd, corpus):
    job, left = up(3, "--masters", 2, "--etcd", etcd.url), ["w0", "w1"]
    job.epoch(0)
    job.command("members", "remove", "w2")
    job.epoch(1, left)
    keeper = etcd.value("/leader")
    (blank,) = {"m0", "m1"} - {keeper}

    def epoch_of(master):
        return json.loads(reshuffle("status", job.nodes[master]["address"], "--json").stdout or "{}").get(
            "epoch", ""
        )

    copy = Path(job.nodes[keeper]["dir"]) / "job.json"
    wait_until(lambda: b'"release":{"serial":2' in copy.read_bytes(), "the leader has its own copy")
    for name in (blank, keeper, *job.workers, "r0", "s0"):
        job.kill(name)
    for name in (blank, *job.workers):
        shutil.rmtree(job.nodes[name]["dir"])
    etcd.wipe()
    etcd.start()
    job.restart(blank)
    wait_until(lambda: epoch_of(blank) is None, "the blank master is elected")
    before = job.log.read_text().count("standing by")
    job.restart(keeper)
    wait_until(lambda: job.log.read_text().count("standing by") > before, "the other stands by")
    for name in (*job.workers, "r0", "s0"):
        job.restart(name)
    assert not any(slices_within(job, 1, job.workers, 3))
    go_on_from_the_copy_of(job, etcd, keeper)
    assert_whole(job.epoch(1, left), corpus)


@pytest.mark.parametrize("witness", ["the workers", "the master's copy", "a standby's copy"])
@pytest.mark.parametrize("ahead_by", ["a release", "a change of membership"])
def test_an_etcd_from_a_snapshot_undoes_nothing(up, etcd, corpus, ahead_by, witness):
    """Ahead by a change, the two records have equal serials."""
    job, left = up(3, "--masters", 2, "--etcd", etcd.url), ["w0", "w1"]
    job.epoch(0)
    wait_until(lambda: '"is_committed":true' in etcd.value("/record/job"), "the commit is saved")
    record = [key for key in etcd.list_keys() if "/record/" in key]
    snapshot = {key: etcd.ctl("get", key, "--print-value-only").removesuffix("\n") for key in record}
    job.kill("m1")
    if ahead_by == "a release":
        job.epoch(1)
    else:
        job.command("members", "remove", "w2")
    expected = (1, job.workers) if ahead_by == "a release" else (0, left)

    def has_its_copy():
        copy = json.loads((Path(job.nodes["m0"]["dir"]) / "job.json").read_text())["holder"]["record"][
            "payload"
        ]
        members = [name for name, entry in copy["roster"]["workers"].items() if "state" not in entry]
        return (copy["release"]["epoch"], members) == expected

    wait_until(has_its_copy, "the leader has its own copy")
    for name in ("m0", *job.workers, "r0", "s0"):
        job.kill(name)
    etcd.ctl("del", "--prefix", "/reshuffle/")
    for key, value in snapshot.items():
        etcd.ctl("put", key, value)
    for name in job.workers if witness != "the workers" else ():
        shutil.rmtree(job.nodes[name]["dir"])
    if witness == "the workers":
        shutil.rmtree(job.nodes["m0"]["dir"])
    if witness != "the master's copy":
        job.restart("m1")
        wait_until(lambda: etcd.value("/leader") == "m1", "the master that has missed it is elected")
    for name in ("m0", *job.workers, "r0", "s0"):
        job.restart(name)
    if witness == "the master's copy":
        go_on_from_the_copy_of(job, etcd, "m0")
    wait_until(lambda: job.status()["leads"], "a master leads")
    assert (job.status()["epoch"], job.status()["members"]) == expected
    assert_whole(job.epoch(2, expected[1]), corpus)


def test_a_standby_with_the_record_of_another_run_takes_the_right_one_over(job, up, etcd, corpus):
    longer = up(3, "--etcd", etcd.url)
    for epoch in range(4):
        longer.epoch(epoch)
    longer.stop()
    job.kill("m1")
    argv = job.nodes["m1"]["argv"]
    argv[argv.index("--dir") + 1] = longer.nodes["m0"]["dir"]
    job.restart("m1")
    job.kill("m2")
    job.kill("m0")
    assert_whole(job.epoch(2), corpus)
    assert [it["epoch"] for it in status_of(job, "m1")["epochs"]] == [0, 1, 2]


def test_a_disk_that_hangs_does_not_cost_the_leader_its_lease(up, etcd, corpus, disks):
    is_over = threading.Event()
    with up(2, "--etcd", etcd.url, environment=disks.environment) as cluster:
        cluster.epoch(0)
        with disks.intercepting_syncs(Path(cluster.nodes["m0"]["dir"]), lambda: is_over.wait() and 0):
            try:
                for epoch in (1, 2):
                    assert_whole(cluster.epoch(epoch), corpus)
            finally:
                is_over.set()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_the_job_goes_on_without_one_of_three_etcd_members(up, corpus, tmp_path, fault):
    peers = {name: f"http://127.0.0.1:{free_port()}" for name in ("e0", "e1", "e2")}
    members = in_parallel(lambda name: Etcd(tmp_path / name, peers=peers), peers)
    try:
        cluster = up(2, "--masters", 2, "--etcd", ",".join(member.url for member in members))
        check_epoch(cluster, corpus, 0)
        members[0].process.send_signal(fault)
        check_epoch(cluster, corpus, 1)
        cluster.kill(members[1].value("/leader"))
        check_epoch(cluster, corpus, 2)
        assert history(cluster) == [0, 1, 2]
    finally:
        for member in members:
            member.kill()


def test_up_and_run_start_while_the_first_etcd_member_hangs(up, site, members, corpus):
    members[0].process.send_signal(signal.SIGSTOP)
    for member in members[1:]:
        wait_until(member.answers, "the others have a leader")
    flags = ("--etcd", ",".join(member.url for member in members))
    check_epoch(up(2, *flags), corpus, 0)
    train(site.launch("a", *flags), 0, corpus)


def test_a_full_etcd_pauses_the_job_and_fills_no_log(up, members, corpus):
    cluster, etcd = up(2, "--etcd", ",".join(member.url for member in members)), members[0]
    check_epoch(cluster, corpus, 0)
    etcd.fill()
    with pytest.raises(Timeout):
        in_parallel(lambda name: cluster.connect(name).epoch(1, timeout=3), cluster.workers)
    wait_until(lambda: "space exceeded" in log_of(cluster, "m0").partition("waiting for")[2], "it says why")
    assert "etcd" in cluster.command("status").partition("no master is running")[2]
    etcd.ctl("compact", etcd.revision(), "--physical")
    etcd.ctl("defrag", "--cluster")
    etcd.ctl("alarm", "disarm")
    check_epoch(cluster, corpus, 1)
    assert history(cluster) == [0, 1]
    assert log_of(cluster, "m0").count("space exceeded") <= 8


def test_a_member_that_is_restored_as_an_etcd_of_its_own_splits_no_job(up, members, corpus, tmp_path):
    cluster = up(3, "--masters", 2, "--etcd", ",".join(member.url for member in members))
    check_epoch(cluster, corpus, 0)
    members[0].ctl("snapshot", "save", tmp_path / "snapshot")
    members[0].wipe()
    check_epoch(cluster, corpus, 1)
    cluster.command("members", "remove", "w2")
    check_epoch(cluster, corpus, 2, ["w0", "w1"])
    # It comes back with no copy, and turns to the first member.
    leader = members[1].value("/leader")
    cluster.kill(leader)
    shutil.rmtree(cluster.nodes[leader]["dir"])
    members[0].restore_alone(tmp_path / "snapshot")
    wait_until(lambda: members[1].value("/leader") not in (None, leader), "the standby is elected")
    before = cluster.log.read_text().count("elected to lead")
    cluster.restart(leader)
    wait_until(lambda: cluster.log.read_text().count("elected to lead") > before, "both masters are elected")
    for epoch in (2, 3):
        check_epoch(cluster, corpus, epoch, ["w0", "w1"])


def test_jobs_with_the_same_settings_share_an_etcd_and_each_resumes_its_own(up, etcd, corpus, tmp_path):
    flags = ("--masters", 2, "--etcd", f"127.0.0.1:{free_port()},{etcd.url}")
    first, second = up(2, *flags), up(2, *flags)
    check_epoch(first, corpus, 5)
    check_epoch(second, corpus, 0)
    first.stop()
    for copy in first.run.glob("masters/*/job.json"):
        copy.unlink()
    with Cluster(tmp_path / "corpus", first.run, 2, *flags) as again:
        assert (history(again), history(second)) == ([5], [0])


@pytest.mark.parametrize("original", ["stays", "was moved"])
def test_a_copy_of_a_folder_is_a_job_of_its_own(up, etcd, corpus, tmp_path, original):
    def start(run):
        return Cluster(tmp_path / "corpus", run, 3, "--etcd", etcd.url)

    with up(3, "--etcd", etcd.url) as first:
        check_epoch(first, corpus, 0)
    run, copy = first.run, tmp_path / "copy"
    subprocess.run(["cp", "-a", run, copy], check=True)
    if original == "was moved":
        run = run.rename(tmp_path / "moved")
    with start(copy) as trial:
        trial.command("members", "remove", "w2")
        check_epoch(trial, corpus, 7, ["w0", "w1"])
    with start(run) as again:
        assert (again.status()["epoch"], again.status()["members"]) == (0, again.workers)
        check_epoch(again, corpus, 1)
    with start(copy) as trial:
        assert (history(trial), trial.status()["members"]) == ([0, 7], ["w0", "w1"])


def original_after_a_trial(up, etcd, tmp_path, is_moved):
    """Its members, once a copy has had a trial and is gone. etcd has no note of where the original is."""
    with up(3, "--etcd", etcd.url) as first:
        run = first.run
    if is_moved:
        run = run.rename(tmp_path / "moved")
    else:
        # As under 0.1.0.
        etcd.ctl("del", next(key for key in etcd.list_keys() if key.endswith("/folder")))
    subprocess.run(["cp", "-a", run, tmp_path / "copy"], check=True)
    with Cluster(tmp_path / "corpus", tmp_path / "copy", 3, "--etcd", etcd.url) as trial:
        trial.command("members", "remove", "w2")
    shutil.rmtree(trial.run)
    with Cluster(tmp_path / "corpus", run, 3, "--etcd", etcd.url) as again:
        return again.status()["members"]


def test_a_trial_on_a_copy_leaves_the_original_alone_also_before_an_upgrade(up, etcd, tmp_path):
    assert original_after_a_trial(up, etcd, tmp_path, is_moved=False) == ["w0", "w1", "w2"]


def test_a_trial_on_a_copy_leaves_alone_an_original_that_is_out_of_sight(up, etcd, tmp_path):
    assert original_after_a_trial(up, etcd, tmp_path, is_moved=True) == ["w0", "w1", "w2"]


def test_a_copy_at_the_path_of_its_original_leaves_that_alone(up, etcd, tmp_path):
    flags = ("--etcd", etcd.url, "--masters", 2)
    with up(3, *flags) as first:
        path = first.run
    moved = path.rename(tmp_path / "moved")
    subprocess.run(["cp", "-a", moved, path], check=True)
    with Cluster(tmp_path / "corpus", path, 3, *flags) as trial:
        trial.command("members", "remove", "w2")
    with Cluster(tmp_path / "corpus", moved, 3, *flags) as again:
        assert again.status()["members"] == again.workers


def test_a_backup_that_is_restored_elsewhere_catches_up_with_etcd(up, etcd, corpus, tmp_path):
    with up(3, "--etcd", etcd.url) as first:
        check_epoch(first, corpus, 0)
    subprocess.run(["cp", "-a", first.run, tmp_path / "backup"], check=True)
    with Cluster(tmp_path / "corpus", first.run, 3, "--etcd", etcd.url) as later:
        later.command("members", "remove", "w2")
    shutil.rmtree(first.run)
    with Cluster(tmp_path / "corpus", tmp_path / "backup", 3, "--etcd", etcd.url) as restored:
        check_epoch(restored, corpus, 1, ["w0", "w1"])


def test_a_long_history_costs_etcd_little_and_is_put_back_after_a_wipe(up, etcd):
    cluster = up(1, "--etcd", etcd.url)
    worker = cluster.connect("w0")
    for epoch in range(149):
        worker.epoch(epoch, PATIENCE_S)
    before = etcd.revision()
    worker.epoch(149, PATIENCE_S)
    wait_until(lambda: etcd.value(f"/epochs/{150:020}"), "the commit is saved")

    def bytes_written(revision):
        pairs = json.loads(etcd.ctl("get", "--prefix", "/reshuffle/", "--rev", revision, "-w", "json"))["kvs"]
        return sum(len(base64.b64decode(it["value"])) for it in pairs if it["mod_revision"] == revision)

    # The commit before, this release's proposal and its commit.
    saves = [bytes_written(revision + 1) for revision in range(before, etcd.revision())]
    assert len(saves) <= 4
    assert max(saves) < 1000

    etcd.wipe()
    etcd.start()
    worker.epoch(150, PATIENCE_S)
    assert sum("/epochs/" in key for key in etcd.list_keys()) == 151


def test_a_standby_with_other_settings_is_refused_before_it_is_needed(job, tmp_path):
    argv = job.nodes["m1"]["argv"][1:]
    own_place = {"--dir": tmp_path / "m9", "--listen": "127.0.0.1:0", "--metrics": "127.0.0.1:0"}
    for flag, value in {"--seed": 7, **own_place}.items():
        argv[argv.index(flag) + 1] = value
    done = reshuffle(*argv)
    assert done.returncode == 2
    assert "belongs to another job" in done.stderr


@pytest.mark.parametrize(
    ("flags", "remedy"),
    [
        (["--masters", "2"], "give --etcd"),
        (["--etcd", "http://127.0.0.1:1"], "start it"),
        (["--etcd", "http://me:hunter2@127.0.0.1:1"], "set ETCDCTL_USER"),
    ],
)
def test_mistakes_get_one_line(corpus, tmp_path, flags, remedy):
    done = reshuffle("up", "--corpus", tmp_path / "corpus", "--dir", tmp_path / "run", "--workers", 2, *flags)
    (line,) = done.stderr.splitlines()
    assert done.returncode == 2
    assert remedy in line
    assert "hunter2" not in line


def test_etcd_with_a_password(up, etcd, corpus, tmp_path, monkeypatch):
    etcd.ctl("user", "add", "root:hunter2")
    etcd.ctl("auth", "enable")
    monkeypatch.setenv("ETCDCTL_USER", "root:wrong")
    flags = ("--corpus", tmp_path / "corpus", "--dir", tmp_path / "run", "--workers", 2, "--etcd", etcd.url)
    assert "authentication failed" in reshuffle("up", *flags).stderr

    monkeypatch.setenv("ETCDCTL_USER", "root:hunter2")
    monkeypatch.setenv("ETCDCTL_PASSWORD", "")
    cluster = up(2, "--etcd", etcd.url)
    check_epoch(cluster, corpus, 0)
    # A restart makes etcd forget its tokens.
    etcd.kill()
    etcd.start()
    check_epoch(cluster, corpus, 1)
    assert "hunter2" not in log_of(cluster, "m0") + (cluster.run / "cluster.json").read_text()


def test_a_job_with_a_password_goes_on_while_etcd_asks_for_none(up, etcd, corpus, monkeypatch):
    etcd.ctl("user", "add", "root:hunter2")
    etcd.ctl("auth", "enable")
    monkeypatch.setenv("ETCDCTL_USER", "root:hunter2")
    cluster = up(2, "--etcd", etcd.url)
    check_epoch(cluster, corpus, 0)
    etcd.ctl("auth", "disable")
    check_epoch(cluster, corpus, 1)
    monkeypatch.delenv("ETCDCTL_USER")
    etcd.ctl("auth", "enable")
    check_epoch(cluster, corpus, 2)


def test_etcd_with_mutual_tls(up, corpus, tmp_path, monkeypatch):
    certificate, key = tmp_path / "etcd.pem", tmp_path / "etcd.key"
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    issued = authority.issue_cert("127.0.0.1")
    issued.cert_chain_pems[0].write_to_path(certificate)
    issued.private_key_pem.write_to_path(key)
    for name, path in {"CACERT": tmp_path / "ca.pem", "CERT": certificate, "KEY": key}.items():
        monkeypatch.setenv(f"ETCDCTL_{name}", str(path))
    tls = ("--cert-file", certificate, "--key-file", key, "--trusted-ca-file", tmp_path / "ca.pem")
    etcd = Etcd(tmp_path / "etcd", *tls, "--client-cert-auth", scheme="https")
    try:
        check_epoch(up(2, "--etcd", etcd.url), corpus, 0)
        assert etcd.value("/leader") == "m0"
    finally:
        etcd.kill()


def test_masters_put_their_record_over_that_of_an_earlier_job_which_a_snapshot_brings_back(
    up, etcd, corpus, tmp_path
):
    cluster = up(3, "--masters", 2, "--etcd", etcd.url)
    cluster.epoch(5)
    for name in ("m0", "m1", "r0", "s0", *cluster.workers):
        cluster.kill(name)
    etcd.ctl("snapshot", "save", tmp_path / "snapshot")
    etcd.ctl("del", "--prefix", "/reshuffle/")
    for name in ("m0", "m1", *cluster.workers):
        shutil.rmtree(cluster.nodes[name]["dir"])
    for name in ("m0", "m1", "r0", "s0", *cluster.workers):
        cluster.restart(name)
    cluster.command("init")
    cluster.epoch(0)
    for name in ("m0", "m1"):
        argv = ("status", cluster.nodes[name]["dir"], "--json")
        wait_until(lambda argv=argv: '"epoch":0' in reshuffle(*argv).stdout.replace(" ", ""), "it has a copy")

    key = f"/{cluster.status()['run']}/record/release"
    etcd.wipe()
    etcd.restore_alone(tmp_path / "snapshot")
    wait_until(lambda: cluster.exit_status("m0") or '"epoch":0' in (etcd.value(key) or ""), "it is put back")
    assert [cluster.exit_status(name) for name in ("m0", "m1")] == [None, None]
    check_epoch(cluster, corpus, 1)
    assert history(cluster) == [0, 1]


def test_a_standby_takes_over_from_a_leader_that_reaches_etcd_but_that_no_node_reaches(job, etcd, corpus):
    list_masters(job, job.nodes["m1"]["address"])
    assert all(slices_within(job, 2, job.workers, 40))
    check_epoch(job, corpus, 2)
    assert etcd.value("/leader") == "m1"


def test_replaced_workers_that_reach_only_a_standby_do_not_take_the_lead_there(job, etcd, corpus, tmp_path):
    old, new = ["w1", "w2"], ["new-w1", "new-w2"]
    for name, copy in zip(old, new, strict=True):
        job.kill(name)
        describe_copy(job, name, copy, name=name, dir=tmp_path / copy)
        job.nodes[copy]["socket"] = str(tmp_path / copy / "worker.sock")
        job.restart(copy)
    assert_whole(job.epoch(2, ["w0", *new]), corpus)
    leader = etcd.value("/leader")
    for name in old:
        set_flag(job, name, "--master", job.nodes["m2" if leader == "m1" else "m1"]["address"])
        job.restart(name)
    assert not any(slices_within(job, 2, old, 20))


def test_a_standby_of_the_run_before_does_not_overwrite_the_next_in_an_emptied_etcd(up, etcd):
    cluster = up(1, "--masters", 2, "--etcd", etcd.url)
    for epoch in range(30):  # etcd's revisions begin again, and must stay below what the standby has read.
        cluster.epoch(epoch)
    argv = ("status", cluster.nodes["m1"]["dir"], "--json")
    wait_until(lambda: '"epoch":29' in reshuffle(*argv).stdout.replace(" ", ""), "it has a copy")
    cluster.signal("m1", signal.SIGSTOP)
    for name in (rest := ("m0", "r0", "s0", "w0")):
        cluster.kill(name)
    for name in ("m0", "w0"):
        shutil.rmtree(cluster.nodes[name]["dir"])
    etcd.wipe()
    etcd.start()
    for name in rest:
        cluster.restart(name)
    cluster.command("init")
    cluster.epoch(0)
    cluster.kill("m0")
    cluster.signal("m1", signal.SIGCONT)
    wait_until(lambda: etcd.value("/leader") == "m1" and cluster.status()["leads"], "m1 has acted")
    assert '"epoch":0' in etcd.value("/release")
    assert history(cluster) == [0]


def test_a_start_outlasts_an_etcd_that_is_slow_to_answer(up, corpus, etcd):
    etcd.process.send_signal(signal.SIGSTOP)
    waking = threading.Timer(3.5, etcd.process.send_signal, [signal.SIGCONT])
    waking.start()
    try:
        check_epoch(up(2, "--etcd", etcd.url), corpus, 0)
    finally:
        waking.join()
