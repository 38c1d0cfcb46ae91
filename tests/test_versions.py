"""What another release wrote or says gets one clear line, and is never taken for damage."""

import contextlib
import json
import re
import select
import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import reshuffle
from cluster import PATIENCE_S, assert_whole, await_end, free_port, set_flag, wait_until
from etcd_server import Etcd
from launches import train
from open_bugs import bug_shows

# A message of version 99, whose rest no present release can decode.
FROM_THE_FUTURE = struct.pack("<I", 5) + bytes([0, 99, 0xC1, 0xC1, 0xC1])


def refusal(*argv):
    done = subprocess.run(list(map(str, argv)), capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 2, done.stderr
    return done.stderr.splitlines()[-1]


def lone_master(cluster):
    """Its command line, once the cluster has stopped. Other jobs may take the ports that `up` had claimed."""
    for option in ("--listen", "--metrics"):
        set_flag(cluster, "m0", option, f"127.0.0.1:{free_port()}")
    return cluster.nodes["m0"]["argv"]


def answer_from_the_future(listener):
    listener.settimeout(PATIENCE_S)
    with listener.accept()[0] as link:
        # A caller that only checks that somebody listens says nothing.
        if link.recv(1 << 16):
            link.sendall(FROM_THE_FUTURE)
            return True
    return False


def call_from_the_future(link):
    """Returns all that comes back until the other end hangs up."""
    with link:
        link.settimeout(PATIENCE_S)
        link.sendall(FROM_THE_FUTURE)
        return b"".join(iter(lambda: link.recv(1 << 16), b""))


def host_and_port(address):
    host, port = address.split(":")
    return host, int(port)


def log_of(cluster, name):
    return (cluster.run / "logs" / f"{name}.log").read_text()


def test_nodes_say_that_a_master_has_another_version_and_wait_for_theirs(up, corpus):
    cluster = up(2)
    cluster.epoch(0)
    cluster.kill("m0")
    with socket.create_server(host_and_port(cluster.nodes["m0"]["address"])) as master:

        def all_have_said_so():
            answer_from_the_future(master)
            return all("version 99" in log_of(cluster, name) for name in ("r0", "s0", "w0", "w1"))

        wait_until(all_have_said_so, "every node has named the version")
    cluster.restart("m0")
    assert_whole(cluster.epoch(1), corpus)


@pytest.mark.usefixtures("corpus")
def test_replace_says_that_the_earlier_launch_has_another_version(site):
    old = site.start("a", "--job", "j", command=["sh", "-c", "echo ready; cat"])
    old.await_line("ready")
    pid = old.nodes()["master"]
    old.process.send_signal(signal.SIGSTOP)
    pid.send_signal(signal.SIGKILL)
    await_end([pid])
    (address,) = json.loads((old.dir / "j" / "launch.json").read_text())["masters"]
    with socket.create_server(host_and_port(address)) as master:
        new = site.start("a", "--job", "j", "--replace")

        def has_said_so():
            answer_from_the_future(master)
            return "waiting for" in new.log.read_text()

        wait_until(has_said_so, "it says what it waits for")
    assert "version 99" in new.log.read_text()


def test_in_a_free_folder_replace_waits_for_a_launch_of_another_version_until_it_ends(site, corpus):
    old = [site.start(host, "--machines", "2:3", "--machine-rank", rank) for rank, host in enumerate("abc")]
    train(old, 0, corpus)
    (address,) = json.loads(next(old[0].dir.glob("*/launch.json")).read_text())["masters"]
    for machine in reversed(old):
        machine.cut_power()
    site.new_port()
    with socket.create_server(host_and_port(address)) as master:
        new = site.launch("cd", "--replace", command=["echo", "has begun"])

        def has_decided():
            if select.select([master], [], [], 0.1)[0]:
                answer_from_the_future(master)
            return re.search("version 99|has begun", new[0].log.read_text())

        wait_until(has_decided, "it names the version, or begins")
        assert "has begun" not in new[0].log.read_text()
    assert [machine.exit_code() for machine in new] == [0, 0]


def listen_in_place_of_a_launch(site, corpus):
    """Takes the port of a launch that has lost power. Its machine "c" remembers it."""
    old = [site.start(host, "--machines", "2:3", "--machine-rank", rank) for rank, host in enumerate("abc")]
    train(old, 0, corpus)
    (address,) = json.loads(next(old[0].dir.glob("*/launch.json")).read_text())["masters"]
    for machine in reversed(old):
        machine.cut_power()
    site.new_port()
    return socket.create_server(host_and_port(address))


def answer_until_logged(master, machine, text):
    deadline, answers = time.monotonic() + 20, 0
    while text not in machine.log.read_text() and time.monotonic() < deadline:
        if select.select([master], [], [], 0.1)[0]:
            with contextlib.suppress(ConnectionError):  # that caller has given up
                answers += answer_from_the_future(master)
    assert text in machine.log.read_text(), f"after {answers} answers"


def test_replace_goes_ahead_though_another_versions_job_has_a_dead_launchs_port(site, corpus):
    """The other job's answer names no job, so it is the same as the earlier launch's would be."""
    with listen_in_place_of_a_launch(site, corpus) as other_job:
        head, _ = site.launch("cd", "--replace", command=["echo", "has begun"])
        with bug_shows():
            answer_until_logged(other_job, head, "has begun")


def test_replace_tells_of_a_launch_of_another_version_whose_master_wakes(site, corpus):
    with listen_in_place_of_a_launch(site, corpus) as master:
        head, _ = site.launch("cd", "--replace", command=["sh", "-c", "echo has begun; cat"])
        head.await_line("has begun")  # so far, the master has been as silent as a paused one
        while select.select([master], [], [], 0)[0]:
            master.accept()[0].close()
        answer_until_logged(master, head, "version 99")


def test_status_says_that_a_master_has_another_version():
    with socket.create_server(("127.0.0.1", 0)) as master, ThreadPoolExecutor() as threads:
        threads.submit(answer_from_the_future, master)
        line = refusal("reshuffle", "status", f"127.0.0.1:{master.getsockname()[1]}")
    assert "version 99 of the nodes' protocol" in line


def test_callers_of_another_version_are_told_ours_and_disturb_nobody(up, corpus):
    cluster = up(2)
    master = socket.create_connection(host_and_port(cluster.nodes["m0"]["address"]))
    assert b"version 99 of the nodes' protocol" in call_from_the_future(master)
    worker = socket.socket(socket.AF_UNIX)
    worker.connect(cluster.socket("w0"))
    assert b"version 99 of the trainers' protocol" in call_from_the_future(worker)
    assert_whole(cluster.epoch(0), corpus)


def test_a_trainer_says_that_its_worker_has_another_version(tmp_path):
    path = str(tmp_path / "worker.sock")
    with socket.create_server(path, family=socket.AF_UNIX) as worker, ThreadPoolExecutor() as threads:
        threads.submit(wait_until, lambda: answer_from_the_future(worker), "the trainer has asked")
        with pytest.raises(reshuffle.Error, match="version 99 of the trainers' protocol"):
            reshuffle.connect(path).epoch(0, PATIENCE_S)


@pytest.mark.parametrize("version", [99, None])
def test_a_job_record_of_another_version_is_refused_and_left_as_it_is(up, version):
    cluster = up(2)
    cluster.epoch(0)
    cluster.stop()
    path = cluster.run / "masters/m0/job.json"
    record = json.loads(path.read_text())
    assert record.pop("version") == 6
    text = json.dumps({"version": version, "shape": "new"} if version else {"state": record["holder"]})
    path.write_text(text)
    for argv in (lone_master(cluster), ["reshuffle", "status", cluster.run]):
        assert f"has version {version or 0} of the record's format" in refusal(*argv)
    assert path.read_text() == text


def test_a_job_record_of_another_version_in_etcd_is_refused_and_left_as_it_is(up, tmp_path):
    etcd = Etcd(tmp_path / "etcd")
    try:
        cluster = up(2, "--etcd", etcd.url)
        cluster.epoch(0)
        cluster.stop()
        assert json.loads(etcd.value("/record/job"))["version"] == 6
        (key,) = (key for key in etcd.list_keys() if key.endswith("/record/job"))
        etcd.ctl("put", key, '{"version": 99}')
        assert "has version 99 of the record's format" in refusal(*lone_master(cluster))
        assert etcd.value("/record/job") == '{"version": 99}'
    finally:
        etcd.kill()


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("cluster.json", b'{"version": 9}'),
        ("manifest", b"reshuffle manifest\n9 and so on"),
        ("manifest.checkpoint", b"reshuffle checkpoint\n9 and so on"),
    ],
)
def test_up_refuses_a_file_of_another_version_and_leaves_it_as_it_is(up, tmp_path, name, content):
    cluster = up(2)
    cluster.stop()
    assert json.loads((cluster.run / "cluster.json").read_text())["version"] == 1
    (cluster.run / "manifest").unlink()
    path = cluster.run / name
    path.write_bytes(content)
    line = refusal("reshuffle", "up", "--corpus", tmp_path / "corpus", "--dir", cluster.run, "--workers", 2)
    assert f"{path} has version 9" in line
    assert path.read_bytes() == content
