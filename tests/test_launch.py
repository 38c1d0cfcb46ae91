"""A launch by `reshuffle run` is the operator's act: its machines are the membership, whatever was before."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

import record_elastic
import rendezvous
from cluster import PATIENCE_S, TORCHRUN, family, free_port, status_at, wait_until
from launches import assert_refused_by_all, finish, run_an_epoch, train, write_as_the_first_release
from training_record import assert_each_once

EXAMPLES = Path(__file__).parents[1] / "examples"


@pytest.fixture
def credentials(tmp_path):
    """Makes the folders `all`, and `worker` with only that part."""
    subprocess.run(["reshuffle", "credentials", tmp_path / "all"], check=True)
    shutil.copytree(tmp_path / "all/worker", tmp_path / "worker/worker")


def test_a_minority_goes_on_under_its_names_without_the_masters_machine(site, corpus):
    first = site.launch("abcde", "--transport", "relay")
    train(first, 0, corpus)
    assert train(first, 1, corpus) == ["w0", "w1", "w2", "w3", "w4"]
    for machine in first:
        machine.cut_power()

    # The epoch that was released for five is divided anew.
    second = site.launch("ec")
    assert train(second, 1, corpus) == ["w4", "w2"]
    train(second, 2, corpus)
    assert any(event["text"].startswith("a launch removed") for event in second[0].status()["events"])
    assert second[0].status()["spec"]["scheme"] == "ring", "the job keeps its scheme under peers"
    finish(second)

    # A new machine takes the name that is missing, and then the machine that had it comes back.
    third = site.launch("cf")
    assert train(third, 2, corpus) == ["w2", "w4"]
    finish(third)
    assert train(site.launch("aefc"), 3, corpus) == ["w0", "w1", "w4", "w2"]


def test_training_resumes_in_mid_epoch_on_the_machines_that_are_left(site, digits, tmp_path):
    """Three machines of one rank lose the master's, and the other two are launched with two ranks each."""
    record = tmp_path / "record"
    record.mkdir()

    def launch(hosts, ranks):
        # An epoch has 32 steps, so the stall is in epoch 1, two steps after a checkpoint.
        script = [
            record_elastic.__file__,
            record,
            '{"w0": 39}',
            digits,
            "--checkpoint",
            tmp_path / "model.pt",
        ]
        command = [*TORCHRUN, "--nproc-per-node", ranks, *script]
        command += ["--elastic", "--epochs", 3]
        return site.launch(hosts, "--corpus", digits / "train", command=command, MASTER_PORT=free_port())

    first = launch("abc", 1)
    wait_until((record / "w0-stalled").exists, "w0 is at its step")
    for machine in first:
        machine.cut_power()
    assert [machine.exit_code() for machine in launch("cb", 2)] == [0, 0]
    launches = record_elastic.steps_that_count(record)
    assert [list(map(len, ranks)) for ranks in launches] == [[37] * 3, [20 + 24] * 4]
    assert_each_once([steps for ranks in launches for steps in ranks], digits, 3, padding=[0, 3, 3])


def test_machines_of_two_runs_of_a_job_can_be_launched_together(site, corpus):
    for hosts, epochs in [("ab", 3), ("cd", 1)]:
        machines = site.launch(hosts)
        for epoch in range(epochs):
            assert train(machines, epoch, corpus) == ["w0", "w1"]
        finish(machines)
    machines = site.launch("abcd")
    assert train(machines, 1, corpus) == ["w2", "w3", "w0", "w1"]
    assert [figures["serial"] for figures in machines[0].status()["epochs"]] == [2]


def test_nothing_changes_until_all_the_machines_that_are_named_have_come(site, corpus):
    machines = site.launch("abc")
    train(machines, 0, corpus)
    finish(machines)
    flags = ["--launch-timeout", "3s", "--evict-after", "1s"]
    two = [site.start(host, *flags, NNODES=3, NODE_RANK=rank) for rank, host in enumerate("ab")]
    assert [machine.exit_code() for machine in two] == [2, 2]
    assert two[0].status()["members"] == ["w0", "w1", "w2"]


def test_a_machine_that_wakes_after_it_was_replaced_disturbs_nobody(site, corpus):
    *survivors, paused = first = site.launch("abc")
    train(first, 0, corpus)
    paused.signal_all(signal.SIGSTOP)
    for machine in survivors:
        machine.tell("exit 1")
    assert [machine.exit_code() for machine in survivors] == [1, 1]

    second = site.launch("abd")
    assert train(second, 1, corpus) == ["w0", "w1", "w2"]
    paused.signal_all(signal.SIGCONT)
    assert paused.exit_code() == 2
    assert re.search("another launch|a later launch", paused.log.read_text())
    train(second, 2, corpus)


def test_with_etcd_a_launch_on_new_machines_takes_the_job_from_one_that_still_runs(site, corpus, etcd):
    first = site.launch("abc", "--etcd", etcd.url, "--masters", "2")
    train(first, 0, corpus)
    site.new_port()
    second = site.launch("de", "--etcd", etcd.url, "--replace")
    train(second, 1, corpus)
    assert [machine.exit_code() for machine in first] == [2, 2, 2]
    assert "a later launch has taken the job over" in first[2].log.read_text()
    train(second, 2, corpus)
    assert [figures["epoch"] for figures in second[0].status()["epochs"]] == [0, 1, 2]


def held_signals(status):
    mask = int(status.read_text().split("SigBlk:")[1].split()[0], 16)
    return {number for number in signal.Signals if mask >> (number - 1) & 1}


def test_no_thread_that_a_start_over_ends_can_take_a_signal_with_it(site, corpus, etcd):
    train(machines := site.launch("ab", "--etcd", etcd.url), 0, corpus)
    for machine in machines:
        main, *children = family(machine.process.pid)
        for thread in Path(f"/proc/{main}/task").iterdir():
            # Some live only for one question.
            with contextlib.suppress(OSError):
                held = held_signals(thread / "status")
                has_ended = "Threads:\t0" in (thread / "status").read_text()
                assert thread.name == str(main) or has_ended or {signal.SIGTERM, signal.SIGUSR1} <= held
        # A process holds all signals for a moment as it starts a thread.
        statuses = [Path(f"/proc/{pid}/status") for pid in (main, *children)]
        wait_until(lambda all=statuses: not any(map(held_signals, all)), "no process holds a signal")


