"""When an epoch is released, and under which membership. test_client.py has the rules for local ranks."""

import contextlib
import gc
import json
import os
import pickle
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import reshuffle
from cluster import PATIENCE_S, Cluster, Process, assert_whole, in_parallel, is_running, wait_until
from open_bugs import bug_shows


def assert_waits(cluster, worker, epoch, **options):
    """The request stands afterwards."""
    with pytest.raises(reshuffle.Timeout):
        cluster.connect(worker).epoch(epoch, 0.3, **options)


def test_the_barrier_waits_for_the_last_member_to_ask(up, corpus):
    cluster = up(3, "--disk", "1MB")
    old = cluster.epoch(0)
    wait_until(lambda: all(worker["ready"] for worker in cluster.status()["workers"]), "all is fetched")
    assert_waits(cluster, "w0", 1)
    assert_waits(cluster, "w1", 1)
    assert cluster.status()["epoch"] == 0
    with pytest.raises(reshuffle.SliceExpired):
        old["w0"][0]
    assert list(old["w2"]) == [corpus[key] for key in old["w2"].keys]
    assert_whole(cluster.epoch(1), corpus)


def test_asking_again_needs_nobody_else_and_keeps_the_membership(up):
    cluster = up(3)
    parts = cluster.epoch(4)
    cluster.command("members", "remove", "w2")
    for node in ("m0", "w1", "w2", "s0", "r0"):
        cluster.signal(node, signal.SIGSTOP)
    again = cluster.connect("w0").epoch(4, PATIENCE_S)
    assert (again.members, again.keys) == (["w0", "w1", "w2"], parts["w0"].keys)
    assert list(again) == list(parts["w0"])


def test_a_trainer_that_asked_for_the_next_epoch_can_go_back_to_the_current(up, corpus):
    cluster = up(6)
    parts = cluster.epoch(0)
    assert_waits(cluster, "w0", 1)
    wait_until(lambda: cluster.worker_status("w0")["asking"] == 1, "the master knows")
    parts["w0"] = cluster.connect("w0").epoch(0, PATIENCE_S)
    assert_whole(parts, corpus)


def test_a_paused_worker_hears_that_a_request_was_taken_back_by_a_trainer_that_has_gone_too(up):
    cluster = up(2)
    cluster.epoch(0)
    assert_waits(cluster, "w0", 1)
    wait_until(lambda: cluster.worker_status("w0")["asking"] == 1, "the master knows")
    trainer = cluster.connect("w0")
    cluster.signal("w0", signal.SIGSTOP)
    for epoch in (1, 0):
        with contextlib.suppress(reshuffle.Timeout):
            trainer.epoch(epoch, 0.3)
    cluster.signal("w0", signal.SIGCONT)
    wait_until(lambda: cluster.worker_status("w0")["asking"] is None, "the request is taken back")


def test_a_trainer_may_restart_in_its_epoch_though_its_old_process_outlives_the_next_release(up):
    cluster = up(2)
    cluster.epoch(0)
    argv = [sys.executable, "-c", f"import reshuffle; reshuffle.connect({cluster.socket('w0')!r}).epoch(1)"]

    def release_the_next(_progress):
        if old.poll() is None:
            cluster.epoch(1, ["w1"])
            wait_until(lambda: cluster.connect("w0").job().epoch == 1, "the worker has heard")
            old.kill()
            old.wait()

    with Process(argv) as old:
        wait_until(lambda: cluster.worker_status("w0")["asking"] == 1, "the master knows")
        old.send_signal(signal.SIGSTOP)
        with pytest.raises(reshuffle.Error) as raised:
            cluster.connect("w0").epoch(0, 10, on_wait=release_the_next)
    with bug_shows():
        assert raised.type is reshuffle.Timeout, "it waits for the other machine's trainer to go back too"


