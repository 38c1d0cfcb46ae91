"""With no etcd, only the workers keep two masters apart, and a master that is cut off from evicting them."""

import json
import re
import shlex
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest

import reshuffle
from cluster import PATIENCE_S, assert_whole, free_port, in_parallel, wait_until, write_corpus

EVICT_AFTER_S = 4
EVICTING = ("--evict-after", f"{EVICT_AFTER_S}s")


def flag(cluster, name, option):
    argv = cluster.nodes[name]["argv"]
    return argv[argv.index(option) + 1]


def set_flag(cluster, name, option, value):
    argv = cluster.nodes[name]["argv"]
    argv[argv.index(option) + 1] = str(value)


def restart(cluster, name, wiped=False):
    cluster.kill(name)
    if wiped:
        shutil.rmtree(cluster.nodes[name]["dir"])
    cluster.restart(name)


def describe_copy(cluster, name, copy, /, **flags):
    """Describes a node like another, for `restart` to start."""
    cluster.nodes[copy] = {**cluster.nodes[name], "argv": list(cluster.nodes[name]["argv"])}
    for option, value in {"name": copy, **flags}.items():
        set_flag(cluster, copy, f"--{option}", value)


def describe_second_master(cluster, address=None):
    """m1 has no record. Returns its address."""
    address = address or f"127.0.0.1:{free_port()}"
    metrics = f"127.0.0.1:{free_port()}"
    describe_copy(cluster, "m0", "m1", dir=cluster.run.with_suffix(".m1"), listen=address, metrics=metrics)
    return address


def status_of(cluster, master):
    argv = [cluster.program, "status", flag(cluster, master, "--listen"), "--json"]
    return json.loads(subprocess.run(argv, capture_output=True, timeout=PATIENCE_S).stdout or "{}")


def await_advice(cluster, master="m0"):
    """The command with which the master says that an operator can go on."""

    def command():
        blocked = status_of(cluster, master).get("next", {}).get("blocked") or ""
        return re.search("`(reshuffle members .*)`", blocked)

    return shlex.split(wait_until(command, f"{master} gives advice")[1])


def assert_not_released(cluster, epoch, workers):
    def ask(name):
        with pytest.raises(reshuffle.Timeout):
            cluster.connect(name).epoch(epoch, 2 * EVICT_AFTER_S)

    in_parallel(ask, workers)


def test_a_woken_master_steps_down_and_its_followers_find_the_new_one(up, corpus):
    cluster = up(4, *EVICTING)
    both = f"{flag(cluster, 'm0', '--listen')},{describe_second_master(cluster)}"
    for name in ("r0", "s0", *cluster.workers):
        set_flag(cluster, name, "--master", both)
        restart(cluster, name)
    cluster.epoch(0)
    cluster.signal("m0", signal.SIGSTOP)
    cluster.restart("m1")
    cluster.epoch(1)
    term = status_of(cluster, "m1")["term"]

    # All three dial the old master first, and together they would be enough for a job of their own.
    cluster.signal("m0", signal.SIGCONT)
    restart(cluster, "w3")
    for name, copy in ("r0", "r1"), ("s0", "s1"):
        describe_copy(cluster, name, copy)
        cluster.restart(copy)
    log = cluster.run / "logs/m0.log"
    wait_until(lambda: "superseded this one" in log.read_text(), "the old master says so")
    time.sleep(2 * EVICT_AFTER_S)
    assert_whole(cluster.epoch(2), corpus)

    old, new = status_of(cluster, "m0"), status_of(cluster, "m1")
    assert (old["leads"], old["members"]) == (False, cluster.workers)
    assert "superseded" in old["next"]["blocked"]
    assert (new["leads"], new["term"], new["epoch"], new["members"]) == (True, term, 2, cluster.workers)
    asked_of_both = subprocess.check_output([cluster.program, "status", both, "--json"])
    assert json.loads(asked_of_both)["leads"]

    # It is still there for when the new one is lost.
    cluster.kill("m1")
    assert_whole(cluster.epoch(3), corpus)


def test_a_master_that_heard_nobody_evicts_nobody_when_the_first_comes_back(up, corpus):
    cluster = up(5, *EVICTING)
    cluster.epoch(0)
    for name in cluster.workers:
        cluster.signal(name, signal.SIGSTOP)
    time.sleep(2 * EVICT_AFTER_S)
    cluster.signal("w0", signal.SIGCONT)
    wait_until(lambda: cluster.worker_status("w0")["presence"] == "live", "w0 is back")
    time.sleep(1)
    assert cluster.status()["members"] == cluster.workers
    for name in cluster.workers:
        cluster.signal(name, signal.SIGCONT)
    assert_whole(cluster.epoch(1), corpus)


