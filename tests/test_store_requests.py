"""Requests to a store outlast passing errors, slow replies and slow uploads, and keep to one limit."""

import contextlib
import re
import resource
import socket
import threading
import time

import pytest

import memory_bucket
import reshuffle
from cluster import PATIENCE_S, Process, run_reshuffle, wait_until
from cluster.errors import require
from counted_bucket import Port, random_rows, tar_of
from launches import train
from test_shares import small_disk  # noqa: F401
from test_store_passes import job  # noqa: F401

pytestmark = pytest.mark.root


@pytest.fixture
def stored(job):  # noqa: F811
    return job


def is_for_samples(request):
    """Whether it is for more of a shard than the probe's one byte."""
    return request.headers.get("Range", "bytes=0-0") != "bytes=0-0"


def error(status, code):
    return status, f"<Error><Code>{code}</Code></Error>".encode(), {}


def sources(count):
    return [word for it in range(count) for word in ("--source", f"s{it}=s3://bucket/s{it}")]


def take_uploads(monkeypatch, read_body):
    """Lets the bucket store objects. `read_body` is given the request and its length."""

    def put(request):
        body = read_body(request, length := int(request.headers["Content-Length"]))
        if len(body) == length:
            if not (answer := request.server.interfere(request)):
                request.server.objects[request.path.removeprefix("/bucket/")] = body
            status, reply, headers = answer or (200, b"", {"ETag": f'"{memory_bucket._etag(body)}"'})
            request.send_response(status)
            for name, value in {"Content-Length": len(reply), **headers}.items():
                request.send_header(name, value)
            request.end_headers()
            request.wfile.write(reply)

    monkeypatch.setattr(memory_bucket._Handler, "do_PUT", put, raising=False)


def test_a_reply_that_breaks_off_goes_on_with_renewed_keys(stored, tmp_path, monkeypatch):
    def issue(key):
        keys.append(key)
        lines = f"[default]\naws_access_key_id={key}\naws_secret_access_key=x\naws_session_token=x\n"
        (tmp_path / "keys").write_text(lines)

    def renew_and_break_off(request):
        if keys[-1] not in request.headers["Authorization"]:
            return error(400, "ExpiredToken")
        if is_for_samples(request) and len(keys) == 1:
            issue("key-new")
            write = request.wfile.write
            request.wfile.write = lambda data: write(data[:100_000])
        return None

    keys, stored.store.answer = [], renew_and_break_off
    stored.use_shards("tar", [2])
    issue("key-old")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "keys"))
    monkeypatch.setenv("AWS_SKIP_SIGNATURE", "false")
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.delenv(name, raising=False)
    done = run_reshuffle("index", "s3://bucket", "--manifest", tmp_path / "manifest")
    assert len(keys) == 2
    assert done.returncode == 0, done.stderr


@pytest.mark.slow
def test_a_range_whose_body_trickles_is_asked_for_again(stored):
    def slow_down_once(request):
        if request.path.endswith("/99.tar"):
            asked.append(request)
            return Port(12_000) if len(asked) == 1 else None
        return None

    stored.use_shards("tar", [0.4] * 100)
    flags, asked = stored.manifest(), []
    stored.store.pace = slow_down_once
    stored.launch("--senders", 1, *flags, slices=12)
    stored.train(0)
    assert len(asked) > 1


@pytest.mark.slow
def test_a_sender_of_several_sources_keeps_to_one_limit_on_requests(stored):
    open_files, stored.corpus = 512, None
    require(resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 2 * open_files, "the bucket needs more files")
    stored.objects.clear()
    stored.objects |= {f"s{it // 2}/{it % 2}.tar": tar_of(random_rows(it, 0.18, 600)) for it in range(16)}
    limit = ["prlimit", f"--nofile={open_files}"]
    machine = stored.start("a", 0, 1, *sources(8), "--readers", 8, "--rounds", 2, prefix=limit)
    machine.tell("hello")
    machine.answer()
    stored.store.delay = lambda *_: 1.5
    machine.tell(0)
    machine.answer()
    # Requests that are repeated come on top of the limit.
    assert stored.store.most_waiting <= 1.25 * open_files / 4


@pytest.mark.slow
def test_a_launch_whose_store_has_answered_its_probes_waits_out_an_outage(stored):
    def fail_for_a_while(request):
        if request.headers.get("Range") == "bytes=0-0":
            probes.append(request)
        return (500, b"", {}) if time.monotonic() < back_at else None

    probes, back_at, stored.store.answer = [], 0, fail_for_a_while
    stored.use_shards("tar", [1] * 8)
    machines = [stored.start(host, rank, 4) for rank, host in enumerate("abc")]
    machines[0].await_line("3 of 4")
    wait_until(lambda: len(probes) >= 3, "each has read the store")
    back_at = time.monotonic() + 30
    machines.append(stored.start("d", 3, 4))
    train(machines, 0, stored.samples)