def test_with_etcd_a_trial_waits_for_the_job_and_does_not_stop_it(site, corpus, etcd):
    train(job := site.launch("ab", "--etcd", etcd.url), 0, corpus)
    site.new_port()
    trial = site.launch("c", "--etcd", etcd.url, "--launch-timeout", "10s", command=["true"])
    assert_refused_by_all(trial, "an earlier launch of this job to end")
    run_an_epoch(site, corpus, "d", "--etcd", etcd.url, "--etcd-job", "trial")
    [successor] = site.launch("e", "--etcd", etcd.url)
    successor.await_line("an earlier launch of this job to end")
    train(job, 1, corpus)
    finish(job)
    train([successor], 2, corpus)


def test_a_trial_does_not_slip_in_as_etcd_comes_back(site, corpus, etcd):
    train(job := site.launch("ab", "--etcd", etcd.url), 0, corpus)
    site.new_port()
    etcd.process.send_signal(signal.SIGSTOP)
    [trial] = site.launch("c", "--etcd", etcd.url)
    trial.await_line("waiting for etcd")
    master = job[0].nodes()["master"]
    master.send_signal(signal.SIGSTOP)
    etcd.process.send_signal(signal.SIGCONT)
    time.sleep(2)  # the trial looks several times
    trial.cut_power()
    master.send_signal(signal.SIGCONT)
    train(job, 1, corpus)
    assert "this machine is" not in trial.log.read_text()


def test_a_trial_does_not_stop_a_job_that_has_no_leader_just_then(site, corpus, etcd):
    train(job := site.launch("ab", "--etcd", etcd.url), 0, corpus)
    site.new_port()
    job[0].nodes()["master"].send_signal(signal.SIGSTOP)
    wait_until(lambda: not etcd.value("/leader"), "its lease has run out")
    [trial] = site.launch("c", "--etcd", etcd.url, "--launch-timeout", "20s", command=["true"])
    assert trial.exit_code() == 2


def test_a_machine_that_had_the_master_of_an_earlier_launch_gives_no_slice_of_that(site, corpus):
    for hosts in ("abc", "ca"):
        run_an_epoch(site, corpus, hosts)

    def ask(host):
        argv = ["reshuffle", "slice", site.folder / host, "--epoch", "0", "--worker", "w0"]
        return subprocess.run(argv, capture_output=True, text=True)

    assert "a later launch" in ask("a").stderr
    assert ask("c").returncode == 0


def test_status_on_a_machine_that_had_no_master_names_the_one_that_had(site, corpus):
    run_an_epoch(site, corpus, "ab")
    (address,) = json.loads(next((site.folder / "b").glob("*/launch.json")).read_text())["masters"]
    asked = subprocess.run(["reshuffle", "status", site.folder / "b"], capture_output=True, text=True)
    assert asked.returncode == 2
    assert f"its launch had them at {address};" in asked.stderr


def test_a_trial_on_a_copy_of_the_corpus_does_not_stop_the_job_that_its_machine_has_left(
    site, corpus, etcd, tmp_path
):
    *others, left = job = site.launch("abc", "--etcd", etcd.url)
    train(job, 0, corpus)
    left.cut_power()
    site.new_port()
    copy = shutil.copytree(tmp_path / "corpus", tmp_path / "copy")
    flags = ["--etcd", etcd.url, "--launch-timeout", "15s"]
    trial = site.launch("dc", *flags, command=["true"], RESHUFFLE_CORPUS=copy)
    assert [machine.exit_code() for machine in trial] == [2, 2]
    assert not any("this machine is" in machine.log.read_text() for machine in trial)
    assert [machine.process.poll() for machine in others] == [None, None]


@pytest.mark.parametrize("name", ["mine", "another"])
def test_with_etcd_a_launch_waits_for_an_earlier_one_that_has_other_credentials(
    site, corpus, etcd, tmp_path, name
):
    for folder in ("old", "new"):
        subprocess.run(["reshuffle", "credentials", tmp_path / folder], check=True)
    *others, left = job = site.launch("abc", "--etcd", etcd.url, "--etcd-job", "mine", "--credentials", "old")
    train(job, 0, corpus)
    left.cut_power()
    site.new_port()
    flags = ["--etcd", etcd.url, "--etcd-job", name, "--credentials", "new", "--launch-timeout", "10s"]
    assert_refused_by_all(site.launch("c", *flags, command=["true"]), "an earlier launch of this job to end")
    assert [machine.process.poll() for machine in others] == [None, None]


def test_with_etcd_a_leftover_that_has_lost_its_head_and_has_other_credentials_is_not_waited_for(
    site, corpus, etcd, tmp_path
):
    for folder in ("old", "new"):
        subprocess.run(["reshuffle", "credentials", tmp_path / folder], check=True)
    flags = ["--masters", 3, "--senders", 3, "--etcd", etcd.url, "--credentials"]
    train(first := site.launch("abc", *flags, "old"), 0, corpus)
    for machine in first[:2]:
        machine.cut_power()
    time.sleep(8)  # The leftover takes the lead in etcd.
    site.new_port()
    train(site.launch("ab", *flags, "new", "--launch-timeout", "30s"), 1, corpus)


def test_a_job_that_was_kept_without_its_head_outlives_a_trial_there_with_other_credentials(
    site, corpus, etcd, tmp_path
):
    for folder in ("old", "new"):
        subprocess.run(["reshuffle", "credentials", tmp_path / folder], check=True)
    flags = ["--etcd", etcd.url, "--credentials"]
    head, kept = job = site.launch("ab", "--masters", 2, "--senders", 2, *flags, "old")
    train(job, 0, corpus)
    head.cut_power()
    remove = ["reshuffle", "members", "b/run-0/master", "remove", "w0", "--force", "--credentials", "old"]
    wait_until(lambda: subprocess.run(remove, cwd=tmp_path).returncode == 0, "the standby removes it")
    train([kept], 1, corpus)
    site.new_port()
    trial = site.launch("a", *flags, "new", "--launch-timeout", "10s", command=["true"])
    assert_refused_by_all(trial, "an earlier launch of this job to end")
    train([kept], 2, corpus)


