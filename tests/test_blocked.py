"""Faults that last until somebody acts: the job says so, loses nothing, and carries on afterwards."""

import os
import re
import shutil
import stat
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from html import unescape

import pytest

import reshuffle
from cluster import (
    PATIENCE_S,
    Process,
    assert_whole,
    is_running,
    launch_port,
    run_reshuffle,
    wait_until,
    write_corpus,
)


def assert_blocked(cluster, trainer_at, epoch, *words):
    """The operator and a waiting trainer are both told."""

    def trainer_is_told():
        with pytest.raises(reshuffle.Timeout) as timeout:
            cluster.connect(trainer_at).epoch(epoch, 0.3)
        return all(word in str(timeout.value) for word in words)

    wait_until(trainer_is_told, "the timeout explains")
    line = wait_until(lambda: cluster.status()["next"]["blocked"], "the job is blocked")
    assert all(word in line for word in words), line
    assert all(word in cluster.command("status") for word in words)
    assert f"The job waits for you: </b>{line}" in unescape(cluster.command("report", "--output", "-"))
    wait_until(lambda: f"the job waits: {line}" in cluster.log.read_text(), "`up` says so")


def held_bytes(cluster):
    return {worker["name"]: worker["disk_used_bytes"] for worker in cluster.status()["workers"]}