@pytest.mark.parametrize(("workers", "left"), [(2, 1), (4, 2), (5, 2)])
def test_a_minority_goes_on_only_by_the_command_that_status_gives(up, corpus, workers, left):
    cluster = up(workers, *EVICTING)
    cluster.epoch(0)
    for name in cluster.workers[left:]:
        cluster.kill(name)
    assert_not_released(cluster, 1, cluster.workers[:left])
    assert cluster.status()["members"] == cluster.workers
    subprocess.run(await_advice(cluster), check=True)
    assert_whole(cluster.epoch(1, cluster.workers[:left]), corpus)


@pytest.mark.parametrize("disk", ["wiped", "old"])
def test_a_worker_that_forgot_gives_no_second_master_a_majority(up, corpus, tmp_path, disk):
    cluster = up(3, *EVICTING)
    cluster.epoch(0)
    folder = Path(cluster.nodes["w1"]["dir"])
    cluster.kill("w1")
    shutil.copytree(folder, tmp_path / "old", ignore=shutil.ignore_patterns("*.sock"))
    cluster.restart("w1")
    cluster.epoch(1)

    # w2 is cut off with a second master, and the others go on without it.
    second = describe_second_master(cluster)
    cluster.restart("m1")
    describe_copy(cluster, "r0", "r1", master=second)
    describe_copy(cluster, "s0", "s1", master=second)
    cluster.restart("r1")
    cluster.restart("s1")
    set_flag(cluster, "w2", "--master", second)
    restart(cluster, "w2")
    assert_whole(cluster.epoch(2, ["w0", "w1"]), corpus)

    cluster.kill("w1")
    shutil.rmtree(folder)
    if disk == "old":
        shutil.copytree(tmp_path / "old", folder)
    set_flag(cluster, "w1", "--master", second)
    cluster.restart("w1")
    assert_not_released(cluster, 2, ["w1", "w2"])
    wait_until(lambda: await_advice(cluster, "m1")[-2:] == ["remove", "w0"], "m1 misses only w0")

    # The one worker that knows is enough to set the second master right.
    set_flag(cluster, "w0", "--master", second)
    restart(cluster, "w0")
    assert cluster.connect("w1").epoch(2, PATIENCE_S).members == ["w0", "w1"]
    assert_whole(cluster.epoch(3, ["w0", "w1"]), corpus)


def test_a_replacement_with_no_record_evicts_a_dead_worker_once_a_majority_follows_it(up, corpus):
    cluster = up(3, *EVICTING)
    cluster.epoch(0)
    cluster.kill("w2")
    restart(cluster, "m0", wiped=True)
    assert_whole(cluster.epoch(1, ["w0", "w1"]), corpus)


def test_after_a_power_cut_released_slices_are_served_and_a_lost_machine_takes_an_operator(up, corpus):
    cluster = up(3, *EVICTING)
    keys = cluster.epoch(0)["w0"].keys
    for name in cluster.nodes:
        cluster.kill(name)
    for name in cluster.nodes.keys() - {"w2"}:
        cluster.restart(name)
    part = cluster.connect("w0").epoch(0, PATIENCE_S)
    assert list(part) == [corpus[key] for key in keys]
    subprocess.run(await_advice(cluster), check=True)
    assert_whole(cluster.epoch(1, ["w0", "w1"]), corpus)


@pytest.mark.parametrize("difference", ["seed", "corpus"])
def test_another_jobs_master_on_the_address_costs_no_node_its_life_or_its_samples(
    up, corpus, tmp_path, difference
):
    cluster = up(3, "--seed", 1)
    cluster.epoch(0)
    cluster.kill("m0")
    describe_second_master(cluster, flag(cluster, "m0", "--listen"))
    if difference == "seed":
        set_flag(cluster, "m1", "--seed", 2)
    else:
        write_corpus(tmp_path / "other", samples=50)
        set_flag(cluster, "m1", "--corpus", tmp_path / "other")
        set_flag(cluster, "m1", "--manifest", tmp_path / "other.manifest")
    cluster.restart("m1")
    restart(cluster, "w2")
    for name in ("r0", "s0"):
        restart(cluster, name)
    time.sleep(5)

    def trainer_is_told(name):
        with pytest.raises(reshuffle.Timeout) as timeout:
            cluster.connect(name).epoch(1, 0.5)
        return "belongs to another job" in str(timeout.value)

    for name in cluster.workers:
        wait_until(lambda name=name: trainer_is_told(name), f"{name} says what it found")
    cluster.kill("m1")
    cluster.restart("m0")
    assert_whole(cluster.epoch(1), corpus)
    assert cluster.status()["epochs"][-1]["fetch_bytes"] == 0


