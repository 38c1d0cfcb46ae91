"""Bad input gets one line that names the cause, a non-zero exit, and loses nothing."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time

import pytest

from cluster import (
    PATIENCE_S,
    Cluster,
    Pid,
    Process,
    assert_whole,
    is_running,
    run_reshuffle,
    wait_until,
    write_corpus,
)


def assert_refused(arguments, *words):
    done = run_reshuffle(*arguments)
    assert done.returncode > 0, done.stderr
    # A node may have logged its start before it learned of the mistake.
    (line,) = [line for line in done.stderr.splitlines() if " INFO " not in line]
    assert line.startswith("error: ")
    assert ";" in line or "for '--" in line, "a remedy follows the cause"
    assert all(str(word) in line for word in words), line


def contents(folder, but=()):
    files = (path for path in folder.rglob("*") if path.is_file() and path.suffix not in but)
    return {path: path.read_bytes() for path in files}


def with_flag(node, flag, value):
    arguments = node["argv"][1:]
    arguments[arguments.index(flag) + 1] = value
    return arguments


@pytest.fixture
def start(tmp_path, corpus):
    return ["up", "--corpus", tmp_path / "corpus", "--dir", tmp_path / "run0", "--workers", 2]


@pytest.mark.parametrize("exists", [False, True])
def test_a_missing_or_empty_corpus(tmp_path, exists):
    if exists:
        (tmp_path / "nothing/but/folders").mkdir(parents=True)
    corpus = tmp_path / "nothing"
    assert_refused(["index", corpus], corpus)
    assert_refused(["up", "--corpus", corpus, "--dir", tmp_path / "run", "--workers", 2], corpus)
    write_corpus(corpus, 5)
    Cluster(corpus, tmp_path / "run", 2).stop()


@pytest.mark.parametrize(
    "flag",
    [
        *("--seed=-1", "--scheme=fast", "--spare=-1", "--spare=nan", "--spare=1e300", "--rate=0"),
        *("--rate=fast", "--rate=-5Mbit", "--loss=1", "--loss=-0.1", "--loss-for=w1", "--disk=lots"),
        *("--disk=0", "--disk=99999999999999999999999", "--senders=0", "--relays=0", "--port=70000"),
        *("--evict-after=-1s", "--evict-after=1e300", "--no-such-flag"),
    ],
)
def test_nonsense_in_a_flag(start, flag):
    assert_refused([*start, flag], flag.partition("=")[0])


def test_too_much_spare_is_told_the_limit(start):
    assert_refused([*start, "--spare=1e9"], "from 0 to 1000000")


@pytest.mark.parametrize("workers", ["0", "-1", "two", "99999999999"])
def test_nonsense_for_workers(start, workers):
    assert_refused([*start[:-1], workers], "--workers")


def test_a_disk_too_small_for_a_slice(up, start, corpus):
    assert_refused([*start, "--disk", sum(map(len, corpus.values())) // 3], "--disk")
    assert_whole(up(2).epoch(0), corpus)


def test_a_port_in_use(start):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        assert_refused([*start, "--port", port], port, "in use")


def test_a_file_changed_after_indexing(up, start, tmp_path, corpus):
    up(2).stop()
    key = min(corpus)
    (tmp_path / "corpus" / key).write_bytes(bytes(len(corpus[key])))
    assert_refused(start, key)


def test_two_workers_with_one_name_or_folder(up, tmp_path, corpus):
    cluster = up(2)
    parts, worker = cluster.epoch(0), cluster.nodes["w1"]
    assert_refused(with_flag(worker, "--dir", tmp_path / "elsewhere"), "w1", "--name")
    assert_refused(with_flag(worker, "--name", "w9"), worker["dir"])
    assert_whole(parts, corpus)
    assert_whole(cluster.epoch(1), corpus)


def test_a_folder_that_holds_someones_files(up, tmp_path):
    cluster, home = up(1), tmp_path / "home"
    write_corpus(home, 3)
    before = contents(home)
    assert_refused(["up", "--corpus", tmp_path / "corpus", "--dir", home, "--workers", 1], home)
    assert_refused(with_flag(cluster.nodes["w0"], "--dir", home), home)
    cluster.kill("m0")
    assert_refused(with_flag(cluster.nodes["m0"], "--dir", home), home)
    assert contents(home) == before


def test_a_run_folder_of_another_job(up, start, tmp_path, corpus):
    cluster = up(2)
    cluster.epoch(0)
    assert_refused(start, "already running")
    cluster.stop()
    # Every start writes these anew, and a stopped job needs neither.
    passing = (".log", ".address")
    before = contents(cluster.run, but=passing)
    write_corpus(tmp_path / "other", 5)
    for other in (["--seed", 1], ["--scheme", "uncoded"], ["--spare", 1]):
        assert_refused([*start, *other], "another job")
    assert_refused(["up", "--corpus", tmp_path / "other", *start[3:]], "another job")
    assert contents(cluster.run, but=passing) == before
    with Cluster(tmp_path / "corpus", cluster.run, 2) as resumed:
        assert_whole(resumed.epoch(0), corpus)


def test_a_run_folder_of_another_job_that_has_lost_its_record(up, start, tmp_path, corpus):
    cluster = up(2)
    cluster.epoch(0)
    cluster.stop()
    shutil.rmtree(cluster.run / "masters")
    assert_refused([*start, "--seed", 1], "w0 belongs to another job")
    with Cluster(tmp_path / "corpus", cluster.run, 2) as resumed:
        assert_whole(resumed.epoch(0), corpus)


def test_a_reader_that_has_gone_is_no_error(up, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    for arguments in [["members", up(1).run, "add", "w0"], ["index", tmp_path / "corpus"], ["demo"]]:
        reader, writer = os.pipe()
        os.close(reader)
        assert subprocess.run(["reshuffle", *arguments], stdout=writer, timeout=PATIENCE_S).returncode == 0
        os.close(writer)


def test_a_worker_folder_of_another_job(up):
    theirs, ours = up(1, "--seed", 1), up(1)
    theirs.epoch(0)
    theirs.stop()
    folder = theirs.run / "workers/w0"
    samples = (folder / "reshuffle.data").read_bytes()
    ours.kill("w0")
    # It may as well be the master that is wrong, so the worker says what it found and waits.
    ours.nodes["w0"]["argv"] = ["reshuffle", *map(str, with_flag(ours.nodes["w0"], "--dir", folder))]
    ours.restart("w0")
    for said in ("waiting for this job's master", "the job waits: the master turns away w0"):
        wait_until(lambda said=said: said in ours.log.read_text(), "the worker and `up` say so")
    time.sleep(3)
    lines = [line for line in ours.log.read_text().splitlines() if "belongs to another job" in line]
    assert ["give the worker an empty --dir" in line for line in lines] == [True, True]
    assert ours.worker_status("w0")["presence"] == "absent"
    assert ours.exit_status("w0") is None
    assert (folder / "reshuffle.data").read_bytes() == samples


def test_mistakes_in_operating_a_job(up, tmp_path):
    cluster = up(2)
    run = cluster.run
    assert_refused(["members", run, "remove", "w7"], "w7")
    assert_refused(["members", run, "remove", "w0", "w1"])
    assert_refused(["slice", run, "--epoch", 0, "--worker", "w7"], "w7")
    assert_refused(["status", tmp_path / "nowhere"], "nowhere")
    assert cluster.status()["members"] == ["w0", "w1"]


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_up_leaves_no_node_behind(up, number):
    cluster = up(3, "--senders", 2, "--relays", 2)
    cluster.epoch(0)
    cluster.signal("w1", signal.SIGSTOP)
    cluster.pid.send_signal(number)
    wait_until(lambda: not any(is_running(node["pid"]) for node in cluster.nodes.values()), "all have ended")


def test_up_under_nohup_outlives_its_terminal(start, corpus, tmp_path):
    run = tmp_path / "run0"
    argv = ["nohup", "reshuffle", *map(str, start)]
    streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
    with Process(argv, **streams) as job:
        assert any(b"/metrics" in line for line in job.stderr)
        job.send_signal(signal.SIGHUP)
        job.stderr.close()
        # `up` tells of each death, to nobody. It must be there to see the second.
        nodes = json.loads((run / "cluster.json").read_text())["nodes"][-2:]
        for pid in [Pid(node["pid"]) for node in nodes]:
            pid.send_signal(signal.SIGKILL)
            wait_until(pid.is_reaped, "it is reaped")
            status = subprocess.check_output(["reshuffle", "status", run, "--json"], timeout=PATIENCE_S)
            assert json.loads(status)["next"], "the master no longer answers"
        assert job.poll() is None
