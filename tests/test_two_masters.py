"""With no etcd, only the workers keep two masters apart, and a master that is cut off from evicting them."""

import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from functools import partial
from pathlib import Path

import pytest

import reshuffle
from cluster import (
    PATIENCE_S,
    assert_whole,
    describe_copy,
    flag,
    free_port,
    in_parallel,
    launch_port,
    set_flag,
    wait_until,
    write_corpus,
)
from open_bugs import bug_shows

EVICT_AFTER_S = 4
EVICTING = ("--evict-after", f"{EVICT_AFTER_S}s")
# A worker that lists several masters needs this.
NAMED = ("--job", "a")


def restart(cluster, name, wiped=False):
    cluster.kill(name)
    if wiped:
        shutil.rmtree(cluster.nodes[name]["dir"])
    cluster.restart(name)


def describe_second_master(cluster, address=None):
    """m1 has no record. Returns its address."""
    address = address or f"127.0.0.1:{free_port()}"
    metrics = f"127.0.0.1:{free_port()}"
    describe_copy(cluster, "m0", "m1", dir=cluster.run.with_suffix(".m1"), listen=address, metrics=metrics)
    return address


def status_of(cluster, master):
    argv = [cluster.program, "status", flag(cluster, master, "--listen"), "--json"]
    return json.loads(subprocess.run(argv, capture_output=True, timeout=PATIENCE_S).stdout or "{}")


def list_masters(cluster, *addresses, wiped=()):
    """Restarts every other node at once, with these in its --master."""
    names = ["r0", "s0", *cluster.workers]
    for name in names:
        cluster.kill(name)
        set_flag(cluster, name, "--master", ",".join(addresses))
    for name in wiped:
        shutil.rmtree(cluster.nodes[name]["dir"])
    for name in names:
        cluster.restart(name)


def list_masters_in_turn(cluster, *addresses):
    """Likewise, but a quorum runs throughout, so the job needs no master that has yet to start."""
    cluster.epoch(0)
    for name in ("r0", "s0", *cluster.workers):
        set_flag(cluster, name, "--master", ",".join(addresses))
        restart(cluster, name)
        if name in cluster.workers:
            cluster.connect(name).epoch(0, PATIENCE_S)


def members(cluster, *arguments):
    argv = [cluster.program, "members", cluster.run, *arguments]
    return subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S)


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


def slices_within(cluster, epoch, workers, seconds):
    """None for a worker that gives none."""

    def ask(name):
        with contextlib.suppress(reshuffle.Timeout):
            return cluster.connect(name).epoch(epoch, seconds)

    return in_parallel(ask, workers)


def test_a_standby_serves_no_figures_of_the_job_and_a_master_that_lost_its_quorum_still_does(up):
    def metrics(master):
        with urllib.request.urlopen(f"http://{flag(cluster, master, '--metrics')}/metrics") as page:
            return page.read().decode()

    cluster = up(3)
    cluster.epoch(0)
    describe_second_master(cluster)
    cluster.restart("m1")
    wait_until(lambda: status_of(cluster, "m1").get("next"), "the standby answers")
    page = wait_until(lambda: "reshuffle_node_connections" in (it := metrics("m1")) and it, "it has metrics")
    assert not re.findall(r"^reshuffle_(?!node_).*", page, re.MULTILINE)

    for name in cluster.workers:
        cluster.kill(name)
    lines = {"reshuffle_node_leads 0.0", 'reshuffle_live_nodes{role="worker"} 0'}
    wait_until(lambda: lines <= set(metrics("m0").splitlines()), "the first master misses its workers")


def test_a_woken_master_steps_down_and_its_followers_find_the_new_one(up, corpus):
    cluster = up(4, *EVICTING, *NAMED)
    both = f"{flag(cluster, 'm0', '--listen')},{describe_second_master(cluster)}"
    list_masters_in_turn(cluster, both)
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
    wait_until(lambda: status_of(cluster, "m0")["next"]["blocked"] is None, "the old master stands by")
    assert (new["leads"], new["term"], new["epoch"], new["members"]) == (True, term, 2, cluster.workers)
    asked_of_both = subprocess.check_output([cluster.program, "status", both, "--json"])
    assert json.loads(asked_of_both)["leads"]

    # It is still there for when the new one is lost.
    cluster.kill("m1")
    assert_whole(cluster.epoch(3), corpus)


