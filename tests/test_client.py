"""The Python client against real workers."""

import contextlib
import io
import json
import multiprocessing
import os
import pickle
import pty
import re
import shutil
import signal
import subprocess
import sys
import tarfile
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import pytest

import reshuffle
from as_saved import only_as_saved
from cluster import PATIENCE_S, in_parallel, wait_until, write_corpus


def contents(part):
    return dict(zip(part.keys, part, strict=True))


def test_slices_are_the_corpus_in_the_order_that_the_program_prints(up, corpus):
    cluster = up(3)
    for epoch in range(3):
        parts = cluster.epoch(epoch)
        assert sorted(item for part in parts.values() for item in contents(part).items()) == sorted(
            corpus.items()
        )
        for name, part in parts.items():
            assert (part.epoch, part.worker, part.members) == (epoch, name, ["w0", "w1", "w2"])
            printed = cluster.command("slice", "--epoch", epoch, "--worker", name)
            assert part.keys == [json.loads(line) for line in printed.splitlines()]


def test_a_slice_whose_keys_take_hundreds_of_megabytes_arrives(up, tmp_path):
    shard, samples = tmp_path.joinpath("long", *["d" * 250] * 15, "tokens.bin"), 75_000
    shard.parent.mkdir(parents=True)
    shard.write_bytes(b"".join(number.to_bytes(4, "little") for number in range(samples)))
    tokens = ["--format", "tokens", "--window", 2, "--token-bytes", 2]
    cluster = up(1, *tokens, corpus=tmp_path / "long")
    part = cluster.epoch(0)["w0"]
    assert sorted(int.from_bytes(sample, "little") for sample in part) == list(range(samples))
    cluster.stop()
    shutil.rmtree(cluster.run)


def test_a_slice_indexes_as_a_list_does(up):
    part = up(1).epoch(0)["w0"]
    for sequence in part, part.keys:
        items = list(sequence)
        assert (sequence[-1], sequence[-101], sequence[3:20:4]) == (items[-1], items[0], items[3:20:4])
        for outside in 101, -102:
            with pytest.raises(IndexError):
                sequence[outside]


def test_odd_names_and_empty_samples_arrive(up, tmp_path):
    corpus = {os.fsdecode(b"not utf-8 \xff"): b"a", "new\nline": b"", "ünïcode": b"a"}
    (folder := tmp_path / "odd").mkdir()
    for key, sample in corpus.items():
        (folder / key).write_bytes(sample)
    assert contents(up(1, corpus=folder).epoch(0)["w0"]) == corpus


@pytest.mark.parametrize("tar_format", [tarfile.GNU_FORMAT, tarfile.PAX_FORMAT])
def test_a_sample_from_a_shard_splits_into_its_fields(up, tmp_path, tar_format):
    samples = {"v1.0/a": {"jpg": b"x" * 700, "seg.png": b"", "cls": b"3"}, "long" * 40: {"txt": b"y" * 512}}
    samples[".hidden"] = {"jpg": b"z"}
    (folder := tmp_path / "shards").mkdir()
    with tarfile.open(folder / "0.tar", "w", format=tar_format) as shard:
        for stem, fields in samples.items():
            for extension, data in fields.items():
                entry = tarfile.TarInfo(f"{stem}.{extension}")
                entry.size = len(data)
                shard.addfile(entry, io.BytesIO(data))
    visible = {stem: fields for stem, fields in samples.items() if stem != ".hidden"}
    got = contents(up(1, corpus=folder).epoch(0)["w0"])
    assert {key.removeprefix("0.tar/"): reshuffle.fields(it) for key, it in got.items()} == visible
    with pytest.raises(ValueError, match="not from a tar shard"):
        reshuffle.fields(b"plain")


