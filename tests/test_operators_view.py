"""Commands reach the master that has the workers, and what a job says of itself is true."""

import re
import signal
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

import reshuffle
from cluster import PATIENCE_S, Cluster, flag, in_parallel, run_reshuffle, wait_until, write_corpus
from cluster.processes import output_of, status_at
from grid_runs import read
from test_two_masters import NAMED, describe_second_master, list_masters, restart, status_of


@pytest.fixture
def pair(up):
    """m0 leads, and m1 stands by in a folder of its own."""
    cluster = up(3, *NAMED)
    cluster.epoch(0)
    second = describe_second_master(cluster)
    cluster.restart("m1")
    list_masters(cluster, flag(cluster, "m0", "--listen"), second)
    cluster.epoch(1)
    return cluster


def live_at(cluster, master):
    return sum(worker["presence"] == "live" for worker in status_of(cluster, master).get("workers", []))


def test_a_standbys_folder_leads_commands_to_the_leader(pair):
    (standby,) = (master for master in ("m0", "m1") if not live_at(pair, master))
    folder = flag(pair, standby, "--dir")
    wait_until(lambda: status_at(folder)["leads"], "the standby's folder shows the leader's view")
    assert output_of("members", folder, "remove", "w2") == "w0,w1\n"
    wait_until(lambda: "stands by" in status_of(pair, standby)["next"]["waiting_for"], "the standby says so")


def test_with_no_leader_commands_go_to_the_workers_and_not_to_the_highest_term(pair):
    first, second = (flag(pair, master, "--listen") for master in ("m0", "m1"))
    pair.kill("m0")
    pair.epoch(2)
    for worker in pair.workers:
        pair.kill(worker)
    pair.restart("m0")
    pair.workers = ["w0"]
    list_masters(pair, first)
    wait_until(lambda: live_at(pair, "m0") == 1, "w0 is with m0")
    for both in [f"{first},{second}", f"{second},{first}"] * 5:
        assert [it["name"] for it in status_at(both)["workers"] if it["presence"] == "live"] == ["w0"]


def test_a_change_to_a_job_that_has_ended_advises_to_start_it(up):
    cluster = up(1, "--readers", 2)
    cluster.stop()
    refusal = run_reshuffle("members", cluster.run, "add", "w1").stderr
    assert "start the job" in refusal
    assert "has ended" not in refusal


def test_with_readers_a_removed_workers_trainer_is_told_so(up):
    cluster = up(3, "--readers", 6)
    cluster.epoch(0)
    cluster.command("members", "remove", "w2")
    cluster.epoch(1, ["w0", "w1"])
    with pytest.raises(reshuffle.Removed):
        cluster.connect("w2").epoch(1, PATIENCE_S)


def test_trainers_that_wait_for_up_get_the_members_that_it_adds_back(corpus, tmp_path):
    def members_of_epoch_2(name):
        with reshuffle.connect(tmp_path / f"run/workers/{name}/worker.sock", timeout=PATIENCE_S) as worker:
            return worker.epoch(2, PATIENCE_S).members

    for epoch, workers in enumerate([3, 2]):
        with Cluster(tmp_path / "corpus", tmp_path / "run", workers) as cluster:
            cluster.epoch(epoch)
    with ThreadPoolExecutor() as pool:
        told = pool.map(members_of_epoch_2, ["w0", "w1", "w2"])
        with Cluster(tmp_path / "corpus", tmp_path / "run", 3):
            assert list(told) == [["w0", "w1", "w2"]] * 3


def test_status_names_the_awaited_epoch_as_trainers_count(up):
    cluster = up(2, "--readers", 4, "--epoch-offset", 30)
    cluster.epoch(0)
    awaited = wait_until(
        lambda: re.search(r"to ask for epoch (\d+)", cluster.status()["next"]["waiting_for"]), "status says"
    )
    assert awaited[1] == "1"


def test_a_restarted_master_counts_no_byte_that_had_crossed_before(up):
    cluster = up(2, "--spare", 0.5, corpus="synthetic:samples=400,size=100000")
    cluster.epoch(0)
    wait_until(lambda: cluster.status()["next"]["link_bytes"] > 10**6, "some of epoch 1 has come")
    crossed = cluster.status()["next"]["link_bytes"]
    restart(cluster, "m0")
    cluster.connect("w0").epoch(0, PATIENCE_S)
    wait_until(
        lambda: (cluster.status()["next"] or {}).get("link_bytes", 0) > crossed / 2, "it has the tally"
    )
    with urllib.request.urlopen(f"http://{cluster.nodes['m0']['metrics']}/metrics") as page:
        counted = float(
            re.search(r"^reshuffle_link_bytes_total\S* (\S+)", page.read().decode(), re.MULTILINE)[1]
        )
    assert counted <= cluster.status()["next"]["link_bytes"] - crossed / 2


def test_what_no_peer_was_to_keep_is_no_repair(up, tmp_path):
    write_corpus(tmp_path / "large", samples=1200, sample_bytes=10_000)
    flags = ["--readers", 8, "--rounds", 8, "--spare", 0.25, "--transport", "peers"]
    cluster = up(2, *flags, corpus=tmp_path / "large")
    for epoch in range(3):
        in_parallel(read, cluster.epoch(epoch).values())
    first, second, *_ = cluster.status()["epochs"]
    assert max(it["repair_bytes"] / it["link_bytes"] for it in (first, second)) < 0.25


def test_the_wait_for_a_paused_master_counts(up):
    job = up(1)
    job.epoch(0)
    job.signal("m0", signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        asking = pool.submit(job.epoch, 1)
        time.sleep(3)
        job.signal("m0", signal.SIGCONT)
        asking.result()
    assert job.status()["epochs"][-1]["wait_s"] > 1.5