def test_a_standby_that_has_never_led_gives_no_slice_of_members_that_it_guesses(up, corpus):
    cluster = up(3)
    cluster.command("members", "remove", "w2")
    address = describe_second_master(cluster)
    cluster.restart("m1")
    wait_until(lambda: status_of(cluster, "m1").get("spec"), "the standby has indexed the corpus")
    for standby in (address, flag(cluster, "m1", "--dir")):
        argv = ["reshuffle", "slice", standby, "--epoch", "0", "--worker", "w0"]
        assert "has never led" in subprocess.run(argv, capture_output=True, text=True).stderr
        named = subprocess.check_output([*argv, "--members", "w0,w1"], text=True)
        assert named == cluster.command("slice", "--epoch", 0, "--worker", "w0")


def test_the_folder_of_a_standby_that_was_just_wiped_shows_the_leaders_status(up):
    cluster = up(3, *NAMED)
    list_masters_in_turn(cluster, flag(cluster, "m0", "--listen"), describe_second_master(cluster))
    cluster.signal("m0", signal.SIGSTOP)
    cluster.restart("m1")
    wait_until(lambda: status_of(cluster, "m1"), "the standby listens")
    threading.Timer(0.5, cluster.signal, ("m0", signal.SIGCONT)).start()
    status = json.loads(
        subprocess.check_output(["reshuffle", "status", flag(cluster, "m1", "--dir"), "--json"])
    )
    assert status["epoch"] == 0


def slice_of_a_former_leader(up, *stopped):
    """Returns what `slice` says of m0's folder, and the keys that the trainer has got."""
    cluster = up(3, *NAMED)
    both = [flag(cluster, "m0", "--listen"), describe_second_master(cluster)]
    list_masters_in_turn(cluster, *both)
    cluster.kill("m0")
    cluster.restart("m1")
    cluster.epoch(1)
    subprocess.run(["reshuffle", "members", both[1], "remove", "w2"], check=True)
    keys = cluster.epoch(2, ["w0", "w1"])["w0"].keys
    for name in stopped:
        cluster.kill(name)
    argv = ["reshuffle", "slice", flag(cluster, "m0", "--dir"), "--epoch", "2", "--worker", "w0"]
    return subprocess.run(argv, capture_output=True, text=True), list(keys)


def test_a_former_leader_gives_no_slice_of_members_that_the_job_has_left(up, corpus):
    said, keys = slice_of_a_former_leader(up)
    assert list(map(json.loads, said.stdout.splitlines())) == keys


def test_a_former_leader_gives_no_slice_of_earlier_members_once_the_job_has_stopped(up, corpus):
    said, keys = slice_of_a_former_leader(up, "m1")
    assert (said.returncode, said.stdout) == (2, "")
    assert "give --members" in said.stderr
    told = subprocess.check_output([*said.args, "--members", "w0,w1"], text=True)
    assert list(map(json.loads, told.splitlines())) == keys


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


def stopped_after_four_epochs(cluster):
    for epoch in range(4):
        cluster.epoch(epoch)
    cluster.stop()
    return cluster


def test_a_folder_of_an_earlier_run_does_not_rewrite_the_job(up, corpus):
    earlier = stopped_after_four_epochs(up(2))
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
    cluster = up(1, *NAMED)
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
    cluster = up(4, *NAMED)
    cluster.epoch(0)
    first, second = flag(cluster, "m0", "--listen"), describe_second_master(cluster)
    cluster.restart("m1")
    for name in ("r0", "s0", *cluster.workers):
        set_flag(cluster, name, "--master", second if name in ("w2", "w3") else f"{first},{second}")
        restart(cluster, name)
    assert_whole(cluster.epoch(1), corpus)