def test_an_entry_with_no_extension_is_no_field(up, tmp_path):
    (folder := tmp_path / "shards").mkdir()
    with tarfile.open(folder / "0.tar", "w") as shard:
        for name in ["a.cls", "a", "a.txt"]:
            shard.addfile(tarfile.TarInfo(name))
    (sample,) = contents(up(1, corpus=folder).epoch(0)["w0"]).values()
    assert sorted(reshuffle.fields(sample)) == ["cls", "txt"]


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_a_slice_can_be_sent_to_another_process(up, corpus, start_method):
    part = up(1).epoch(0)["w0"]
    with ProcessPoolExecutor(1, multiprocessing.get_context(start_method)) as pool:
        assert pool.submit(contents, part).result() == corpus


def test_a_slice_stays_readable_until_every_local_rank_asks_for_the_next(up, corpus):
    cluster = up(1)
    ranks = [cluster.connect("w0", local_rank=rank, local_ranks=2) for rank in range(2)]
    old, _ = in_parallel(lambda rank: rank.epoch(0, PATIENCE_S), ranks)
    with pytest.raises(reshuffle.Timeout, match="rank"):
        ranks[0].epoch(1, timeout=3)
    assert contents(old) == corpus
    assert ranks[1].epoch(1, PATIENCE_S).epoch == 1
    with pytest.raises(reshuffle.SliceExpired):
        old[0]


def test_a_timeout_names_the_worker_that_has_not_asked(up):
    cluster = up(3)
    cluster.epoch(0)
    with pytest.raises(TimeoutError):
        cluster.connect("w1").epoch(1, timeout=0)
    with pytest.raises(TimeoutError, match="w2"):
        cluster.connect("w0").epoch(1, timeout=3)


def test_a_wait_shows_on_a_terminal_and_obeys_ctrl_c(up):
    cluster = up(2)
    terminal, its_side = pty.openpty()
    script = (
        "import reshuffle, signal; signal.signal(signal.SIGINT, signal.default_int_handler); "
        "reshuffle.connect().epoch(0)"
    )
    environment = os.environ | {"RESHUFFLE_SOCKET": cluster.socket("w0"), "COLUMNS": "200"}
    trainer = subprocess.Popen([sys.executable, "-c", script], stderr=its_side, env=environment)
    os.close(its_side)
    try:
        shown = b""
        while b"w1" not in shown:
            shown += os.read(terminal, 4096)
        assert b"reshuffle: epoch 0" in shown
        trainer.send_signal(signal.SIGINT)
        assert trainer.wait(PATIENCE_S) == -signal.SIGINT
    finally:
        trainer.kill()
        os.close(terminal)


def test_a_waiting_trainer_rides_out_its_workers_restart(up, corpus):
    cluster = up(2)
    cluster.epoch(0)
    waiting = threading.Event()
    with ThreadPoolExecutor() as threads:
        first = threads.submit(cluster.connect("w0").epoch, 1, PATIENCE_S, on_wait=lambda _: waiting.set())
        assert waiting.wait(PATIENCE_S)
        cluster.kill("w0")
        cluster.restart("w0")
        second = cluster.connect("w1").epoch(1, PATIENCE_S)
        assert contents(first.result()) | contents(second) == corpus


def test_a_reader_rides_out_a_restart_on_a_wiped_disk(up, corpus):
    cluster = up(2)
    part = cluster.epoch(0)["w0"]
    cluster.wipe("w0")
    assert list(part) == [corpus[key] for key in part.keys]


def test_a_wiped_disk_is_filled_ahead_of_its_reader(up, corpus):
    cluster = up(2, "--scheme", "uncoded", "--disk", 1 << 30)
    part = cluster.epoch(0)["w0"]

    def has_fetched_the_next_epoch():
        status = cluster.status()
        is_whole = all(worker["held_samples"] == worker["slice_samples"] for worker in status["workers"])
        return status["next"]["epoch"] == 1 and is_whole

    # A worker that is wiped just after a release may get that slice again with no reader at all.
    wait_until(has_fetched_the_next_epoch, "the job is at rest")
    cluster.kill("w0")
    folder = Path(cluster.nodes["w0"]["dir"])
    shutil.rmtree(folder)
    cluster.restart("w0")
    assert part[0] == corpus[part.keys[0]]

    def holds_the_slice():
        # The index names only what was verified. The data file may hold a sample in two pieces.
        index = (folder / "reshuffle.index").read_bytes()
        return all(key.encode() in index for key in part.keys)

    wait_until(holds_the_slice, "the rest has come, though nobody has read it")


