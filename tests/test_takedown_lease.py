"""No job hands out a sample whose takedown is confirmed, even if it cannot read the manifest's store."""

# ruff: noqa: F811

import json
import subprocess
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from cluster import PATIENCE_S, Process, free_port, launch_port, wait_until
from recipes import command
from test_takedown import listing, path, samples, store, take_down, url  # noqa: F401

LEASE_S = 30

# Reads epoch 0, and epoch 1 once a file is there.
TRAINER = """
import json, os, sys, time, reshuffle
worker = reshuffle.connect()
worker.epoch(0)
print("in epoch 0", flush=True)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
keys = list(worker.epoch(1).keys)
with open(sys.argv[2], "w") as file:
    json.dump(keys, file)
"""


def read_by_a_new_trainer(job, epoch):
    """A process that has the slice in hand gets it again with no question to the master."""
    keys = f"reshuffle.connect({job.socket('w0')!r}).epoch({epoch}).keys"
    argv = [sys.executable, "-c", f"import json, reshuffle; print(json.dumps(list({keys})))"]
    return set(json.loads(subprocess.check_output(argv, timeout=PATIENCE_S)))


def health(port):
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/health", timeout=PATIENCE_S) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def test_once_it_is_confirmed_jobs_that_cannot_look_wait_and_say_why(
    up, tmp_path, store, folder, samples, path, url, listing, monkeypatch
):
    """One wait serves a launch's next epoch, a restarted trainer, and a job that need not look."""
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
        assert read_by_a_new_trainer(told, 0) == set(keys)
        with ThreadPoolExecutor() as pool:
            again = pool.submit(read_by_a_new_trainer, restarted, 0)
            try:
                wait_until(lambda: url in (restarted.status()["next"]["blocked"] or ""), "status says why")
                time.sleep(10)  # beyond the launch's timeouts
                assert (again.done(), launch.poll(), (tmp_path / "read").exists()) == (False, None, False)
            finally:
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
    assert read_by_a_new_trainer(job, 0) == set(keys[2:])