def test_an_idle_standby_raises_no_alarm_and_takes_no_change_of_membership(up):
    cluster = up(3, "--evict-after", "1s", *NAMED)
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
    earlier = up(3)
    earlier.epoch(5)
    earlier.stop()
    cluster = up(3)
    cluster.epoch(0)
    second = describe_second_master(cluster)
    cluster.restart("m1")
    describe_copy(cluster, "w0", "leftover", name="w0", dir=earlier.nodes["w0"]["dir"], master=second)
    cluster.restart("leftover")
    wait_until(lambda: status_of(cluster, "m1").get("epoch") == 5, "m1 believes the leftover")
    cluster.kill("leftover")
    cluster.kill("m0")
    for name in ("r0", "s0", *cluster.workers):
        set_flag(cluster, name, "--master", second)
        restart(cluster, name)
    assert_whole(cluster.epoch(1), corpus)


def test_a_wiped_worker_takes_no_old_release_from_a_master_that_has_no_quorum(up, corpus):
    cluster = up(3, *NAMED)
    first, second = flag(cluster, "m0", "--listen"), describe_second_master(cluster)
    cluster.epoch(0)
    cluster.kill("m0")
    cluster.restart("m1")
    for name in ("r0", "s0", *cluster.workers):
        set_flag(cluster, name, "--master", second)
        restart(cluster, name)
    set_flag(cluster, "w0", "--master", f"{first},{second}")
    part = cluster.epoch(1)["w0"]
    cluster.signal("m1", signal.SIGSTOP)
    cluster.restart("m0")
    wait_until(lambda: status_of(cluster, "m0"), "the old master listens")
    restart(cluster, "w0", wiped=True)
    threading.Timer(6, cluster.signal, ["m1", signal.SIGCONT]).start()
    assert list(part) == [corpus[key] for key in part.keys]


def test_a_change_that_no_quorum_has_saved_fails_and_can_be_repeated(up, corpus):
    cluster = up(3)
    cluster.epoch(0)
    for name in ("w0", "w1"):
        cluster.signal(name, signal.SIGSTOP)
    done = members(cluster, "remove", "w2")
    assert (done.returncode, done.stdout) == (1, "")
    assert "not confirmed" in done.stderr
    for name in ("w0", "w1"):
        cluster.signal(name, signal.SIGCONT)
    assert cluster.command("members", "remove", "w2") == "w0,w1\n"

    for name in ("m0", *cluster.workers):
        cluster.kill(name)
    shutil.rmtree(cluster.nodes["m0"]["dir"])
    for name in ("m0", *cluster.workers):
        cluster.restart(name)
    assert_whole(cluster.epoch(1, ["w0", "w1"]), corpus)


def test_a_removed_worker_that_returns_with_a_later_record_undoes_nothing(up, corpus, tmp_path):
    cluster, left = up(3, *EVICTING), ["w0", "w1"]
    cluster.epoch(0)
    for name in left:
        cluster.kill(name)
        shutil.copytree(cluster.nodes[name]["dir"], tmp_path / name, ignore=shutil.ignore_patterns("*.sock"))
        cluster.restart(name)
    for epoch in (1, 2, 3):
        cluster.epoch(epoch)
    for name in ("m0", *cluster.workers):
        cluster.kill(name)
    for name in ("m0", *left):
        shutil.rmtree(cluster.nodes[name]["dir"])
        if name in left:
            shutil.move(tmp_path / name, cluster.nodes[name]["dir"])
        cluster.restart(name)
    wait_until(lambda: await_advice(cluster)[-2:] == ["remove", "w2"], "the master misses only w2")
    subprocess.run(await_advice(cluster), check=True)
    assert_whole(cluster.epoch(4, left), corpus)

    cluster.restart("w2")
    with pytest.raises(reshuffle.Removed):
        cluster.connect("w2").epoch(5, PATIENCE_S)
    assert (cluster.status()["epoch"], cluster.status()["members"]) == (4, left)