def test_the_next_experiment_takes_over_the_name_in_etcd_and_a_stranger_does_not(site, corpus, etcd):
    flags = ["--etcd", etcd.url, "--etcd-job", "mine"]
    for seed in (1, 2):
        run_an_epoch(site, corpus, "ab", *flags, "--seed", seed)
    [stranger] = site.launch("c", *flags, "--seed", 3)
    stranger.await_line("--etcd-job mine to be free")
    assert any("/epochs/" in key for key in etcd.list_keys())


@pytest.mark.parametrize("senders", [1, 2])
def test_new_machines_take_the_scheme_from_etcd_after_a_change_of_transport(site, corpus, etcd, senders):
    flags = ["--etcd", etcd.url, "--etcd-job", "mine", "--senders", senders]
    train(machines := site.launch("ab", *flags, "--transport", "relay"), 0, corpus)
    spec = machines[0].status()["spec"]
    finish(machines)
    train(machines := site.launch("cd", *flags, "--transport", "peers"), 1, corpus)
    assert machines[0].status()["spec"] == spec


def assert_the_next_experiment_runs(site, hosts, *flags):
    machines = site.launch(hosts, *flags, "--seed", 7, "--launch-timeout", "15s", command=["true"])
    assert [machine.exit_code() for machine in machines] == [0] * len(hosts)


def test_new_machines_resume_a_job_in_etcd_with_its_manifest_beside_a_stray(site, corpus, etcd, tmp_path):
    subprocess.run(["reshuffle", "index", "corpus", "--manifest", "manifest"], cwd=tmp_path, check=True)
    flags = ("--etcd", etcd.url, "--manifest", "manifest")
    train(machines := site.launch("a", *flags), 0, corpus)
    finish(machines)
    (tmp_path / "corpus/stray").write_bytes(b"stray")
    etcd.kill()
    [machine] = site.launch("b", *flags)
    machine.await_line("waiting for etcd")
    etcd.start()
    train([machine], 1, corpus)


def test_a_new_machine_waits_for_etcd_to_tell_that_a_corpus_was_put_back(site, corpus, etcd, tmp_path):
    flags = ("--etcd", etcd.url, "--etcd-job", "mine")
    train(machines := site.launch("a", *flags), 0, corpus)
    finish(machines)
    (stray := tmp_path / "corpus/stray").write_bytes(b"stray")
    cache = {"XDG_CACHE_HOME": str(tmp_path / "cache")}
    subprocess.run(["reshuffle", "index", tmp_path / "corpus"], env=os.environ | cache, check=True)
    stray.unlink()
    etcd.kill()
    [machine] = site.launch("b", *flags)
    machine.await_line("waiting for etcd")
    etcd.start()
    train([machine], 1, corpus)


def test_the_next_experiment_takes_over_the_name_of_a_launch_whose_head_was_stopped_first(site, corpus, etcd):
    flags = ["--etcd", etcd.url, "--etcd-job", "mine", "--masters", 2, "--senders", 2]
    train(job := site.launch("ab", *flags), 0, corpus)
    for machine in job:
        machine.process.terminate()
        machine.exit_code()
    assert_the_next_experiment_runs(site, "ab", *flags)


def test_the_next_experiment_takes_over_the_name_of_a_launch_whose_masters_were_killed(site, corpus, etcd):
    flags = ["--etcd", etcd.url, "--etcd-job", "mine", "--masters", 2, "--senders", 2]
    train(job := site.launch("abc", *flags), 0, corpus)
    for machine in job:
        machine.cut_power()
    [experiment] = site.launch("b", *flags, "--seed", 7, command=["true"])
    assert experiment.exit_code() == 0


@pytest.mark.parametrize("written_by", ["the first release", "a later launch"])
def test_the_next_experiment_takes_over_the_name_though_its_note_is_not_of_the_launch_in_etcd(
    site, corpus, etcd, tmp_path, written_by
):
    flags = ["--etcd", etcd.url, "--etcd-job", "mine"]
    run_an_epoch(site, corpus, "a", *flags)
    if written_by == "a later launch":
        run_an_epoch(site, corpus, "a")
    else:
        write_as_the_first_release(tmp_path / "a/run-0/launch.json")
    assert_the_next_experiment_runs(site, "a", *flags)


def test_the_next_experiment_leaves_the_record_of_a_launch_that_goes_on_without_its_machine(
    site, corpus, etcd
):
    flags = ["--etcd", etcd.url, "--etcd-job", "mine"]
    head, _, left = job = site.launch("abc", *flags)
    train(job, 0, corpus)
    left.cut_power()
    head.nodes()["master"].send_signal(signal.SIGSTOP)
    wait_until(lambda: not etcd.value("/leader"), "its lease has run out")
    site.new_port()
    experiment = site.launch("c", *flags, "--seed", 7, "--launch-timeout", "10s", command=["true"])
    assert_refused_by_all(experiment, "--etcd-job mine to be free")
    assert any("/epochs/" in key for key in etcd.list_keys())


def launch_without_the_last_head(site, corpus, tmp_path, part):
    """A job has had no credentials. Returns its new head, and its survivor, which has this part of them."""
    train(first := site.launch("ab"), 3, corpus)
    finish(first)
    places = ("c", "all"), ("b", part)
    return [
        site.start(host, "--credentials", tmp_path / keys, NNODES=2, NODE_RANK=rank)
        for rank, (host, keys) in enumerate(places)
    ]


@pytest.mark.usefixtures("credentials")
def test_a_trusted_survivor_vouches_for_a_record_from_before_the_credentials(site, corpus, tmp_path):
    machines = launch_without_the_last_head(site, corpus, tmp_path, "all")
    assert train(machines, 4, corpus) == ["w0", "w1"]
    finish(machines)