@pytest.mark.parametrize("child_reads", [True, False])
def test_idle_slices_let_go_of_a_wiped_disks_room(up, corpus, child_reads):
    """Though never read again, as in a loader process that was forked just after a read."""
    cluster = up(2)
    part, folder = cluster.epoch(0)["w0"], Path(cluster.nodes["w0"]["dir"])
    context = multiprocessing.get_context("fork")
    has_read = context.Event()

    def read_and_idle():
        if child_reads:
            assert part[1] == corpus[part.keys[1]]
        has_read.set()
        signal.pause()

    def holds_a_file(pid):
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if descriptor.readlink().is_relative_to(folder.resolve()):
                    return True
        return False

    loader = context.Process(target=read_and_idle, daemon=True)
    assert part[0] == corpus[part.keys[0]]
    loader.start()
    try:
        assert not holds_a_file("self"), "they could have been closed half-way through the fork, and leaked"
        assert has_read.wait(PATIENCE_S)
        cluster.kill("w0")
        shutil.rmtree(folder)
        wait_until(lambda: not holds_a_file("self") and not holds_a_file(loader.pid), "the files are closed")
        assert loader.is_alive()
    finally:
        loader.kill()


def test_a_fork_during_a_read_inherits_no_data_file(up, tmp_path):
    write_corpus(tmp_path / "large", 4, 2_000_000)
    part, is_over = up(1, corpus=tmp_path / "large").epoch(0)["w0"], threading.Event()

    def read():
        while not is_over.is_set():
            part[0]

    def child_holds_the_file():
        if (child := os.fork()) == 0:
            files = [os.path.realpath(link) for link in Path("/proc/self/fd").iterdir()]
            os._exit(any(file.endswith("reshuffle.data") for file in files))
        return os.waitpid(child, 0)[1] != 0

    with ThreadPoolExecutor() as threads:
        reading = threads.submit(read)
        held = [child_holds_the_file() for _ in range(30)]
        is_over.set()
        reading.result()
    assert not any(held)


def test_a_script_may_end_while_a_daemon_thread_waits(up):
    script = """
import ctypes, sys, threading, time, reshuffle
libc = ctypes.CDLL(None)
libc.__cxa_atexit(libc.usleep, ctypes.c_void_p(300_000), None)  # stands for a library's own clean-up
worker, waits = reshuffle.connect(sys.argv[1]), threading.Event()
wait = lambda: worker.epoch(0, progress=False, on_wait=lambda _: waits.set())
threading.Thread(target=wait, daemon=True).start()
waits.wait()
time.sleep(0.005)
"""
    argv = [sys.executable, "-c", script, up(2).socket("w0")]
    for _ in range(6):
        ended = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S)
        assert (ended.returncode, ended.stderr) == (0, "")


def test_a_workers_folder_need_not_be_utf8(up, corpus, tmp_path):
    cluster, folder = up(1), tmp_path / os.fsdecode(b"caf\xe9")
    cluster.kill("w0")
    argv = cluster.nodes["w0"]["argv"]
    argv[argv.index("--dir") + 1] = folder
    cluster.restart("w0")
    assert (
        contents(reshuffle.connect(folder / "worker.sock", timeout=PATIENCE_S).epoch(0, PATIENCE_S)) == corpus
    )


def test_damage_under_a_reader_is_repaired(up, corpus):
    cluster = up(2)
    part = cluster.epoch(0)["w0"]
    marker = corpus[part.keys[5]][:32]
    with Path(cluster.nodes["w0"]["dir"], "reshuffle.data").open("r+b") as file:
        file.seek(file.read().index(marker))
        file.write(bytes(32))
    assert list(part) == [corpus[key] for key in part.keys]