@pytest.mark.parametrize("remedy", ["the standby", "the operator"])
def test_restarted_workers_wait_for_a_silent_standby_that_may_know_better(up, corpus, remedy):
    cluster = up(3, *EVICTING, *NAMED)
    cluster.epoch(0)
    # A blank standby cannot vouch for most of the disks, so that takes the operator.
    wiped = ["w0"] if remedy == "the standby" else ["w0", "w1"]
    list_masters(cluster, flag(cluster, "m0", "--listen"), describe_second_master(cluster), wiped=wiped)
    assert_not_released(cluster, 1, cluster.workers)
    if remedy == "the standby":
        cluster.restart("m1")
    else:
        advice = await_advice(cluster)
        assert advice[-2:] == ["keep", "--force"]
        subprocess.run(advice, check=True)
    assert_whole(cluster.epoch(1), corpus)


def test_a_blank_standby_begins_no_job_without_init(up, corpus):
    cluster = up(2, *NAMED)
    cluster.signal("m0", signal.SIGSTOP)
    standby = describe_second_master(cluster)
    cluster.restart("m1")
    list_masters(cluster, f"127.0.0.1:{free_port()}", standby, wiped=cluster.workers)
    assert_not_released(cluster, 0, cluster.workers)
    list_masters(cluster, standby, f"127.0.0.1:{free_port()}")
    assert_not_released(cluster, 0, cluster.workers)
    subprocess.run([cluster.program, "init", standby], check=True, timeout=PATIENCE_S)
    assert_whole(cluster.epoch(0), corpus)


def test_a_new_job_begins_though_its_workers_gather_at_a_standby_and_a_third_master_is_silent(up, corpus):
    cluster = up(2, *NAMED)
    masters = flag(cluster, "m0", "--listen"), describe_second_master(cluster), f"127.0.0.1:{free_port()}"
    cluster.restart("m1")
    for name in ("r0", "s0", *cluster.workers):
        cluster.kill(name)
        set_flag(cluster, name, "--master", ",".join(masters))
    for name in cluster.workers:
        shutil.rmtree(cluster.nodes[name]["dir"])

    restart(cluster, "m0", wiped=True)
    restart(cluster, "m1")
    for name in ("r0", "s0", *cluster.workers):
        cluster.restart(name)
    wait_until(partial(status_of, cluster, "m1"), "it listens")
    subprocess.run([cluster.program, "init", masters[1]], check=True, timeout=PATIENCE_S)
    assert_whole(cluster.epoch(0), corpus)


def test_removing_a_majority_while_a_standby_is_silent_takes_force(up, corpus):
    cluster = up(3, *EVICTING, *NAMED)
    list_masters_in_turn(cluster, flag(cluster, "m0", "--listen"), describe_second_master(cluster))
    cluster.kill("w1")
    cluster.kill("w2")
    advice = await_advice(cluster)
    done = members(cluster, "remove", "w1", "w2")
    assert done.returncode == 2
    assert "--force" in done.stderr
    assert cluster.status()["members"] == cluster.workers
    subprocess.run(advice, check=True)
    assert_whole(cluster.epoch(1, ["w0"]), corpus)


def shrink_to_one_and_change_leaders(cluster):
    """Returns the address of the second master, which then leads."""
    standby = describe_second_master(cluster)
    cluster.restart("m1")
    list_masters(cluster, flag(cluster, "m0", "--listen"), standby)
    cluster.epoch(0)
    cluster.command("members", "remove", "w1", "w2")
    cluster.kill("m0")
    wait_until(lambda: status_of(cluster, "m1").get("leads"), "the standby leads")
    cluster.restart("m0")
    return standby


def test_a_wiped_worker_elects_no_former_leader_once_the_rest_were_added_back(up):
    cluster, rest = up(3, *NAMED), ["w1", "w2"]
    standby = shrink_to_one_and_change_leaders(cluster)
    subprocess.run([cluster.program, "members", standby, "add", *rest], check=True, timeout=PATIENCE_S)
    cluster.await_added(*rest)
    cluster.epoch(1)
    for name in ("m1", *cluster.workers):
        cluster.kill(name)
    for name in ("m1", "w0"):
        shutil.rmtree(flag(cluster, name, "--dir"))
        cluster.restart(name)
    [part] = slices_within(cluster, 1, ["w0"], 30)
    assert part is None or list(part.members) == cluster.workers