@pytest.mark.usefixtures("credentials")
def test_a_launch_believes_a_mere_workers_unsealed_record_only_at_an_operators_word(site, corpus, tmp_path):
    machines = launch_without_the_last_head(site, corpus, tmp_path, "worker")
    machines[0].await_line("keep --force")
    keep = ["reshuffle", "members", f"127.0.0.1:{site.port}", "keep", "--force"]
    subprocess.run([*keep, "--credentials", tmp_path / "all"], check=True)
    assert train(machines, 4, corpus) == ["w0", "w1"]
    finish(machines)


@pytest.mark.usefixtures("credentials")
def test_any_machine_with_the_credentials_is_the_master_and_with_none_all_say_so(site, corpus):
    def launch(**parts):
        machines = enumerate(parts.items())
        place = {"NNODES": len(parts)}
        return [
            site.start(host, "--credentials", it, NODE_RANK=rank, **place) for rank, (host, it) in machines
        ]

    machines = launch(a="worker", b="all", c="worker")
    train(machines, 0, corpus)
    assert ["master" in machine.nodes() for machine in machines] == [False, True, False]
    for role, pid in machines[1].nodes().items():
        argv = Path(f"/proc/{pid}/cmdline").read_text().rstrip("\0").split("\0")
        assert role == "keep-command" or argv[-1].endswith(f"/all/{role}")
    machines[1].cut_power()
    assert [machines[0].exit_code(), machines[2].exit_code()] == [2, 2]

    for machine in launch(a="worker", c="worker"):
        assert machine.exit_code() == 2
        assert "both the master's and the operator's credentials" in machine.log.read_text()


def test_elastic_torchrun_starts_short_of_machines_and_takes_in_one_that_comes_later(site, digits, tmp_path):
    torchrun = f"--nnodes 2:3 --max-restarts 3 --rdzv-backend c10d --rdzv-endpoint 127.0.0.1:{free_port()}"
    command = [
        *(*TORCHRUN, *torchrun.split(), "--rdzv-conf", f"last_call_timeout=1,{rendezvous.NO_EXPIRY}"),
        *(EXAMPLES / "train.py", digits, "--checkpoint", tmp_path / "model.pt", "--elastic"),
        *("--epochs", "1000", "--step-s", "0.02"),
    ]
    machines = []
    for hosts, members in [("ab", "w0 w1\n"), ("c", "w0 w1 w2\n")]:
        machines += [site.start(host, "--corpus", digits / "train", command=command) for host in hosts]
        wait_until(
            lambda: any(f" on {members}" in machine.log.read_text() for machine in machines),  # noqa: B023
            f"an epoch begins on {members}",
        )


@pytest.mark.slow
def test_elastic_torchrun_takes_in_a_machine_that_comes_after_the_job_was_suspended(site, digits, tmp_path):
    torchrun = (
        f"--nnodes 2:3 --max-restarts 3 --rdzv-backend c10d --rdzv-endpoint 127.0.0.1:{free_port()} "
        "--rdzv-conf last_call_timeout=1,keep_alive_interval=2"
    )
    command = [
        *(*TORCHRUN, *torchrun.split()),
        *(EXAMPLES / "train.py", digits, "--checkpoint", tmp_path / "model.pt", "--elastic"),
        *("--epochs", "1000", "--step-s", "0.02"),
    ]
    machines = [site.start(host, "--corpus", digits / "train", command=command) for host in "ab"]

    def has_said(text):
        return any(text in machine.log.read_text() for machine in machines)

    wait_until(lambda: has_said(" on w0 w1\n"), "an epoch begins")
    for machine in machines:
        machine.signal_all(signal.SIGSTOP)
    time.sleep(8)  # A heartbeat lasts for 6 s.
    for machine in machines:
        machine.signal_all(signal.SIGCONT)
    machines.append(site.start("c", "--corpus", digits / "train", command=command))
    machines[2].await_line("this machine is")
    give_up_at = time.monotonic() + 45
    while not has_said(" on w0 w1 w2\n"):
        assert time.monotonic() < give_up_at, "no epoch begins with the newcomer"
        time.sleep(0.2)


@pytest.mark.parametrize("is_evicted_first", [False, True])
def test_a_silent_machine_that_an_operator_has_removed_is_not_added_again(site, corpus, is_evicted_first):
    flags = ["--machines", "2:4", "--evict-after", "10s" if is_evicted_first else "10m"]
    machines = [site.start(host, *flags, "--machine-rank", rank) for rank, host in enumerate("abcd")]
    names = train(machines, 0, corpus)
    head, removed = machines[0], machines.pop()

    def presence(name):
        return next((it["presence"] for it in head.status()["workers"] if it["name"] == name), None)

    removed.signal_all(signal.SIGSTOP)
    wait_until(lambda: presence(names[3]) != "live", "it is missed")
    if is_evicted_first:
        wait_until(lambda: names[3] not in head.status()["members"], "it is evicted")
        train(machines, 1, corpus)
    subprocess.run(["reshuffle", "members", head.dir, "remove", names[3]], check=True)
    time.sleep(2)  # `run` looks every second
    removed.signal_all(signal.SIGCONT)
    wait_until(lambda: presence(names[3]) == "live", "it is back")
    time.sleep(3)
    assert head.status()["members"] == names[:3]


def test_a_newcomer_that_was_removed_is_not_added_again_by_a_standby_that_missed_it_all(site, corpus):
    def start(rank):
        flags = ["--machines", "3:4", "--machine-rank", rank, "--masters", 2]
        return site.start("abcd"[rank], *flags, PET_RDZV_CONF="last_call_timeout=1")

    machines = [start(rank) for rank in range(3)]
    names = train(machines, 0, corpus)
    masters = re.search(r"reshuffle status (\S+)`", machines[0].log.read_text())[1]

    def members():
        return status_at(masters)["members"]

    machines[1].process.send_signal(signal.SIGSTOP)
    newcomer = start(3)
    wait_until(lambda: len(members()) == 4, "the newcomer is a member")
    train([*machines, newcomer], 1, corpus)
    subprocess.run(["reshuffle", "members", masters, "remove", "w3"], check=True)
    machines[1].process.send_signal(signal.SIGCONT)
    time.sleep(4)  # `run` looks every second
    assert members() == names