@pytest.mark.parametrize(("method", "code"), [("GET", "ThrottlingException"), ("PUT", "RequestTimeout")])
def test_a_passing_error_with_status_400_is_tried_again(stored, monkeypatch, method, code):
    def refuse_once(request):
        is_it = is_for_samples(request) if method == "GET" else request.command == "PUT"
        if is_it and not refused:
            refused.append(request)
            return error(400, code)
        return None

    refused, stored.store.answer = [], refuse_once
    stored.objects.clear()
    stored.objects["data/0.tar"] = tar_of(random_rows(0, 1))
    take_uploads(monkeypatch, lambda request, length: request.rfile.read(length))
    done = run_reshuffle("index", "s3://bucket/data", "--manifest", "s3://bucket/manifest")
    assert refused, done.stderr
    assert done.returncode == 0, done.stderr


@pytest.mark.slow
def test_an_upload_that_keeps_flowing_may_outlast_the_read_timeout(stored, folder, tmp_path, monkeypatch):
    def read_slowly(request, length):
        """At 1.6 MB/s, so that the manifest takes over 10 s, and what the sockets hold under 3 s."""
        uploads.extend([length] * (length > 1e6))
        request.connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
        body = bytearray()
        while piece := request.rfile.read(min(length - len(body), 1 << 16)):
            body += piece
            time.sleep(0.04)
        return bytes(body)

    uploads = []
    (folder / "a.jsonl").write_text("".join(f'{{"id": {it}}}\n' for it in range(300_000)))
    take_uploads(monkeypatch, read_slowly)
    argv = ["reshuffle", "index", folder, "--manifest", "s3://bucket/manifest"]
    with Process(argv, variables={"AWS_READ_TIMEOUT": "5s"}, log=tmp_path / "log") as index:
        wait_until(lambda: index.poll() is not None or len(uploads) > 2, "it ends, or keeps trying")
        assert max(uploads, default=0) > 16e6, index.log.read_text()
        assert (len(uploads), index.poll()) == (1, 0)


def test_only_the_rest_of_a_reply_that_trickles_is_asked_for_again(stored, tmp_path):
    def slow_down_halfway(request):
        def trickle(data):
            if len(data) < 1e6:
                return write(data)
            with contextlib.suppress(OSError):
                write(data[: len(data) // 2])
                for _ in range(int(PATIENCE_S)):
                    if asked_again.wait(1):
                        break
                    write(data[len(data) // 2 + len(trickled) :][:1])
                    trickled.append(1)
            return None

        if request.command == "GET" and is_for_samples(request):
            starts.append(int(re.findall(r"\d+", request.headers["Range"])[0]))
            if len(starts) == 1:
                write, request.wfile.write = request.wfile.write, trickle
            else:
                asked_again.set()

    starts, trickled, asked_again = [], [], threading.Event()
    stored.use_shards("tar", [4])
    stored.store.answer = slow_down_halfway
    done = run_reshuffle("index", "s3://bucket", "--no-staging", "--manifest", tmp_path / "from the store")
    assert done.returncode == 0, done.stderr
    assert len(trickled) < int(PATIENCE_S)
    assert starts[0] == 0 < starts[-1]
    with reshuffle.open("s3://bucket", manifest=tmp_path / "from the store") as corpus:
        assert dict(corpus.items()) == stored.samples


def test_a_400_that_has_no_body_to_explain_it_is_asked_about(stored, tmp_path):
    def throttle_a_few(request):
        return refusals.pop() if refusals and request.path.startswith("/bucket/0.tar") else None

    stored.use_shards("tar", [1])
    refusals, stored.store.answer = [error(400, "ThrottlingException")] * 3, throttle_a_few
    done = run_reshuffle("index", "s3://bucket/0.tar", "--manifest", tmp_path / "manifest")
    assert (done.returncode, refusals) == (0, []), done.stderr


def test_a_page_in_answer_to_an_upload_is_waited_out(stored, monkeypatch):
    def maintenance(request):
        return pages.pop() if pages and request.command == "PUT" else None

    pages = [(200, b"<html><body>We will be back soon</body></html>", {"Content-Type": "text/html"})] * 2
    stored.objects.clear()
    stored.objects["data/0.tar"], stored.store.answer = tar_of(random_rows(0, 1)), maintenance
    take_uploads(monkeypatch, lambda request, length: request.rfile.read(length))
    done = run_reshuffle("index", "s3://bucket/data", "--manifest", "s3://bucket/manifest")
    assert (done.returncode, pages) == (0, []), done.stderr
    assert "manifest" in stored.objects