def test_a_worker_on_a_disk_from_just_before_the_rest_were_added_back_elects_no_former_leader(up, tmp_path):
    """The former leader sees just what it would after a power cut, if the job had only shrunk."""
    cluster, rest = up(3, *NAMED), ["w1", "w2"]
    standby, folder = shrink_to_one_and_change_leaders(cluster), flag(cluster, "w0", "--dir")
    with contextlib.suppress(shutil.Error):  # The worker runs, and may rename a file meanwhile.
        shutil.copytree(folder, tmp_path / "old", ignore=shutil.ignore_patterns("*.sock"))
    add = [cluster.program, "members", standby, "add", *rest]
    wait_until(lambda: subprocess.call(add) == 0, "the rest are added back")
    cluster.await_added(*rest)
    cluster.epoch(1)
    for name in ("m1", *cluster.workers):
        cluster.kill(name)
    for name in ("m1", "w0"):
        shutil.rmtree(flag(cluster, name, "--dir"))
    shutil.copytree(tmp_path / "old", folder)
    for name in ("m1", "w0"):
        cluster.restart(name)
    [part] = slices_within(cluster, 1, ["w0"], 30)
    with bug_shows():
        assert part is None or list(part.members) == cluster.workers


def test_all_voters_elect_no_former_leader_if_those_that_saw_one_added_back_are_wiped(up):
    """The former leader sees a power cut in a job that has only shrunk, which has taken two disks."""
    cluster, grown = up(3, *NAMED), ["w0", "w2"]
    standby = shrink_to_one_and_change_leaders(cluster)
    cluster.kill("w1")
    add = [cluster.program, "members", standby, "add", "w2"]
    wait_until(lambda: subprocess.call(add) == 0, "one is added back")
    cluster.await_added("w2")
    cluster.epoch(1, grown)
    for name in ("m1", *grown):
        cluster.kill(name)
    for name in ("m1", *grown):
        shutil.rmtree(flag(cluster, name, "--dir"))
    for name in ("m1", *cluster.workers):
        cluster.restart(name)
    [part] = slices_within(cluster, 1, ["w0"], 30)
    assert part is None or list(part.members) == grown


def test_a_standby_with_the_record_of_a_longer_run_lures_no_worker(up, corpus):
    earlier = stopped_after_four_epochs(up(3))
    cluster = up(3, *NAMED)
    cluster.epoch(0)
    standby = describe_second_master(cluster)
    set_flag(cluster, "m1", "--dir", earlier.nodes["m0"]["dir"])
    cluster.restart("m1")
    wait_until(lambda: status_of(cluster, "m1"), "the standby listens")
    list_masters(cluster, flag(cluster, "m0", "--listen"), standby)
    assert_whole(cluster.epoch(1), corpus)
    assert "moving to another master" not in cluster.log.read_text()


def test_the_folder_of_a_launch_that_released_nothing_does_not_rewrite_the_job(up, corpus, tmp_path):
    argv = ["reshuffle", "run", "--corpus", tmp_path / "corpus", "--dir", tmp_path / "trial"]
    connect = "import reshuffle; reshuffle.connect().job()"
    argv += ["--transport", "relay", "--port", str(launch_port()), "--", sys.executable, "-c", connect]
    subprocess.run(argv, env=os.environ | {"XDG_CACHE_HOME": str(tmp_path)}, check=True, timeout=PATIENCE_S)
    cluster = up(3)
    cluster.epoch(0)
    set_flag(cluster, "w0", "--dir", tmp_path / "trial/run-0/worker")
    restart(cluster, "w0")

    def has_met_it():
        return "another run of this job" in cluster.log.read_text() or cluster.status()["epoch"] is None

    wait_until(has_met_it, "the master has met the folder")
    assert (cluster.status()["epoch"], cluster.status()["members"]) == (0, cluster.workers)