def start_with_room_for_a_fourth(site, corpus, masters):
    """Returns three machines, a call that starts the fourth, and the masters' addresses."""

    def start(rank=3):
        flags = ["--machines", "3:4", "--machine-rank", rank, "--masters", masters]
        return site.start("abcd"[rank], *flags, PET_RDZV_CONF="last_call_timeout=1")

    train(machines := [start(rank) for rank in range(3)], 0, corpus)
    return machines, start, re.search(r"reshuffle status (\S+)`", machines[0].log.read_text())[1]


def members_at(masters):
    return status_at(masters)["members"]


def remove_a_newcomer_unseen_by_a_standby(site, corpus):
    """The `run` of each stays paused."""
    machines, start, masters = start_with_room_for_a_fourth(site, corpus, 2)
    machines[1].process.send_signal(signal.SIGSTOP)
    newcomer = start()
    wait_until(lambda: "worker" in newcomer.nodes(), "its worker runs")
    newcomer.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: "w3" in members_at(masters), "the newcomer is a member")
    # The first returns once the joining is confirmed.
    for verb in ("add", "remove"):
        subprocess.run(["reshuffle", "members", masters, verb, "w3"], check=True)
    return machines, newcomer, masters


def test_a_standby_does_not_add_a_newcomer_that_was_removed_before_its_command_began(site, corpus):
    machines, _, masters = remove_a_newcomer_unseen_by_a_standby(site, corpus)
    machines[1].process.send_signal(signal.SIGCONT)
    time.sleep(4)  # `run` looks every second
    assert "w3" not in members_at(masters)


def test_a_newcomer_that_was_removed_leaves_and_comes_again_only_once_it_is_added(site, corpus):
    machines, newcomer, masters = remove_a_newcomer_unseen_by_a_standby(site, corpus)
    for machine in (machines[1], newcomer):
        machine.process.send_signal(signal.SIGCONT)
    # Its command may have begun just before the pause.
    wait_until(lambda: newcomer.process.poll() == 2 or "keep-command" in newcomer.nodes(), "it has left")
    newcomer.cut_power()
    line = ["d", "--machines", "3:4", "--machine-rank", 3, "--masters", 2]
    rebooted = site.start(*line)
    wait_until(lambda: rebooted.process.poll() or "w3" in members_at(masters), "it is turned away or added")
    assert "w3" not in members_at(masters)
    assert_refused_by_all([rebooted], "an operator has removed this machine")
    subprocess.run(["reshuffle", "members", masters, "add", "w3"], check=True)
    again = site.start(*line)
    train([*machines, again], 1, corpus)


def test_a_newcomer_that_was_removed_stays_out_though_the_master_has_restarted(site, corpus):
    machines, _, masters = remove_a_newcomer_unseen_by_a_standby(site, corpus)
    for machine in machines[:2]:
        machine.nodes()["master"].send_signal(signal.SIGKILL)
    machines[1].process.send_signal(signal.SIGCONT)
    time.sleep(15)
    assert "w3" not in members_at(masters)


def test_a_machine_that_was_removed_while_it_hung_before_its_worker_had_called_stays_out(site, corpus):
    def start(rank):
        flags = ["--machines", "3:5", "--machine-rank", rank, "--evict-after", "10m"]
        return site.start("abcde"[rank], *flags, PET_RDZV_CONF="last_call_timeout=1")

    def presence():
        return next((it["presence"] for it in head.status()["workers"] if it["name"] == "w3"), None)

    train(machines := [start(rank) for rank in range(3)], 0, corpus)
    head, fourth = machines[0], start(3)
    wait_until(lambda: "keep-command" in fourth.nodes(), "the fourth has begun")
    fourth.cut_power()
    again, deadline = start(3), time.monotonic() + PATIENCE_S
    while "this machine is w3" not in again.log.read_text():
        assert time.monotonic() < deadline
        time.sleep(0.001)
    again.process.send_signal(signal.SIGSTOP)
    again.signal_all(signal.SIGSTOP)
    # Once a later one has been added, the head's `run` has seen that this one was joining.
    start(4)
    wait_until(lambda: "w4" in head.status()["members"], "the fifth is a member")
    subprocess.run(["reshuffle", "members", head.dir, "remove", "w3"], check=True)
    again.signal_all(signal.SIGCONT)
    wait_until(lambda: presence() == "live" or again.process.poll() is not None, "it is back")
    time.sleep(4)  # `run` looks every second
    assert "w3" not in head.status()["members"]


def test_a_newcomer_that_was_removed_before_its_joining_was_confirmed_stays_out(site, corpus):
    machines, start, masters = start_with_room_for_a_fourth(site, corpus, 1)
    workers = [machine.nodes()["worker"] for machine in machines[1:]]
    for worker in workers:
        worker.send_signal(signal.SIGSTOP)
    start()
    wait_until(lambda: "w3" in subprocess.getoutput(f"reshuffle status {masters} --json"), "it has called")
    time.sleep(3)  # `run` asks for it at its second look
    removal = subprocess.Popen(["reshuffle", "members", masters, "remove", "w3"])
    with contextlib.suppress(subprocess.TimeoutExpired):
        removal.wait(1)
    for worker in workers:
        worker.send_signal(signal.SIGCONT)
    is_confirmed = removal.wait() == 0
    time.sleep(4)  # `run` looks every second
    assert not (is_confirmed and "w3" in members_at(masters))


def test_one_launch_may_be_typed_in_two_of_slurms_jobs_that_have_many_tasks(site, corpus):
    def start(rank):
        step = {"SLURM_STEP_NODELIST": f"gpu{rank}", "SLURM_STEP_NUM_NODES": 1, "SLURM_STEP_NUM_TASKS": 8}
        flags = ["--machines", 2, "--machine-rank", rank, "--head", "127.0.0.1", "--launch-timeout", "15s"]
        return site.start("ab"[rank], *flags, command=["true"], SLURM_JOB_ID=rank + 1, SLURM_PROCID=0, **step)

    assert [machine.exit_code() for machine in [start(0), start(1)]] == [0, 0]


