"""Known issues that lose data or answer wrongly. The README tells of each."""

import json
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from itertools import islice
from urllib.parse import urlsplit

import pytest
import torch
from torch.utils.data import DataLoader

import reshuffle
from cluster import Cluster, Pid, describe_copy, set_flag, wait_until, write_corpus
from framework_runs import Linear, numbers_in
from launches import train
from loop_judge import Places
from open_bugs import bug_shows
from reshuffle.torch import EpochLoader
from stored_state import EPOCH, WORKERS, unpack
from test_accelerate import prepared
from test_epoch_loader import BY_A_BARS_TOTAL, MID_EPOCH, end_of_resumed, resumed_after
from test_launch import cut_off, evicting_launch
from test_launch_fence import Line, await_saves, saver
from test_read_checks import ONE_EPOCH
from test_two_masters import (
    EVICTING,
    restart,
    slices_within,
)

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("folder")]


def assert_none_trains(machines, epoch):
    for machine in machines:
        machine.tell(epoch)
    head, deadline = machines[0], time.monotonic() + 60
    while head.process.poll() is None and time.monotonic() < deadline:
        with bug_shows():
            assert head.status()["epoch"] < epoch, "both sides of the cut have released the epoch"
        time.sleep(0.2)


def test_replace_during_a_partition_does_not_split_the_job(network, corpus):
    left = evicting_launch(network, corpus, "abc", "elastic")
    left.pop("c").cut_power()
    cut_off(network, "c", left)
    train(network.launch("cd", "--replace"), 1, corpus)
    assert_none_trains(list(left.values()), 1)


def test_force_during_a_partition_does_not_split_the_job(network, corpus):
    left = evicting_launch(network, corpus, "abc", "fixed")
    alone = left.pop("b")
    cut_off(network, "b", left)
    remove = ["members", "b/run-0/master", "remove", "w0", "w2", "--force", "--credentials", "credentials"]
    argv = [*network.prefix("b"), "reshuffle", *remove]
    wait_until(lambda: subprocess.run(argv).returncode == 0, "the standby removes them")
    train([alone], 1, corpus)
    assert_none_trains(list(left.values()), 1)


def test_replaced_workers_release_no_epoch_again_with_a_master_that_has_lost_its_record(up, tmp_path):
    job, old, new = up(3), ["w1", "w2"], ["new1", "new2"]
    job.epoch(1)
    for name, copy in zip(old, new, strict=True):
        job.signal(name, signal.SIGSTOP)
        describe_copy(job, name, copy, name=name, dir=tmp_path / copy)
        job.nodes[copy]["socket"] = tmp_path / copy / "worker.sock"
    for copy in new:
        job.restart(copy)
    first = job.epoch(2, ["w0", *new])["w0"].members

    for name in ("m0", "w0", *new):
        job.signal(name, signal.SIGSTOP)
    for name in ("r0", "s0"):
        restart(job, name)
    set_flag(job, "m0", *EVICTING)
    job.wipe("m0")
    for name in old:
        job.signal(name, signal.SIGCONT)
    with bug_shows():
        assert [it.members for it in slices_within(job, 2, old, 90) if it and it.members != first] == []


@pytest.mark.usefixtures("corpus")
def test_with_etcd_an_earlier_launch_never_saves_after_its_successor(site, etcd, tmp_path, request):
    """Its machine is frozen whole, and the command wakes before `run` does."""
    line = Line(("127.0.0.1", 0), ("127.0.0.1", urlsplit(etcd.url).port))
    request.addfinalizer(line.close)
    _, other = site.launch("ab", "--job", "j", "--etcd", line.address, command=saver("old"))
    await_saves(tmp_path, "old", 20)
    line.is_cut = True
    ours = {Pid(other.process.pid), *other.nodes().values()}
    commands = [it for it in other.signal_all(signal.SIGSTOP) if it not in ours]
    site.new_port()
    site.launch("cd", "--job", "j", "--etcd", etcd.url, command=saver("new"))
    await_saves(tmp_path, "new", 1)
    for woken in (commands, ours):  # A machine may wake them in this order.
        for pid in woken:
            with suppress(ProcessLookupError):
                pid.send_signal(signal.SIGCONT)
        await_saves(tmp_path, "new", 40)
    with bug_shows():
        assert (tmp_path / "saves").read_text().count("new\nold") == 0