def test_a_new_job_does_not_take_its_members_from_a_leftover_folder(up, corpus):
    earlier = up(1)
    earlier.epoch(0)
    earlier.stop()
    cluster = up(3)
    for name in cluster.nodes:
        cluster.kill(name)
    for name in ("m0", *cluster.workers):
        shutil.rmtree(cluster.nodes[name]["dir"])
    shutil.move(earlier.nodes["w0"]["dir"], cluster.nodes["w0"]["dir"])
    for name in cluster.nodes:
        cluster.restart(name)
    assert_not_released(cluster, 0, cluster.workers)
    wait_until(lambda: "another run of this job" in cluster.log.read_text(), "the worker says why")
    restart(cluster, "w0", wiped=True)
    assert_whole(cluster.epoch(0), corpus)


def restart_with_only_the_folder_of_w0(cluster):
    """Returns once the master asks for an operator's word."""
    for name in cluster.nodes:
        cluster.kill(name)
    for name in ("m0", "w1", "w2"):
        shutil.rmtree(cluster.nodes[name]["dir"])
    for name in cluster.nodes:
        cluster.restart(name)
    wait_until(lambda: await_advice(cluster)[-2:] == ["keep", "--force"], "the master asks")


@pytest.mark.parametrize("job", ["new", "under way"])
def test_a_lone_folder_with_the_same_workers_gives_no_epoch_without_an_operators_word(up, corpus, job):
    cluster = up(3)
    cluster.epoch(5)
    restart_with_only_the_folder_of_w0(cluster)
    assert cluster.connect("w0").job() is None
    if job == "new":
        cluster.kill("w0")
        restart(cluster, "m0", wiped=True)
        shutil.rmtree(cluster.nodes["w0"]["dir"])
        cluster.restart("w0")
    else:
        subprocess.run(await_advice(cluster), check=True)
    known = wait_until(cluster.connect("w0").job, "w0 hears of the job")
    assert known.epoch == (None if job == "new" else 5)
    assert_whole(cluster.epoch(6), corpus)


@pytest.mark.parametrize("job", ["new", "under way"])
def test_a_lone_folder_of_a_job_that_has_shrunk_takes_an_operators_word(up, corpus, job):
    cluster = up(3)
    cluster.command("members", "remove", "w1", "w2")
    cluster.epoch(0, ["w0"])
    restart_with_only_the_folder_of_w0(cluster)
    with pytest.raises(reshuffle.Timeout):
        cluster.connect("w0").epoch(0, 1)
    if job == "new":
        restart(cluster, "w0", wiped=True)
    else:
        subprocess.run(await_advice(cluster), check=True)
    assert_whole(cluster.epoch(0, cluster.workers if job == "new" else ["w0"]), corpus)


def replace_frozen_workers(cluster, corpus, old, tmp_path):
    """Has epoch 1 released to new processes in empty folders, and returns what those are called here."""
    new = [f"new-{name}" for name in old]
    list_masters(cluster, flag(cluster, "m0", "--listen"), describe_second_master(cluster))
    cluster.restart("m1")
    cluster.epoch(0)
    for name in old:
        cluster.signal(name, signal.SIGSTOP)
    for name, copy in zip(old, new, strict=True):
        describe_copy(cluster, name, copy, name=name, dir=tmp_path / copy)
        cluster.nodes[copy]["socket"] = str(tmp_path / copy / "worker.sock")
        cluster.restart(copy)
    assert_whole(cluster.epoch(1, ["w0", *new]), corpus)
    return new


def assert_standby_is_not_elected(cluster, old):
    def hears_both():
        status = status_of(cluster, "m1")
        return [it["name"] for it in status.get("workers", []) if it["presence"] == "live"] == old

    wait_until(hears_both, "they follow the standby")
    assert_not_released(cluster, 1, old)
    assert not status_of(cluster, "m1")["leads"]


def test_replaced_workers_that_wake_are_no_majority_for_a_standby(up, corpus, tmp_path):
    cluster, old = up(3, *EVICTING, *NAMED), ["w1", "w2"]
    new = replace_frozen_workers(cluster, corpus, old, tmp_path)

    # To the rest, this is a cut. The standby has only its record to go by.
    for name in ("m0", "w0", *new):
        cluster.signal(name, signal.SIGSTOP)
    restart(cluster, "m1")
    for name in old:
        cluster.signal(name, signal.SIGCONT)
    assert_standby_is_not_elected(cluster, old)