def test_a_replacement_that_once_ran_with_other_flags_does_not_change_the_shuffle(site, corpus):
    before = run_an_epoch(site, corpus, "abc")
    assert run_an_epoch(site, corpus, "d", "--transport", "relay")[1] != before[1]
    assert_refused_by_all(site.launch("ad", command=["true"]), "give the --scheme")
    assert run_an_epoch(site, corpus, "abd") == before


def test_a_replacement_that_holds_an_older_launch_takes_the_lost_machines_name(site, corpus):
    for hosts in ["abc", "ab"]:
        run_an_epoch(site, corpus, hosts)
    assert run_an_epoch(site, corpus, "ac")[0] == ["w0", "w1"]


@pytest.mark.parametrize(
    ("hosts", "names"), [("ad", ["w0", "w2"]), ("ab", ["w0", "w2"]), ("adc", ["w0", "w1", "w2"])]
)
def test_a_replacement_takes_a_name_of_those_that_trained_after_an_eviction(site, corpus, hosts, names):
    flags = ["--machines", "2:3", "--evict-after", "5s"]
    first = [site.start(host, *flags, "--machine-rank", rank) for rank, host in enumerate("abc")]
    train(first, 0, corpus)
    first.pop(1).cut_power()
    wait_until(lambda: len(first[0].status()["members"]) == 2, "it is evicted")
    train(first, 1, corpus)
    finish(first)
    assert run_an_epoch(site, corpus, hosts)[0] == names


def test_a_launch_that_read_no_epoch_does_not_change_whom_a_replacement_stands_for(site, corpus):
    for hosts in ["abc", "ac"]:
        run_an_epoch(site, corpus, hosts)
    assert [machine.exit_code() for machine in site.launch("acd", command=["true"])] == [0] * 3
    assert run_an_epoch(site, corpus, "ae")[0] == ["w0", "w2"]


@pytest.mark.parametrize("hosts", ["de", "be"], ids=["all new", "with a spare"])
def test_with_etcd_new_machines_take_the_names_of_a_job_that_has_shrunk(site, corpus, etcd, hosts):
    for earlier in ["abc", "ac"]:
        run_an_epoch(site, corpus, earlier, "--etcd", etcd.url)
    assert run_an_epoch(site, corpus, hosts, "--etcd", etcd.url)[0] == ["w0", "w2"]


def test_with_no_etcd_new_machines_are_given_the_names_of_a_job_that_has_shrunk(site, corpus):
    for earlier in ["abc", "ac"]:
        run_an_epoch(site, corpus, earlier)
    assert run_an_epoch(site, corpus, "de", "--members", "w2,w0")[0] == ["w0", "w2"]
    assert run_an_epoch(site, corpus, "ef")[0] == ["w2", "w0"]


def test_a_tie_between_two_memberships_is_refused(site, corpus):
    for hosts in ["abcd", "ab", "cd"]:
        run_an_epoch(site, corpus, hosts)
    assert_refused_by_all(site.launch("ac", command=["true"]), "remember different launches")


def test_a_job_that_has_moved_through_a_pool_resumes_its_last_launch(site, corpus):
    flags = ("--job", "mine")
    for hosts in ["abcd", "cd", "ab"]:
        run_an_epoch(site, corpus, hosts, *flags)
    assert run_an_epoch(site, corpus, "da", *flags)[0] == ["w1", "w0"]


def test_a_later_launch_that_began_again_settles_no_tie(site, corpus):
    for hosts, epoch in [("abcd", 0), ("cd", 1), ("ab", 0)]:
        train(machines := site.launch(hosts, "--job", "mine"), epoch, corpus)
        finish(machines)
    assert_refused_by_all(site.launch("da", "--job", "mine", command=["true"]), "remember different launches")


def test_machines_that_remember_the_same_names_from_different_launches_are_no_tie(site, corpus):
    for hosts in ["abc", "dbc", "defc"]:
        run_an_epoch(site, corpus, hosts)
    assert run_an_epoch(site, corpus, "efc")[0] == ["w1", "w3", "w2"]
    assert run_an_epoch(site, corpus, "abf")[0] == ["w2", "w1", "w3"]


def test_the_same_names_from_launches_that_none_has_followed_outvote_other_names(site, corpus):
    for hosts in ["abc", "def", "ghij", "hij"]:
        run_an_epoch(site, corpus, hosts)
    assert run_an_epoch(site, corpus, "aej")[0] == ["w0", "w1", "w2"]


def test_a_machine_that_was_tested_alone_meanwhile_takes_its_place_back(site, corpus):
    *others, tested = machines = site.launch("abc")
    train(machines, 0, corpus)
    tested.cut_power()
    # A trial with no name of its own would wait for a master that answers.
    (master := others[0].nodes()["master"]).send_signal(signal.SIGSTOP)
    run_an_epoch(site, corpus, "c")
    master.send_signal(signal.SIGCONT)
    again = site.start("c", "--launch-timeout", "60s", NNODES=3, NODE_RANK=2)
    assert train([*others, again], 1, corpus) == ["w0", "w1", "w2"]


def test_a_launch_waits_for_an_earlier_one_in_which_another_machine_may_take_its_place(site, corpus):
    train(machines := site.launch("abc"), 0, corpus)
    machines[2].cut_power()
    port = site.port
    site.new_port()
    later = site.launch("ec")
    later[1].await_line("an earlier launch of this job to end")
    site.port = port
    train(first := [*machines[:2], site.start("d", NNODES=3, NODE_RANK=2)], 1, corpus)
    assert not any("this machine is" in machine.log.read_text() for machine in later)
    finish(first)
    train(later, 2, corpus)


@pytest.mark.parametrize("hosts", ["c", "ec"], ids=["alone", "with a spare"])
@pytest.mark.parametrize("end", ["has ended", "was killed"])
def test_a_trial_on_a_pulled_machine_does_not_keep_its_replacement_out(site, corpus, hosts, end):
    *others, pulled = machines = site.launch("abc", "--job", "main")
    train(machines, 0, corpus)
    pulled.cut_power()
    port = site.port
    site.new_port()
    train(trial := site.launch(hosts, "--job", "trial"), 0, corpus)
    if end == "has ended":
        finish(trial)
    for machine in trial:
        machine.cut_power()
    site.port = port
    replacement = site.start("d", "--job", "main", NNODES=3, NODE_RANK=2)
    assert train([*others, replacement], 1, corpus) == ["w0", "w1", "w2"]


