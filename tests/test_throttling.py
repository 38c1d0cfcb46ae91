"""Every kind of request waits out a store's throttling, and keeps the pause that `Retry-After` asks for."""

import time
from email.utils import formatdate

import pytest

import reshuffle
from cluster import assert_whole, in_parallel, wait_until
from launches import finish, train
from no_cloud import keep_logins_on
from test_selection import indexed, write_files
from web_store import serving

KINDS = {
    "list": lambda request: "list" in request.path,
    "head": lambda request: request.command == "HEAD",
    "get": lambda request: "Range" in request.headers,
    "put": lambda request: request.command == "PUT",
}


class Quota:
    """Refuses the first request of each of these kinds, and notes whatever comes before its pause is over."""

    def __init__(self, kinds, status=429, retry_after=lambda: 1, pause_s=1):
        self.kinds, self.status, self.retry_after, self.pause_s = list(kinds), status, retry_after, pause_s
        self.until, self.too_early = 0, []

    def __call__(self, request):
        if time.monotonic() < self.until:
            self.too_early.append(request.path)
        for kind in self.kinds:
            if kind(request):
                self.kinds.remove(kind)
                self.until = time.monotonic() + self.pause_s
                return self.status, b"", {"Retry-After": self.retry_after()}


@pytest.fixture
def server(folder, tmp_path, monkeypatch):
    """Stands in for every kind of store, with no login."""
    with serving(folder) as server:
        keep_logins_on(server.url, monkeypatch)
        monkeypatch.setenv("HOME", str(tmp_path))
        for name in ("AWS_ENDPOINT_URL", "GOOGLE_BASE_URL", "AZURE_STORAGE_ENDPOINT"):
            monkeypatch.setenv(name, server.url)
            monkeypatch.setenv(f"{name.partition('_')[0]}_SKIP_SIGNATURE", "true")
        monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_NAME", "account")
        yield server


@pytest.mark.parametrize("store", ["s3:/", "gs:/", "az:/", "web"])
def test_each_kind_of_request_keeps_the_pause(server, folder, monkeypatch, store):
    write_files(folder, "bucket/a.jsonl jobs/other")
    if store == "az:/":
        server.signature = "sesame"
        monkeypatch.setenv("AZURE_STORAGE_SAS_TOKEN", "sig=sesame")
        monkeypatch.delenv("AZURE_SKIP_SIGNATURE")
    root, corpus = (server.url, "bucket/a.jsonl") if store == "web" else (store, "bucket")
    server.interfere = quota = Quota(kind for name, kind in KINDS.items() if (store, name) != ("web", "list"))
    assert indexed(f"{root}/{corpus}", "--manifest", f"{root}/jobs/manifest")[0] == 1
    assert (quota.kinds, quota.too_early) == ([], [])


@pytest.mark.parametrize("status", [403, 503])
def test_a_pause_may_end_at_a_date(server, folder, status):
    write_files(folder, "a.jsonl")
    server.interfere = quota = Quota([KINDS["get"]], status, lambda: formatdate(time.time() + 3, usegmt=True))
    assert indexed(f"{server.url}/a.jsonl")[0] == 1
    assert (quota.kinds, quota.too_early) == ([], [])


def test_launches_outlast_more_refusals_than_a_request_has_retries(server, folder, site):
    statuses = [429, 503, 502]
    left = dict.fromkeys(statuses, 12)

    def refuse(request):
        if KINDS["get"](request) and left[status := int(request.path.split("/")[1])]:
            left[status] -= 1
            return status, b""

    server.interfere, machines = refuse, []
    for host, status in zip("abc", statuses, strict=True):
        write_files(folder, f"{status}/a.jsonl")
        site.new_port()
        machines += site.launch(host, "--corpus", f"{server.url}/{status}/a.jsonl")
    # Some of a request's retries are spent in a pause, so the wait begins before all refusals are.
    for machine, status in zip(machines, statuses, strict=True):
        wait_until(
            lambda log=machine.log: "waiting for the corpus" in log.read_text(), "the retries are used up"
        )
        left[status] = 0
    in_parallel(lambda machine: train([machine], 0, {"a.jsonl#0": b'{"id": 12}'}), machines)
    finish(machines)


def test_a_sender_falls_silent_and_says_what_it_waits_for(server, folder, up):
    corpus = {f"t.bin#{number}": bytes([number]) * 2048 for number in range(200)}
    (folder / "t.bin").write_bytes(b"".join(corpus.values()))
    flags = ["--format", "tokens", "--window", 1024, "--token-bytes", 2, "--scheme", "uncoded", "--spare", 0]
    cluster, refused = up(2, *flags, corpus=f"{server.url}/t.bin"), []
    cluster.epoch(0)
    server.interfere = lambda request: (
        refused.append(request.headers["Range"]) or (429, b"", {"Retry-After": 3000})
    )
    with pytest.raises(reshuffle.Timeout):
        in_parallel(lambda name: cluster.connect(name).epoch(5, 1), cluster.workers)
    log = cluster.run / "logs/s0.log"
    wait_until(lambda: "t.bin for now: 429" in log.read_text(), "the sender has used up its retries")
    assert "asks for a pause of 3000 s" in log.read_text()
    # Only those that were under way, where each would have been made eleven times. Until the first refusal
    # arrives, a sample may be read ahead for epoch 1, for epoch 5, and for a worker that fetches it.
    under_way = list(refused)
    assert max(map(under_way.count, under_way)) <= 3
    with pytest.raises(reshuffle.Timeout):
        in_parallel(lambda name: cluster.connect(name).epoch(5, 2), cluster.workers)
    assert refused == under_way
    server.interfere = lambda _request: None
    cluster.kill("s0")
    cluster.restart("s0")
    assert_whole(cluster.epoch(5), corpus)