def test_replaced_workers_that_were_turned_away_elect_no_standby_that_has_no_record(up, corpus, tmp_path):
    cluster, old = up(3, *EVICTING, *NAMED), ["w1", "w2"]
    new = replace_frozen_workers(cluster, corpus, old, tmp_path)
    cluster.kill("m1")
    for name in old:
        cluster.signal(name, signal.SIGCONT)

    def have_called():
        return [it["name"] for it in status_of(cluster, "m0").get("workers", []) if it["problem"]] == old

    wait_until(have_called, "the master turns them away")
    for name in ("m0", "r0", "s0", "w0", *new):
        cluster.signal(name, signal.SIGSTOP)
    shutil.rmtree(flag(cluster, "m1", "--dir"))
    cluster.restart("m1")
    assert_standby_is_not_elected(cluster, old)


def test_followers_find_the_master_that_their_one_address_has_come_to_lead_to(up, corpus):
    cluster = up(4)
    target = [flag(cluster, "m0", "--listen")]

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def forward(listener):
        with contextlib.suppress(OSError):
            while near := listener.accept()[0]:
                far = socket.create_connection(target[0].split(":"))
                for ends in (near, far), (far, near):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    with socket.create_server(("127.0.0.1", free_port())) as listener:
        threading.Thread(target=forward, args=[listener], daemon=True).start()
        list_masters(cluster, f"127.0.0.1:{listener.getsockname()[1]}")
        cluster.epoch(0)
        second = describe_second_master(cluster)
        cluster.restart("m1")
        wait_until(lambda: status_of(cluster, "m1"), "the replacement listens")
        target[0] = second
        for name in ("w2", "w3"):
            restart(cluster, name)
        assert_whole(cluster.epoch(1), corpus)


@pytest.mark.parametrize("fault", ["deleted", "unreadable"])
def test_a_master_outlives_the_loss_of_its_folder(up, corpus, fault):
    cluster = up(2)
    cluster.epoch(0)
    folder = Path(cluster.nodes["m0"]["dir"])
    if fault == "deleted":
        # The master may be saving, which would put a file back into a folder that is being emptied.
        shutil.rmtree(folder.rename(folder.with_name("deleted")), ignore_errors=True)
    else:
        # Neither file can be read or written while it is a folder.
        names = ["job.json", "job.json.next"]
        for name in names:
            (folder / name).rename(folder.with_name(name))
            (folder / name).mkdir()
        with pytest.raises(reshuffle.Timeout):
            in_parallel(lambda name: cluster.connect(name).epoch(1, 3), cluster.workers)
        for name in names:
            (folder / name).rmdir()
            folder.with_name(name).rename(folder / name)
    assert_whole(cluster.epoch(1), corpus)
    assert cluster.status()["leads"]


@pytest.mark.parametrize("job", ["under way", "new"])
def test_a_master_with_no_record_takes_over_while_a_file_is_changed_but_begins_no_job(
    up, corpus, tmp_path, job
):
    cluster = up(2)
    cluster.epoch(0)
    key = min(corpus)
    (tmp_path / "corpus" / key).write_bytes(b"changed")
    cluster.kill("m0")
    if job == "new":
        list_masters(cluster, flag(cluster, "m0", "--listen"), wiped=cluster.workers)
    shutil.rmtree(cluster.nodes["m0"]["dir"])
    cluster.restart("m0")
    wait_until(lambda: cluster.exit_status("m0") or status_of(cluster, "m0").get("leads"), "it decides")
    assert cluster.exit_status("m0") == (2 if job == "new" else None)
    assert job == "under way" or key in cluster.log.read_text()
    if job == "under way":
        (tmp_path / "corpus" / key).write_bytes(corpus[key])
        assert_whole(cluster.epoch(1), corpus)


def test_a_restarted_relay_leaves_an_idle_master_of_another_job_for_its_own(up, corpus):
    cluster = up(3, "--seed", 1, *NAMED)
    cluster.epoch(0)
    other = describe_second_master(cluster)
    set_flag(cluster, "m1", "--seed", 2)
    cluster.restart("m1")
    wait_until(lambda: status_of(cluster, "m1"), "the other job's master answers")
    set_flag(cluster, "r0", "--master", f"{other},{flag(cluster, 'm0', '--listen')}")
    restart(cluster, "r0")
    assert_whole(cluster.epoch(9), corpus)