@pytest.mark.parametrize("launch_id", [2**59, 2**63 - 2, 2**64 - 1])
def test_one_machines_wild_id_does_not_keep_later_launches_from_taking_effect(site, corpus, launch_id):
    run_an_epoch(site, corpus, "ab")
    note = site.folder / "b/run-0/launch.json"
    note.write_text(json.dumps(json.loads(note.read_text()) | {"id": launch_id}))
    run_an_epoch(site, corpus, "ab")
    assert json.loads(note.read_text())["id"] < 2**50
    run_an_epoch(site, corpus, "a")


def test_an_earlier_launch_that_could_go_on_is_waited_for_and_stopped_only_on_the_users_word(site, corpus):
    first = [site.start(host, "--machines", "2:3", "--machine-rank", rank) for rank, host in enumerate("abc")]
    train(first, 0, corpus)
    first.pop().cut_power()
    site.new_port()
    for machine in (trial := site.launch("cd", "--launch-timeout", "10s", command=["true"])):
        assert machine.exit_code() == 2
    assert "an earlier launch of this job to end" in trial[0].log.read_text()
    assert [machine.process.poll() for machine in first] == [None, None]

    train(site.launch("cd", "--replace"), 1, corpus)
    assert_refused_by_all(first, "a later launch of this job has replaced this one")


@pytest.mark.parametrize("moved", ["ab", "bc"], ids=["with its head", "without"])
def test_a_minority_of_an_earlier_launch_is_waited_for_only_while_its_master_answers(site, corpus, moved):
    first = dict(zip("abc", site.launch("abc", "--masters", 3, "--senders", 3), strict=True))
    train(list(first.values()), 0, corpus)
    for host in moved:
        first.pop(host).cut_power()
    site.new_port()
    for machine in (later := site.launch(moved)):
        machine.await_line("stop it there")
    [left] = first.values()
    left.signal_all(signal.SIGSTOP)
    train(later, 1, corpus)
    left.signal_all(signal.SIGCONT)
    left.tell(1)
    train(later, 2, corpus)
    assert left.status()["epoch"] == 0


@pytest.mark.parametrize("hosts", ["site", "network"])
def test_an_earlier_launch_whose_masters_are_paused_is_waited_for_if_most_machines_are_still_in_it(
    request, corpus, hosts
):
    hosts = request.getfixturevalue(hosts)
    *left, moved = first = hosts.launch("abc", "--masters", 2, "--senders", 2)
    train(first, 0, corpus)
    for machine in left:
        machine.nodes()["master"].send_signal(signal.SIGSTOP)
    moved.cut_power()
    request.getfixturevalue("site").new_port()
    assert_refused_by_all(hosts.launch("c", "--launch-timeout", "20s", command=["true"]), "which is silent")


def test_a_master_that_may_be_restarting_does_not_pass_for_a_lost_head(site, corpus):
    first = [site.start(host, "--machines", "2:3", "--machine-rank", rank) for rank, host in enumerate("abc")]
    train(first, 0, corpus)
    first[0].process.send_signal(signal.SIGSTOP)
    first[0].nodes()["master"].send_signal(signal.SIGKILL)
    first[2].cut_power()
    site.new_port()
    began = time.monotonic()
    site.launch("cd")[0].await_line("this machine is")
    assert time.monotonic() - began > 5, "`run` may take 5 s to start a master again"


def test_an_earlier_launch_of_a_fixed_size_ends_without_a_machine_even_behind_a_cut(network, corpus):
    *left, moved = first = network.launch("abc", "--evict-after", "5s")
    train(first, 0, corpus)
    network.sh("c", "ip route add blackhole 10.9.0.1")
    moved.cut_power()
    for machine in left:
        machine.tell(1)
    train(network.launch("cd"), 1, corpus)
    assert_refused_by_all(left, "the machine of w2 is lost")
    assert left[0].status()["epoch"] == 0


@pytest.mark.parametrize(
    ("ours", "theirs"),
    [
        ({"MASTER_PORT": 29500}, {"MASTER_PORT": 29400}),
        ({"MASTER_PORT": 20001}, {"MASTER_PORT": 29001}),
        ({"MASTER_PORT": 29501, "RESHUFFLE_PORT": 7600}, {"MASTER_PORT": 29502, "RESHUFFLE_PORT": 7600}),
        ({"PET_RDZV_BACKEND": "c10d", "PET_RDZV_ID": 1}, {"PET_RDZV_BACKEND": "c10d", "PET_RDZV_ID": 2}),
    ],
)
def test_jobs_that_meet_at_one_port_do_not_mix_their_machines(network, corpus, ours, theirs):
    def start(host, rank, job):
        return network.start(host, NNODES=2, NODE_RANK=rank, MASTER_ADDR="a", **{"RESHUFFLE_PORT": ""} | job)

    head, stranger = start("a", 0, ours), start("c", 1, theirs)
    wait_until(lambda: re.search("settings|this machine is", stranger.log.read_text()), "it has an answer")
    assert "a head with this machine's settings" in stranger.log.read_text()
    train([head, start("b", 1, ours)], 0, corpus)


def cut_off(network, hosts, others, verb="add"):
    for host in hosts:
        network.sh(host, "; ".join(f"ip route {verb} blackhole {network.address(it)}" for it in others))


def evicting_launch(network, corpus, hosts, kind, evict_after="5s"):
    flags = ["--evict-after", evict_after]
    if kind == "elastic":
        machines = [network.start(it, "--machines", f"2:{len(hosts)}", "--head", "a", *flags) for it in hosts]
    else:
        machines = network.launch(hosts, "--masters", 2, "--senders", 2, *flags)
    train(machines, 0, corpus)
    return dict(zip(hosts, machines, strict=True))