def go_back_during_a_release(cluster, disks, workers, restarted=()):
    """The master dies once it has proposed epoch 1, and completes the release after these have gone back."""
    folder = Path(cluster.nodes["m0"]["dir"]).resolve()

    def saved():
        with contextlib.suppress(ValueError):  # The master is writing it.
            return json.loads((folder / "job.json").read_text())

    def has_saved_all():
        epochs = (it := saved()) and it["logbook"]["epochs"]
        return epochs and epochs[0]["payload_bytes"]

    def has_proposed():
        return (it := saved()) and it["holder"]["record"]["payload"]["release"]["epoch"] == 1

    cluster.epoch(0)
    wait_until(has_saved_all, "the master has no more to save")
    *others, last = cluster.workers
    for worker in others:
        assert_waits(cluster, worker, 1)
    with disks.intercepting_syncs(folder, lambda *_: cluster.signal(others[-1], signal.SIGSTOP)):
        assert_waits(cluster, last, 1)
        wait_until(has_proposed, "the master has proposed the release")
        cluster.signal("m0", signal.SIGKILL)
    cluster.signal(others[-1], signal.SIGCONT)
    parts = cluster.epoch(0, workers)
    for worker in restarted:
        cluster.kill(worker)
        cluster.restart(worker)
    wait_until(lambda: not is_running(cluster.nodes["m0"]["pid"]), "the master is dead")
    cluster.restart("m0")
    for worker in map(cluster.connect, cluster.workers):
        wait_until(lambda worker=worker: (job := worker.job()) and job.epoch == 1, "it is released")
    return parts


@pytest.mark.parametrize("transport", ["relay", "peers"])
def test_a_release_takes_no_slice_from_a_trainer_that_has_gone_back_to_it(up, corpus, disks, transport):
    cluster = up(3, "--transport", transport, "--spare", 0.2, environment=disks.environment)
    part = go_back_during_a_release(cluster, disks, ["w0"])["w0"]
    assert list(part) == [corpus[key] for key in part.keys]
    cluster.kill("w0")
    cluster.restart("w0")
    assert list(part) == [corpus[key] for key in part.keys]

    assert_whole(cluster.epoch(1), corpus)
    with pytest.raises(reshuffle.SliceExpired):
        part[0]
    assert_whole(cluster.epoch(2), corpus)


def test_a_slice_that_trainers_have_gone_back_to_outlasts_a_wipe(up, corpus, disks):
    cluster = up(3, environment=disks.environment)
    part, read = go_back_during_a_release(cluster, disks, ["w0"])["w0"], None
    cluster.wipe("w0")
    with contextlib.suppress(reshuffle.SliceExpired):
        read = list(part)
    assert read == [corpus[key] for key in part.keys]


def test_a_slice_that_trainers_have_gone_back_to_outlasts_a_restart_before_the_release(up, corpus, disks):
    cluster = up(3, environment=disks.environment)
    part = go_back_during_a_release(cluster, disks, ["w0"], restarted=["w0"])["w0"]
    assert list(part) == [corpus[key] for key in part.keys]
    assert_whole(cluster.epoch(1), corpus)


def read_elsewhere(pickled):
    """What another process makes of a slice, as a loader's would: its samples, or None if it has expired."""
    script = """
import os
import pickle, sys, reshuffle
try:
    read = list(pickle.load(sys.stdin.buffer))
except reshuffle.SliceExpired:
    read = None
pickle.dump(read, sys.stdout.buffer)
"""
    output = subprocess.check_output([sys.executable, "-c", script], input=pickled, timeout=PATIENCE_S)
    return pickle.loads(output)


def test_a_wiped_worker_serves_other_processes_just_the_slice_that_their_trainer_has(up, corpus, disks):
    cluster = up(3, environment=disks.environment)
    part = go_back_during_a_release(cluster, disks, ["w0"])["w0"]
    cluster.wipe("w0")
    assert read_elsewhere(pickle.dumps(part)) == [corpus[key] for key in part.keys]
    assert_whole(cluster.epoch(1), corpus)
    cluster.wipe("w0")
    assert read_elsewhere(pickle.dumps(part)) is None