def test_a_new_jobs_worker_waits_with_its_master_though_an_earlier_job_runs_and_misses_its_name(up, corpus):
    earlier, new = up(3, "--spare", 0, *NAMED), up(1, "--job", "new")
    addresses = [flag(cluster, "m0", "--listen") for cluster in (new, earlier)]
    earlier.epoch(0)
    for name in ("m0", "r0", "s0", "w0"):
        new.kill(name)
    for name in ("m0", "w0"):
        shutil.rmtree(new.nodes[name]["dir"])
    set_flag(earlier, "r0", "--master", ",".join(addresses))
    restart(earlier, "r0")
    earlier.epoch(7)
    earlier.kill("w0")
    set_flag(new, "w0", "--master", ",".join(addresses))
    new.restart("m0")
    new.restart("w0")

    def advice():
        return status_of(new, "m0").get("next", {}).get("blocked") or ""

    wait_until(lambda: "reshuffle init" in advice(), "status says what to do")
    with pytest.raises(TimeoutError):
        new.connect("w0").epoch(0, 12)
    assert earlier.worker_status("w0")["presence"] == "absent"


def snapshot_the_head(cluster, backup):
    for name in ("m0", "w0"):
        cluster.kill(name)
        shutil.copytree(cluster.nodes[name]["dir"], backup / name, ignore=shutil.ignore_patterns("*.sock"))
        cluster.restart(name)


def restore_the_head(cluster, backup):
    for name in ("m0", "w0"):
        shutil.rmtree(cluster.nodes[name]["dir"])
        shutil.move(backup / name, cluster.nodes[name]["dir"])
    for name in ("r0", "s0", "m0", "w0"):
        cluster.restart(name)
    wait_until(lambda: cluster.worker_status("w0").get("presence") == "live", "w0 has come")


def test_the_only_master_and_a_worker_that_are_back_on_old_disks_serve_nothing_until_the_rest_have_come(
    up, corpus, tmp_path
):
    cluster = up(4)
    cluster.epoch(1)
    snapshot_the_head(cluster, tmp_path)
    cluster.epoch(2)
    cluster.command("members", "remove", "w3")
    cluster.epoch(3, rest := ["w0", "w1", "w2"])
    for name in ("m0", "r0", "s0", *cluster.workers):
        cluster.kill(name)
    restore_the_head(cluster, tmp_path)
    with pytest.raises(TimeoutError):
        cluster.connect("w0").epoch(1, 6)
    assert cluster.connect("w0").job() is None
    for name in ("w1", "w2"):
        cluster.restart(name)
    assert_whole(cluster.epoch(1, rest), corpus)


def test_workers_that_were_removed_while_down_do_not_vouch_for_a_head_that_is_back_on_an_old_disk(
    up, tmp_path
):
    cluster = up(3)
    cluster.epoch(1)
    cluster.kill("w2")
    for name in ("m0", "w0"):  # with no restart, after which the removal would need --force
        cluster.signal(name, signal.SIGSTOP)
        shutil.copytree(cluster.nodes[name]["dir"], tmp_path / name, ignore=shutil.ignore_patterns("*.sock"))
        cluster.signal(name, signal.SIGCONT)
    cluster.command("members", "remove", "w2")
    cluster.epoch(3, ["w0", "w1"])
    for name in ("m0", "r0", "s0", "w0", "w1"):
        cluster.kill(name)
    cluster.restart("w2")
    restore_the_head(cluster, tmp_path)
    with bug_shows():
        assert not any(slices_within(cluster, 1, ["w0"], 20))


def test_a_worker_that_is_lost_before_any_epoch_is_asked_for_is_evicted(up):
    cluster = up(3, *EVICTING)
    wait_until(lambda: cluster.status()["leads"], "the job is founded")
    cluster.kill("w2")
    wait_until(lambda: cluster.status()["members"] == ["w0", "w1"], "w2 is evicted")