@pytest.fixture
def tight(corpus):
    """Enough for a third of the corpus, and not for half."""
    return ["--disk", sum(map(len, corpus.values())) * 44 // 100]


@pytest.mark.parametrize("remedy", ["more workers", "more disk"])
def test_workers_outlive_a_leave_that_makes_slices_outgrow_their_disks(up, corpus, tight, remedy):
    cluster, rest = up(3, *tight), ["w0", "w1"]
    parts = cluster.epoch(0)
    cluster.command("members", "remove", "w2")
    wait_until(lambda: all(cluster.worker_status(name)["problem"] for name in rest), "both complain")
    assert_whole(parts, corpus)
    held = held_bytes(cluster)
    for name in rest:
        assert_blocked(cluster, name, 1, "for its slice", "--disk")
    assert all(is_running(node["pid"]) for node in cluster.nodes.values())
    assert [held_bytes(cluster)[name] for name in rest] == [held[name] for name in rest]
    assert cluster.status()["epoch"] == 0

    if remedy == "more workers":
        cluster.command("members", "add", "w2")
    else:
        for name in rest:
            cluster.kill(name)
            argv = cluster.nodes[name]["argv"]
            argv[argv.index("--disk") + 1] = "1MB"
            cluster.restart(name)
    assert_whole(cluster.epoch(1, cluster.status()["members"]), corpus)
    wait_until(lambda: not cluster.status()["next"]["blocked"], "the complaints are withdrawn")


def test_no_eviction_is_made_that_the_job_could_not_survive(up, corpus, tight):
    cluster = up(3, *tight, "--evict-after", "4s")
    cluster.epoch(0)
    cluster.kill("w2")
    assert_blocked(cluster, "w0", 1, "cannot evict w2", "--disk")
    cluster.restart("w2")
    assert_whole(cluster.epoch(1), corpus)
    assert not cluster.status()["next"]["blocked"]


def assert_told_of_the_disk(request):
    def is_told():
        with pytest.raises(reshuffle.Timeout) as timeout:
            request()
        return "--disk" in str(timeout.value)

    wait_until(is_told, "the timeout explains")


def test_a_removed_workers_trainer_is_told_that_its_slice_does_not_fit(up, corpus):
    cluster = up(3)
    cluster.epoch(0)
    cluster.command("members", "remove", "w2")
    cluster.kill("w2")
    shutil.rmtree(cluster.nodes["w2"]["dir"])
    cluster.nodes["w2"]["argv"] += ["--disk", sum(map(len, corpus.values())) // 5]
    cluster.restart("w2")
    assert_told_of_the_disk(lambda: cluster.connect("w2").epoch(0, 0.3))


def test_a_trainer_is_told_that_the_validation_part_does_not_fit_beside_its_slice(up, tmp_path):
    for number in range(480):
        (tmp_path / "split").mkdir(exist_ok=True)
        (tmp_path / "split" / f"{'train' if number % 6 else 'val'}{number}").write_bytes(bytes(10_000))
    cluster = up(4, "--validation", "val*", corpus=tmp_path / "split")
    cluster.command("members", "remove", "w2", "w3")
    cluster.epoch(0, ["w0", "w1"])  # a slice is 2 MB, and a part 0.4
    cluster.command("members", "add", "w2", "w3")
    cluster.kill("w0")
    cluster.nodes["w0"]["argv"] += ["--disk", 2_200_000]
    cluster.restart("w0")
    assert_told_of_the_disk(lambda: cluster.connect("w0").validation(0.3))


def test_the_disk_that_is_asked_for_holds_the_slice_beside_the_validation_part(tmp_path):
    for split, count in ("train", 100), ("val", 20):
        write_corpus(tmp_path / "split" / split, count, 10_000)

    def launch(disk):
        flags = [
            "--corpus",
            tmp_path / "split",
            "--validation",
            "val",
            "--dir",
            tmp_path / "job",
            "--disk",
            disk,
        ]
        trainer = [sys.executable, "-c", "import reshuffle; reshuffle.connect().epoch(0)"]
        return run_reshuffle("run", "--port", launch_port(), "--readers", 4, *flags, "--", *trainer)

    needed = re.findall(r"needs (\d+) bytes", launch(100_000).stderr)[-1]
    assert launch(needed).returncode == 0


def test_a_worker_that_is_too_small_from_the_start_fails_at_once(up):
    cluster = up(2)
    cluster.kill("w1")
    with pytest.raises(reshuffle.Timeout):
        cluster.connect("w0").epoch(0, 0)
    argv = [*cluster.nodes["w1"]["argv"], "--disk", "1kB"]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 2
    assert "--disk is 1000" in done.stderr.splitlines()[-1]


@pytest.mark.parametrize("senders", [1, 3])
@pytest.mark.parametrize("change", ["rewritten", "deleted"])
def test_a_changed_file_is_named_never_delivered_and_waited_for(up, tmp_path, corpus, senders, change):
    cluster, key = up(3, "--senders", senders), min(corpus)
    path = tmp_path / "corpus" / key
    path.write_bytes(bytes(len(corpus[key]))) if change == "rewritten" else path.unlink()
    for name in cluster.workers:
        assert_blocked(cluster, name, 0, key, "reshuffle index")

    def link_is_quiet():
        before = cluster.status()["next"]
        time.sleep(1.5)  # longer than between a sender's attempts
        after = cluster.status()["next"]
        assert after["blocked"]
        return after["link_bytes"] - before["link_bytes"] < 1000

    wait_until(link_is_quiet, "nothing is sent in vain")
    assert cluster.status()["epoch"] is None

    def events(kind, words):
        return sum(it["kind"] == kind and words in it["text"] for it in cluster.status()["events"])

    assert (events("fault", key), events("recovery", "corpus")) == (senders, 0)
    path.write_bytes(corpus[key])
    wait_until(lambda: events("recovery", "can read the corpus again") == senders, "the record says so")
    assert_whole(cluster.epoch(0), corpus)
    wait_until(lambda: "the job goes on" in cluster.log.read_text(), "`up` says so")


def test_a_sender_that_restarts_while_the_corpus_is_missing_waits_for_it(up, tmp_path, corpus):
    # With the usual spare each worker would hold the whole corpus, and the sender have nothing to read.
    cluster = up(3, "--scheme", "uncoded", "--spare", 0)
    assert_whole(cluster.epoch(0), corpus)
    cluster.kill("s0")
    (tmp_path / "corpus").rename(tmp_path / "away")
    cluster.restart("s0")
    for name in cluster.workers:
        with pytest.raises(reshuffle.Timeout):
            cluster.connect(name).epoch(50, 0)

    def problem():
        return next((it["problem"] for it in cluster.status()["nodes"] if it["name"] == "s0"), None)

    wait_until(lambda: problem() or "\nerror: " in cluster.log.read_text(), "the sender tells of it")
    assert "\nerror: " not in cluster.log.read_text()
    (tmp_path / "away").rename(tmp_path / "corpus")
    assert_whole(cluster.epoch(50), corpus)


def test_a_sender_that_has_to_stage_a_changed_file_waits_for_it(up, folder):
    (folder / "a.jsonl").write_text('{"label": 1}')
    cluster = up(1, "--scheme", "uncoded", corpus=folder)
    for name, path in {"s0": cluster.run / "staged", "w0": cluster.nodes["w0"]["dir"]}.items():
        cluster.kill(name)
        shutil.rmtree(path)
    (folder / "a.jsonl").write_text('{"label": 2}')
    cluster.restart("s0")
    cluster.restart("w0")
    wait_until(lambda: "a.jsonl changed" in cluster.log.read_text(), "the sender tells of it")
    assert "error: " not in cluster.log.read_text()
    assert_blocked(cluster, "w0", 0, "a.jsonl changed")
    (folder / "a.jsonl").write_text('{"label": 1}')
    assert reshuffle.row(cluster.epoch(0)["w0"][0]) == {"label": 1}


def give_both_senders_a_copy(cluster, tmp_path):
    for name in cluster.named("sender"):
        cluster.kill(name)
        copy = shutil.copytree(tmp_path / "corpus", tmp_path / name)
        argv = cluster.nodes[name]["argv"]
        argv[argv.index("--corpus") + 1] = copy
        cluster.restart(name)
    wait_until(
        lambda: sum(node["role"] == "sender" for node in cluster.status()["nodes"]) == 2, "both are back"
    )


@pytest.mark.parametrize("transport", ["relay", "peers"])
def test_two_senders_that_each_lack_other_files_do_the_work_together(up, tmp_path, corpus, transport):
    cluster = up(3, "--senders", 2, "--transport", transport, "--scheme", "uncoded", "--spare", 0)
    give_both_senders_a_copy(cluster, tmp_path)
    for number, name in enumerate(cluster.named("sender")):
        shutil.rmtree(tmp_path / name / f"class{number}")
    for epoch in range(3):
        assert_whole(cluster.epoch(epoch), corpus)


@pytest.mark.parametrize("transport", ["relay", "peers"])
def test_two_senders_with_partial_copies_block_the_job_only_with_a_file_that_both_lack(
    up, tmp_path, corpus, transport
):
    cluster = up(3, "--senders", 2, "--transport", transport, "--scheme", "uncoded", "--spare", 0)
    give_both_senders_a_copy(cluster, tmp_path)
    for number, name in enumerate(cluster.named("sender")):
        shutil.rmtree(tmp_path / name / f"class{number}")
    part = cluster.epoch(0)["w0"]
    wait_until(
        lambda: all(it["problem"] for it in cluster.status()["nodes"] if it["role"] == "sender"),
        "both say so",
    )
    assert cluster.status()["next"]["blocked"] is None

    key = next(key for key in part.keys if key >= "class2")
    for name in cluster.named("sender"):
        (tmp_path / name / key).unlink()
    cluster.wipe("w0")
    with ThreadPoolExecutor() as threads:
        threads.submit(list, part)
        try:
            assert_blocked(cluster, "w0", 0, "went missing")
        finally:
            (tmp_path / "s0" / key).write_bytes(corpus[key])
    assert_whole(cluster.epoch(1), corpus)


@pytest.mark.parametrize("transport", ["relay", "peers"])
def test_two_senders_whose_reads_of_other_files_keep_failing_do_so_too(up, tmp_path, corpus, transport):
    cluster = up(3, "--senders", 2, "--transport", transport, "--scheme", "uncoded", "--spare", 0)
    give_both_senders_a_copy(cluster, tmp_path)
    for number, name in enumerate(cluster.named("sender")):
        for path in list((tmp_path / name / f"class{number}").iterdir()):
            path.unlink()
            os.mknod(path, stat.S_IFSOCK | 0o644)  # like a bad sector, it gives an error that might pass
    for epoch in range(2):
        assert_whole(cluster.epoch(epoch), corpus)


def test_a_sample_of_several_blocks_is_read_from_its_start_once_it_is_put_back(up, tmp_path):
    corpus = write_corpus(tmp_path / "large", 1, 20_000_000)
    ((key, sample),) = corpus.items()
    cluster = up(1, corpus=tmp_path / "large")
    (tmp_path / "large" / key).write_bytes(bytes(100) + sample[100:])
    assert_blocked(cluster, "w0", 0, f"{key} changed")
    (tmp_path / "large" / key).write_bytes(sample)
    assert_whole(cluster.epoch(0), corpus)


def test_a_file_that_only_a_repair_needs_is_waited_for_too(up, tmp_path, corpus):
    cluster = up(1)
    parts, key = cluster.epoch(0), min(corpus)
    (tmp_path / "corpus" / key).unlink()
    cluster.wipe("w0")
    assert_blocked(cluster, "w0", 0, f"{key} went missing")
    (tmp_path / "corpus" / key).write_bytes(corpus[key])
    assert_whole(parts, corpus)


def test_bench_ends_when_a_file_changes(tmp_path, corpus):
    argv = ["reshuffle", "bench", "--corpus", tmp_path / "corpus", "--workers", 5, "--epochs", 10**6]
    with Process(argv, stderr=subprocess.PIPE, text=True) as bench:
        try:
            assert any("epoch 0:" in line for line in bench.stderr)
            (tmp_path / "corpus" / min(corpus)).unlink()
            assert f"{min(corpus)} went missing" in bench.communicate(timeout=PATIENCE_S)[1].splitlines()[-1]
            assert bench.returncode == 2
        finally:
            bench.stop()  # so that it deletes its folder


def test_bench_ends_when_a_later_slice_outgrows_the_disk(tmp_path):
    """One slice in a few holds both large samples."""
    write_corpus(tmp_path / "lumpy", 2, 100_000)
    write_corpus(tmp_path / "lumpy/small", 30, 10)
    large = sum(path.stat().st_size for path in (tmp_path / "lumpy").glob("class*/*"))
    argv = ["reshuffle", "bench", "--corpus", tmp_path / "lumpy", "--workers", 4, "--epochs", 100]
    argv += ["--scheme", "uncoded", "--disk", large - 1]
    done = subprocess.run(list(map(str, argv)), capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 2
    assert "for its slice" in done.stderr.splitlines()[-1]


def test_bench_refuses_a_corpus_that_its_disk_cannot_hold(tmp_path):
    sample_bytes = shutil.disk_usage(tmp_path).total // 50_000
    argv = ["reshuffle", "bench", "--samples", 100_000, "--sample-size", sample_bytes, "--workers", 4]
    argv += ["--epochs", 1, "--dir", tmp_path / "run"]
    done = subprocess.run(list(map(str, argv)), capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 2
    assert f"of disk, and {tmp_path / 'run'} has" in done.stderr
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize(
    "arguments", ["demo", "bench --samples 400 --sample-size 20000 --workers 4 --epochs 2"]
)
def test_bench_and_demo_end_when_a_workers_disk_fills(arguments):
    argv = ["prlimit", "--fsize=1000000", "reshuffle", *arguments.split()]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 2
    assert re.match(
        r"error: worker w\d+ cannot write to its disk: .* make room", done.stderr.splitlines()[-1]
    )


def up_with_little_memory(up, samples, weight):
    """Each worker may plan with half of 4 GiB."""
    source = ["--source", f"a=synthetic:samples={samples},size=16", "--repeat", f"a={weight}"]
    cluster = up(2, "--readers", 8, "--transport", "peers", *source)
    for worker in cluster.workers:
        cluster.kill(worker)
        cluster.nodes[worker]["argv"][:0] = ["prlimit", f"--as={4 << 30}", "--core=0"]
        cluster.restart(worker)
    return cluster


def test_a_worker_refuses_a_slice_that_repeats_make_too_long_for_its_memory(up):
    cluster = up_with_little_memory(up, 400_000, 100)
    with pytest.raises((reshuffle.Timeout, reshuffle.Unreachable)):
        reshuffle.connect(cluster.socket("w0"), timeout=3).epoch(0, 0)
    said = wait_until(lambda: re.search(".*(of memory|memory alloc).*", cluster.log.read_text()), "one ends")
    assert "MB of memory for this job" in said[0]


def test_a_worker_needs_little_memory_for_a_source_that_is_hardly_read(up):
    parts = up_with_little_memory(up, 6_000_000, 0.001).epoch(0)
    assert sum(map(len, parts.values())) == pytest.approx(6000, rel=0.1)