def test_a_trainer_speaks_for_its_slice_though_it_keeps_no_copy(up, corpus, disks):
    cluster = up(3, environment=disks.environment)
    part = go_back_during_a_release(cluster, disks, ["w0"])["w0"]
    pickled, keys = pickle.dumps(part), list(part.keys)
    del part
    gc.collect()
    time.sleep(0.3)
    cluster.wipe("w0")
    assert read_elsewhere(pickled) == [corpus[key] for key in keys]


def test_a_wipe_takes_no_slice_from_a_rank_that_has_yet_to_finish_it(up, corpus, disks):
    cluster = up(3, environment=disks.environment)
    go_back_during_a_release(cluster, disks, ["w0"])
    fast, slow = (cluster.connect("w0", local_rank=rank, local_ranks=2) for rank in range(2))
    _, part = in_parallel(lambda rank: rank.epoch(0, PATIENCE_S), [fast, slow])
    with ThreadPoolExecutor() as threads:
        waited, read = threads.submit(fast.epoch, 1, PATIENCE_S), None
        cluster.wipe("w0")
        with contextlib.suppress(reshuffle.SliceExpired):
            read = list(part)
        assert read == [corpus[key] for key in part.keys]
        assert not waited.done()
        assert slow.epoch(1, PATIENCE_S).keys == waited.result().keys


PAUSED_RANK = """
import sys, reshuffle
part = reshuffle.connect(sys.argv[1], local_rank=1, local_ranks=2).epoch(0)
print(flush=True)
input()
list(part)
"""