def test_a_resume_misses_no_sample_that_a_commit_passed_over(open_dataset, order):
    """A shuffle buffer of the program's own still holds two batches."""
    loader, resumed = (EpochLoader(DataLoader(open_dataset(), 8)) for _ in range(2))
    with suppress(reshuffle.PositionUnknown, reshuffle.EpochRepeated):
        *_held, (batch, mark) = islice(loader.marked(), 3)
        loader.commit(mark)
        resumed.load_state_dict(loader.state_dict())
        resumed.set_epoch(resumed.next_epoch)
        rest = [it for _ in range(resumed.next_epoch, 2) for it in numbers_in(resumed)]
        with bug_shows():
            assert len(numbers_in([batch]) + rest) == len(order)


def test_a_resume_holds_though_the_loops_count_of_epochs_is_one_behind(open_dataset, order):
    loader, resumed = (EpochLoader(DataLoader(open_dataset(), 8)) for _ in range(2))
    for number, _ in enumerate(loader, 1):
        loader.commit(number)
        saved_epoch, state = 0, loader.state_dict()
    resumed.load_state_dict(state)
    with pytest.raises(reshuffle.PositionUnknown, match="set_epoch"):
        numbers_in(resumed)
    trained = []
    for epoch in range(saved_epoch, 2):
        resumed.set_epoch(epoch)
        trained += numbers_in(resumed)
    assert trained == order[101:]


def test_a_resume_misses_nothing_behind_a_prefetcher_that_swallows_errors(open_dataset, order):
    def prefetched(batches):
        with suppress(Exception):
            yield from list(batches)

    loader, resumed = (EpochLoader(DataLoader(open_dataset(), 8)) for _ in range(2))
    trained = numbers_in(islice(prefetched(loader), 11))
    loader.commit(11, ahead=True)
    resumed.load_state_dict(loader.state_dict())
    assert numbers_in(prefetched(resumed)) == []
    with pytest.raises(reshuffle.PositionUnknown, match="set_epoch"):
        resumed.end_epoch()
    for epoch in range(resumed.next_epoch, 2):
        resumed.set_epoch(epoch)
        trained += numbers_in(prefetched(resumed))
        resumed.end_epoch()
    assert trained == order


def test_accelerate_resumes_a_first_batch_that_had_one_of_its_two_steps(open_dataset, order, tmp_path):
    (saver, loader), model = prepared(open_dataset()), Linear()
    optimizer = saver.prepare(torch.optim.SGD(model.parameters()))
    for batch in islice(loader, 1):
        saver.backward(model(batch["x"][:4])["loss"])
        optimizer.step()
        saver.save_state(tmp_path / "saved")
    resumer, resumed = prepared(open_dataset())
    with suppress(reshuffle.PositionUnknown):
        resumer.load_state(tmp_path / "saved")
        resumed.set_epoch(0)
        with bug_shows():
            assert set(order[:101]) - {*model.trained_on, *numbers_in(resumed)} == set()


def test_damage_that_leaves_a_sound_record_of_0_1_0_is_not_believed(tmp_path):
    unpack("0.1.0", tmp_path)
    record = json.loads((ledger := tmp_path / "up/masters/m0/job.json").read_text())
    record["state"]["release"]["epoch"] ^= 1
    ledger.write_text(json.dumps(record))
    shutil.rmtree(tmp_path / "up/workers")
    with Cluster(tmp_path / "corpus", tmp_path / "up", WORKERS, "--seed", 7) as job, bug_shows():
        assert job.status()["epoch"] in (None, EPOCH)


AT_EXIT = "this process will exit with status 1"


def test_a_shuffled_division_in_a_jobs_only_epoch_shows_before_the_exit(up, folder):
    write_corpus(folder, 2000, 16)
    (job := up(2, corpus=folder)).epoch(0)
    argv = [sys.executable, "-c", ONE_EPOCH + "train()", job.socket("w0"), "2"]
    with bug_shows():
        assert AT_EXIT not in subprocess.run(argv, capture_output=True, text=True).stderr


def test_batches_that_a_state_of_0_2_0_owes_after_the_last_epoch_show_before_the_exit(up):
    socket = up(1).socket("w0")
    dataset = json.dumps({"job": Places(socket)._await_job().id, "loop_epoch": 1} | MID_EPOCH)
    state = {"epoch": 0, "is_over": False, "dataset": dataset, "turn": 0, "layout": ""}
    status, log = end_of_resumed(socket, state, "for _ in range(loader.next_epoch, 1): list(loader)")
    assert status == 1
    assert "StateMismatch: this checkpoint does not say whether the loop has an epoch 1" in log
    assert AT_EXIT not in log


def test_a_last_step_that_waits_for_a_progress_bars_total_shows_before_the_exit(up):
    socket = up(1).socket("w0")
    _, log = end_of_resumed(socket, resumed_after(socket, 8, every=4).state_dict(), BY_A_BARS_TOTAL)
    with bug_shows():
        assert AT_EXIT not in log