@pytest.mark.parametrize(("kind", "moved"), [("elastic", "c"), ("fixed", "c"), ("fixed", "a")])
def test_no_launch_begins_while_an_earlier_one_may_go_on_behind_a_cut(network, corpus, kind, moved):
    left = evicting_launch(network, corpus, "abc", kind)
    left.pop(moved).cut_power()
    cut_off(network, moved + "d", left)
    later = network.launch(moved + "d", "--launch-timeout", "15s", command=["true"])
    assert_refused_by_all(later[:1], "may go on behind a cut")
    assert later[1].exit_code() == 2
    train(list(left.values()), 1, corpus)


def test_a_launch_goes_on_once_the_earlier_one_that_it_waits_for_is_switched_off(network, corpus):
    left = evicting_launch(network, corpus, "abc", "elastic", evict_after="10m")
    for host in "bc":
        left[host].cut_power()
    later = network.launch("bc", "--launch-timeout", "30s", command=["true"])
    for machine in later:
        machine.await_line("stop it there")
    network.lose(left["a"])
    assert [machine.exit_code() for machine in later] == [0, 0]


def test_a_launch_that_was_replaced_behind_a_cut_ends_once_that_heals(network, corpus):
    left = evicting_launch(network, corpus, "abc", "elastic")
    left.pop("c").cut_power()
    cut_off(network, "c", left)
    train(later := network.launch("cd", "--replace"), 1, corpus)
    cut_off(network, "c", left, "del")
    assert_refused_by_all(left.values(), "a later launch of this job has replaced this one")
    train(later, 2, corpus)


def test_machines_that_were_evicted_one_by_one_do_not_count_as_half(network, corpus):
    left = evicting_launch(network, corpus, "abcd", "elastic")
    for epoch, host in enumerate("dc", 1):
        left.pop(host).cut_power()
        wait_until(lambda: len(left["a"].status()["members"]) == len(left), "it is evicted")
        train(list(left.values()), epoch, corpus)
    cut_off(network, "cd", left)
    later = network.launch("cd", "--launch-timeout", "15s", command=["true"])
    assert_refused_by_all(later, "an earlier launch of this job to end")


def test_a_replacement_that_never_had_the_vote_does_not_count_as_half(network, corpus):
    left = evicting_launch(network, corpus, "abc", "fixed")
    cut_off(network, "ad", "bc")
    cut_off(network, "bc", "ad")
    head, flags = left.pop("a"), ["--masters", 2, "--senders", 2, "--evict-after", "5s"]
    replacement = network.start("d", *flags, NNODES=3, NODE_RANK=2, MASTER_ADDR="a")
    replacement.await_line("this machine is w2")
    for machine in head, replacement:
        machine.cut_power()
    later = network.launch("ad", "--launch-timeout", "15s", command=["true"])
    assert_refused_by_all(later, "an earlier launch of this job to end")
    train(list(left.values()), 1, corpus)


@pytest.mark.parametrize("moved", ["the replaced", "its replacement"])
def test_of_two_machines_that_had_one_name_the_later_counts_as_half(network, corpus, moved):
    first = evicting_launch(network, corpus, "abc", "fixed", evict_after="10m")
    first["c"].cut_power()
    flags = ["--masters", 2, "--senders", 2, "--evict-after", "10m"]
    first["d"] = network.start("d", *flags, NNODES=3, NODE_RANK=2, MASTER_ADDR="a")
    train([first[host] for host in "abd"], 1, corpus)
    hosts = "ac" if moved == "the replaced" else "ad"
    for host in hosts:
        first[host].cut_power()
    cut_off(network, hosts, "b")
    if moved == "the replaced":
        later = network.launch(hosts, "--launch-timeout", "15s", command=["true"])
        assert_refused_by_all(later, "an earlier launch of this job to end")
    else:
        train(network.launch(hosts), 2, corpus)


@pytest.mark.parametrize("proof", ["half are here", "it had ended", "its master is gone", "it was followed"])
def test_an_earlier_launch_that_can_be_ruled_out_is_not_waited_for(network, corpus, proof):
    first = evicting_launch(network, corpus, "abcd", "elastic")
    if proof == "it had ended":
        finish(first.values())
    for machine in first.values():
        machine.cut_power()
    if proof != "its master is gone":
        cut_off(network, "bcd", "a")
    if proof == "it was followed":
        train(second := network.launch("bc"), 1, corpus)
        finish(second)
    hosts = {"half are here": "cd", "it was followed": "cd"}.get(proof, "de")
    train(network.launch(hosts), 1, corpus)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL], ids=["with notice", "killed"])
def test_a_launch_that_was_seen_to_lose_its_only_master_is_not_waited_for(network, corpus, number):
    *preempted, survivor = evicting_launch(network, corpus, "abc", "elastic").values()
    for machine in preempted:
        machine.process.send_signal(number)
    assert_refused_by_all([survivor], "the master's machine has left")
    for machine in preempted:
        network.lose(machine)
    train(network.launch("cd", "--launch-timeout", "20s"), 1, corpus)


@pytest.mark.parametrize("form", ["new machines", "--replace"])
def test_with_no_etcd_a_launch_that_cannot_reach_an_earlier_one_is_not_disturbed_by_it(network, corpus, form):
    """Both go on, as docs/promises.md says, and each has a whole epoch."""
    left = evicting_launch(network, corpus, "abc", "elastic")
    left.pop("c").cut_power()
    cut_off(network, "c", left)
    later = network.launch("de") if form == "new machines" else network.launch("cd", "--replace")
    for machines, epoch in [(later, 1), (list(left.values()), 1), (later, 2)]:
        train(machines, epoch, corpus)


def test_slice_finds_the_only_master_of_a_job_that_once_had_two(site, corpus):
    flags = ["--job", "j", "--readers", 4]
    run_an_epoch(site, corpus, "ab", *flags, "--masters", 2)
    site.new_port()
    [only] = job = site.launch("a", *flags)
    train(job, 0, corpus)
    line = ["reshuffle", "slice", only.dir / "j", "--epoch", "0", "--worker", "w0"]
    assert sorted(map(json.loads, subprocess.check_output(line).splitlines())) == sorted(corpus)