def test_damage_is_looked_for_ahead_of_its_reader(up, corpus):
    cluster = up(2, "--scheme", "uncoded", "--disk", 1 << 30)
    part = cluster.epoch(0)["w0"]
    with Path(cluster.nodes["w0"]["dir"], "reshuffle.data").open("r+b") as file:
        file.write(bytes(os.fstat(file.fileno()).st_size))
    assert part[0] == corpus[part.keys[0]]
    wait_until(lambda: cluster.worker_status("w0")["damaged_samples"] >= len(part), "the rest is found too")
    assert list(part) == [corpus[key] for key in part.keys]


def test_bad_records_are_all_found_at_one_asking(up, corpus):
    cluster = up(2, "--scheme", "uncoded", "--disk", 1 << 30)
    part = cluster.epoch(0)["w0"]
    cluster.kill("s0")  # so nothing is found by repairing one and looking again
    with Path(cluster.nodes["w0"]["dir"], "reshuffle.index").open("r+b") as file:
        file.write(bytes(os.fstat(file.fileno()).st_size))
    with ThreadPoolExecutor() as threads:
        again = threads.submit(cluster.epoch, 0, ["w0"])
        wait_until(lambda: cluster.worker_status("w0")["damaged_samples"] >= len(part), "all are found")
        cluster.restart("s0")
        assert contents(again.result()["w0"]) == {key: corpus[key] for key in part.keys}


def test_discarding_samples_does_not_spoil_later_epochs(up, corpus):
    cluster = up(3)
    for epoch in range(4):
        got = {}
        for part in cluster.epoch(epoch).values():
            got |= contents(part)
            part.discard(0, -1)
            part.discard(range(1, len(part) - 1))
        assert got == corpus


def test_a_discarded_sample_is_fetched_again_if_read(up, corpus):
    cluster = up(4)
    parts = cluster.epoch(0)
    for part in parts.values():
        part.discard(range(len(part)))
    wait_until(lambda: cluster.status()["next"]["link_bytes"] > 0, "the link has turned to epoch 1")
    reopened = pickle.loads(pickle.dumps(parts["w1"]))
    restarted = cluster.connect("w2").epoch(0, PATIENCE_S)
    assert contents(parts["w0"]) | contents(reopened) | contents(restarted) | contents(parts["w3"]) == corpus


def test_small_discarded_samples_are_fetched_ahead_of_a_trainer_that_reads_them(up, corpus):
    cluster = up(4, "--scheme", "uncoded", "--disk", 150_000)
    part = cluster.epoch(0)["w0"]
    coming = set(map(json.loads, cluster.command("slice", "--epoch", 1, "--worker", "w0").splitlines()))

    def holds_just(keys):
        return cluster.worker_status("w0")["disk_used_bytes"] == sum(len(corpus[key]) for key in keys)

    part.discard(range(len(part)))
    wait_until(lambda: holds_just(coming), "the discarded samples are gone")
    first = next(position for position, key in enumerate(part.keys) if key not in coming)
    reopened = pickle.loads(pickle.dumps(part))  # the old handle would find the bytes where they were
    assert reopened[first] == corpus[part.keys[first]]
    wait_until(lambda: holds_just({*coming, *part.keys}), "the rest has come, though nobody has read it")


def test_a_restarted_trainer_gets_back_the_slice_that_it_gave_up(up):
    cluster = up(2)
    before = contents(cluster.epoch(0)["w0"])
    with pytest.raises(reshuffle.Timeout):
        cluster.connect("w0").epoch(1, timeout=1)
    assert contents(cluster.connect("w0").epoch(0, PATIENCE_S)) == before


def test_naming_the_members_waits_for_a_lost_worker_to_be_evicted(up, corpus):
    cluster = up(3, "--evict-after", "5s")
    cluster.epoch(0)
    cluster.kill("w1")
    parts = cluster.epoch(0, ["w0", "w2"], members=["w0", "w2"])
    assert contents(parts["w0"]) | contents(parts["w2"]) == corpus