def test_after_a_wipe_a_new_rank_waits_for_one_that_is_paused_in_a_container(up, disks, tmp_path):
    cluster = up(3, environment=disks.environment)
    socket, link = cluster.socket("w0"), tmp_path / "link"
    link.symlink_to(socket)
    cluster.nodes["w0"]["socket"] = str(link)
    go_back_during_a_release(cluster, disks, ["w0"])
    link.unlink()
    argv = ["unshare", "--map-current-user", "--net", sys.executable, "-c", PAUSED_RANK, socket]
    with Process(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as slow:
        assert slow.stdout.readline()
        slow.send_signal(signal.SIGSTOP)
        cluster.wipe("w0")
        new, part = reshuffle.connect(socket, timeout=PATIENCE_S, local_rank=0, local_ranks=2), None
        with contextlib.suppress(reshuffle.Timeout):
            part = new.epoch(1, 30)
        with bug_shows():
            assert part is None


@pytest.mark.parametrize("comes_back", [True, False])
def test_after_a_wipe_a_new_rank_waits_for_one_that_is_paused(up, disks, tmp_path, comes_back):
    cluster = up(3, environment=disks.environment)
    # This process must not speak for the slice, so it loses its way to the worker.
    socket, link = cluster.socket("w0"), tmp_path / "link"
    link.symlink_to(socket)
    cluster.nodes["w0"]["socket"] = str(link)
    go_back_during_a_release(cluster, disks, ["w0"])
    link.unlink()
    streams = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with Process([sys.executable, "-c", PAUSED_RANK, socket], **streams) as slow:
        assert slow.stdout.readline()
        slow.send_signal(signal.SIGSTOP)
        cluster.wipe("w0")
        new = reshuffle.connect(socket, timeout=PATIENCE_S, local_rank=0, local_ranks=2)
        with pytest.raises(reshuffle.Timeout):
            new.epoch(1, 4)
        if comes_back:
            slow.send_signal(signal.SIGCONT)
            slow.communicate(b"\n", PATIENCE_S)
            assert slow.returncode == 0
            return
    assert new.epoch(1, PATIENCE_S).epoch == 1


def assert_an_old_disk_brings_nothing_back(cluster, old):
    folder = Path(cluster.nodes["w0"]["dir"])
    header = (folder / "reshuffle.header").read_bytes()
    cluster.epoch(1)
    cluster.kill("w0")
    (folder / "reshuffle.header").write_bytes(header)
    cluster.restart("w0")
    read = None
    with contextlib.suppress(reshuffle.SliceExpired):
        read = old[0]
    assert read is None


def test_an_old_disk_does_not_bring_back_a_slice_that_trainers_have_left(up):
    cluster = up(3)
    assert_an_old_disk_brings_nothing_back(cluster, cluster.epoch(0)["w0"])


def test_an_old_disk_does_not_bring_back_a_slice_that_trainers_went_back_to_and_then_left(up):
    cluster = up(3)
    cluster.epoch(0)
    assert_waits(cluster, "w0", 1)
    assert_an_old_disk_brings_nothing_back(cluster, cluster.connect("w0").epoch(0, PATIENCE_S))


def test_trainers_that_go_back_after_a_release_join_one_that_went_back_before(up, corpus, disks):
    cluster = up(3, environment=disks.environment)
    first = go_back_during_a_release(cluster, disks, ["w0"])
    assert_whole(first | cluster.epoch(0, ["w1", "w2"]), corpus)
    assert_whole(cluster.epoch(1), corpus)


@pytest.mark.parametrize("local_ranks", [1, 2])
def test_a_look_at_the_slice_leaves_a_waiting_trainers_request_alone(up, corpus, local_ranks):
    cluster = up(2)
    ranks = [cluster.connect("w0", local_rank=rank, local_ranks=local_ranks) for rank in range(local_ranks)]
    first, *others = [*ranks, cluster.connect("w1")]
    in_parallel(lambda trainer: trainer.epoch(0, PATIENCE_S), [first, *others])
    is_waiting = threading.Event()
    with ThreadPoolExecutor() as threads:
        waited = threads.submit(
            first.epoch, 1, PATIENCE_S, on_wait=lambda now: "ask" in now.waiting_for and is_waiting.set()
        )
        assert is_waiting.wait(PATIENCE_S)
        if local_ranks == 1:
            assert_waits(cluster, "w0", 0)  # the slice has been given up
        else:
            look = cluster.connect("w0").epoch(0, PATIENCE_S)
            assert list(look) == [corpus[key] for key in look.keys]
        parts = in_parallel(lambda trainer: trainer.epoch(1, PATIENCE_S), others)
        assert_whole({"w0": waited.result(), "w1": parts[-1]}, corpus)


def test_a_look_between_a_trainers_polls_keeps_no_epoch_from_it(up, corpus):
    cluster = up(2, "--spare", 0.2)
    cluster.epoch(0)
    assert_waits(cluster, "w0", 1)
    look = cluster.connect("w0").epoch(0, PATIENCE_S)
    assert list(look) == [corpus[key] for key in look.keys]
    assert_whole(cluster.epoch(1), corpus)
    with pytest.raises(reshuffle.SliceExpired):
        look[0]


def test_a_restarted_worker_still_tells_its_trainers_from_a_process_that_asks_for_another_epoch(up, corpus):
    cluster, read = up(2, "--spare", 0.2), None
    trainers = [cluster.connect("w0", local_rank=rank, local_ranks=2) for rank in range(2)]
    part, *_ = in_parallel(lambda trainer: trainer.epoch(3, PATIENCE_S), [*trainers, cluster.connect("w1")])
    cluster.kill("w0")
    cluster.restart("w0")
    assert_waits(cluster, "w0", 4)
    wait_until(lambda: cluster.worker_status("w0")["asking"] == 4, "the master knows")
    with contextlib.suppress(reshuffle.SliceExpired):
        read = list(part)
    assert read == [corpus[key] for key in part.keys]


@pytest.mark.parametrize("epoch", [0, 4])
def test_a_process_that_asks_for_another_epoch_takes_no_slice_from_other_ranks(up, corpus, epoch):
    cluster = up(2, "--spare", 0.2)
    trainers = [cluster.connect("w0", local_rank=rank, local_ranks=2) for rank in range(2)]
    trainers.append(cluster.connect("w1"))
    part, *_ = in_parallel(lambda trainer: trainer.epoch(3, PATIENCE_S), trainers)
    expected = [corpus[key] for key in part.keys]
    assert_waits(cluster, "w0", epoch)
    wait_until(lambda: cluster.worker_status("w0")["asking"] == epoch, "the master knows")
    assert list(part) == expected

    with ThreadPoolExecutor() as threads:
        look = threads.submit(cluster.connect("w0").epoch, epoch, 3)
        wait_until(lambda: look.done() or cluster.worker_status("w0")["asking"] == epoch, "it asks again")
        assert list(part) == expected
    parts = in_parallel(lambda trainer: trainer.epoch(4, PATIENCE_S), trainers)
    assert_whole({"w0": parts[0], "w1": parts[-1]}, corpus)


def test_a_process_that_still_waits_for_another_epoch_keeps_no_slice_from_other_ranks(up, corpus):
    cluster, is_waiting, is_over = up(1), threading.Event(), threading.Event()

    def stop_when_over(now):
        if "membership" in now.waiting_for:
            is_waiting.set()
        if is_over.is_set():
            raise InterruptedError

    with ThreadPoolExecutor() as threads:
        threads.submit(cluster.connect("w0").epoch, 9, None, members=["w1"], on_wait=stop_when_over)
        try:
            assert is_waiting.wait(PATIENCE_S)
            ranks = [cluster.connect("w0", local_rank=rank, local_ranks=2) for rank in range(2)]
            assert_whole({"w0": in_parallel(lambda rank: rank.epoch(0, PATIENCE_S), ranks)[0]}, corpus)
        finally:
            is_over.set()


def test_one_confused_trainer_holds_up_the_release_and_spoils_nothing(up, corpus):
    cluster = up(3)
    cluster.epoch(0)
    for worker, epoch in [("w0", 1), ("w1", 1), ("w2", 9)]:
        assert_waits(cluster, worker, epoch)
    assert cluster.status()["epoch"] == 0
    assert_whole(cluster.epoch(1), corpus)


def test_a_redo_waits_for_every_member_to_name_the_membership(up, corpus):
    cluster, members = up(3), ["w0", "w1"]
    cluster.epoch(2)
    cluster.command("members", "remove", "w2")
    assert_waits(cluster, "w0", 2, members=members)
    assert cluster.connect("w1").epoch(2, PATIENCE_S).members == ["w0", "w1", "w2"]
    assert_whole(cluster.epoch(2, members, members=members), corpus)


def test_a_joiner_is_told_that_the_current_epoch_is_not_its_own(up, corpus):
    cluster = up(3)
    cluster.command("members", "remove", "w2")
    cluster.epoch(0, ["w0", "w1"])
    cluster.command("members", "add", "w2")
    joiner = cluster.connect("w2")
    job = wait_until(lambda: (job := joiner.job()) and "w2" in job.members and job, "w2 is a member")
    assert (job.epoch, job.has_slice, cluster.connect("w0").job().has_slice) == (0, False, True)

    def is_told():
        with pytest.raises(reshuffle.Timeout) as timeout:
            joiner.epoch(0, 0.5)
        return "released without w2" in str(timeout.value)

    wait_until(is_told, "the timeout explains")
    assert_whole(cluster.epoch(1), corpus)


def test_a_joiner_that_is_the_only_member_redoes_no_epoch_unless_it_names_the_membership(up):
    cluster = up(2)
    cluster.command("members", "remove", "w1")
    cluster.epoch(0, ["w0"])
    cluster.command("members", "add", "w1")
    cluster.command("members", "remove", "w0")
    joiner = cluster.connect("w1")
    wait_until(lambda: (job := joiner.job()) and job.members == ["w1"], "w1 is the only member")
    with pytest.raises(reshuffle.Refused, match="members="):
        joiner.epoch(0, PATIENCE_S)
    assert not joiner.job().has_slice


def test_a_trainer_that_rejoins_is_answered_for_an_epoch_that_was_released_without_it(up, corpus):
    job = up(3)
    job.epoch(0)
    job.command("members", "remove", "w2")
    job.epoch(1, ["w0", "w1"])
    job.command("members", "add", "w2")
    job.kill("w2")
    job.restart("w2")
    with pytest.raises(reshuffle.Refused, match="ask for epoch 2"):
        job.connect("w2").epoch(1, 20)
    assert_whole(job.epoch(2), corpus)


def test_eviction_frees_waiting_trainers_and_tells_them_the_membership(up, corpus):
    cluster = up(3, "--evict-after", "4s")
    cluster.epoch(0)
    cluster.signal("w2", signal.SIGSTOP)
    parts = cluster.epoch(1, ["w0", "w1"])
    assert [part.members for part in parts.values()] == [["w0", "w1"]] * 2
    assert_whole(parts, corpus)
    cluster.signal("w2", signal.SIGCONT)
    with pytest.raises(reshuffle.Removed):
        cluster.connect("w2").epoch(1, PATIENCE_S)


def test_a_member_added_while_others_wait_is_waited_for(up, corpus):
    cluster = up(3)
    cluster.command("members", "remove", "w2")
    with ThreadPoolExecutor() as threads:
        early = threads.submit(cluster.epoch, 0, ["w0"])
        cluster.command("members", "add", "w2")
        assert_waits(cluster, "w1", 0)
        assert_whole(cluster.epoch(0, ["w1", "w2"]) | early.result(), corpus)


def test_a_job_resumes_on_another_number_of_workers_as_if_it_began_there(up, tmp_path):
    before, fresh = up(3), up(5)
    for epoch in range(3):
        before.epoch(epoch)
    before.stop()
    with Cluster(tmp_path / "corpus", before.run, 5) as resumed:
        for worker, part in resumed.epoch(3).items():
            assert part.keys == fresh.epoch(3)[worker].keys


LEAVES_A_SLICE = """
import os
import pickle, reshuffle, sys
worker = reshuffle.connect(sys.argv[1])
pickle.dump(worker.epoch(0), sys.stdout.buffer)
worker.epoch(1)
"""


def test_after_a_lost_disk_a_read_of_an_expired_slice_raises(up, processes, tmp_path):
    cluster = up(1)
    argv = [sys.executable, "-c", LEAVES_A_SLICE, cluster.socket("w0")]
    old = subprocess.check_output(argv, timeout=PATIENCE_S)
    with pytest.raises(reshuffle.SliceExpired):
        pickle.loads(old)[0]
    cluster.wipe("w0")
    wait_until(Path(cluster.socket("w0")).exists, "the worker is back")
    argv = [sys.executable, "-c", f"import pickle; pickle.loads({old!r})[0]"]
    reader = processes.start("reader", argv, log=tmp_path / "reader.log")
    with contextlib.suppress(subprocess.TimeoutExpired):
        reader.wait(20)
    assert "SliceExpired" in reader.log.read_text(), f"exit code {reader.poll()}"


def test_after_a_lost_disk_such_a_read_waits_for_a_trainer_that_is_paused(up, processes, tmp_path):
    """That trainer may have gone back to the slice."""
    cluster = up(1)
    program = LEAVES_A_SLICE.replace("sys.stdout.buffer", "open(sys.argv[2], 'wb', 0)")
    argv = [sys.executable, "-c", f"{program}import os; os.kill(os.getpid(), {signal.SIGSTOP:d})"]
    trainer = processes.start(
        "trainer", [*argv, cluster.socket("w0"), tmp_path / "old"], log=tmp_path / "log"
    )
    os.waitpid(trainer.pid, os.WUNTRACED)
    cluster.wipe("w0")
    wait_until(Path(cluster.socket("w0")).exists, "the worker is back")
    argv = [sys.executable, "-c", "import pickle, sys; pickle.load(open(sys.argv[1], 'rb'))[0]"]
    reader = processes.start("reader", [*argv, tmp_path / "old"], log=tmp_path / "reader.log")
    with pytest.raises(subprocess.TimeoutExpired):
        reader.wait(6)
    trainer.send_signal(signal.SIGCONT)
    reader.wait(PATIENCE_S)
    assert "SliceExpired" in reader.log.read_text()
