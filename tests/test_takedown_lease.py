"""A job hands out no slice that a confirmed takedown has changed, though it cannot read the manifest's store."""

# ruff: noqa: F811

import json
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

import reshuffle
from cluster import PATIENCE_S, Process, free_port, launch_port, wait_until
from recipes import command
from test_takedown import listing, path, samples, store, take_down, url  # noqa: F401
from test_takedown_jobs import keys_of

LEASE_S = 30

# Reads epoch 0, and epoch 1 once a file is there.
TRAINER = """
import json, os, sys, time, reshuffle
worker = reshuffle.connect()
worker.epoch(0)
print("in epoch 0", flush=True)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
with open(sys.argv[2], "w") as file:
    json.dump(list(worker.epoch(1).keys), file)
"""


def health(port):
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/health", timeout=PATIENCE_S) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def test_once_it_is_confirmed_jobs_that_cannot_look_wait_and_say_why(
    up, tmp_path, store, folder, samples, path, url, listing, monkeypatch
):
    """One wait serves a launch that asks for its next epoch, a restarted trainer, and a job that need not look."""
    keys, port, flags = list(samples), free_port(), ["--manifest", url, "--readers", 2]
    restarted = up(1, *flags, "--job", "restarted", corpus=folder)
    restarted.epoch(0)
    with monkeypatch.context() as only_there:
        only_there.setenv("RESHUFFLE_NO_TAKEDOWNS", "1")
        told = up(1, *flags, "--job", "told", corpus=folder)
    flags += ["--corpus", folder, "--dir", tmp_path / "launch", "--port", launch_port()]
    flags += ["--metrics", f"127.0.0.1:{port}", "--launch-timeout", "8s", "--evict-after", "3s"]
    trainer = [sys.executable, "-c", TRAINER, tmp_path / "go", tmp_path / "read"]
    with Process(["reshuffle", "run", *flags, "--", *trainer], log=tmp_path / "launch.log") as launch:
        launch.await_line("in epoch 0")
        store.interfere = lambda _request: (503, b"")
        monkeypatch.delenv("RESHUFFLE_NO_WAIT")
        began = time.monotonic()
        done = command("takedown", "--manifest", path, "--keys", listing(keys[:2]))
        assert (done.returncode, time.monotonic() - began > LEASE_S) == (0, True)

        (tmp_path / "go").touch()
        launch.await_line(f"the job waits for the takedowns beside {url}")
        code, reason = health(port)
        assert (code, f"the takedowns beside {url}" in reason) == (503, True)
        assert keys_of(told, 0) == set(keys)
        with pytest.raises(reshuffle.Timeout):
            restarted.connect("w0").epoch(0, timeout=10)
        assert (launch.poll(), (tmp_path / "read").exists()) == (None, False)
        with ThreadPoolExecutor() as pool:
            again = pool.submit(keys_of, restarted, 0)
            wait_until(lambda: url in (restarted.status()["next"]["blocked"] or ""), "status says why")
            store.interfere = lambda _request: None
        assert launch.exit_code() == 0
    assert again.result() == set(json.loads((tmp_path / "read").read_text())) == set(keys[2:])


def test_a_command_that_does_not_wait_says_so(samples, path, listing):
    done = command("takedown", "--no-wait", "--manifest", path, "--keys", listing(list(samples)[:1]))
    assert (done.returncode, "running jobs may not have heard" in done.stderr) == (0, True)


def test_a_trainer_that_restarts_with_its_master_lacks_it(up, store, folder, samples, url, take_down):
    job, keys = up(1, "--manifest", url, "--readers", 2, corpus=folder), list(samples)
    job.epoch(0)
    job.kill("m0")
    take_down(url, keys[:2])
    store.interfere = lambda _request: time.sleep(0.1)
    job.restart("m0")
    assert keys_of(job, 0) == set(keys[2:])