def test_an_epoch_is_redone_under_a_new_membership(up, corpus):
    cluster = up(3)
    cluster.epoch(0)
    cluster.command("members", "remove", "w1")
    assert cluster.connect("w0").epoch(0, PATIENCE_S).members == ["w0", "w1", "w2"]
    parts = cluster.epoch(0, ["w0", "w2"], members=["w2", "w0"])
    assert parts["w0"].members == ["w0", "w2"]
    assert contents(parts["w0"]) | contents(parts["w2"]) == corpus
    with pytest.raises(reshuffle.Removed):
        cluster.connect("w1").epoch(1, PATIENCE_S)


def test_mistakes_get_clear_errors(up, tmp_path):
    with pytest.raises(reshuffle.Unreachable, match="nowhere"):
        reshuffle.connect(tmp_path / "nowhere", timeout=0)
    with up(1).connect("w0") as worker:
        with pytest.raises(ValueError, match="epochs run from 0"):
            worker.epoch(-1)
        with pytest.raises(ValueError, match="two workers are named w0"):
            worker.epoch(0, members=["w0", "w0"])
        with pytest.raises(ValueError, match="a timeout is"):
            worker.epoch(0, timeout=-1)
    with pytest.raises(ValueError, match="closed"):
        worker.epoch(0)


def test_a_script_with_no_worker_is_told_of_run(tmp_path, monkeypatch):
    monkeypatch.delenv("RESHUFFLE_SOCKET", raising=False)
    for data in [None, tmp_path, __file__, "s3://bucket/train"]:
        with pytest.raises(
            ValueError, match=re.escape(f"`reshuffle run --job NAME --corpus {data or 'DATA'} --")
        ):
            reshuffle.connect(data, timeout=0)


def test_a_checkpoint_is_refused_in_another_epoch(up):
    worker = up(1).connect("w0")
    rest = worker.epoch(0, checkpoint=(saved := reshuffle.checkpoint(worker.epoch(0).members, 10)))
    for stale in saved, rest.checkpoint:
        with pytest.raises(reshuffle.StateMismatch, match="only for epoch 0"):
            worker.epoch(1, checkpoint=stale)
    assert len(worker.epoch(1, checkpoint=reshuffle.checkpoint(["w0"], 10, job=rest.job, epoch=1))) == len(
        rest
    )


def test_a_checkpoint_names_its_epoch_though_the_slice_was_opened_again(up):
    worker = up(1).connect("w0")
    for part in (first := worker.epoch(0)), worker.epoch(0), pickle.loads(pickle.dumps(first)):
        with pytest.raises(reshuffle.StateMismatch, match="only for epoch 0"):
            worker.epoch(1, checkpoint=reshuffle.checkpoint(part.members, 10))


def test_a_checkpoint_that_is_read_again_skips_nothing_in_the_next_epoch(up, corpus, tmp_path):
    job, saved = up(1), tmp_path / "saved"
    saved.write_text(reshuffle.checkpoint(job.connect("w0").epoch(0).members, 10))
    rest = job.connect("w0").epoch(0, checkpoint=saved.read_text())
    for text in saved.read_text(), reshuffle.checkpoint(["w0"], 5, after=rest.checkpoint):
        with pytest.raises(reshuffle.StateMismatch, match="only for epoch 0"):
            job.connect("w0").epoch(1, checkpoint=text)
        with pytest.raises(AssertionError, match="give --epoch 0"):
            job.command("slice", "--epoch", 1, "--worker", "w0", "--checkpoint", text)
    # Neither a count of 0 nor members that were kept from an earlier epoch tie a text to that one.
    assert len(job.connect("w0").epoch(1, checkpoint=reshuffle.checkpoint(rest.members, 0))) == len(corpus)
    text = reshuffle.checkpoint(rest.members, 10)
    assert len(only_as_saved(job.connect("w0").epoch, 1, checkpoint=text)) == len(corpus) - 10