def test_a_folder_of_an_earlier_run_does_not_rewrite_the_job(up, corpus):
    earlier = up(2)
    for epoch in range(4):
        earlier.epoch(epoch)
    earlier.stop()
    cluster = up(4)
    cluster.epoch(0)
    own_folder = flag(cluster, "w0", "--dir")
    set_flag(cluster, "w0", "--dir", earlier.nodes["w0"]["dir"])
    restart(cluster, "w0")
    wait_until(lambda: "another run of this job" in cluster.log.read_text(), "the worker says so")
    assert (cluster.status()["epoch"], cluster.status()["members"]) == (0, cluster.workers)
    set_flag(cluster, "w0", "--dir", own_folder)
    restart(cluster, "w0")
    assert_whole(cluster.epoch(1), corpus)


def test_a_wiped_first_member_leaves_a_blank_standby_for_the_job_that_has_grown(up, corpus):
    cluster = up(1)
    for name in ("w1", "w2"):
        folder = cluster.run.with_suffix(f".{name}")
        describe_copy(cluster, "w0", name, dir=folder)
        cluster.nodes[name]["socket"] = str(folder / "worker.sock")
        cluster.restart(name)
    cluster.command("members", "add", "w1", "w2")
    cluster.epoch(0, ["w0", "w1", "w2"])
    standby = describe_second_master(cluster)
    cluster.restart("m1")
    wait_until(lambda: status_of(cluster, "m1"), "the standby listens")
    set_flag(cluster, "w0", "--master", f"{standby},{flag(cluster, 'm0', '--listen')}")
    restart(cluster, "w0", wiped=True)
    assert_whole(cluster.epoch(1, ["w0", "w1", "w2"]), corpus)


def test_workers_gather_at_the_only_master_that_all_can_reach(up, corpus):
    cluster = up(4)
    cluster.epoch(0)
    first, second = flag(cluster, "m0", "--listen"), describe_second_master(cluster)
    cluster.restart("m1")
    for name in ("r0", "s0", *cluster.workers):
        set_flag(cluster, name, "--master", second if name in ("w2", "w3") else f"{first},{second}")
        restart(cluster, name)
    assert_whole(cluster.epoch(1), corpus)


def test_an_idle_standby_raises_no_alarm_and_takes_no_change_of_membership(up):
    cluster = up(3, "--evict-after", "1s")
    both = f"{flag(cluster, 'm0', '--listen')},{describe_second_master(cluster)}"
    cluster.restart("m1")
    cluster.signal("m0", signal.SIGSTOP)
    time.sleep(4)
    status = wait_until(lambda: status_of(cluster, "m1"), "the standby listens")
    assert (status["next"]["blocked"], status["stragglers"]) == (None, [])
    done = subprocess.run([cluster.program, "members", both, "remove", "w2"], capture_output=True, text=True)
    assert done.returncode != 0
    assert "no worker follows it" in done.stderr


def test_a_worker_that_is_added_back_has_the_whole_time_again(up):
    cluster = up(3, *EVICTING)
    cluster.epoch(0)
    cluster.signal("w2", signal.SIGSTOP)
    wait_until(lambda: "w2" not in cluster.status()["members"], "w2 is evicted")
    cluster.command("members", "add", "w2")
    wait_until(lambda: "w2" not in cluster.status()["members"], "w2 is evicted again")
    *_, added, evicted = (it["unix_s"] for it in cluster.status()["events"] if it["kind"] == "membership")
    assert evicted - added > EVICT_AFTER_S - 1


def test_a_standby_that_has_met_a_leftover_folder_still_takes_over(up, corpus):
    earlier = up(2)
    earlier.epoch(0)
    earlier.stop()
    cluster = up(3)
    cluster.epoch(0)
    second = describe_second_master(cluster)
    cluster.restart("m1")
    describe_copy(cluster, "w0", "leftover", name="w0", dir=earlier.nodes["w0"]["dir"], master=second)
    cluster.restart("leftover")
    wait_until(lambda: status_of(cluster, "m1").get("members") == earlier.workers, "m1 believes the leftover")
    cluster.kill("leftover")
    cluster.kill("m0")
    for name in ("r0", "s0", *cluster.workers):
        set_flag(cluster, name, "--master", second)
        restart(cluster, name)
    assert_whole(cluster.epoch(1), corpus)


def test_a_wiped_worker_takes_no_old_release_from_a_master_that_has_no_quorum(up, corpus):
    cluster = up(3)
    first, second = flag(cluster, "m0", "--listen"), describe_second_master(cluster)
    cluster.epoch(0)
    cluster.kill("m0")
    cluster.restart("m1")
    for name in ("r0", "s0", *cluster.workers):
        set_flag(cluster, name, "--master", f"{first},{second}" if name == "w0" else second)
        restart(cluster, name)
    part = cluster.epoch(1)["w0"]
    cluster.signal("m1", signal.SIGSTOP)
    cluster.restart("m0")
    wait_until(lambda: status_of(cluster, "m0"), "the old master listens")
    restart(cluster, "w0", wiped=True)
    threading.Timer(6, cluster.signal, ["m1", signal.SIGCONT]).start()
    assert list(part) == [corpus[key] for key in part.keys]
