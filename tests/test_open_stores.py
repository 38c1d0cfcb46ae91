"""Open bugs in requests to a store, and in mirrors. Each test asserts what should hold."""

import resource
import socket
import time

import pytest

import memory_bucket
from cluster import Process, RigError, run_reshuffle, wait_until
from cluster.errors import require
from counted_bucket import Port, random_rows, tar_of
from launches import train
from open_bugs import bug_shows
from test_shares import small_disk  # noqa: F401
from test_store_passes import HOSTS, RELAY, job  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.root]


@pytest.fixture
def stored(job):  # noqa: F811
    return job


def await_commands(machines):
    for machine in machines:
        machine.tell("hello")
    for machine in machines:
        machine.answer()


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
            status, reply, _ = request.server.interfere(request) or (200, b"", {})
            if status == 200:
                request.server.objects[request.path.removeprefix("/bucket/")] = body
            request.send_response(status)
            request.send_header("ETag", f'"{memory_bucket._etag(body)}"')
            request.send_header("Content-Length", len(reply))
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
    with bug_shows(saying="ExpiredToken"):
        assert done.returncode == 0, done.stderr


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
    assert asked
    with bug_shows():
        assert len(asked) > 1


def test_a_sender_of_several_sources_keeps_to_one_limit_on_requests(stored):
    open_files, stored.corpus = 512, None
    require(resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 2 * open_files, "the bucket needs more files")
    stored.objects.clear()
    stored.objects |= {f"s{it // 2}/{it % 2}.tar": tar_of(random_rows(it, 0.18, 600)) for it in range(16)}
    limit = ["prlimit", f"--nofile={open_files}"]
    machine = stored.start("a", 0, 1, *sources(8), "--readers", 8, "--rounds", 2, prefix=limit)
    await_commands([machine])
    stored.store.delay = lambda *_: 1.5
    machine.tell(0)
    machine.answer()
    with bug_shows():
        # Requests that are repeated come on top of the limit.
        assert stored.store.most_waiting <= 1.25 * open_files / 4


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
    with bug_shows(RigError, saying="500 Internal"):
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
    with bug_shows(saying=code):
        assert done.returncode == 0, done.stderr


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
        with bug_shows():
            assert (len(uploads), index.poll()) == (1, 0)
